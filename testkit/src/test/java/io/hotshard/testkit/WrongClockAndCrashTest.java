package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of a shard's three replicas has a wrong clock, and another is down. Node 0 is the first leader. */
final class WrongClockAndCrashTest {
    /** Exceeds two round trips between replicas, and the rounding of each reading. */
    private static final int TOLERANCE_MS = 10;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    static List<Arguments> listFaults() {
        List<Arguments> faults = new ArrayList<>();
        for (int wrongNodeId = 0; wrongNodeId < 3; wrongNodeId++) {
            for (int distance = 1; distance < 3; distance++) {
                for (long offsetMs : new long[] {-HOUR_MS, -5000, HOUR_MS}) {
                    faults.add(Arguments.of(wrongNodeId, (wrongNodeId + distance) % 3, offsetMs, true));
                    faults.add(Arguments.of(wrongNodeId, (wrongNodeId + distance) % 3, offsetMs, false));
                }
            }
        }
        return faults;
    }

    @ParameterizedTest(name = "wrongNodeId={0}, crashedNodeId={1}, offsetMs={2}, isClockFirst={3}")
    @MethodSource("listFaults")
    void executesWritesAtCorrectTime(int wrongNodeId, int crashedNodeId, long offsetMs, boolean isClockFirst) {
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        nodes.get(wrongNodeId).setWallOffsetMs(isClockFirst ? offsetMs : 0);
        scenario.cluster.runFor(1000);
        nodes.get(crashedNodeId).crashProcess(false);
        scenario.cluster.runFor(1000);
        nodes.get(wrongNodeId).setWallOffsetMs(offsetMs);
        scenario.cluster.runFor(65_000);

        assertCorrectTime();
    }

    @ParameterizedTest(name = "firstOffsetMs={0}, wrongNodeId={1}, secondOffsetMs={2}")
    @CsvSource({"28800000, 0, 3600000", "28800000, 1, 3600000", "3600000, 1, 28800000", "30000, 0, 20000"})
    void ignoresOneClockAfterConfirmedTimeWasAhead(long firstOffsetMs, int wrongNodeId, long secondOffsetMs) {
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        scenario.setWallOffsetMs(firstOffsetMs);
        scenario.cluster.runFor(1000);
        nodes.get(2).crashProcess(false);
        scenario.cluster.runFor(1000);
        scenario.setWallOffsetMs(0);
        scenario.cluster.runFor(35_000);
        nodes.get(wrongNodeId).setWallOffsetMs(secondOffsetMs);
        scenario.cluster.runFor(1000);

        assertCorrectTime();
    }

    /** To the running replicas, the first correction equals one clock that falls behind, which must not lower the time. */
    @ParameterizedTest(name = "firstCorrectedNodeId={0}")
    @ValueSource(ints = {0, 1})
    void correctsTimeOnlyAfterBothRunningClocksAreCorrected(int firstCorrectedNodeId) {
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        nodes.subList(0, 2).forEach(node -> node.setWallOffsetMs(HOUR_MS));
        scenario.cluster.runFor(1000);
        nodes.get(2).crashProcess(false);
        scenario.cluster.runFor(1000);
        long earlierTimeMs = scenario.sendCall(INCREMENT_WITH_TIME, HOME).awaitCount();
        nodes.get(firstCorrectedNodeId).setWallOffsetMs(0);
        scenario.cluster.runFor(15_000);
        long elapsedMs = scenario.sendCall(INCREMENT_WITH_TIME, HOME).awaitCount() - earlierTimeMs;
        assertTrue(Math.abs(elapsedMs - 15_000) <= TOLERANCE_MS, "elapsedMs=" + elapsedMs);

        scenario.setWallOffsetMs(0);
        scenario.cluster.runFor(1000);

        assertCorrectTime();
    }

    private void assertCorrectTime() {
        long sendTimeMs = scenario.cluster.getEvents().getWallTimeMs();
        long timeMs = scenario.sendCall(INCREMENT_WITH_TIME, HOME).awaitCount();
        assertTrue(
                sendTimeMs - TOLERANCE_MS <= timeMs
                        && timeMs <= scenario.cluster.getEvents().getWallTimeMs(),
                "errorMs=" + (timeMs - sendTimeMs));
    }
}
