package io.hotshard.testkit;

import static io.hotshard.testkit.ScaleScenario.SALE_EVENT_ID;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** While a zone is down, the hot leader crashes before its shard's repair, and restarts as slowly as a real process. */
final class ZoneLossRestartTest {
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final int NODE_COUNT = 39;
    private static final int MAX_GAP_MS = 1_500;
    private static final int RESTART_SECOND_COUNT = 4;

    @AutoClose
    private static final ScaleScenario SCENARIO = new ScaleScenario(SEED, NODE_COUNT, true);

    private static double gapMs;

    @BeforeAll
    static void restartLeaderBeforeRepair() {
        SCENARIO.runLoad(1, 1);
        List<SimulatedNode> lostNodes = SCENARIO.listNodesInLeaderZone();
        List<Integer> lostNodeIds =
                lostNodes.stream().map(SimulatedNode::getNodeId).toList();
        lostNodes.forEach(node -> node.crashProcess(true));
        SCENARIO.waitUntilAllShards(
                "arbiter",
                (_, shard) -> shard.shardId() != getSaleShard().shardId()
                        || shard.replicas().listVoterNodeIds().stream().noneMatch(lostNodeIds::contains));
        assertTrue(getSaleShard().getDataNodeIds().stream().anyMatch(lostNodeIds::contains), "the repair has ended");

        SimulatedNode leaderNode = SCENARIO.getLeaderNode(SALE_EVENT_ID);
        leaderNode.crashProcess(false);
        SCENARIO.runLoad(1, RESTART_SECOND_COUNT);
        leaderNode.startProcess();
        SCENARIO.runLoad(1, 2);
        assertTrue(SCENARIO.runLoad(1, 1).purchases().getGoodput() > 0, "the sale has not resumed");
        gapMs = (double) SCENARIO.gaps.takeMaximums().eventGapMs();
        System.out.println("gapMs=" + gapMs);
    }

    @Test
    void appliesEveryOrderOnce() {
        SCENARIO.auditOrders();
    }

    @Test
    void resumesOnceLeaderHasRestarted() {
        assertAtMost(RESTART_SECOND_COUNT * 1_000 + MAX_GAP_MS, gapMs, "gapMs");
    }

    @Test
    @ExpectedToFail(
            value = "a commit needs two data replicas, and only one runs",
            withExceptions = AssertionFailedError.class)
    void keepsSellingWhileLeaderRestarts() {
        assertAtMost(MAX_GAP_MS, gapMs, "gapMs");
    }

    private static ShardRecord getSaleShard() {
        return ScaleScenario.getOwner(SCENARIO.control.getState(), SALE_EVENT_ID);
    }
}
