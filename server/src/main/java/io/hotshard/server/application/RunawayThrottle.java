package io.hotshard.server.application;

import io.hotshard.api.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one entry point exceeds its CPU time on one thread, so that its interrupted executions leave
 * about half of that thread to other functions. It is a token bucket. Not thread-safe.
 */
final class RunawayThrottle {
    /** Twice the duration of an interrupted execution. */
    static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    static final int BURST_COUNT = 10;

    private final Map<EntryPoint, Long> refillTimesNsByEntryPoint = new HashMap<>();

    /** Returns whether any bucket may lack a token, which saves all other executions the clock. */
    boolean isActive() {
        return !refillTimesNsByEntryPoint.isEmpty();
    }

    void recordTimeout(EntryPoint entryPoint, long nowNs) {
        removeFullBuckets(nowNs);
        refillTimesNsByEntryPoint.put(
                entryPoint, refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) + INTERVAL_NS);
    }

    /** Throws FunctionRefusedException while the bucket of entryPoint is empty. */
    void checkEntryPoint(EntryPoint entryPoint, long nowNs) {
        removeFullBuckets(nowNs);
        if (refillTimesNsByEntryPoint.getOrDefault(entryPoint, nowNs) - nowNs > BURST_COUNT * INTERVAL_NS) {
            throw entryPoint.createRefusal(
                    ErrorCode.OVERLOADED, "too many recent calls of " + entryPoint + " exceeded their CPU time");
        }
    }

    private void removeFullBuckets(long nowNs) {
        refillTimesNsByEntryPoint.values().removeIf(refillTimeNs -> refillTimeNs - nowNs <= 0);
    }
}
