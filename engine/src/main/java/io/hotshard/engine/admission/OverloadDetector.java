package io.hotshard.engine.admission;

/**
 * Distinguishes overload from a burst, for one queue. Both make it long, but after a burst it shrinks. A queue that
 * is long and keeps growing is overloaded, and is then limited to the calls that it can serve in TARGET_DELAY_NS.
 */
final class OverloadDetector {
    static final long INTERVAL_NS = 100_000_000;
    static final long TARGET_DELAY_NS = 50_000_000;
    /** Longer than the arrival of a failover's retries, and than most of a new leader's compilation. */
    private static final int OVERLOAD_INTERVAL_COUNT = 5;

    private static final int MIN_CALL_LIMIT = 64;

    private int offeredCallCount;
    private int servedCallCount;
    /** Rises in each interval with more calls offered than served, and falls in the others. */
    private int excessIntervalCount;

    private boolean overloaded;
    private long callLimit = MIN_CALL_LIMIT;

    void recordOffered(int callCount) {
        offeredCallCount += callCount;
    }

    void recordServed(int callCount) {
        servedCallCount += callCount;
    }

    boolean isOverloaded() {
        return overloaded;
    }

    /** Returns the number of calls that the queue served per TARGET_DELAY_NS in the last interval. */
    long getCallLimit() {
        return callLimit;
    }

    void closeInterval(long elapsedNs, int queuedCallCount) {
        // An election or a stalled executor says nothing about the shard's capacity.
        if (servedCallCount > 0 || queuedCallCount == 0) {
            callLimit = Math.max(MIN_CALL_LIMIT, servedCallCount * TARGET_DELAY_NS / elapsedNs);
            boolean excess = offeredCallCount > servedCallCount && (overloaded || queuedCallCount > callLimit);
            excessIntervalCount = Math.clamp(excessIntervalCount + (excess ? 1 : -1), 0, OVERLOAD_INTERVAL_COUNT);
            overloaded = overloaded ? excessIntervalCount > 0 : excessIntervalCount == OVERLOAD_INTERVAL_COUNT;
        }
        offeredCallCount = 0;
        servedCallCount = 0;
    }

    void reset() {
        excessIntervalCount = 0;
        overloaded = false;
    }
}
