package io.hotshard.engine;

/**
 * Lets the commits pace the links of a leader that borrows for many calls. Its acquires and returns then share one packet to
 * each relay with the replies, and the grants come back with the next calls. See journal/design/loan-cycle.md.
 */
final class LoanCycle {
    /** Fewer calls between two flushes gain less from shared packets than they lose by waiting for a commit. */
    static final int MIN_CALL_COUNT = 32;

    /** Without a commit, the links flush after this many batch intervals. */
    private static final int MAX_INTERVAL_COUNT = 2;

    private boolean isActive;
    private long flushTimeNs;

    /** The calls that were parked at the last flush, less those that have resumed since. */
    private int earlierCallCount;

    /** Whether some call has been ready to resume ever since the last flush. */
    private boolean hasResumeBacklog;

    boolean isActive() {
        return isActive;
    }

    /** Requires {@link #isActive}. */
    long getFlushTimeNs() {
        return flushTimeNs;
    }

    /** Returns about how many calls have been parked since the previous flush. With isForced, their number does not matter. */
    int recordFlush(int parkedCallCount, boolean isForced, long batchIntervalNs, long nowNs) {
        int newCallCount = parkedCallCount - earlierCallCount;
        isActive = isForced || newCallCount >= MIN_CALL_COUNT;
        earlierCallCount = parkedCallCount;
        flushTimeNs = nowNs + MAX_INTERVAL_COUNT * batchIntervalNs;
        hasResumeBacklog = true;
        return newCallCount;
    }

    void recordCommit(long nowNs) {
        flushTimeNs = nowNs;
    }

    void recordResumedCall() {
        // Without a flush, the count could otherwise overflow.
        earlierCallCount = Math.max(-MIN_CALL_COUNT, earlierCallCount - 1);
    }

    /**
     * Returns whether new calls precede the parked ones that are ready. Their acquires must reach the next commit, whereas the
     * others have until the close that follows it. A call gives way for at most one cycle.
     */
    boolean prefersNewCalls(boolean canResumeCall) {
        hasResumeBacklog &= canResumeCall;
        return isActive && !hasResumeBacklog;
    }
}
