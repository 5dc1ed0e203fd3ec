package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class SharedBurstsTest {
    private static final long MS = 1_000_000;
    private static final long INTERVAL_NS = 12 * MS;

    private final SharedBursts bursts = new SharedBursts();

    @Test
    void delaysNoBurstOfTheOnlyShard() {
        bursts.recordBurst(1, 0);
        bursts.recordBurst(1, MS);
        assertTrue(isDue(INTERVAL_NS, 2 * MS));
    }

    @Test
    void delaysBurstsOfLaterPollsUntilTheAnswerOrTwoIntervals() {
        bursts.recordBurst(1, 0);
        bursts.recordBurst(2, MS);
        assertTrue(isDue(INTERVAL_NS, MS));
        assertEquals(MS + 2 * INTERVAL_NS, bursts.getBurstTimeNs(INTERVAL_NS, 2 * MS));

        bursts.recordAnswer();
        assertTrue(isDue(INTERVAL_NS, 2 * MS));
    }

    @Test
    void delaysNoBurstWhileTheIntervalIsShort() {
        bursts.recordBurst(1, 0);
        bursts.recordBurst(2, MS);
        assertTrue(isDue(MS, 2 * MS));
    }

    private boolean isDue(long intervalNs, long nowNs) {
        return bursts.getBurstTimeNs(intervalNs, nowNs) <= nowNs;
    }
}
