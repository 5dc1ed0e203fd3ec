package io.hotshard.bench.executor;

import io.hotshard.protocol.Clock;
import java.util.concurrent.TimeUnit;

/** Advances in steps of 1 ms, so that batch sizes do not depend on the speed of the code or of the machine. */
final class VirtualClock implements Clock {
    static final long START_TIME_MS = 1_800_000_000_000L;

    private long elapsedMs = 1;

    void advanceStep() {
        elapsedMs++;
    }

    @Override
    public long getMonotonicNs() {
        return TimeUnit.MILLISECONDS.toNanos(elapsedMs);
    }

    @Override
    public long getWallTimeMs() {
        return START_TIME_MS + elapsedMs;
    }
}
