package io.hotshard.client.net;

import io.hotshard.protocol.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
    public static final SystemClock INSTANCE = new SystemClock();

    private final long originNs = System.nanoTime();

    private SystemClock() {}

    @Override
    public long getMonotonicNs() {
        return System.nanoTime() - originNs;
    }

    /** Returns the System.nanoTime() at a time of {@link #getMonotonicNs}. */
    public long convertToNanoTime(long monotonicNs) {
        return monotonicNs + originNs;
    }

    @Override
    public long getWallTimeMs() {
        return System.currentTimeMillis();
    }
}
