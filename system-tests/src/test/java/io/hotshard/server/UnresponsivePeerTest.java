package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test stands for node 1 behind a proxy, which keeps accepting bytes after its own connection has died. */
final class UnresponsivePeerTest {
    @Test
    void replacesConnectionThatOnlyAcceptsBytes(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of())) {
            NodeConfig config = cluster.getNodeDirectory(1).readConfig();
            try (ServerSocket listener =
                    new ServerSocket(config.getAddress().port(), 0, InetAddress.getLoopbackAddress())) {
                listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
                cluster.startNode(0);
                Socket connection = acceptPeer(listener);
                try (FrameSocket socket = new FrameSocket(connection)) {
                    NodeIdentity dialer = new NodeIdentity(cluster.file.clusterId(), 0);
                    socket.sendFrame(
                            new Hello(dialer, 1, 7, false, config.credentials().getNodeSecret()).encodeFrame());

                    assertTimeoutPreemptively(
                            TestCluster.TIMEOUT,
                            () -> connection.getInputStream().transferTo(OutputStream.nullOutputStream()));
                }

                assertDoesNotThrow(() -> acceptPeer(listener).close());
            }
        }
    }

    @Test
    void omitsUnresponsiveConnectionFromProbedStatus(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of())) {
            NodeConfig config = cluster.getNodeDirectory(1).readConfig();
            try (ServerSocket listener =
                    new ServerSocket(config.getAddress().port(), 0, InetAddress.getLoopbackAddress())) {
                listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
                cluster.startNode(0);
                try (FrameSocket socket = new FrameSocket(acceptPeer(listener))) {
                    NodeIdentity dialer = new NodeIdentity(cluster.file.clusterId(), 0);
                    socket.sendFrame(
                            new Hello(dialer, 1, 7, false, config.credentials().getNodeSecret()).encodeFrame());
                    // The node sends its first frame once it counts the connection.
                    socket.receiveFrame();

                    String status = new NodeHttpClient(cluster.file, cluster.file.adminToken(), TestCluster.TIMEOUT)
                            .sendGet(cluster.file.getNode(0), AdminPaths.STATUS + "?awaitProbes=true")
                            .requireOk()
                            .getText();

                    assertEquals(
                            "[]",
                            new ObjectMapper()
                                    .readTree(status)
                                    .path("connectedNodeIds")
                                    .toString());
                }
            }
        }
    }

    @Test
    void countsIdleConnectionsThatAnswerProbes(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
            while (!cluster.admin.probeClusterStatus().nodes().stream().allMatch(NodeSummary::restartSafe)) {
                assertTrue(System.nanoTime() < deadlineNs, "a restart is not safe");
            }
        }
    }

    /** Reads the HELLO of node 0, and skips its probes and the connections of its HTTP front end. */
    private static Socket acceptPeer(ServerSocket listener) throws IOException {
        while (true) {
            Socket connection = listener.accept();
            Hello hello = Hello.decodeFrame(new FrameSocket(connection).receiveFrame());
            if (hello.nodeId() == 0 && !hello.probe()) {
                return connection;
            }
            connection.close();
        }
    }
}
