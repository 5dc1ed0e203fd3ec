package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;

/** Sends frames of 1 MiB to many peers within one task of the loop, so that none is flushed. */
@Timeout(120)
final class UnsentPeerFramesTest {
    private static final int PEER_COUNT = 10;
    private static final int FRAMES_PER_PEER = 64;
    /** A quarter of the default heap. */
    private static final int MAX_UNSENT_FRAME_COUNT = 256;

    @Test
    void boundsUnsentFramesOfAllPeers(@TempDir Path directory) throws Exception {
        NodeLoop loop = NodeLoop.startLoop("peers");
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of());
                ServerSocket peers = new ServerSocket(0, PEER_COUNT, InetAddress.getLoopbackAddress())) {
            NodeConfig config = cluster.getNodeDirectory(0).readConfig();
            PeerDialer dialer = new PeerDialer(config, null, loop, new LocalProcess(config), InetAddress::getAllByName);
            dialer.stopDialing();
            FrameDispatcher dispatcher = IdlePeerConnectionTest.createInactiveDispatcher();
            PeerSendLimit sendLimit = new PeerSendLimit(() -> PeerSendLimitTest.MAX_TOTAL_BYTES);
            List<Connection> connections = new ArrayList<>();
            List<PeerLink> links = new ArrayList<>();
            for (int peerNodeId = 1; peerNodeId <= PEER_COUNT; peerNodeId++) {
                PeerLink link = new PeerLink(
                        0,
                        peerNodeId,
                        loop,
                        dialer,
                        dispatcher,
                        sendLimit,
                        new TokenAuthority("application", "admin"),
                        new InjectedFaults(),
                        PeerLink.IDLE_CHECK_INTERVAL_MS,
                        NOPLogger.NOP_LOGGER);
                Connection connection = IdlePeerConnectionTest.createConnection(loop);
                connection.getChannel().connect(peers.getLocalSocketAddress()).sync();
                loop.execute(() -> link.addAcceptedConnection(connection, 1, ClusterVersions.SUPPORTED));
                links.add(link);
                connections.add(connection);
            }

            int unsentFrameCount =
                    loop.getEventLoop().submit(() -> sendUntilCongested(links)).get();

            assertTrue(unsentFrameCount <= MAX_UNSENT_FRAME_COUNT, "unsentFrameCount=" + unsentFrameCount);

            loop.getEventLoop()
                    .submit(() -> connections.forEach(Connection::closeNow))
                    .get();
            assertEquals(
                    PeerSendLimitTest.MAX_TOTAL_BYTES / 4 * 3 / 2,
                    PeerSendLimitTest.fillAccount(sendLimit.openAccount(), 1024));
        } finally {
            loop.stopLoop();
        }
    }

    /** Returns the number of frames that links have accepted. */
    private static int sendUntilCongested(List<PeerLink> links) {
        byte[][] parts = {new byte[1 << 20]};
        int frameCount = 0;
        for (PeerLink link : links) {
            for (int index = 0; index < FRAMES_PER_PEER && !link.isCongested(parts[0].length); index++) {
                link.sendFrame(parts);
                frameCount++;
            }
        }
        return frameCount;
    }
}
