package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restart of all nodes, only local rows are usable until loans resume. These tests bound that period. */
final class RestartScenarioTest {
    /** The scenario's election timeout. */
    private static final int MAX_START_DIFFERENCE_MS = 100;
    /** One probe of the lender's replicas, a return and a loan. */
    private static final int MAX_LOAN_DELAY_MS = 60;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    @Test
    void startsAllShardsTogether() {
        restartAllNodes();
        scenario.waitUntil(() -> List.of(HOME, OWNER, THIRD).stream().anyMatch(scenario::isServing));

        assertDoneWithin(
                MAX_START_DIFFERENCE_MS, () -> List.of(HOME, OWNER, THIRD).forEach(scenario::getLeader));
    }

    @ParameterizedTest(name = "ownerDelayMs={0}")
    @ValueSource(ints = {0, 130, 700, 2_100})
    void servesWaitingCallsAsSoonAsTheirOwnerStarts(int ownerDelayMs) {
        List<CounterId> counters = scenario.getCounterIds(OWNER, 0, 100);
        HeldFrames returns = scenario.network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counters.getFirst()).awaitResult();
        restartAllNodes();
        returns.dropFrames();
        HeldFrames ownerElection = scenario.network.holdFrames(frame -> frame.isReplicationOf(OWNER));

        List<DirectCall> calls = counters.stream()
                .map(counter -> scenario.sendCall(INCREMENT, HOME, counter))
                .toList();
        assertEquals(
                1,
                scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0))
                        .awaitCount());
        scenario.cluster.runFor(ownerDelayMs);
        assertFalse(scenario.isServing(OWNER));
        ownerElection.dropFrames();
        scenario.getLeader(OWNER);

        assertDoneWithin(MAX_LOAN_DELAY_MS, () -> calls.forEach(DirectCall::awaitResult));
        assertEquals(2, calls.getFirst().awaitCount(), "the count of the row that was lent during the restart");
        assertEquals(1, calls.getLast().awaitCount());
        scenario.checkConvergence();
    }

    private void restartAllNodes() {
        scenario.cluster.getNodes().forEach(node -> node.crashProcess(false));
        scenario.cluster.runFor(1_000);
        scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
    }

    private void assertDoneWithin(int maxDurationMs, Runnable action) {
        long startNs = scenario.cluster.getEvents().getMonotonicNs();
        action.run();
        long durationMs =
                TimeUnit.NANOSECONDS.toMillis(scenario.cluster.getEvents().getMonotonicNs() - startNs);
        assertTrue(durationMs <= maxDurationMs, "durationMs=" + durationMs + " exceeds " + maxDurationMs);
    }
}
