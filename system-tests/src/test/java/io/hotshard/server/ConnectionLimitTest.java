package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.Transport;
import io.hotshard.server.net.ConnectionLimit;
import io.hotshard.server.net.ConnectionLimit.Exemption;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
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
    void admitsPeersAndOperatorsWhenClientsAreAtTheirLimit() throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 3, Transport.LOOPBACK, Map.of("maxClientConnections", 1L))) {
            cluster.startNode(0);
            // The node's own client, which forwards HTTP calls, does not count toward the limit.
            cluster.admin.waitForStatus(_ -> countClients(cluster) == 1, TestCluster.TIMEOUT);
            Credentials credentials = cluster.getNodeDirectory(0).readConfig().credentials();
            String nodeSecret = credentials.getNodeSecret();
            try (FrameSocket _ = FrameSocket.connectClient(cluster.file, cluster.file.token());
                    FrameSocket secondClient = new FrameSocket(cluster.file);
                    FrameSocket peer = new FrameSocket(cluster.file)) {
                secondClient.sendFrame(FrameSocket.createClientHello(cluster.file.token()));
                secondClient.assertClosedWithError(ErrorCode.OVERLOADED, "maxClientConnections=1");
                FrameSocket.connectClient(cluster.file, cluster.file.adminToken())
                        .close();
                FrameSocket.connectClient(cluster.file, credentials.deriveForwardingToken(nodeSecret))
                        .close();
                // Node 3 is newer than the cached directory, so it has no address to probe.
                peer.sendFrame(FrameSocket.createPeerHello(3, nodeSecret));
                Hello answer = Hello.decodeFrame(peer.receiveFrame());
                assertEquals(0, answer.nodeId());
                assertEquals(nodeSecret, answer.token());
            }
        }
    }

    @Test
    void boundsEachKindOfExemptConnectionSeparately() {
        ConnectionLimit limit = new ConnectionLimit(1);

        assertTrue(IntStream.range(0, 1_024)
                .anyMatch(_ -> !limit.admitExemptChannel(new EmbeddedChannel(), Exemption.EXPORT)));
        assertTrue(limit.admitExemptChannel(new EmbeddedChannel(), Exemption.ADMIN));
    }

    private static int countClients(TestCluster cluster) {
        try {
            return cluster.admin.getNodeStatus(0).clientConnectionCount();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
