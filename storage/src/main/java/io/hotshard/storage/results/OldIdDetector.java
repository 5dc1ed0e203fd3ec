package io.hotshard.storage.results;

/**
 * Notices when many new results have old request IDs, as those of a waiting room do. It watches additions rather than
 * lookups, so that a follower is prepared when it takes over. It affects only speed.
 */
final class OldIdDetector {
    /** Consecutive IDs from clocks that the shard accepts differ by less than this. */
    private static final long MAX_CLOCK_DIFFERENCE_MS = 60_000;
    /** A window counts if more than one in this many of its IDs is old. */
    private static final int OLD_SHARE_DIVISOR = 32;
    /** The need for a filter outlasts the last such window by this many windows. */
    private static final int RETAINED_WINDOW_COUNT = 1024;

    private final int windowIdCount;
    private int remainingIdCount;
    private int oldIdCount;
    private int remainingWindowCount;
    private long previousTimestampMs;
    private long windowMinTimestampMs = Long.MAX_VALUE;
    private long minTimestampMs = Long.MAX_VALUE;
    private long sampleTimestampMs;

    OldIdDetector(int windowIdCount) {
        this.windowIdCount = windowIdCount;
        this.remainingIdCount = windowIdCount;
    }

    /** Returns whether a window has ended. isEvictedTime is whether results of that time have left memory. */
    boolean recordId(long timestampMs, boolean isEvictedTime) {
        if (isEvictedTime || previousTimestampMs - timestampMs > MAX_CLOCK_DIFFERENCE_MS) {
            oldIdCount++;
            windowMinTimestampMs = Math.min(windowMinTimestampMs, timestampMs);
            sampleTimestampMs = timestampMs;
        }
        previousTimestampMs = timestampMs;
        if (--remainingIdCount > 0) {
            return false;
        }
        endWindow();
        return true;
    }

    void forgetWindows() {
        remainingWindowCount = 0;
    }

    boolean areOldIdsCommon() {
        return remainingWindowCount > 0;
    }

    /** Returns the lowest timestamp in the last window that counted. */
    long getMinTimestampMs() {
        return minTimestampMs;
    }

    /** Returns the timestamp of the latest old ID. */
    long getSampleTimestampMs() {
        return sampleTimestampMs;
    }

    private void endWindow() {
        if (oldIdCount > windowIdCount / OLD_SHARE_DIVISOR) {
            remainingWindowCount = RETAINED_WINDOW_COUNT;
            minTimestampMs = windowMinTimestampMs;
        } else if (remainingWindowCount > 0) {
            remainingWindowCount--;
        }
        remainingIdCount = windowIdCount;
        oldIdCount = 0;
        windowMinTimestampMs = Long.MAX_VALUE;
    }
}
