package io.hotshard.engine.loan;

/**
 * Stops a leader that persistently lacks CPU time from starting more calls than it can finish, while other shards wait for rows
 * that it has borrowed. An owner cannot reclaim a row, so each parked call delays those shards.
 *
 * <p>The signal is late timer ticks. An overloaded leader runs its timers on time, and so does one whose owners or disks are slow.
 * Only clients' calls count, since a backlog of scheduled calls would otherwise use up the limit.
 */
final class SaturationDetector {
    private static final int MIN_CALL_LIMIT = 64;

    /** Ticks are due every 10 ms. */
    private static final long LATE_TICK_NS = 75_000_000;

    /** Each late tick adds 1 to the score, and each other tick subtracts 1. So a single pause of any length does not count. */
    private static final int SATURATED_SCORE = 24;

    private static final int MAX_SCORE = 32;
    private static final long CONTENTION_TIMEOUT_NS = 5_000_000_000L;

    /** The limit is the number of parked calls that end in this many ticks. */
    private static final int TARGET_TICK_COUNT = 3;

    /** An interval lasts about 1 s. Calls from before the previous one do not count, since they can await an unavailable shard. */
    private static final int INTERVAL_SHIFT = 30;

    /** After this many ticks at the limit without an ended call, an owner is the cause, so the score starts again at 0. */
    private static final int MAX_STALLED_TICK_COUNT = 10;

    private long lastTickNs;
    private int stalledTickCount;
    private int score;
    private long contentionDeadlineNs = Long.MIN_VALUE;
    private int callLimit = MIN_CALL_LIMIT;

    private long intervalNumber = Long.MIN_VALUE;
    private int currentCallCount;
    private int previousCallCount;
    private int tickCount;
    private long endedCallCount;
    private boolean isIdleAtLimit;
    private int idleTickCount;

    boolean isAtCallLimit() {
        return score >= SATURATED_SCORE && currentCallCount + previousCallCount >= callLimit;
    }

    /** issuedNs is that of the call's timestamp. */
    void recordParkedCall(long issuedNs) {
        advanceInterval(issuedNs);
        addCalls(issuedNs, 1);
    }

    /** issuedNs must have been passed to {@link #recordParkedCall}. */
    void recordEndedCall(long issuedNs) {
        addCalls(issuedNs, -1);
        endedCallCount++;
        stalledTickCount = 0;
    }

    /** Reports that a call of another shard waits for a row that is lent to this one. */
    void recordContention(long nowNs) {
        contentionDeadlineNs = nowNs + CONTENTION_TIMEOUT_NS;
    }

    /** isIdle is whether the slice left no runnable work, although calls are queued. */
    void recordSliceEnd(boolean isIdle) {
        isIdleAtLimit = isIdle && isAtCallLimit();
    }

    void recordTick(long nowNs) {
        advanceInterval(nowNs);
        tickCount++;
        idleTickCount += isIdleAtLimit ? 1 : 0;
        int increment = nowNs - lastTickNs >= LATE_TICK_NS ? 1 : -1;
        stalledTickCount = isAtCallLimit() ? stalledTickCount + 1 : 0;
        boolean canLimit = nowNs < contentionDeadlineNs && stalledTickCount < MAX_STALLED_TICK_COUNT;
        score = canLimit ? Math.clamp(score + increment, 0, MAX_SCORE) : 0;
        lastTickNs = nowNs;
    }

    private void addCalls(long issuedNs, int increment) {
        long intervalAge = intervalNumber - (issuedNs >> INTERVAL_SHIFT);
        if (intervalAge == 0) {
            currentCallCount += increment;
        } else if (intervalAge == 1) {
            previousCallCount += increment;
        }
    }

    private void advanceInterval(long timeNs) {
        long newIntervalNumber = timeNs >> INTERVAL_SHIFT;
        if (newIntervalNumber > intervalNumber) {
            long targetCallCount = endedCallCount * TARGET_TICK_COUNT / Math.max(1, tickCount);
            // A leader that is mostly idle at the limit waits for its owners, so the limit itself bounds endedCallCount.
            if (endedCallCount > 0 && 2 * idleTickCount > tickCount) {
                targetCallCount = Math.max(targetCallCount, 2L * callLimit);
            }
            callLimit = Math.clamp(targetCallCount, MIN_CALL_LIMIT, Integer.MAX_VALUE);
            idleTickCount = 0;
            previousCallCount = newIntervalNumber == intervalNumber + 1 ? currentCallCount : 0;
            currentCallCount = 0;
            endedCallCount = 0;
            tickCount = 0;
            intervalNumber = newIntervalNumber;
        }
    }
}
