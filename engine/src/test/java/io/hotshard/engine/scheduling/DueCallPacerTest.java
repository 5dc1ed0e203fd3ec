package io.hotshard.engine.scheduling;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DueCallPacerTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final DueCallPacer pacer = new DueCallPacer();

    @ParameterizedTest(name = "executionNs={0}")
    @ValueSource(longs = {10_000, 100_000, 1_000_000, 25_000_000, 100_000_000})
    void givesEndlessBacklogOneFifthOfTime(long executionNs) {
        long nowNs = 0;
        long busyNs = 0;
        while (nowNs < 30 * SECOND_NS) {
            nowNs = Math.max(nowNs, pacer.getNextStartNs());
            pacer.chargeCost(DueCallPacer.computeExecutionCostNs(executionNs), nowNs);
            nowNs += executionNs;
            busyNs += executionNs;
        }
        assertEquals(0.2, (double) busyNs / nowNs, 0.005);
    }

    @Test
    void resumesSoonAfterPauseOfProcess() {
        pacer.chargeCost(DueCallPacer.computeExecutionCostNs(10 * SECOND_NS), 0);
        assertTrue(pacer.getNextStartNs() <= 10 * SECOND_NS);
    }
}
