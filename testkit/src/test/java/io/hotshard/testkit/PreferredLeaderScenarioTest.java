package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CrowdApplication.Request;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Node 0 is the preferred leader of a shard with five replicas. */
final class PreferredLeaderScenarioTest {
    private final CrowdApplication application = new CrowdApplication(() -> {});

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            application,
            new ClusterOptions(
                    5, 1, 5, 1, 0.5, 0.5, ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30)));

    @Test
    void transfersLeadershipOnlyOnceTargetReachesMajority() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        List<Integer> otherNodeIds = List.of(1, 2, 3, 4);
        otherNodeIds.forEach(this::cutLinkToPreferredLeader);
        cluster.runFor(1_000);
        int leaderNodeId = getLeader().getNode().getNodeId();
        long term = getLeader().findStatus().replica().term();
        readOrderCount();

        cluster.getNetwork().unblockAllLinks();
        otherNodeIds.stream().filter(nodeId -> nodeId != leaderNodeId).forEach(this::cutLinkToPreferredLeader);
        int delayedReadCount = 0;
        for (int readCount = 0; readCount < 300; readCount++) {
            cluster.runFor(50);
            long startNs = cluster.getEvents().getMonotonicNs();
            readOrderCount();
            delayedReadCount += cluster.getEvents().getMonotonicNs() - startNs > 20 * EventQueue.MS ? 1 : 0;
        }

        assertEquals(0, getLeader().findStatus().replica().term() - term, "electionCount");
        assertTrue(delayedReadCount <= 6, "attempts to transfer caused delayedReadCount=" + delayedReadCount);
        cluster.getNetwork().unblockAllLinks();
        cluster.runFor(30_000);
        assertEquals(0, getLeader().getNode().getNodeId());
    }

    private void readOrderCount() {
        cluster.getRequests().executeRequest(application.countOrders, new Request(1, 0));
    }

    private void cutLinkToPreferredLeader(int nodeId) {
        cluster.getNetwork().blockLink(0, nodeId);
        cluster.getNetwork().blockLink(nodeId, 0);
    }

    private ReplicaHost getLeader() {
        return cluster.getShard(0).findLeader();
    }
}
