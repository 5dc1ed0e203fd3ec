package io.hotshard.engine.batch;

/**
 * What a range's earlier owners have shown to its calls. The time and the floor come from their clocks, which can have
 * been wrong.
 *
 * @param timeMs no function has seen a later time
 * @param expiryFloorMs all request IDs below it were refused
 * @param expiredTimestamps those of the IDs whose results can have been deleted, or that got REQUEST_EXPIRED
 */
public record TimeBounds(long timeMs, long expiryFloorMs, TimestampSet expiredTimestamps) {
    TimeBounds withExpiredTimestamps(TimestampSet timestamps) {
        return new TimeBounds(timeMs, expiryFloorMs, timestamps);
    }

    /** Returns bounds that imply both these and other. */
    public TimeBounds mergeWith(TimeBounds other) {
        return new TimeBounds(
                Math.max(timeMs, other.timeMs),
                Math.max(expiryFloorMs, other.expiryFloorMs),
                expiredTimestamps.mergeWith(other.expiredTimestamps));
    }
}
