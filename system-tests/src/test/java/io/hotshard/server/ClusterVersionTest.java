package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cli.CommandRunner;
import io.hotshard.cluster.agent.NodeFiles;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import io.hotshard.server.node.IncompatibleReleaseException;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster was created by a release before 0.4.0, so it starts with the oldest version. */
final class ClusterVersionTest {
    private static final int NODE_COUNT = 3;
    private static final int OLDEST = ClusterVersions.SUPPORTED.oldest();
    private static final int LATEST = ClusterVersions.SUPPORTED.latest();

    /** The directory has no such node, so its HELLO is accepted without a probe of its address. */
    private static final int MOCK_NODE_ID = 9;

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new TestCluster(directory, NODE_COUNT, Transport.LOOPBACK, Map.of());
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            Path file = cluster.getNodeDirectory(nodeId).getConfigFile();
            Files.writeString(file, Files.readString(file).replaceFirst(",\\s*\"initialVersion\" : [0-9]+", ""));
        }
    }

    @Test
    void finalizesOnlyWithAllNodesAndKeepsVersion() throws IOException {
        cluster.startAllNodes().fundWallets();
        cluster.stopNode(2);
        assertContains("nodes [2] are unreachable", runCommand(1, "upgrade", "finalize"));
        assertContains(
                "\"unreachableNodeIds\":[2]",
                runCommand(0, "upgrade", "status", "--json").replaceAll("\\s", ""));
        assertTrue(hasMarker(0, OLDEST));

        cluster.startAllNodes();
        assertContains("All nodes support version " + LATEST, runCommand(0, "upgrade", "status"));
        assertContains("is now " + LATEST, runCommand(0, "upgrade", "finalize"));
        assertContains("is already " + LATEST, runCommand(0, "upgrade", "finalize"));
        for (int version : List.of(OLDEST, LATEST + 1)) {
            Command change = new Command.PutSetting(
                    FinalizedVersion.SETTING_NAME,
                    FinalizedVersion.encodeVersion(version),
                    Command.PutSetting.ANY_VERSION);
            assertContains(
                    "clusterVersion=" + version,
                    assertThrows(IOException.class, () -> cluster.admin.submitCommand(change))
                            .getMessage());
        }

        cluster.close();
        cluster.startNode(0);
        assertEquals(LATEST, cluster.admin.getNodeStatus(0).clusterVersions().active());
        assertEquals(TestCluster.getFundedBalances(), cluster.startAllNodes().readBalances());
    }

    @Test
    void storesAndAnnouncesVersionThatPeerAnnounces() throws IOException {
        cluster.startNode(0);
        try (FrameSocket peer = connectPeer(MOCK_NODE_ID, ClusterVersions.SUPPORTED);
                FrameSocket otherPeer = connectPeer(MOCK_NODE_ID + 1, ClusterVersions.SUPPORTED)) {
            peer.sendFrame(createAnnouncement(ClusterVersions.SUPPORTED.withActive(LATEST)));

            byte[] frame = otherPeer.receiveFrame();
            while (Frames.getType(frame) != FrameType.CLUSTER_VERSION) {
                frame = otherPeer.receiveFrame();
            }
            assertEquals(LATEST, ClusterVersions.decode(Frames.readBody(frame)).active());
            assertTrue(hasMarker(0, LATEST));
        }
    }

    @Test
    void storesVersionOfHelloBeforeAnsweringIt() throws IOException {
        cluster.startNode(0);
        connectPeer(MOCK_NODE_ID, ClusterVersions.SUPPORTED.withActive(LATEST)).close();
        assertTrue(hasMarker(0, LATEST));
        assertFalse(hasMarker(0, OLDEST));
    }

    @Test
    void stopsAtPeerThatIsFinalizedToUnsupportedVersion() throws Exception {
        cluster.startNode(0);
        connectPeer(MOCK_NODE_ID, new ClusterVersions(LATEST, LATEST + 1, LATEST + 1))
                .close();

        assertContains(
                "has cluster version " + (LATEST + 1),
                cluster.getServer(0).getFatalError().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        assertTrue(hasMarker(0, OLDEST));
    }

    @Test
    void refusesPeerThatSkipsVersionAndKeepsRunning() throws IOException {
        cluster.startNode(0);
        try (FrameSocket peer = connectPeer(MOCK_NODE_ID, new ClusterVersions(LATEST, LATEST + 1, OLDEST))) {
            peer.assertClosedWithError(ErrorCode.UNAVAILABLE, "but the cluster has version " + OLDEST);
        }
        assertNull(cluster.getServer(0).getFatalError().getNow(null));
        assertTrue(hasMarker(0, OLDEST));
    }

    @Test
    void admitsClientOfNextReleaseAndRefusesLaterOne() throws IOException {
        cluster.startNode(0);
        try (FrameSocket client = new FrameSocket(cluster.file)) {
            byte[] hello =
                    createHello(Frames.NO_NODE, cluster.file.token(), new ClusterVersions(LATEST, LATEST + 1, OLDEST));
            // A later release can append fields.
            client.sendFrame(Arrays.copyOf(hello, hello.length + Long.BYTES));
            assertEquals(FrameType.DIRECTORY, Frames.getType(client.receiveFrame()));
        }
        try (FrameSocket client = new FrameSocket(cluster.file)) {
            client.sendFrame(createHello(
                    Frames.NO_NODE, cluster.file.token(), new ClusterVersions(LATEST + 1, LATEST + 2, OLDEST)));
            client.assertClosedWithError(
                    ErrorCode.INVALID_ARGUMENT, "the client supports cluster versions " + (LATEST + 1));
        }
    }

    @Test
    void refusesToConvertDataWhileReleaseWithoutClusterVersionsRuns() throws IOException {
        assertRefusedByLegacyPeer(1);
        assertFalse(Files.exists(cluster.getNodeDirectory(0).path().resolve("data")));
    }

    @Test
    void comparesTheReleaseWithAnAddedNode() throws IOException {
        cluster.startAllNodes();
        int nodeId = new ClusterResizer(directory.resolve("cluster.json"))
                .addNode(
                        LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                                .getFirst(),
                        false);
        Path dataPath = cluster.getNodeDirectory(0).path().resolve("data");
        ClusterState initialState =
                cluster.getNodeDirectory(0).readConfig().cluster().createInitialState();
        cluster.waitForStatus(_ -> assertDoesNotThrow(() -> Objects.requireNonNullElse(
                                NodeFiles.readState(
                                        LocalFileSystem.openForReading(dataPath.resolve("agent")), initialState),
                                initialState))
                        .getNodes()
                        .size()
                > nodeId);
        for (int stoppedNodeId = 0; stoppedNodeId < NODE_COUNT; stoppedNodeId++) {
            cluster.stopNode(stoppedNodeId);
        }
        Files.delete(dataPath.resolve("cluster-version-" + OLDEST));

        assertRefusedByLegacyPeer(nodeId);
    }

    /** Starts node 0 while peerNodeId answers as a release before 0.4.0 does. */
    private void assertRefusedByLegacyPeer(int peerNodeId) throws IOException {
        ByteWriter refusal = new ByteWriter();
        Frames.writeHeader(refusal, FrameType.CONNECTION_ERROR, Frames.NO_SHARD);
        new CallError(
                        ErrorCode.INVALID_ARGUMENT,
                        Outcome.NOT_APPLIED,
                        "malformed frame: protocol version=4 is not the supported version=3")
                .encode(refusal);
        int port =
                cluster.getNodeDirectory(peerNodeId).readConfig().getAddress().port();
        try (ServerSocket listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
            Thread.ofPlatform().start(new FutureTask<>(() -> {
                try (FrameSocket socket = new FrameSocket(listener.accept())) {
                    socket.receiveFrame();
                    socket.sendFrame(refusal.toByteArray());
                }
                return null;
            }));

            assertContains(
                    "runs a release before 0.4.0",
                    assertThrows(IncompatibleReleaseException.class, () -> cluster.startNode(0))
                            .getMessage());
        }
    }

    /** Returns once node 0 has answered the HELLO. */
    private FrameSocket connectPeer(int nodeId, ClusterVersions versions) throws IOException {
        FrameSocket socket = new FrameSocket(cluster.file);
        socket.sendFrame(createHello(
                nodeId, cluster.getNodeDirectory(0).readConfig().credentials().getNodeSecret(), versions));
        assertEquals(FrameType.HELLO, Frames.getType(socket.receiveFrame()));
        return socket;
    }

    private byte[] createHello(int nodeId, String token, ClusterVersions versions) {
        return new Hello(new NodeIdentity(cluster.file.clusterId(), 0), nodeId, 1, false, token, versions)
                .encodeFrame();
    }

    private static byte[] createAnnouncement(ClusterVersions versions) {
        ByteWriter frame = new ByteWriter();
        Frames.writeHeader(frame, FrameType.CLUSTER_VERSION, Frames.NO_SHARD);
        versions.encode(frame);
        return frame.toByteArray();
    }

    private boolean hasMarker(int nodeId, int version) {
        return Files.exists(cluster.getNodeDirectory(nodeId).path().resolve("data/cluster-version-" + version));
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, directory.resolve("cluster.json"), arguments);
    }

    private static void assertContains(String expectedText, String text) {
        assertTrue(text.contains(expectedText), text);
    }
}
