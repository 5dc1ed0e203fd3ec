package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeLifecycleTest {
    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("drainTimeoutMs", TestCluster.TIMEOUT.toMillis());
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, settings);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void drainingHandsOverAllLeaderships() throws IOException {
        cluster.startAllNodes().fundWallets();
        int nodeId = cluster.admin
                .waitUntilHealthy(TestCluster.TIMEOUT)
                .shards()
                .getFirst()
                .leaderNodeId();
        cluster.getServer(nodeId).drainNode();
        assertFalse(cluster.admin.getNodeStatus(nodeId).shards().stream().anyMatch(ShardStatus::serving));
        NodeHttpClient http = new NodeHttpClient(cluster.file, "", TestCluster.TIMEOUT);
        assertEquals(503, http.sendGet(cluster.file.getNode(nodeId), "/health").statusCode());
        cluster.stopNode(nodeId);
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
    }

    @Test
    void emptiedNodeRejoinsAndIsNotFormattedAgain() throws IOException {
        cluster.startAllNodes().fundWallets();
        cluster.stopNode(2);
        cluster.deleteData(2);
        cluster.startAllNodes();
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());

        cluster.close();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.deleteData(nodeId);
            Files.createFile(cluster.getNodeDirectory(nodeId).getFirstStartMarker());
            cluster.startNode(nodeId);
        }
        ClusterStatus status = cluster.waitForStatus(current -> current.shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .allMatch(replica -> replica.state() == ReplicaState.REJOINING));
        assertTrue(status.shards().getFirst().problem().contains("hotshard recover"), status.toString());
    }

    @Test
    void statusNamesTheNeededNodeAndUnsafeRestarts() throws IOException {
        cluster.startAllNodes().fundWallets();
        assertEquals(List.of(true, true, true), getRestartSafety(cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT)));
        cluster.stopNode(2);
        ClusterStatus degraded = cluster.admin.getClusterStatus();
        assertFalse(degraded.healthy());
        assertEquals(List.of(false, false, true), getRestartSafety(degraded));

        cluster.stopNode(1);
        cluster.startNode(1);
        cluster.waitForStatus(status ->
                status.shards().stream().allMatch(shard -> shard.neededNodeIds().equals(List.of(2))));
        cluster.startAllNodes();
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
    }

    @Test
    void lagOfFormerLeaderExcludesEntriesBeforeFailover() throws IOException {
        cluster.startAllNodes().fundWallets();
        ShardSummary before =
                cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT).shards().getFirst();
        cluster.stopNode(before.leaderNodeId());
        ShardSummary after = cluster.waitForStatus(
                        status -> status.shards().getFirst().leaderNodeId() != null)
                .shards()
                .getFirst();

        long newEntryCount = getReplica(after, after.leaderNodeId()).lastIndex()
                - getReplica(before, before.leaderNodeId()).commitIndex();
        long lagEntries = getReplica(after, before.leaderNodeId()).lagEntries();
        assertTrue(
                lagEntries > 0 && lagEntries <= newEntryCount,
                "lagEntries=" + lagEntries + " newEntryCount=" + newEntryCount);
    }

    @Test
    void clientReplacesOutdatedAddressByThatOfDirectory(@TempDir Path otherDirectory) throws IOException {
        try (TestCluster unreplicated =
                new TestCluster(otherDirectory, 2, 1, Transport.LOOPBACK, Map.of(), null).startAllNodes()) {
            ClusterFile.Node first = unreplicated.file.getNode(0);
            ClusterFile.Node outdated = new ClusterFile.Node(1, first.address(), first.httpUrl(), null, null);
            try (HotshardClient client = HotshardClient.connect(
                    new ClusterFile(unreplicated.file.token(), null, null, List.of(first, outdated)))) {
                for (int fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
                    assertTrue(client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1))
                            .isOk());
                }
            }
        }
    }

    private static ReplicaSummary getReplica(ShardSummary shard, int nodeId) {
        return shard.replicas().stream()
                .filter(replica -> replica.nodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void refusesDataDirectoryInUse() throws IOException {
        cluster.startNode(0);
        assertStartFails(0, "is in use by a running node");
    }

    @Test
    void refusesDataDirectoryOfAnotherNode() throws IOException {
        cluster.startNode(0);
        cluster.stopNode(0);
        Files.move(
                cluster.getNodeDirectory(0).path().resolve("data"),
                cluster.getNodeDirectory(1).path().resolve("data"));
        assertStartFails(1, "belongs to another cluster or node");
        assertTrue(Files.exists(cluster.getNodeDirectory(1).getFirstStartMarker()));
    }

    @Test
    void givesNoUpgradeAdviceToEmptiedNodeOfNewCluster() throws IOException {
        cluster.startAllNodes().close();
        cluster.deleteData(0);
        cluster.startNode(0);
        ClusterStatus status = cluster.waitForStatus(next -> !next.shards().isEmpty());
        assertEquals(Optional.empty(), status.verdict().findUpgradeAdvice());
    }

    private void assertStartFails(int nodeId, String expectedText) {
        ConfigurationException error = assertThrows(ConfigurationException.class, () -> cluster.startNode(nodeId));
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
    }

    private static List<Boolean> getRestartSafety(ClusterStatus status) {
        return status.nodes().stream().map(NodeSummary::restartSafe).toList();
    }
}
