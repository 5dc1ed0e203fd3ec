package com.example.recipes;

import io.hotshard.api.Empty;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;

/** A barcode contains its event's ID, so a ticket is in the event's partition, and neither function borrows a row. */
public final class Barcodes {
    /** The seller draws secret at random, and prints EVENT_ID-SECRET. */
    public record Barcode(long eventId, String secret) {
        public static Barcode parseText(String text) {
            if (!text.matches("[0-9]{1,18}-.+")) {
                throw new InvalidArgumentException("the barcode is not EVENT_ID-SECRET");
            }
            String[] parts = text.split("-", 2);
            return new Barcode(Long.parseLong(parts[0]), parts[1]);
        }
    }

    public record Ticket(@PartitionId long eventId, @Key String secret, boolean isScanned) {}

    public static final Table<Ticket> TICKETS = Table.define(4, "tickets", Events.EVENT, Ticket.class);

    public static final TransactionFunction<Barcode, Empty> ISSUE_TICKET = TransactionFunction.define(
                    "issueTicket", Barcode.class, Empty.class)
            .homeIn(Events.EVENT, Barcode::eventId)
            .rejectWith(Rejection.class)
            .writes(Barcodes::issueTicket);

    /** A gate that retries with the same request ID gets its first answer, not ALREADY_SCANNED. */
    public static final TransactionFunction<Barcode, Empty> SCAN_TICKET = TransactionFunction.define(
                    "scanTicket", Barcode.class, Empty.class)
            .homeIn(Events.EVENT, Barcode::eventId)
            .rejectWith(Rejection.class)
            .writes(Barcodes::scanTicket);

    private Barcodes() {}

    private static Result<Empty> issueTicket(TransactionContext context, Barcode barcode) {
        if (context.get(TICKETS, barcode.eventId(), barcode.secret()) != null) {
            return Result.reject(Rejection.ALREADY_EXISTS);
        }
        if (!Events.tryTakeSeats(context, barcode.eventId(), 1)) {
            return Result.reject(Rejection.SOLD_OUT);
        }
        context.put(TICKETS, new Ticket(barcode.eventId(), barcode.secret(), false));
        return Result.ok();
    }

    private static Result<Empty> scanTicket(TransactionContext context, Barcode barcode) {
        Ticket ticket = context.get(TICKETS, barcode.eventId(), barcode.secret());
        if (ticket == null || ticket.isScanned()) {
            return Result.reject(ticket == null ? Rejection.NOT_FOUND : Rejection.ALREADY_SCANNED);
        }
        context.put(TICKETS, new Ticket(ticket.eventId(), ticket.secret(), true));
        return Result.ok();
    }
}
