package io.hotshard.server;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands with a cluster file that lists node 0, but not node 1, which was added with another copy. */
final class OutdatedClusterFileTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private Path clusterFilePath;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 1, Transport.TLS, Map.of("controlPollIntervalMs", 200L)).startAllNodes();
        clusterFilePath = directory.resolve("cluster.json");
        addNode();
        cluster.file.writeFile(clusterFilePath);
    }

    @Test
    void renewsCertificateOfUnlistedNode() {
        Path outputDirectory = directory.resolve("renewed");

        runCommand(0, "renew-certificates", "--cluster=" + clusterFilePath, "--directory=" + outputDirectory);

        assertTrue(Files.exists(outputDirectory.resolve("node-1/node.crt")));
    }

    @Test
    void namesRenewedNodesWhileClusterIsDown() throws IOException {
        cluster.close();

        String output = runCommand(
                0, "renew-certificates", "--cluster=" + clusterFilePath, "--directory=" + directory.resolve("renewed"));

        assertTrue(output.contains("only the cluster file's nodes [0]"), output);
    }

    @Test
    void listsCurrentNodesOnceTheLastListedOneIsRemoved() throws IOException {
        new ClusterResizer(clusterFilePath).removeNode(0, TestCluster.TIMEOUT);

        assertEquals(
                List.of(1),
                ClusterFile.readFile(clusterFilePath).nodes().stream()
                        .map(ClusterFile.Node::id)
                        .toList());
    }

    @Test
    void surveysCurrentNodesThroughRemovedOne() throws IOException {
        new ClusterResizer(clusterFilePath).removeNode(0, TestCluster.TIMEOUT);
        cluster.admin.partitionNode(0, TestCluster.TIMEOUT);
        addNode();

        List<NodeSummary> nodes =
                new AdminClient(cluster.file).getClusterStatus().nodes();

        assertEquals(List.of(1, 2), nodes.stream().map(NodeSummary::nodeId).toList());
    }

    private void addNode() throws IOException {
        cluster.startNode(new ClusterResizer(clusterFilePath)
                .addNode(
                        LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                                .getFirst(),
                        false));
        new AdminClient(ClusterFile.readFile(clusterFilePath)).waitUntilHealthy(TestCluster.TIMEOUT);
    }
}
