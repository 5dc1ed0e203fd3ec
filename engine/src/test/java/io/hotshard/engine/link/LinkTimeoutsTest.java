package io.hotshard.engine.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LinkTimeoutsTest {
    private static final long MS = 1_000_000;

    private final LinkTimeouts timeouts = new LinkTimeouts(() -> 200);
    private long nowNs;

    @BeforeEach
    void recordOverload() {
        recordSamples(1_000, 1, 300);
        assertEquals(1_000, getTimeoutMs());
    }

    @Test
    void recoversWithinFourSecondsAtTenSamplesPerSecond() {
        recordSamples(40, 100, 4);
        assertTrue(getTimeoutMs() <= 100, "timeoutMs=" + getTimeoutMs());
    }

    @Test
    void keepsTimeoutAfterOneFastResponseThatFollowsAnIdlePeriod() {
        recordSamples(1, 60_000, 4);
        assertEquals(1_000, getTimeoutMs());
    }

    private void recordSamples(int sampleCount, long intervalMs, long responseTimeMs) {
        for (int index = 0; index < sampleCount; index++) {
            nowNs += intervalMs * MS;
            timeouts.recordResponseTime(responseTimeMs * MS, nowNs);
        }
    }

    private long getTimeoutMs() {
        return timeouts.getTimeoutNs(LinkWait.URGENT) / MS;
    }
}
