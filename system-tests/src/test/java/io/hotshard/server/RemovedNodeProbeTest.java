package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.ClusterFile;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 replaces node 0, the only initial node of a cluster without TLS. */
final class RemovedNodeProbeTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("controlPollIntervalMs", 200L))
                .startAllNodes();
    }

    @Test
    void reportsCopyOfRemovedNodeThatKnowsNoCurrentNode() throws IOException {
        Path dataDirectory = cluster.getNodeDirectory(0).path().resolve("data");
        Path copyDirectory = directory.resolve("copy");
        cluster.stopNode(0);
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copyDirectory.resolve(dataDirectory.relativize(path)));
            }
        }
        cluster.startAllNodes();
        replaceNode();

        cluster.deleteData(0);
        Files.move(copyDirectory, dataDirectory);
        cluster.startNode(0);

        new AdminClient(ClusterFile.readFile(directory.resolve("cluster.json")))
                .waitForStatus(
                        status -> status.verdict().problems().stream()
                                .anyMatch(problem -> problem.contains("two committed histories")),
                        TestCluster.TIMEOUT);
    }

    @Test
    void sendsNoSecretToNextOwnerOfAddress() throws IOException {
        NodeConfig config = cluster.getNodeDirectory(0).readConfig();
        replaceNode();

        try (ServerSocket listener =
                new ServerSocket(config.getAddress().port(), 0, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            // A connection with the secret would follow a response that was accepted.
            for (int connectionCount = 0; connectionCount < 2; connectionCount++) {
                try (FrameSocket socket = new FrameSocket(listener.accept())) {
                    Hello request = Hello.decodeFrame(socket.receiveFrame());
                    assertEquals(0, request.target().nodeId());
                    assertNotEquals(config.credentials().getNodeSecret(), request.token());
                    NodeIdentity sender = new NodeIdentity(cluster.file.clusterId(), request.nodeId());
                    socket.sendFrame(new Hello(sender, 0, request.processId(), true, request.token()).encodeFrame());
                }
            }
        }
    }

    @Test
    void survivesRefusalByNextOwnerOfAddress() throws IOException {
        int port = cluster.getNodeDirectory(0).readConfig().getAddress().port();
        replaceNode();
        ByteWriter refusal = new ByteWriter();
        Frames.writeHeader(refusal, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
        new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, "duplicate").encode(refusal);

        try (ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            // The second connection shows that the node has handled the first refusal.
            for (int connectionCount = 0; connectionCount < 2; connectionCount++) {
                try (FrameSocket socket = new FrameSocket(listener.accept())) {
                    socket.receiveFrame();
                    socket.sendFrame(refusal.toByteArray());
                }
            }
        }

        assertNull(cluster.getServer(1).getFatalError().getNow(null));
    }

    @Test
    void refusesProbeWithoutProofOfSecret() throws IOException {
        try (FrameSocket socket = new FrameSocket(cluster.file)) {
            NodeIdentity target = new NodeIdentity(cluster.file.clusterId(), 0);
            socket.sendFrame(new Hello(target, 1, 7, true, "0".repeat(64)).encodeFrame());

            socket.assertClosedWithError(ErrorCode.UNAUTHENTICATED, "the node secret is not that of this cluster");
        }
    }

    private void replaceNode() throws IOException {
        Path clusterFilePath = directory.resolve("cluster.json");
        cluster.startNode(new ClusterResizer(clusterFilePath)
                .addNode(
                        LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                                .getFirst(),
                        false));
        new AdminClient(ClusterFile.readFile(clusterFilePath)).waitUntilHealthy(TestCluster.TIMEOUT);
        new ClusterResizer(clusterFilePath).removeNode(0, TestCluster.TIMEOUT);
        cluster.stopNode(0);
    }
}
