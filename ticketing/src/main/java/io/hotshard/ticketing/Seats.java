package io.hotshard.ticketing;

import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/**
 * The seat inventory, for an application with its own fans, orders and payments. That application declares {@link #TABLES}
 * and {@link #FUNCTIONS}, and calls the methods from functions whose home is the event's partition, of {@link Tables#EVENT}.
 */
public final class Seats {
    /** They have the IDs 1 through 4, and 7. */
    public static final List<Table<?>> TABLES =
            List.of(Tables.EVENTS, Tables.SECTIONS, Tables.SEAT_BLOCKS, Tables.FREE_RUN_NODES, Tables.FAN_SEAT_COUNTS);

    public static final List<TransactionFunction<?, ?>> FUNCTIONS =
            List.of(Functions.CREATE_EVENT, Functions.ADD_SECTION, Functions.GET_AVAILABILITY, Functions.GET_SEAT_MAP);

    /** Seats that are now held or sold, and their price. */
    public record Taken(int[] seats, long totalCents) {}

    private Seats() {}

    /**
     * Makes the seats of request HELD or SOLD, and counts them toward maxSeatsPerFan. A {@link Rejection} changes nothing. The
     * caller schedules the end of a hold.
     */
    public static Result<Taken> takeSeats(TransactionContext context, SeatRequest request, SeatState newState) {
        requireTakenState(newState);
        Result<SeatSelection> result = SeatSelection.selectSeats(context, request);
        if (!result.isOk()) {
            return result.propagateRejection();
        }
        SeatSelection selection = result.getValue();
        Event event = selection.inventory().getEvent();
        if (!FanLimits.tryAddSeats(context, event, request.fanId(), selection.seats().length)) {
            FanLimits.removeSeats(context, event, request.fanId(), selection.seats().length);
            return Rejection.FAN_LIMIT_EXCEEDED.toResult();
        }
        selection.takeSeats(newState);
        return Result.ok(new Taken(selection.seats(), selection.totalCents()));
    }

    /** Throws IllegalStateException unless all seats are HELD. */
    public static void sellHeldSeats(TransactionContext context, long eventId, int[] seats) {
        changeSeats(context, Events.requireEvent(context, eventId), seats, SeatState.HELD, SeatState.SOLD);
    }

    /** Frees seats that {@link #takeSeats} has given to fanId. Throws IllegalStateException unless all are in oldState. */
    public static void releaseSeats(
            TransactionContext context, long eventId, long fanId, int[] seats, SeatState oldState) {
        requireTakenState(oldState);
        Event event = Events.requireEvent(context, eventId);
        changeSeats(context, event, seats, oldState, SeatState.FREE);
        FanLimits.removeSeats(context, event, fanId, seats.length);
    }

    private static void changeSeats(
            TransactionContext context, Event event, int[] seats, SeatState oldState, SeatState newState) {
        SeatInventory inventory = new SeatInventory(context, event);
        long totalCents = 0;
        for (int seat : seats) {
            Arguments.requireRange("seats[]", seat, 0, event.seatCount() - 1L);
            totalCents += inventory.getLayout(seat).priceCents();
        }
        inventory.changeSeats(seats, totalCents, oldState, newState);
    }

    private static void requireTakenState(SeatState state) {
        if (state == SeatState.FREE) {
            throw new IllegalArgumentException("state=FREE is neither HELD nor SOLD");
        }
    }
}
