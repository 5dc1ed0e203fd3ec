package app;

import io.hotshard.api.*;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The second version appends blockReason to Ticket, which is both the row and the result. */
public final class TicketApplication implements Application {
    public record Ticket(@PartitionId long ticketId, int scanCount /* FIELD */) {}

    public record TicketKey(long ticketId) {}

    static final PartitionKind TICKET = PartitionKind.define("ticket");
    static final Table<Ticket> TICKETS = Table.define(1, "tickets", TICKET, Ticket.class);
    static final TransactionFunction<TicketKey, Ticket> GET_TICKET = TransactionFunction.define("getTicket", TicketKey.class, Ticket.class)
            .homeIn(TICKET, TicketKey::ticketId)
            .reads((context, key) -> Result.ok(context.get(TICKETS, key.ticketId())));
    static final TransactionFunction<TicketKey, Ticket> SCAN_TICKET = TransactionFunction.define("scanTicket", TicketKey.class, Ticket.class)
            .homeIn(TICKET, TicketKey::ticketId)
            .writes((context, key) -> {
                Ticket previous = context.get(TICKETS, key.ticketId());
                Ticket ticket = new Ticket(key.ticketId(), previous == null ? 1 : previous.scanCount() + 1 /* VALUE */);
                context.put(TICKETS, ticket);
                return Result.ok(ticket);
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(TICKETS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(GET_TICKET, SCAN_TICKET);
    }
}
