package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.config.Transport;
import io.hotshard.storage.disk.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator removes a node's data directory without stopping the node. */
final class EmptiedRunningNodeTest {
    private static final int POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 150;

    @TempDir
    private Path directory;

    @Test
    void storesReplicaAgain() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            Path dataDirectory = cluster.getNodeDirectory(1).path().resolve("data");
            Files.move(dataDirectory, dataDirectory.resolveSibling("removed"));
            Files.createDirectory(dataDirectory);
            cluster.fundWallets();

            Path shardDirectory = dataDirectory.resolve("shard-0");
            for (int count = 0; count < MAX_POLL_COUNT && !Files.exists(shardDirectory); count++) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
            assertTrue(Files.exists(shardDirectory), "the replica has no directory");
            assertTrue(Files.exists(dataDirectory.resolve("lock")), "the data directory has no lock");

            Path agentDirectory = dataDirectory.resolve("agent");
            for (int count = 0; count < 4 * MAX_POLL_COUNT && !hasReplicaMarker(agentDirectory); count++) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
            assertTrue(hasReplicaMarker(agentDirectory), "the replica has no marker, and so would never be deleted");
        }
    }

    private static boolean hasReplicaMarker(Path agentDirectory) throws IOException {
        return Files.isDirectory(agentDirectory)
                && new LocalFileSystem(agentDirectory)
                        .listFiles().stream().anyMatch(name -> name.startsWith("replica-0-"));
    }
}
