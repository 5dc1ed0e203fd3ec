package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConnectionLimitTest {
    @TempDir
    Path directory;

    @Test
    void closesSilentConnection() throws IOException {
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
                new TestCluster(directory, 3, Transport.LOOPBACK, Map.of("maxClientConnections", 1L))) {
            cluster.startNode(0);
            String nodeSecret =
                    cluster.getNodeDirectory(0).readConfig().credentials().nodeSecret();
            try (FrameSocket _ = FrameSocket.connectClient(cluster.file, cluster.file.token());
                    FrameSocket secondClient = new FrameSocket(cluster.file);
                    FrameSocket peer = new FrameSocket(cluster.file)) {
                secondClient.sendFrame(new Hello(Frames.NO_NODE, cluster.file.token()).encodeFrame());
                secondClient.assertClosedWithError(ErrorCode.OVERLOADED, "maxClientConnections=1");
                peer.sendFrame(new Hello(1, nodeSecret).encodeFrame());
                assertEquals(new Hello(0, nodeSecret), Hello.decodeFrame(peer.receiveFrame()));
            }
        }
    }
}
