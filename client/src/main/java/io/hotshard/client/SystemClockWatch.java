package io.hotshard.client;

import io.hotshard.client.core.Watch;
import io.hotshard.client.net.SystemClock;

/** Converts the times of a core's watch, which count from the origin of {@link SystemClock}, to those of System.nanoTime(). */
record SystemClockWatch(Watch coreWatch) implements Watch {
    @Override
    public long getLastPollStartNs() {
        long monotonicNs = coreWatch.getLastPollStartNs();
        return monotonicNs == Long.MIN_VALUE ? monotonicNs : SystemClock.INSTANCE.convertToNanoTime(monotonicNs);
    }

    @Override
    public void close() {
        coreWatch.close();
    }
}
