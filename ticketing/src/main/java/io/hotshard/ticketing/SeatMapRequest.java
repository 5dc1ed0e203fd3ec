package io.hotshard.ticketing;

import org.jspecify.annotations.Nullable;

/** The arguments of getSeatMap. firstSeat is the nextSeat of the previous page. */
public record SeatMapRequest(
        long eventId, @Nullable String section, @Nullable Integer firstSeat) {
    public SeatMapRequest {
        Arguments.requireRangeIfPresent("firstSeat", firstSeat, 0, Integer.MAX_VALUE);
    }

    public SeatMapRequest(long eventId) {
        this(eventId, null, null);
    }
}
