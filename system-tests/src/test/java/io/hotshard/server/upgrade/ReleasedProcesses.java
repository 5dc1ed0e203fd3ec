package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.upgrade.ReleasedCluster.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Runs an unpacked archive on processes with the default heap. */
final class ReleasedProcesses {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private ReleasedProcesses() {}

    /** Waits for the responses of the scheduled reads and then of the reads, while no node may exit. */
    static void checkReads(ReleasedCluster released, Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.openCluster(directory)) {
            ClusterFile file = cluster.getClusterFile();
            NodeHttpClient http = new NodeHttpClient(file, file.token(), Duration.ofMinutes(1));
            cluster.startAllNodes();

            for (Call read : released.scheduledReads()) {
                waitForResponse(cluster, http, read);
            }
            for (Call read : released.reads()) {
                waitForResponse(cluster, http, read);
            }
            assertAllNodesRun(cluster);
        }
    }

    private static void waitForResponse(LocalCluster cluster, NodeHttpClient http, Call read) throws Exception {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        JsonNode response = sendRead(cluster, http, read);
        while (!read.response().equals(response)) {
            assertTrue(System.nanoTime() - deadlineNs < 0, read + " got response=" + response);
            Thread.sleep(100);
            response = sendRead(cluster, http, read);
        }
    }

    private static JsonNode sendRead(LocalCluster cluster, NodeHttpClient http, Call read) throws IOException {
        assertAllNodesRun(cluster);
        ClusterFile.Node node = cluster.getClusterFile().getNode(0);
        String path = "/v1/functions/" + read.function();
        return ReleasedCluster.MAPPER.readTree(
                http.sendPost(node, path, Map.of(), read.arguments().toString()).body());
    }

    private static void assertAllNodesRun(LocalCluster cluster) throws IOException {
        for (int nodeId : cluster.getNodeIds()) {
            String log = Files.readString(cluster.getLogFile(nodeId));
            assertFalse(log.contains("OutOfMemoryError"), log);
            assertTrue(cluster.findProcess(nodeId).isPresent(), log);
        }
    }
}
