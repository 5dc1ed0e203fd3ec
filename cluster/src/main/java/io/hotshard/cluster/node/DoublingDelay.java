package io.hotshard.cluster.node;

/** A delay that doubles with each consecutive failure. */
public final class DoublingDelay {
    private final long minDelayMs;
    private final long maxDelayMs;
    private long delayMs;

    public DoublingDelay(long minDelayMs, long maxDelayMs) {
        this.minDelayMs = minDelayMs;
        this.maxDelayMs = maxDelayMs;
    }

    public long advanceDelayMs() {
        delayMs = Math.clamp(2 * delayMs, minDelayMs, maxDelayMs);
        return delayMs;
    }

    public void resetDelay() {
        delayMs = 0;
    }
}
