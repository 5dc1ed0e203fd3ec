package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import io.hotshard.storage.rows.RowStore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the scheduled calls that failed run again. Such a call keeps its row, so a retry pass rereads the rows
 * that the scheduler has passed, and no memory is kept per call. See journal/design/scheduled-calls.md.
 */
final class RetrySchedule {
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 60_000;
    private static final long CALLS_PER_MIN_BACKOFF = 1_000;

    private @Nullable DueCallCursor pass;
    private long nextPassMs = Long.MAX_VALUE;
    private long backoffMs = MIN_BACKOFF_MS;
    /** Counts from the start of the latest pass, in which each call runs once. */
    private long failureCount;

    private long previousFailureCount;

    void recordFailure(long shardTimeMs, boolean isRetry) {
        if (!isRetry) {
            // A pass repeats every failing call, so a new failure shortens the backoff less if there are many.
            backoffMs =
                    Math.clamp(countFailingCalls() * MIN_BACKOFF_MS / CALLS_PER_MIN_BACKOFF, MIN_BACKOFF_MS, backoffMs);
        }
        failureCount++;
        nextPassMs = Math.min(nextPassMs, shardTimeMs + backoffMs);
    }

    /** Makes the next pass due at once, if any call has failed. */
    void resetBackoff() {
        backoffMs = MIN_BACKOFF_MS;
        if (failureCount > 0) {
            nextPassMs = Long.MIN_VALUE;
        }
    }

    long getNextDueMs() {
        return pass == null ? nextPassMs : Long.MIN_VALUE;
    }

    /** Returns how many calls await a retry. A cancelled call counts until the next pass. */
    long countFailingCalls() {
        return pass == null ? failureCount : Math.max(failureCount, previousFailureCount);
    }

    /** Continues the current pass, or starts one that ends before endKey. */
    Map<ScheduledCall, Long> readDueRows(RowStore rows, ScheduledCall endKey, long shardTimeMs, int maxRowCount) {
        if (getNextDueMs() > shardTimeMs) {
            return Map.of();
        }
        if (pass == null) {
            pass = new DueCallCursor(endKey);
            previousFailureCount = failureCount;
            failureCount = 0;
            nextPassMs = Long.MAX_VALUE;
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        }
        Map<ScheduledCall, Long> dueRows = pass.readDueRows(rows, shardTimeMs, maxRowCount);
        if (pass.getNextDueMs() == Long.MAX_VALUE) {
            pass = null;
        }
        return dueRows;
    }
}
