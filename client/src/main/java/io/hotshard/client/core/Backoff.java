package io.hotshard.client.core;

import java.util.random.RandomGenerator;

/** Exponential backoff with jitter. */
record Backoff(long initialDelayNs, long maxDelayNs) {
    private static final int MAX_DOUBLINGS = 20;

    /** Returns a delay between half and all of initialDelayNs doubled for each failure after the first. */
    long drawDelayNs(int failureCount, RandomGenerator random) {
        long limitNs = Math.min(maxDelayNs, initialDelayNs << Math.min(failureCount - 1, MAX_DOUBLINGS));
        return random.nextLong(limitNs / 2, limitNs);
    }
}
