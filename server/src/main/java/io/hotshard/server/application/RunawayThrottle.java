package io.hotshard.server.application;

import io.hotshard.api.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one entry point exceeds its CPU time on one thread, so that its interrupted executions leave
 * about half of that thread to other functions. It is a token bucket. The partitions with a recent timeout get only
 * half of its tokens, so they cannot empty it for the others. While it is empty, calls in other partitions run as trials,
 * which are aborted after {@link #MAX_TRIAL_CPU_NS}. Not thread-safe.
 */
final class RunawayThrottle {
    /** Twice the duration of an interrupted execution. */
    static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    static final int BURST_COUNT = 10;

    static final long MAX_TRIAL_CPU_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Aborted trials take at most the reciprocal of this as their share of the thread. */
    private static final int TRIAL_COST_FACTOR = 10;

    /** The burst of aborted trials, and the time for which their partitions get no other. */
    private static final long TRIAL_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    /** A bucket admits about 300 timeouts in this time, which bounds the map of sources. */
    private static final long SOURCE_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

    private record TimeoutSource(EntryPoint entryPoint, long partitionHash) {}

    private final Map<TimeoutSource, Long> expiryTimesNsBySource = new HashMap<>();
    private final Map<EntryPoint, Long> refillTimesNsByEntryPoint = new HashMap<>();

    /** The time at which the bucket of trials is full again. Entry points share it. */
    private long trialRefillTimeNs;

    /** Returns whether any bucket may lack a token, which saves all other executions the clock. */
    boolean isActive() {
        return !refillTimesNsByEntryPoint.isEmpty();
    }

    void recordTimeout(EntryPoint entryPoint, long partitionHash, long nowNs) {
        recordSource(entryPoint, partitionHash, nowNs, SOURCE_RETENTION_NS);
        removeFullBuckets(nowNs);
        if (!isActive()) {
            trialRefillTimeNs = nowNs;
        }
        refillTimesNsByEntryPoint.put(
                entryPoint, refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) + INTERVAL_NS);
    }

    void recordAbortedTrial(EntryPoint entryPoint, long partitionHash, long nowNs, long cpuNs) {
        recordSource(entryPoint, partitionHash, nowNs, TRIAL_WINDOW_NS);
        trialRefillTimeNs = nowNs + Math.max(0, trialRefillTimeNs - nowNs) + TRIAL_COST_FACTOR * cpuNs;
    }

    /**
     * Returns whether the execution is a trial. Throws FunctionRefusedException if the bucket of entryPoint has no token for
     * partitionHash, and no trial is permitted either.
     */
    boolean checkEntryPoint(EntryPoint entryPoint, long partitionHash, long nowNs) {
        removeFullBuckets(nowNs);
        long refillDelayNs = refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) - nowNs;
        if (refillDelayNs <= BURST_COUNT * INTERVAL_NS) {
            return false;
        }
        if (expiryTimesNsBySource.getOrDefault(new TimeoutSource(entryPoint, partitionHash), nowNs) - nowNs <= 0) {
            if (refillDelayNs <= 2 * BURST_COUNT * INTERVAL_NS) {
                return false;
            }
            // A trial without steps can take the whole CPU time, and then leaves a greater delay.
            if (refillDelayNs <= (2 * BURST_COUNT + 1) * INTERVAL_NS
                    && partitionHash != ThreadBudget.NO_PARTITION
                    && trialRefillTimeNs - nowNs <= TRIAL_WINDOW_NS) {
                return true;
            }
        }
        throw entryPoint.createRefusal(
                ErrorCode.OVERLOADED, "too many recent calls of " + entryPoint + " exceeded their CPU time");
    }

    private void recordSource(EntryPoint entryPoint, long partitionHash, long nowNs, long retentionNs) {
        expiryTimesNsBySource.values().removeIf(expiryTimeNs -> expiryTimeNs - nowNs <= 0);
        expiryTimesNsBySource.put(new TimeoutSource(entryPoint, partitionHash), nowNs + retentionNs);
    }

    private void removeFullBuckets(long nowNs) {
        refillTimesNsByEntryPoint.values().removeIf(refillTimeNs -> refillTimeNs - nowNs <= 0);
    }
}
