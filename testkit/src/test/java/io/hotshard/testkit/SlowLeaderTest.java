package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The CPU of the hot shard's leader becomes slow, while its followers could carry the load. Times are simulated. */
final class SlowLeaderTest {
    @AutoClose
    private final CrowdScenario scenario = new CrowdScenario(1, Crowd.FEW_CLIENTS);

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void restoresGoodputAfterLeaderBecomesSlow(int slowdown) {
        int normalGoodput = scenario.runLoad(1, 1).purchases().getGoodput();

        scenario.getHotNode().getCpu().setSlowdown(slowdown);
        scenario.runLoad(1, 5);

        CrowdReport report = scenario.runLoad(1, 1);
        assertTrue(report.purchases().getGoodput() >= 0.9 * normalGoodput, "normalGoodput=" + normalGoodput + report);
        assertServesWholeLoad(report);
    }

    @Test
    void leavesSlowNodeBeforeLoadStarts() {
        scenario.getHotNode().getCpu().setSlowdown(10);
        scenario.cluster.runFor(13_000);

        assertServesWholeLoad(scenario.runLoad(1, 1));
    }

    @Test
    void keepsLightlyLoadedLeaderWithHalfTheSpeed() {
        scenario.getHotNode().getCpu().setSlowdown(2);
        scenario.cluster.runFor(15_000);
        scenario.runLoad(0.2, 2);

        assertEquals(scenario.getHotNode(), getLeaderNode());
    }

    @Test
    void keepsLeaderWithTwoThirdsOfTheSpeedWhileSaleStarts() {
        scenario.cluster.getNodes().forEach(node -> node.getCpu().setSlowdown(2));
        scenario.getHotNode().getCpu().setSlowdown(3);
        scenario.cluster.runFor(15_000);

        assertEquals(0, scenario.runLoad(1, 2).electionCount());
    }

    @Test
    void keepsLeaderThatCostlierCallsOverload() {
        scenario.runLoad(1, 1);

        scenario.getHotNode().getCpu().setCostFactor(4);

        assertKeepsOverloadedLeader();
    }

    @Test
    void keepsLeaderIfAllNodesBecomeSlow() {
        scenario.cluster.getNodes().forEach(node -> node.getCpu().setSlowdown(4));

        assertKeepsOverloadedLeader();
    }

    @Test
    void triesEachReplicaOnceIfHostsThrottleEveryLeader() {
        long startTerm = scenario.getHotShard().getTerm();

        for (int second = 0; second < 80; second++) {
            SimulatedNode leader = getLeaderNode();
            scenario.cluster.getNodes().forEach(node -> node.getCpu().setSlowdown(node.equals(leader) ? 3 : 1));
            scenario.cluster.runFor(1_000);
        }

        assertEquals(2, scenario.getHotShard().getTerm() - startTerm);
    }

    @Test
    void returnsOverloadedShardToReplicaThatWasSlowWhileIdle() {
        scenario.getHotNode().getCpu().setSlowdown(10);
        scenario.cluster.runFor(13_000);
        assertNotEquals(scenario.getHotNode(), getLeaderNode());

        scenario.cluster.getNodes().forEach(node -> node.getCpu().setSlowdown(3));
        scenario.getHotNode().getCpu().setSlowdown(1);
        scenario.runLoad(1, 5);

        assertEquals(scenario.getHotNode(), getLeaderNode());
    }

    @Test
    void returnsToRecoveredPreferredReplicaAfterTenMinutes() {
        scenario.getHotNode().getCpu().setSlowdown(3);
        scenario.cluster.runFor(13_000);
        scenario.getHotNode().getCpu().setSlowdown(1);

        scenario.cluster.runFor(590_000);
        assertNotEquals(scenario.getHotNode(), getLeaderNode());
        scenario.cluster.runFor(15_000);
        assertEquals(scenario.getHotNode(), getLeaderNode());
    }

    private SimulatedNode getLeaderNode() {
        SimulatedShard shard = scenario.getHotShard();
        scenario.cluster
                .getEvents()
                .runUntil(() -> shard.findLeader() != null, 1_000, () -> "the hot shard has no leader");
        return Objects.requireNonNull(shard.findLeader()).getNode();
    }

    private void assertKeepsOverloadedLeader() {
        CrowdReport report = scenario.runLoad(1, 6);
        assertTrue(report.purchases().getErrorCount() > 0, report::toString);
        assertEquals(0, report.electionCount(), report::toString);
    }

    private void assertServesWholeLoad(CrowdReport report) {
        assertEquals(0, report.purchases().getErrorCount(), report::toString);
        assertTrue(report.purchases().computeLatencyMs(99) <= 250, report::toString);
        assertEquals(0, report.electionCount(), report::toString);
        scenario.auditOrders();
    }
}
