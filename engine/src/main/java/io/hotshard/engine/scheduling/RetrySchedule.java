package io.hotshard.engine.scheduling;

/**
 * Decides when the scheduled calls that failed run again. Such a call keeps its row, so a retry pass rereads the rows
 * that the scheduler has passed, and no memory is kept per call. See journal/design/scheduled-calls.md.
 */
final class RetrySchedule {
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;
    private static final long CALLS_PER_MIN_BACKOFF = 1_000;

    private boolean isPassActive;
    private long nextPassMs = Long.MAX_VALUE;
    private long backoffMs = MIN_BACKOFF_MS;
    /** Counts from the start of the latest pass, in which each call runs once. */
    private long failureCount;

    private long previousFailureCount;

    void recordFailure(long shardTimeMs, boolean isRetry) {
        schedulePass(shardTimeMs, isRetry);
        failureCount++;
    }

    /** Schedules a pass for a call that has ended without a result. */
    void schedulePass(long shardTimeMs, boolean isRetry) {
        if (!isRetry) {
            // A pass repeats every failing call, so a new failure shortens the backoff less if there are many.
            backoffMs =
                    Math.clamp(countFailingCalls() * MIN_BACKOFF_MS / CALLS_PER_MIN_BACKOFF, MIN_BACKOFF_MS, backoffMs);
        }
        nextPassMs = Math.min(nextPassMs, shardTimeMs + backoffMs);
    }

    /** Makes the next pass due at once, if any call awaits it. */
    void resetBackoff() {
        backoffMs = MIN_BACKOFF_MS;
        if (nextPassMs != Long.MAX_VALUE) {
            nextPassMs = Long.MIN_VALUE;
        }
    }

    long getNextPassMs() {
        return isPassActive ? Long.MAX_VALUE : nextPassMs;
    }

    /** Returns how many calls await a retry. A cancelled call counts until the next pass. */
    long countFailingCalls() {
        return isPassActive ? Math.max(failureCount, previousFailureCount) : failureCount;
    }

    void startPass() {
        isPassActive = true;
        previousFailureCount = failureCount;
        failureCount = 0;
        nextPassMs = Long.MAX_VALUE;
        backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    }

    void endPass() {
        isPassActive = false;
    }
}
