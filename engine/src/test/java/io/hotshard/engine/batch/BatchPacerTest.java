package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchPacerTest {
    private static final long MIN_INTERVAL_NS = 500_000;

    @ParameterizedTest(name = "commitUs={0} executionUs={1}")
    @CsvSource({"200, 0, 500", "200, 700, 1200", "200, 50000, 2500", "2000, 700, 3000", "50000, 0, 12000"})
    void followsTheSlowerOfCommitsAndExecution(long commitUs, long executionUs, long expectedIntervalUs) {
        BatchPacer pacer = new BatchPacer(() -> commitUs * 1000, MIN_INTERVAL_NS);
        for (int count = 0; count < 200; count++) {
            pacer.recordExecution(executionUs * 1000);
            pacer.startInterval(0);
        }
        assertEquals(expectedIntervalUs, Math.round(pacer.getCloseTimeNs() / 1000.0));
    }

    @ParameterizedTest(name = "commitUs={0}")
    @CsvSource({"2000, 10000", "50000, 24000"})
    void lengthensIntervalOfCongestedNodeAndDoesNotShortenIt(long commitUs, long expectedIntervalUs) {
        BatchPacer pacer = new BatchPacer(() -> commitUs * 1000, MIN_INTERVAL_NS);
        pacer.setCongested(true);
        pacer.startInterval(0);
        pacer.shortenInterval();
        assertEquals(expectedIntervalUs * 1000, pacer.getCloseTimeNs());
    }

    @ParameterizedTest(name = "commitUs={0}")
    @CsvSource({"500", "50000"})
    void givesAllLeadersOfSharedRelaysOneInterval(long commitUs) {
        BatchPacer pacer = new BatchPacer(() -> commitUs * 1000, MIN_INTERVAL_NS);
        pacer.setReservedRelays(true, true);
        pacer.startInterval(0);
        pacer.shortenInterval();
        assertEquals(16_000_000, pacer.getCloseTimeNs());
    }

    @Test
    void usesMinimumIntervalForSequentialCaller() {
        BatchPacer pacer = new BatchPacer(() -> 2_000_000, MIN_INTERVAL_NS);
        pacer.startInterval(0);
        pacer.markIdle();
        assertEquals(MIN_INTERVAL_NS, pacer.getCloseTimeNs());
        assertEquals(MIN_INTERVAL_NS, pacer.getBaseIntervalNs());
    }

    @Test
    void closesEarlyAfterBurst() {
        BatchPacer pacer = new BatchPacer(() -> 2_000_000, MIN_INTERVAL_NS);
        pacer.startInterval(0);
        pacer.shortenInterval();
        assertEquals(1_500_000, pacer.getCloseTimeNs());
    }

    @Test
    void lengthensIntervalForManyOwnersAndDoesNotShortenIt() {
        BatchPacer pacer = new BatchPacer(() -> 2_000_000, MIN_INTERVAL_NS);
        pacer.recordFlush(300, 0);
        pacer.startInterval(0);
        pacer.shortenInterval();
        assertEquals(5_000_000, pacer.getCloseTimeNs());
    }

    @Test
    void allowsLargerBatchesOnlyWithManyOwners() {
        BatchPacer pacer = new BatchPacer(() -> 2_000_000, MIN_INTERVAL_NS);
        int defaultBytes = pacer.fullBatchBytes;
        pacer.recordFlush(300, 0);
        assertEquals(2 * defaultBytes, pacer.fullBatchBytes);
        pacer.recordFlush(8, 0);
        assertEquals(defaultBytes, pacer.fullBatchBytes);
    }

    @ParameterizedTest(name = "hasReservedRelays={0} callsPerMs={1} executionPercent={2}")
    @CsvSource({"true, 114, 30, 12", "true, 114, 50, 16", "true, 20, 10, 16", "false, 114, 30, 16"})
    void shortensIntervalOfLargeSaleWhileItsLeaderHasSpareTime(
            boolean hasReservedRelays, int callsPerMs, int executionPercent, int expectedIntervalMs) {
        BatchPacer pacer = new BatchPacer(() -> 8_000_000, MIN_INTERVAL_NS);
        pacer.setReservedRelays(hasReservedRelays, false);
        for (int count = 0; count < 500; count++) {
            long intervalNs = pacer.getBaseIntervalNs();
            pacer.recordExecution(intervalNs * executionPercent / 100);
            pacer.recordFlush(300, (int) (intervalNs * callsPerMs / 1_000_000));
            pacer.startInterval(0);
        }
        assertEquals(expectedIntervalMs * 1_000_000L, pacer.getBaseIntervalNs());
    }
}
