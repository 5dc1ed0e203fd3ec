package io.hotshard.client.core;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one client. Start from {@link #DEFAULT}.
 *
 * @param timeout the time limit of connecting, and of a call that sets none, retries included
 * @param maxPendingCalls the number of incomplete calls above which a new one is refused with OVERLOADED
 * @param maxPendingBytes the same limit for the encoded arguments of incomplete calls
 * @param maxCallsPerFrame the largest batch; 1 disables batching
 * @param batchInterval the least time between partial batches to a shard that has unanswered calls
 * @param zone the zone in which this client runs, whose relays it prefers; null for the cluster file's
 */
public record ClientOptions(
        Duration timeout,
        int maxPendingCalls,
        long maxPendingBytes,
        int maxCallsPerFrame,
        Duration batchInterval,
        @Nullable String zone) {
    public static final ClientOptions DEFAULT =
            new ClientOptions(Duration.ofSeconds(10), 100_000, 64L * 1024 * 1024, 1024, Duration.ofNanos(500_000));

    public ClientOptions {
        requireAtLeast("timeout", timeout, Duration.ofMillis(1));
        requireAtLeast("maxPendingCalls", maxPendingCalls, 1);
        requireAtLeast("maxPendingBytes", maxPendingBytes, 1L);
        requireAtLeast("maxCallsPerFrame", maxCallsPerFrame, 1);
        requireAtLeast("batchInterval", batchInterval, Duration.ZERO);
    }

    public ClientOptions(
            Duration timeout, int maxPendingCalls, long maxPendingBytes, int maxCallsPerFrame, Duration batchInterval) {
        this(timeout, maxPendingCalls, maxPendingBytes, maxCallsPerFrame, batchInterval, null);
    }

    public ClientOptions withTimeout(Duration value) {
        return new ClientOptions(value, maxPendingCalls, maxPendingBytes, maxCallsPerFrame, batchInterval, zone);
    }

    public ClientOptions withMaxPendingCalls(int value) {
        return new ClientOptions(timeout, value, maxPendingBytes, maxCallsPerFrame, batchInterval, zone);
    }

    public ClientOptions withMaxPendingBytes(long value) {
        return new ClientOptions(timeout, maxPendingCalls, value, maxCallsPerFrame, batchInterval, zone);
    }

    public ClientOptions withMaxCallsPerFrame(int value) {
        return new ClientOptions(timeout, maxPendingCalls, maxPendingBytes, value, batchInterval, zone);
    }

    public ClientOptions withBatchInterval(Duration value) {
        return new ClientOptions(timeout, maxPendingCalls, maxPendingBytes, maxCallsPerFrame, value, zone);
    }

    public ClientOptions withZone(@Nullable String value) {
        return new ClientOptions(timeout, maxPendingCalls, maxPendingBytes, maxCallsPerFrame, batchInterval, value);
    }

    private static <T extends Comparable<T>> void requireAtLeast(String name, T value, T minimum) {
        if (value.compareTo(minimum) < 0) {
            throw new IllegalArgumentException(name + "=" + value + " is less than " + minimum);
        }
    }
}
