package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** The access pattern of an on-sale that never sells out. Its functions report each execution to the CPU model. */
final class CrowdApplication implements Application {
    record Event(@PartitionId long eventId, long orderCount) {}

    record Hold(@PartitionId long eventId, long fanId) {}

    record Wallet(@PartitionId long fanId, long balance) {}

    record Request(long eventId, long fanId) {}

    record Count(long value) {}

    static final PartitionKind EVENT = PartitionKind.define("event");
    static final PartitionKind FAN = PartitionKind.define("fan");
    private static final Table<Event> EVENTS = Table.define(1, "events", EVENT, Event.class);
    private static final Table<Wallet> WALLETS = Table.defineLendable(2, "wallets", FAN, Wallet.class);
    private static final Table<Hold> HOLDS = Table.define(3, "holds", EVENT, Hold.class);

    final TransactionFunction<Request, Count> purchase = defineFunction("purchase")
            .homeIn(EVENT, Request::eventId)
            .alsoAccesses(FAN, Request::fanId)
            .writes((context, request) -> addOrders(context, request, 1));

    final TransactionFunction<Request, Count> refund = defineFunction("refund")
            .homeIn(EVENT, Request::eventId)
            .withPriority(Priority.HIGH)
            .writes((context, request) -> addOrders(context, request, -1));

    final TransactionFunction<Request, Count> deposit = defineFunction("deposit")
            .homeIn(FAN, Request::fanId)
            .writes((context, request) -> Result.ok(new Count(addToBalance(context, request.fanId(), 1))));

    final TransactionFunction<Request, Count> hold = defineFunction("hold")
            .homeIn(EVENT, Request::eventId)
            .writes((context, request) -> {
                context.put(HOLDS, new Hold(request.eventId(), request.fanId()));
                return finishExecution(0);
            });

    final TransactionFunction<Request, Count> getBalance = defineFunction("getBalance")
            .homeIn(FAN, Request::fanId)
            .reads((context, request) -> finishExecution(readBalance(context, request.fanId())));

    final TransactionFunction<Request, Count> countOrders = defineFunction("countOrders")
            .homeIn(EVENT, Request::eventId)
            .reads((context, request) -> finishExecution(readOrderCount(context, request.eventId())));

    private final Runnable onExecution;

    CrowdApplication(Runnable onExecution) {
        this.onExecution = onExecution;
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of(EVENTS, WALLETS, HOLDS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(purchase, refund, deposit, hold, getBalance, countOrders);
    }

    private static TransactionFunction.Builder<Request, Count> defineFunction(String name) {
        return TransactionFunction.define(name, Request.class, Count.class);
    }

    private Result<Count> addOrders(TransactionContext context, Request request, int addedCount) {
        addToBalance(context, request.fanId(), -addedCount);
        long orderCount = readOrderCount(context, request.eventId()) + addedCount;
        context.put(EVENTS, new Event(request.eventId(), orderCount));
        return Result.ok(new Count(orderCount));
    }

    private long addToBalance(TransactionContext context, long fanId, int amount) {
        onExecution.run();
        long balance = readBalance(context, fanId) + amount;
        context.put(WALLETS, new Wallet(fanId, balance));
        return balance;
    }

    private Result<Count> finishExecution(long value) {
        onExecution.run();
        return Result.ok(new Count(value));
    }

    private static long readBalance(TransactionContext context, long fanId) {
        Wallet wallet = context.get(WALLETS, fanId);
        return wallet == null ? 0 : wallet.balance();
    }

    private static long readOrderCount(TransactionContext context, long eventId) {
        Event event = context.get(EVENTS, eventId);
        return event == null ? 0 : event.orderCount();
    }
}
