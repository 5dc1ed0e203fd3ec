package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Connections that come from, or arrive at, another process than the intended one. */
final class NodeIdentityTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(names = {"LOOPBACK", "TLS"})
    void duplicateProcessStopsAndTheOriginalKeepsServing(Transport transport) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 3, transport, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            // Every shard now needs the original node 0.
            cluster.stopNode(2);
            try (Server duplicate = startDuplicate(cluster, "\"localhost\"", "\"127.0.0.3\"")) {
                assertFailsAsDuplicate(duplicate);
                assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            }
            assertFalse(cluster.getServer(0).getFatalError().isDone());
        }
    }

    /** The listener stands for a peer that resolves the name of node 0 to a duplicate. */
    @Test
    void restartedOriginalSurvivesRefusalsOfOnePeer() throws IOException {
        ByteWriter refusal = new ByteWriter();
        Frames.writeHeader(refusal, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
        new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, "another process runs").encode(refusal);
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.stopNode(nodeId);
            }
            cluster.startNode(0);
            int port = cluster.getNodeDirectory(1).readConfig().getAddress().port();
            try (ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
                listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
                // With the backoff of dials, these refusals outlast the delay after which an empty node stops.
                for (int refusalCount = 0; refusalCount < 25; refusalCount++) {
                    try (FrameSocket socket = new FrameSocket(listener.accept())) {
                        socket.receiveFrame();
                        socket.sendFrame(refusal.toByteArray());
                    }
                }
            }
            assertFalse(cluster.getServer(0).getFatalError().isDone());
        }
    }

    @Test
    void duplicateProcessWithoutPeersStops() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
                Server duplicate = startDuplicate(cluster, "\"nodeId\"", "\"listenHost\": \"127.0.0.3\", \"nodeId\"")) {
            assertFailsAsDuplicate(duplicate);
            assertFalse(cluster.getServer(0).getFatalError().isDone());
        }
    }

    @Test
    void refusesPeerThatDoesNotAnswerAtItsAddressOrIntendsAnotherNode() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.stopNode(1);
            UUID clusterId = cluster.file.clusterId();
            assertPeerRefused(cluster, new NodeIdentity(clusterId, 0), "cannot reach nodeId=1 at");
            assertPeerRefused(cluster, new NodeIdentity(clusterId, 2), "nodeId=0 answers at the address of nodeId=2");
            assertPeerRefused(cluster, new NodeIdentity(UUID.randomUUID(), 0), "another cluster");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LOOPBACK", "TLS"})
    void refusesClientThatIntendsAnotherNodeOrCluster(Transport transport) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, transport, Map.of()).startAllNodes()) {
            assertClientsRefused(
                    cluster.file,
                    new NodeIdentity(cluster.file.clusterId(), 1),
                    "nodeId=0 answers at the address of nodeId=1");
            assertClientsRefused(cluster.file, new NodeIdentity(UUID.randomUUID(), 0), "another cluster");
        }
    }

    /** Starts a copy of node 0's configuration, with one replacement in node.json, and an empty data directory. */
    private Server startDuplicate(TestCluster cluster, String original, String replacement) throws IOException {
        NodeDirectory copy = new NodeDirectory(Files.createDirectory(directory.resolve("duplicate")));
        try (Stream<Path> paths = Files.list(cluster.getNodeDirectory(0).path())) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Files.copy(file, copy.path().resolve(file.getFileName()));
            }
        }
        Files.writeString(
                copy.getConfigFile(), Files.readString(copy.getConfigFile()).replaceFirst(original, replacement));
        return Server.startServer(copy);
    }

    private static void assertFailsAsDuplicate(Server server) throws Exception {
        String message = server.getFatalError().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertTrue(message.contains("another process already runs as nodeId=0"), message);
    }

    private static void assertPeerRefused(TestCluster cluster, NodeIdentity target, String expectedText)
            throws IOException {
        NodeConfig config = cluster.getNodeDirectory(1).readConfig();
        try (FrameSocket socket = new FrameSocket(cluster.file)) {
            socket.sendFrame(new Hello(target, 1, 7, false, config.credentials().getNodeSecret()).encodeFrame());
            socket.assertClosedWithError(ErrorCode.UNAVAILABLE, expectedText);
        }
    }

    /** Connects with valid tokens to node 0's address, which the cluster file attributes to target. */
    private static void assertClientsRefused(ClusterFile original, NodeIdentity target, String expectedText) {
        ClusterFile.Node node = original.getNode(0);
        ClusterFile file = new ClusterFile(
                target.clusterId(),
                original.token(),
                original.adminToken(),
                original.caCertificate(),
                List.of(new ClusterFile.Node(target.nodeId(), node.address(), node.httpUrl(), null, null)));
        IOException httpError = assertThrows(
                IOException.class, () -> new AdminClient(file).partitionNode(target.nodeId(), Duration.ZERO));
        assertTrue(httpError.getMessage().contains(expectedText), httpError.getMessage());
        ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(500));
        HotshardException clientError = assertThrows(
                HotshardException.class,
                () -> HotshardClient.connect(file, options).close());
        assertEquals(ErrorCode.UNAVAILABLE, clientError.getErrorCode());
    }
}
