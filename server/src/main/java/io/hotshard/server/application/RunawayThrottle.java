package io.hotshard.server.application;

import io.hotshard.api.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one entry point exceeds its CPU time on one thread, so that its interrupted executions leave
 * about half of that thread to other functions. It is a token bucket. The partitions with a recent timeout get only
 * half of its tokens, so they cannot empty it for the others. Not thread-safe.
 */
final class RunawayThrottle {
    /** Twice the duration of an interrupted execution. */
    static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    static final int BURST_COUNT = 10;

    /** A bucket admits about 300 timeouts in this time, which bounds the map of sources. */
    private static final long SOURCE_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

    private record TimeoutSource(EntryPoint entryPoint, long partitionHash) {}

    private final Map<TimeoutSource, Long> expiryTimesNsBySource = new HashMap<>();
    private final Map<EntryPoint, Long> refillTimesNsByEntryPoint = new HashMap<>();

    /** Returns whether any bucket may lack a token, which saves all other executions the clock. */
    boolean isActive() {
        return !refillTimesNsByEntryPoint.isEmpty();
    }

    void recordTimeout(EntryPoint entryPoint, long partitionHash, long nowNs) {
        expiryTimesNsBySource.values().removeIf(expiryTimeNs -> expiryTimeNs - nowNs <= 0);
        expiryTimesNsBySource.put(new TimeoutSource(entryPoint, partitionHash), nowNs + SOURCE_RETENTION_NS);
        removeFullBuckets(nowNs);
        refillTimesNsByEntryPoint.put(
                entryPoint, refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) + INTERVAL_NS);
    }

    /** Throws FunctionRefusedException while the bucket of entryPoint has no token for partitionHash. */
    void checkEntryPoint(EntryPoint entryPoint, long partitionHash, long nowNs) {
        removeFullBuckets(nowNs);
        long refillDelayNs = refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) - nowNs;
        if (refillDelayNs > 2 * BURST_COUNT * INTERVAL_NS
                || (refillDelayNs > BURST_COUNT * INTERVAL_NS
                        && expiryTimesNsBySource.containsKey(new TimeoutSource(entryPoint, partitionHash)))) {
            throw entryPoint.createRefusal(
                    ErrorCode.OVERLOADED, "too many recent calls of " + entryPoint + " exceeded their CPU time");
        }
    }

    private void removeFullBuckets(long nowNs) {
        refillTimesNsByEntryPoint.values().removeIf(refillTimeNs -> refillTimeNs - nowNs <= 0);
    }
}
