package io.hotshard.cluster.archive;

import java.util.List;

/**
 * A shard's time has decreased from fromMs to toMs, because clocks were corrected or went wrong. So its log is not ordered by
 * time. See journal/bugs/clocks-and-ids/archive-cut-after-wrong-clocks.md.
 *
 * @param index the last entry before a batch with the lower time
 * @param boundaryMs the time that was correct, fromMs or toMs. A later cut has the entries through index, and no other cut has
 *     an entry after it.
 */
record TimeReversal(long index, long toMs, long boundaryMs) {
    private static final long MAX_WORKER_SKEW_MS = 5_000;

    /** The worker's clock decides: fromMs was wrong if it is still in the future. */
    static TimeReversal classifyReversal(long index, long fromMs, long toMs, long workerTimeMs) {
        return new TimeReversal(index, toMs, fromMs > workerTimeMs + MAX_WORKER_SKEW_MS ? toMs : fromMs);
    }

    /** Returns timeMs, which the shard showed after its entry at index, raised to the boundaries through that entry. */
    static long raiseTime(List<TimeReversal> reversals, long index, long timeMs) {
        return reversals.stream()
                .filter(reversal -> reversal.index <= index)
                .mapToLong(TimeReversal::boundaryMs)
                .reduce(timeMs, Math::max);
    }

    /**
     * Returns whether a cut at cutMs has the entry at index. If it has, it has all earlier ones.
     *
     * @param isLatest whether cutMs is the last restorable time. That cut does not depend on the worker's clock.
     */
    static boolean precedesCut(
            List<TimeReversal> reversals, long index, long batchTimeMs, long cutMs, boolean isLatest) {
        TimeReversal next = null;
        for (TimeReversal reversal : reversals.reversed()) {
            if ((isLatest ? reversal.toMs : reversal.boundaryMs) < cutMs) {
                if (index <= reversal.index) {
                    return true;
                }
                break;
            }
            next = reversal;
        }
        return batchTimeMs < cutMs && (next == null || index <= next.index);
    }

    TimeReversal withIndex(long newIndex) {
        return new TimeReversal(newIndex, toMs, boundaryMs);
    }
}
