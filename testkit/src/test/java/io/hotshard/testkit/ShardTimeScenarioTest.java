package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time that a function sees, against the true time of its call. */
final class ShardTimeScenarioTest {
    private static final int PAUSE_MS = 4000;
    /** Exceeds a round trip between two replicas. */
    private static final int WRONG_CLOCK_TOLERANCE_MS = 3;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    @Test
    void showsTimeOfArrivalOnIdleShard() {
        for (int idleMs = 1; idleMs <= 50; idleMs++) {
            scenario.cluster.runFor(idleMs);
            long sendTimeMs = getTrueTimeMs();
            assertTimeWithinCall(sendTimeMs, scenario.sendCall(GET_TIME, HOME), 0);
        }
    }

    @ParameterizedTest(name = "leaderOffsetMs={0}")
    @ValueSource(longs = {0, HOUR_MS, 2000, -HOUR_MS})
    void showsTimeOfArrivalAfterAllNodesWerePaused(long leaderOffsetMs) {
        assertTimeOfArrivalAfterPauses(leaderOffsetMs, PAUSE_MS, false);
    }

    /** Linux stops the monotonic clock while a machine is suspended. */
    @ParameterizedTest(name = "leaderOffsetMs={0}, pauseMs={1}")
    @CsvSource({"0, 4000", "0, 100", "0, 30", "0, 10", "0, 2", "0, 1", "2000, 4000", "3600000, 4000", "-3600000, 4000"})
    void showsTimeOfArrivalAfterAllMachinesWereSuspended(long leaderOffsetMs, int pauseMs) {
        assertTimeOfArrivalAfterPauses(leaderOffsetMs, pauseMs, true);
    }

    /** The delays end before, while and after the leader gives up on its followers. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {100, 210, 230, 300, 1000})
    void showsTimeOfArrivalIfFollowersResumeAfterSuspendedLeader(int delayMs) {
        Requests requests = scenario.cluster.getRequests();
        var command = scenario.createCommand(HOME, List.of(scenario.getCounterId(HOME, 0)), 0);
        // The client needs its connection before the suspension.
        requests.executeRequest(INCREMENT_WITH_TIME, command).requireResult();
        SimulatedNode leaderNode = scenario.getLeader(HOME).getNode();
        scenario.cluster.runFor(100);
        scenario.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
        scenario.cluster.runFor(PAUSE_MS);
        leaderNode.skipMonotonicTime(-PAUSE_MS * EventQueue.MS);
        leaderNode.resumeProcess();
        long sendTimeMs = getTrueTimeMs();
        var call = requests.submitCall(INCREMENT_WITH_TIME, command, requests.createRequestId(INCREMENT_WITH_TIME));
        scenario.cluster.runFor(delayMs);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            if (node != leaderNode) {
                node.skipMonotonicTime(-(PAUSE_MS + delayMs) * EventQueue.MS);
                node.resumeProcess();
            }
        }

        long timeMs = call.get().requireResult().getValue().values().getFirst();
        assertTrue(timeMs >= sendTimeMs, "timeMs=" + timeMs + " is before sendTimeMs=" + sendTimeMs);
    }

    private void assertTimeOfArrivalAfterPauses(long leaderOffsetMs, int pauseMs, boolean stopsMonotonicClocks) {
        ReplicaHost leader = scenario.getLeader(HOME);
        leader.getNode().setWallOffsetMs(leaderOffsetMs);
        // The pauses start at every phase of a heartbeat, so some interrupt its round trip.
        for (int idleMs = 100; idleMs < 125; idleMs++) {
            scenario.cluster.runFor(idleMs);
            scenario.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
            scenario.cluster.runFor(pauseMs);
            if (stopsMonotonicClocks) {
                scenario.cluster.getNodes().forEach(node -> node.skipMonotonicTime(-pauseMs * EventQueue.MS));
            }
            long sendTimeMs = getTrueTimeMs();
            DirectCall call = scenario.createCall(GET_TIME, HOME).sendTo(leader);
            scenario.cluster.runFor(1);
            scenario.cluster.getNodes().forEach(SimulatedNode::resumeProcess);
            assertTimeWithinCall(sendTimeMs, call, leaderOffsetMs == 0 ? 0 : WRONG_CLOCK_TOLERANCE_MS);
        }
        assertEquals(leader, scenario.getLeader(HOME));
    }

    @ParameterizedTest(name = "offsetMs={0}")
    @ValueSource(longs = {HOUR_MS, 15, -15, -HOUR_MS})
    void ignoresOneWrongClock(long offsetMs) {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.getNode().setWallOffsetMs(offsetMs);
            for (int idleMs = 1; idleMs <= 25; idleMs++) {
                scenario.cluster.runFor(idleMs);
                long sendTimeMs = getTrueTimeMs();
                assertTimeWithinCall(sendTimeMs, scenario.sendCall(GET_TIME, HOME), WRONG_CLOCK_TOLERANCE_MS);
            }
            host.getNode().setWallOffsetMs(0);
            scenario.cluster.runFor(100);
        }
    }

    private void assertTimeWithinCall(long sendTimeMs, DirectCall call, int toleranceMs) {
        long timeMs = call.awaitCount();
        long replyTimeMs = getTrueTimeMs();
        assertTrue(
                sendTimeMs - toleranceMs <= timeMs && timeMs <= replyTimeMs,
                "timeMs=" + timeMs + " is outside sendTimeMs=" + sendTimeMs + " to replyTimeMs=" + replyTimeMs);
    }

    private long getTrueTimeMs() {
        return scenario.cluster.getEvents().getWallTimeMs();
    }
}
