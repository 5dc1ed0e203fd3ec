package io.hotshard.bench.generator;

import java.time.Duration;

/**
 * The time from the start of a run.
 *
 * @param startNanoTime System.nanoTime() at the start
 * @param startWallMs the coordinator's wall-clock time at the start
 * @param maxOffsetUs how far this clock can be from the coordinator's at the start; 0 in the coordinator's process
 */
public record RunClock(long startNanoTime, long startWallMs, long maxOffsetUs) {
    /** The clocks of two machines are assumed to drift apart by at most 100 parts per million. */
    private static final int MICROSECONDS_PER_DRIFT_MICROSECOND = 10_000;

    public static RunClock startAfter(long delayMs) {
        return new RunClock(System.nanoTime() + delayMs * 1_000_000, System.currentTimeMillis() + delayMs, 0);
    }

    public long getNowUs() {
        return (System.nanoTime() - startNanoTime) / 1_000;
    }

    /** Returns how far timeUs can be from the same instant on the coordinator's clock. */
    long getUncertaintyUs(long timeUs) {
        return maxOffsetUs == 0 ? 0 : maxOffsetUs + timeUs / MICROSECONDS_PER_DRIFT_MICROSECOND;
    }

    public void sleepUntil(long timeUs) throws InterruptedException {
        for (long nowUs = getNowUs(); nowUs < timeUs; nowUs = getNowUs()) {
            Thread.sleep(Duration.ofNanos((timeUs - nowUs) * 1_000));
        }
    }
}
