package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class PeerDialerTest {
    private static final String CONNECTED = "connected";

    @Test
    void triesEveryAddressOfAHostAndReportsEveryFailure(@TempDir Path directory) throws IOException {
        NodeLoop loop = NodeLoop.startLoop("test-loop");
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            NodeConfig config = cluster.getNodeDirectory(0).readConfig();
            InetAddress refusing = InetAddress.ofLiteral("127.0.0.2");
            InetAddress listening = InetAddress.getByName("localhost");

            assertEquals(CONNECTED, probeNode(config, loop, _ -> new InetAddress[] {refusing, listening}));
            String failure = probeNode(config, loop, _ -> new InetAddress[] {refusing});
            assertTrue(failure.contains("refused"), failure);
            failure = probeNode(config, loop, _ -> {
                throw new IllegalStateException("planted defect");
            });
            assertTrue(failure.contains("planted defect"), failure);
        } finally {
            loop.stopLoop();
        }
    }

    private static String probeNode(NodeConfig config, NodeLoop loop, PeerDialer.HostResolver resolver) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        PeerDialer dialer = new PeerDialer(config, null, loop, new LocalProcess(config), resolver);
        loop.execute(
                () -> dialer.probeAddress(0, config.getAddress(), _ -> outcome.complete(CONNECTED), outcome::complete));
        try {
            return outcome.join();
        } finally {
            dialer.stopDialing();
        }
    }
}
