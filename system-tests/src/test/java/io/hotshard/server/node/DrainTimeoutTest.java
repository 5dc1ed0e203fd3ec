package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.hotshard.api.Catalog;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DrainTimeoutTest {
    @Test
    void endsTheDrainWhileALoopIsBlocked(@TempDir Path directory) throws IOException, InterruptedException {
        NodeDirectory files =
                new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("drainTimeoutMs", 100L)).getNodeDirectory(0);
        NodeConfig config = files.readConfig();
        Catalog catalog = new Catalog(new TicketingApplication());
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (DataDirectory data =
                        DataDirectory.openDirectory(files.path().resolve("data"), config, files.getFirstStartMarker());
                Node node = Node.startNode("test", config, catalog, data, null, () -> false)) {
            while (node.collectStatus().join().shards().isEmpty()) {
                Thread.sleep(5);
            }
            try {
                node.getClientEventLoops().getFirst().execute(released::join);
                assertTimeoutPreemptively(TestCluster.TIMEOUT, node::drainNode);
            } finally {
                released.complete(true);
            }
        }
    }
}
