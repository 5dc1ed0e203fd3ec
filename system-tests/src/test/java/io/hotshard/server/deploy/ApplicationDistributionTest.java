package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the application reaches nodes and commands after the nodes that first had it are gone. */
final class ApplicationDistributionTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void storesDeployedJarAgainAfterItsFilesAreRemoved() throws IOException {
        createCluster(3).startAllNodes();
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction("other", "").buildJar(directory));
        new Deployer(cluster.file, _ -> {}).deployJar(jar, false);
        ApplicationFiles files = openFiles(2);

        Files.move(files.directory(), directory.resolve("removed"));
        Files.createDirectory(files.directory());

        cluster.waitForStatus(_ -> files.containsPart(Blob.computeDigest(jar)) && files.hasStateFile());
        assertEquals(1, files.readState().deployment().engines().version());
    }

    @Test
    void reportsNodeThatCannotLoadTheDeployedJar() throws IOException {
        createCluster(3).startAllNodes();
        byte[] jar = Files.readAllBytes(CounterJar.BASE.addFunction("other", "").buildJar(directory));
        cluster.admin.partitionNode(2, TestCluster.TIMEOUT);
        cluster.waitForStatus(status ->
                status.directory().leaderNodeId() != null && status.directory().leaderNodeId() != 2);
        new Deployer(cluster.file, _ -> {}).deployJar(jar, false);
        // A node would restore a deleted part from the other.
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Files.writeString(openFiles(nodeId).directory().resolve(Blob.computeDigest(jar)), "damaged");
        }

        cluster.admin.partitionNode(2, Duration.ofMillis(1));

        cluster.waitForStatus(status -> status.verdict().summary().equals("node without the application"));
        openFiles(0).writePart(jar);
        waitForApplication(2, 1);
        cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
    }

    @Test
    void givesApplicationToNodeThatIsAddedAfterInitialNodesAreGone() throws IOException {
        createCluster(1).startAllNodes();
        replaceInitialNode();

        int nodeId = addNode();

        waitForApplication(nodeId, 0);
    }

    /** The added node has another admin token, so every HTTP request that it sends to a peer fails. */
    @Test
    void givesApplicationOfInitWithoutHttpRequestToPeer() throws IOException {
        createCluster(1).startAllNodes();
        replaceInitialNode();
        int nodeId = registerNode();
        Path configFile = cluster.getNodeDirectory(nodeId).getConfigFile();
        String adminToken = cluster.file.adminToken();
        Files.writeString(
                configFile, Files.readString(configFile).replace(adminToken, new StringBuilder(adminToken).reverse()));

        cluster.startNode(nodeId);

        ClusterFile file = ClusterFile.readFile(getClusterFilePath());
        NodeHttpClient http = new NodeHttpClient(file, file.token(), TestCluster.TIMEOUT);
        new AdminClient(file.withoutNode(nodeId))
                .waitForState(
                        _ -> assertDoesNotThrow(() -> http.sendPost(
                                        file.getNode(nodeId), "/v1/functions/getCounter", Map.of(), "{\"id\":1}"))
                                .isOk(),
                        TestCluster.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresApplicationFilesThatNoRunningNodeHas(boolean isOneNodeDown) throws IOException {
        createCluster(1).startAllNodes();
        replaceInitialNode();
        addNode();
        addNode();
        waitForApplication(1, 0);
        cluster.close();
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            Files.move(openFiles(nodeId).directory(), directory.resolve("removed-" + nodeId));
        }

        for (int nodeId = 1; nodeId <= (isOneNodeDown ? 2 : 3); nodeId++) {
            cluster.startNode(nodeId);
        }

        waitForApplication(1, 0);
        waitForApplication(2, 0);
    }

    @Test
    void asksNodesThatClusterFileDoesNotList() throws IOException {
        createCluster(3).startAllNodes();
        byte[] part = {1, 2, 3};
        openFiles(2).writePart(part);

        ApplicationPeers peers =
                new ApplicationPeers(cluster.file.withoutNode(1).withoutNode(2));

        assertArrayEquals(part, peers.fetchPart(Blob.computeDigest(part)));
    }

    @Test
    void storesRunningJarOnNodeThatIsEmptiedAfterDeploy() throws IOException {
        createCluster(3).startAllNodes();
        Path secondJar = CounterJar.BASE.addFunction("other", "").buildJar(directory);
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(secondJar), false);
        cluster.stopNode(2);
        cluster.deleteData(2);

        cluster.startNode(2);
        waitForApplication(2, 1);

        byte[] runningJar = Files.readAllBytes(secondJar);
        assertArrayEquals(runningJar, openFiles(2).findPart(Blob.computeDigest(runningJar)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesTruncatedPart(int sentByteCount) throws IOException {
        createCluster(1);
        byte[] part = {1, 2, 3};
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(part, 0, sentByteCount);
            exchange.close();
        });
        server.start();
        try {
            String address = "localhost:" + server.getAddress().getPort();
            ClusterFile.Node node = new ClusterFile.Node(0, address, "http://" + address, null, null);
            ApplicationPeers peers = new ApplicationPeers(cluster.file, () -> List.of(node), TestCluster.TIMEOUT);

            IOException failure = assertThrows(IOException.class, () -> peers.fetchPart(Blob.computeDigest(part)));
            assertTrue(failure.getMessage().contains("nodeId=0"), failure.getMessage());
        } finally {
            server.stop(0);
        }
    }

    private TestCluster createCluster(int nodeCount) throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"),
                nodeCount,
                Transport.LOOPBACK,
                Map.of(),
                CounterJar.BASE.buildJar(directory));
        return cluster;
    }

    private void replaceInitialNode() throws IOException {
        assertEquals(1, addNode());
        waitForApplication(1, 0);
        new ClusterResizer(getClusterFilePath()).removeNode(0, TestCluster.TIMEOUT);
        cluster.stopNode(0);
    }

    private int addNode() throws IOException {
        int nodeId = registerNode();
        cluster.startNode(nodeId);
        return nodeId;
    }

    private int registerNode() throws IOException {
        NodeAddress address = LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                .getFirst();
        return new ClusterResizer(getClusterFilePath()).addNode(address, false);
    }

    private void waitForApplication(int nodeId, long version) throws IOException {
        new AdminClient(ClusterFile.readFile(getClusterFilePath()))
                .waitForStatus(
                        status -> status.nodes().stream()
                                .anyMatch(node -> node.nodeId() == nodeId
                                        && Long.valueOf(version).equals(node.applicationVersion())),
                        TestCluster.TIMEOUT);
    }

    private ApplicationFiles openFiles(int nodeId) {
        return new ApplicationFiles(cluster.getNodeDirectory(nodeId).path().resolve("data/application"));
    }

    private Path getClusterFilePath() {
        return directory.resolve("cluster").resolve(ClusterInitializer.CLUSTER_FILE_NAME);
    }
}
