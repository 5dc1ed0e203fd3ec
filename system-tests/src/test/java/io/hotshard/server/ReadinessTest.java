package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadinessTest {
    @Test
    void reportsNodeWithoutApplicationAsUnready(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            cluster.deleteData(0);
            cluster.startNode(0);
            cluster.admin.waitForSurvey(
                    survey -> survey.reportsByNodeId().containsKey(0)
                            && survey.reportsByNodeId().get(0).closedShards().isEmpty(),
                    TestCluster.TIMEOUT);

            NodeHttpClient.Response response = new NodeHttpClient(
                            cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                    .sendGet(cluster.file.getNode(0), "/health/ready");

            assertEquals(503, response.statusCode());
            assertEquals("{\"status\":\"NO_APPLICATION\"}", response.getText().strip());
        }
    }

    @Test
    void keepsShardsAvailableInRollingRestartThatFollowsReadiness(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.stopNode(nodeId);
                cluster.deleteData(nodeId);
                cluster.startNode(nodeId);
                waitUntilReady(cluster, nodeId);
            }
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void reportsAllNodesAsReadyAfterColdStart(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                waitUntilReady(cluster, nodeId);
            }
        }
    }

    @Test
    void reportsNodeWithOneUnverifiedReplicaAsUnready(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            // After a full restart, shard 0 verifies no replica without this one's files.
            IoUtil.delete(
                    cluster.getNodeDirectory(2).path().resolve("data/shard-0").toFile(), false);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.startNode(nodeId);
            }

            waitForProbeStatus(cluster, 2, "REJOINING");
        }
    }

    @Test
    void reportsNodeAsReadyAndWarnsWhileItsRemovedReplicaCannotOpen(@TempDir Path directory) throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 4, 3, Transport.LOOPBACK, Map.of(), null).startAllNodes()) {
            ClusterState state = cluster.admin.waitForState(
                    current -> current.getVersion() > ClusterState.INITIAL_VERSION, TestCluster.TIMEOUT);
            int shardId = state.getDataShards().stream()
                    .filter(shard -> !shard.getDataNodeIds().contains(0))
                    .findFirst()
                    .orElseThrow()
                    .shardId();
            cluster.stopNode(0);
            // The marker is that of a former replica. A directory in place of its hard state makes each read fail.
            Path dataDirectory = cluster.getNodeDirectory(0).path().resolve("data");
            Files.createDirectories(dataDirectory.resolve("shard-" + shardId + "/vote"));
            Files.createFile(dataDirectory.resolve("agent/replica-" + shardId + "-1"));
            cluster.startNode(0);

            cluster.waitForStatus(
                    status -> String.valueOf(status.shards().get(shardId).problem())
                            .startsWith("node 0 keeps a removed replica"));
            waitUntilReady(cluster, 0);
        }
    }

    private static void waitUntilReady(TestCluster cluster, int nodeId) throws IOException {
        waitForProbeStatus(cluster, nodeId, "OK");
    }

    private static void waitForProbeStatus(TestCluster cluster, int nodeId, String expectedStatus) throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        String body = "";
        while (!body.equals("{\"status\":\"" + expectedStatus + "\"}")) {
            assertTrue(System.nanoTime() < deadlineNs, "nodeId=" + nodeId + " answers " + body);
            LockSupport.parkNanos(1_000_000);
            body = http.sendGet(cluster.file.getNode(nodeId), "/health/ready")
                    .getText()
                    .strip();
        }
    }
}
