package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConnectionLimitTest {
    @TempDir
    Path directory;

    @Test
    void closesUnresponsiveConnection() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("helloTimeoutMs", 50L))) {
            cluster.startNode(0);
            try (FrameSocket socket = new FrameSocket(cluster.file)) {
                socket.assertClosedWithError(ErrorCode.TIMEOUT, "helloTimeoutMs=50");
            }
        }
    }

    @Test
    void admitsPeerWhenClientsAreAtTheirLimit() throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 3, Transport.LOOPBACK, Map.of("maxClientConnections", 2L))) {
            cluster.startNode(0);
            // The node's own client, which forwards HTTP calls, takes the first connection.
            cluster.admin.waitForStatus(_ -> countClients(cluster) == 1, TestCluster.TIMEOUT);
            String nodeSecret =
                    cluster.getNodeDirectory(0).readConfig().credentials().getNodeSecret();
            try (FrameSocket _ = FrameSocket.connectClient(cluster.file, cluster.file.token());
                    FrameSocket secondClient = new FrameSocket(cluster.file);
                    FrameSocket peer = new FrameSocket(cluster.file)) {
                secondClient.sendFrame(FrameSocket.createClientHello(cluster.file.token()));
                secondClient.assertClosedWithError(ErrorCode.OVERLOADED, "maxClientConnections=2");
                // Node 3 is newer than the cached directory, so it has no address to probe.
                peer.sendFrame(FrameSocket.createPeerHello(3, nodeSecret));
                Hello answer = Hello.decodeFrame(peer.receiveFrame());
                assertEquals(0, answer.nodeId());
                assertEquals(nodeSecret, answer.token());
            }
        }
    }

    private static int countClients(TestCluster cluster) {
        try {
            return cluster.admin.getNodeStatus(0).clientConnectionCount();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
