package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.hotshard.api.Catalog;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EmptiedIdleNodeTest {
    /** The replicas keep their files and so never reopen, as on a node that has none. */
    @Test
    void restoresLayoutWithoutOpeningReplica(@TempDir Path directory) throws IOException, InterruptedException {
        NodeDirectory files = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).getNodeDirectory(0);
        NodeConfig config = files.readConfig();
        Catalog catalog = new Catalog(new TicketingApplication());
        Path dataPath = files.path().resolve("data");
        try (DataDirectory data = DataDirectory.openDirectory(dataPath, config, files.getFirstStartMarker());
                Node node = Node.startNode("test", config, catalog, data, null, () -> false)) {
            while (node.collectStatus().join().shards().size() < 2) {
                Thread.sleep(5);
            }
            Path ownerFile;
            try (DirectoryStream<Path> ownerFiles = Files.newDirectoryStream(dataPath, "owner-*")) {
                ownerFile = ownerFiles.iterator().next();
            }
            Files.move(dataPath.resolve("agent"), directory.resolve("former-agent"));
            Files.delete(ownerFile);

            assertTimeoutPreemptively(TestCluster.TIMEOUT, () -> {
                while (!Files.exists(ownerFile) || !Files.exists(dataPath.resolve("agent"))) {
                    Thread.sleep(5);
                }
            });
        }
    }
}
