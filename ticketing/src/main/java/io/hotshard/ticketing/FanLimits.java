package io.hotshard.ticketing;

import static io.hotshard.ticketing.Tables.FAN_SEAT_COUNTS;

import io.hotshard.api.TransactionContext;

/** Enforces maxSeatsPerFan. For an event without that limit, it accesses no row. */
final class FanLimits {
    private FanLimits() {}

    /** Adds seatCount to the fan's count, or returns false if the sum would exceed the limit. */
    static boolean tryAddSeats(TransactionContext context, Event event, long fanId, int seatCount) {
        int maxSeatsPerFan = event.settings().maxSeatsPerFan();
        return maxSeatsPerFan == 0 || adjustCount(context, event, fanId, seatCount) <= maxSeatsPerFan;
    }

    static void removeSeats(TransactionContext context, Event event, long fanId, int seatCount) {
        if (event.settings().maxSeatsPerFan() != 0) {
            adjustCount(context, event, fanId, -seatCount);
        }
    }

    /** Returns the new count. If it exceeds the limit, the caller's rejection discards the write. */
    private static int adjustCount(TransactionContext context, Event event, long fanId, int delta) {
        FanSeatCount row = context.get(FAN_SEAT_COUNTS, event.eventId(), fanId);
        int newCount = (row == null ? 0 : row.seatCount()) + delta;
        // A negative count would raise the fan's limit.
        if (newCount <= 0) {
            context.delete(FAN_SEAT_COUNTS, event.eventId(), fanId);
        } else {
            context.put(FAN_SEAT_COUNTS, new FanSeatCount(event.eventId(), fanId, newCount));
        }
        return newCount;
    }
}
