package sample;

import io.hotshard.api.*;
import java.util.List;

/** Each execution stores a row. It also compiles against release 0.3.0. The scripts replace parts of this source. */
public final class VisitApplication implements Application {
    static final int BUILD = 0;
    static final PartitionKind USER = PartitionKind.define("user");

    public record Visit(@PartitionId long userId, @Key long transactionId, long tag) {}
    public record Request(long userId, long hostId, long tag) {}
    public record Receipt(long transactionId) {}
    public record Ticket(long transactionId) {}

    static final Table<Visit> VISITS = Table.define(1, "visits", USER, Visit.class);

    static long putVisit(TransactionContext context, long userId, long tag) {
        context.put(VISITS, new Visit(userId, context.getTransactionId(), tag));
        return context.getTransactionId();
    }

    static final TransactionFunction<Request, Receipt> DECLARED = TransactionFunction.define("declared", Request.class, Receipt.class)
            .homeIn(USER, Request::userId)
            .writes((context, request) -> Result.ok(new Receipt(putVisit(context, request.userId(), request.tag()))));

    static final TransactionFunction<Request, Receipt> COMPUTED = TransactionFunction.define("computed", Request.class, Receipt.class)
            .homeIn(USER, request -> request.userId() % 1000)
            .writes((context, request) -> Result.ok(new Receipt(putVisit(context, request.userId() % 1000, request.tag()))));

    static final TransactionFunction<Request, Ticket> INVITE = TransactionFunction.define("invite", Request.class, Ticket.class)
            .homeIn(USER, call -> call.userId())
            .writes((context, call) -> Result.ok(new Ticket(putVisit(context, call.userId(), call.tag()))));

    @Override
    public List<Table<?>> getTables() {
        return List.of(VISITS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(DECLARED, COMPUTED, INVITE);
    }
}
