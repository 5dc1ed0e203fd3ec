package io.hotshard.ticketing;

import io.hotshard.api.InvalidArgumentException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of purchaseSeats and holdSeats: either the named seats, or the lowest-numbered quantity adjacent free
 * seats in one row, optionally of the named section. maxPriceCents limits the price of each seat.
 */
public record SeatRequest(
        long eventId,
        long fanId,
        int @Nullable [] seats,
        @Nullable Integer quantity,
        @Nullable String section,
        @Nullable Long maxPriceCents) {
    public SeatRequest {
        if ((seats == null) == (quantity == null)) {
            throw new InvalidArgumentException("exactly one of seats and quantity is required");
        }
        if (seats != null) {
            if (section != null) {
                throw new InvalidArgumentException("section applies only to quantity, not to seats");
            }
            checkSeats(seats);
        }
        Arguments.requireRangeIfPresent("quantity", quantity, 1, TicketingLimits.MAX_SEATS_PER_ORDER);
        Arguments.requireRangeIfPresent("maxPriceCents", maxPriceCents, 1, Long.MAX_VALUE);
    }

    public static SeatRequest ofSeats(long eventId, long fanId, int... seats) {
        return new SeatRequest(eventId, fanId, seats, null, null, null);
    }

    public static SeatRequest ofQuantity(long eventId, long fanId, int quantity) {
        return new SeatRequest(eventId, fanId, null, quantity, null, null);
    }

    boolean acceptsPrice(long priceCents) {
        return maxPriceCents == null || priceCents <= maxPriceCents;
    }

    private static void checkSeats(int[] seats) {
        Arguments.requireRange("seats.length", seats.length, 1, TicketingLimits.MAX_SEATS_PER_ORDER);
        if (seats.length == 1) {
            Arguments.requireRange("seats[]", seats[0], 0, Integer.MAX_VALUE);
            return;
        }
        int[] sortedSeats = seats.clone();
        Arrays.sort(sortedSeats);
        Arguments.requireRange("seats[]", sortedSeats[0], 0, Integer.MAX_VALUE);
        for (int i = 1; i < sortedSeats.length; i++) {
            if (sortedSeats[i] == sortedSeats[i - 1]) {
                throw new InvalidArgumentException("seats repeats seat " + sortedSeats[i]);
            }
        }
    }
}
