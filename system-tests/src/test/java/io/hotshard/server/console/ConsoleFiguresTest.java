package io.hotshard.server.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.HotPartitionSummary;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.console.Snapshot.NodeCell;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the figures and the advice of the console and of the status command during faults of five mock nodes. */
final class ConsoleFiguresTest {
    @AutoClose
    private MockCluster cluster;

    private AdminClient admin;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new MockCluster(5);
        admin = new AdminClient(cluster.createClusterFile(), Duration.ofMinutes(1));
    }

    @Test
    void keepsDirectoryOutageInAbridgedProblems() {
        cluster.unreachableNodeIds.addAll(List.of(1, 2, 3, 4));

        assertContains(
                "(the directory): unavailable",
                takeSnapshot().verdict().problems().toString());
    }

    @Test
    void includesShardRefusalsInErrorsOfHotPartition() {
        cluster.shardRefusalsPerSecond = 118_000;

        assertEquals(118_000, takeSnapshot().hotPartitions().getFirst().shardRefusalsPerSecond());
        assertContains(" <=118,000 ", StatusReport.formatStatus(admin.getClusterStatus()));
    }

    @Test
    void listsHotPartitionOfEarlierTermUntilLeaderDeletesItsCopy() {
        cluster.hasMeasuredHotPartitions = false;
        cluster.hotCopyTermsByNodeId.put(0, 0);
        cluster.hotCopyTermsByNodeId.put(1, 0);
        assertEquals(
                List.of(new HotPartitionSummary("event:42", 80_000, 0, 0, null, null)),
                takeSnapshot().hotPartitions());
        assertContains(
                "event:42 0 0 80,000 - - - - -",
                StatusReport.formatStatus(admin.getClusterStatus()).replaceAll(" +", " "));

        cluster.hotCopyTermsByNodeId.put(0, 1);
        assertEquals(List.of(), takeSnapshot().hotPartitions());
        cluster.hotCopyTermsByNodeId.remove(0);
        assertEquals(List.of(), takeSnapshot().hotPartitions());
    }

    @Test
    void showsDirectoryReplicasInNodeMap() {
        int leaderNodeId = admin.getClusterStatus().directory().leaderNodeId();
        int followerNodeId = (leaderNodeId + 1) % 5;
        cluster.laggingDirectoryNodeIds.add(followerNodeId);

        for (NodeCell node : takeSnapshot().nodes()) {
            assertEquals(node.nodeId() == followerNodeId ? Health.DEGRADED : Health.HEALTHY, node.health());
            assertEquals(node.nodeId() == leaderNodeId, node.leadsDirectory());
            assertEquals(1, node.leaderCount());
        }
    }

    @Test
    void showsNodeWithoutApplicationAsDegradedAndWithoutVersion() {
        cluster.nodeIdsWithoutApplication.add(1);

        Snapshot snapshot = takeSnapshot();

        assertEquals(Health.DEGRADED, snapshot.nodes().get(1).health());
        assertEquals(List.of(0L), snapshot.maintenance().applicationVersions());
    }

    @Test
    void advisesSmallestSufficientNumberOfUnreachableNodes() {
        cluster.unreachableNodeIds.addAll(List.of(1, 2));
        assertContains(
                "nodes 1 and 2 back, or just 1 of them if not restarted:",
                admin.getClusterStatus().shards().getFirst().problem());

        cluster.unreachableNodeIds.add(0);
        assertContains(
                "nodes 0 and 1 and 2 back, or just 2 of them if not restarted:",
                admin.getClusterStatus().shards().getFirst().problem());
    }

    private Snapshot takeSnapshot() {
        return new SnapshotBuilder(0).buildSnapshot(admin.surveyCluster(), 0, 0);
    }

    private static void assertContains(String expectedText, String text) {
        assertTrue(text.contains(expectedText), text);
    }
}
