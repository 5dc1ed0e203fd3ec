package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class WakeLimiterTest {
    private static final long INTERVAL_NS = 2_000_000;

    private final WakeLimiter limiter = new WakeLimiter();

    @Test
    void neverSleepsWithoutInterval() {
        for (int count = 0; count < 1_000; count++) {
            assertEquals(0, limiter.reserveWake(0));
        }
    }

    @Test
    void sleepsOnlyAfterTheSavedWakesAndThenForTheRestOfTheInterval() {
        useSavedWakes(0);
        assertEquals(INTERVAL_NS - 300, limiter.reserveWake(300));
        assertEquals(INTERVAL_NS - 500, limiter.reserveWake(INTERVAL_NS + 500));
    }

    @Test
    void savesWakesAgainWhileIdle() {
        useSavedWakes(0);
        useSavedWakes(1_000 * INTERVAL_NS);
        assertEquals(INTERVAL_NS, limiter.reserveWake(1_000 * INTERVAL_NS));
    }

    @Test
    void neverSleepsAfterIterationsThatTakeTheInterval() {
        useSavedWakes(0);
        for (int count = 1; count < 1_000; count++) {
            assertEquals(0, limiter.reserveWake(count * INTERVAL_NS));
        }
    }

    private void useSavedWakes(long nowNs) {
        limiter.setIntervalNs(INTERVAL_NS);
        for (int count = 0; count <= WakeLimiter.MAX_SAVED_WAKE_COUNT; count++) {
            assertEquals(0, limiter.reserveWake(nowNs));
        }
    }
}
