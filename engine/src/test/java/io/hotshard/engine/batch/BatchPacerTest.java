package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final long MS = 1_000_000;

    private long commitLatencyNs;
    private final BatchPacer pacer = new BatchPacer(() -> commitLatencyNs, MS);

    @Test
    void followsCommitLatencyWithinLimits() {
        assertEquals(MS, startInterval());
        commitLatencyNs = 2 * MS;
        assertEquals(3 * MS, startInterval());
        commitLatencyNs = 50 * MS;
        assertEquals(12 * MS, startInterval());
    }

    @Test
    void usesMinimumIntervalForSequentialCaller() {
        commitLatencyNs = 2 * MS;
        startInterval();
        pacer.markIdle();
        assertEquals(MS, pacer.getCloseTimeNs());
        assertEquals(MS, pacer.getBaseIntervalNs());
    }

    @Test
    void closesEarlyAfterBurst() {
        commitLatencyNs = 2 * MS;
        startInterval();
        pacer.shortenInterval();
        assertEquals(3 * MS / 2, pacer.getCloseTimeNs());
    }

    private long startInterval() {
        pacer.startInterval(0);
        return pacer.getCloseTimeNs();
    }
}
