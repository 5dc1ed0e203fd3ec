package io.hotshard.storage.results;

/**
 * Selects unexpired results that nothing needs. It is an immutable value, which disk threads also use. While the store is
 * given an equal selector, no result that it selects may be added.
 */
public interface ResultSelector {
    /** Returns whether a selected result can have a timestamp from minTimestampMs through maxTimestampMs. */
    boolean overlapsTimes(long minTimestampMs, long maxTimestampMs);

    boolean selectsResult(long partitionHash, long requestIdHigh, byte[] result, int offset, int length);
}
