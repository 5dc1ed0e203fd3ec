package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.node.CpuTimes.LoopTimes;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are parts of an interval of 100 ns. */
final class CpuTimesTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle, 2, 2, 1, 0, 0",
        "overload on one core, 1, 100, 40, 60, 0",
        "overload on two cores, 2, 200, 60, 40, 0",
        "competing process, 1, 33, 20, 80, 67",
        "quota, 2, 50, 30, 70, 60"
    })
    void countsOnlyWaitsThatOwnThreadsCannotCause(
            String scenario, int coreCount, long processNs, long runNs, long waitNs, int expectedPercent) {
        CpuTimes times =
                new CpuTimes(100, processNs, 0, 0, 0, List.of(new LoopTimes(0, 0), new LoopTimes(runNs, waitNs)));

        assertEquals(expectedPercent, times.computeContendedPercent(coreCount), scenario);
    }

    @ParameterizedTest
    @CsvSource({"150, 0, 0", "50, 100, 66", "1, 1, 2", "0, 0, 0"})
    void relatesStealToDemandUnlessMachineIsIdle(long busyNs, long stolenNs, int expectedPercent) {
        assertEquals(expectedPercent, new CpuTimes(100, 0, busyNs, stolenNs, 0, List.of()).computeStolenPercent());
    }
}
