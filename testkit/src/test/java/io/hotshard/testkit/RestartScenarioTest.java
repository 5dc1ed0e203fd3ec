package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.Collections;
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
    /** Large enough to exceed a low limit on parked calls or on repeated acquires. */
    private static final int BACKLOG_CALL_COUNT = 4_000;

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

    /** Restarted replicas are unverified, so both shards wait for the late node, on which each has a replica. */
    @ParameterizedTest(name = "nodeDelayMs={0}")
    @ValueSource(ints = {700, 2_800})
    void startsShardsTogetherAfterLateNode(int nodeDelayMs) {
        crashAllNodes();
        SimulatedNode lateNode = scenario.cluster.getNodes().get(OWNER);
        scenario.cluster.getNodes().stream().filter(node -> node != lateNode).forEach(SimulatedNode::startProcess);
        scenario.cluster.runFor(nodeDelayMs);
        lateNode.startProcess();
        scenario.waitUntil(() -> scenario.isServing(HOME) || scenario.isServing(OWNER));

        assertDoneWithin(MAX_START_DIFFERENCE_MS, () -> List.of(HOME, OWNER).forEach(scenario::getLeader));
    }

    /** OWNER has no loan to recall, so HOME can find its leader only by probing. */
    @ParameterizedTest(name = "ownerDelayMs={0}")
    @ValueSource(ints = {0, 130, 700, 2_100})
    void electsLateOwnerAndServesItsWholeBacklog(int ownerDelayMs) {
        restartAllNodes();
        HeldFrames ownerElection = scenario.network.holdReplication(OWNER);
        List<DirectCall> calls = scenario.getCounterIds(OWNER, 0, BACKLOG_CALL_COUNT).stream()
                .map(counter -> scenario.sendCall(INCREMENT, HOME, counter))
                .toList();
        scenario.cluster.runFor(ownerDelayMs);
        assertFalse(scenario.isServing(OWNER));
        ownerElection.dropFrames();

        // Scenario.waitUntil doubles its interval, and would report 64 ms as 127 ms.
        for (int elapsedMs = 0; !scenario.isServing(OWNER); elapsedMs++) {
            assertTrue(elapsedMs < MAX_START_DIFFERENCE_MS, "no leader after elapsedMs=" + elapsedMs);
            scenario.cluster.runFor(1);
        }
        scenario.cluster.runFor(MAX_LOAN_DELAY_MS);
        assertDoneWithin(0, () -> calls.forEach(DirectCall::awaitResult));
    }

    @Test
    void recallsLoanWhoseGrantWasLostInTheRestart() {
        CounterId counter = scenario.getCounterId(OWNER, 0);
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        restartAllNodes();
        grants.dropFrames();
        List.of(HOME, OWNER).forEach(scenario::getLeader);

        assertDoneWithin(
                MAX_LOAN_DELAY_MS,
                () -> assertEquals(
                        1, scenario.sendCall(INCREMENT, HOME, counter).awaitCount()));
    }

    /** Every call increments sequenceCounter last, so its count is the call's index in the order of execution. */
    @Test
    void executesCallsWithLoansAheadOfLocalBacklog() {
        restartAllNodes();
        List.of(OWNER, THIRD).forEach(scenario::getLeader);
        CounterId sequenceCounter = scenario.getCounterId(THIRD, 0);
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        List<DirectCall> remoteCalls = scenario.getCounterIds(OWNER, 0, 500).stream()
                .map(counter -> scenario.sendCall(INCREMENT, THIRD, counter, sequenceCounter))
                .toList();
        scenario.waitUntil(() -> scenario.getStatistics(OWNER).lentRowCount() == remoteCalls.size());
        scenario.runForRoundTrip();

        scenario.getLeader(THIRD).deliverInput(replica -> replica.stallExecutor(5));
        for (int index = 0; index < BACKLOG_CALL_COUNT; index++) {
            scenario.sendCall(INCREMENT, THIRD, sequenceCounter);
        }
        grants.releaseFrames();

        List<Long> sequenceNumbers =
                remoteCalls.stream().map(call -> call.awaitCounts().getLast()).toList();
        assertTrue(sequenceNumbers.getFirst() < sequenceNumbers.getLast(), "the last call preceded the first");
        double remoteFraction = (double) remoteCalls.size() / Collections.max(sequenceNumbers);
        assertTrue(remoteFraction > 0.6, "remoteFraction=" + remoteFraction);
    }

    private void crashAllNodes() {
        scenario.cluster.getNodes().forEach(node -> node.crashProcess(false));
        scenario.cluster.runFor(1_000);
    }

    private void restartAllNodes() {
        crashAllNodes();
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
