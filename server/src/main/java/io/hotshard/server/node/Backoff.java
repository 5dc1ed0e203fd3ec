package io.hotshard.server.node;

/** A delay that doubles with each consecutive failure. */
final class Backoff {
    private final long minDelayMs;
    private final long maxDelayMs;
    private long delayMs;

    Backoff(long minDelayMs, long maxDelayMs) {
        this.minDelayMs = minDelayMs;
        this.maxDelayMs = maxDelayMs;
    }

    long advanceDelayMs() {
        delayMs = Math.clamp(2 * delayMs, minDelayMs, maxDelayMs);
        return delayMs;
    }

    void resetDelay() {
        delayMs = 0;
    }
}
