package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.HotshardClient;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InterruptedFirstStartTest {
    @TempDir
    private Path directory;

    /** A kill has left a replica's log, but not yet its hard state. */
    @Test
    void formatsReplicaAgain() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            Path shardPath =
                    Files.createDirectories(cluster.getNodeDirectory(0).path().resolve("data/shard-0"));
            Path markerFile = Files.createFile(shardPath.resolve("format.unfinished"));
            Files.createFile(shardPath.resolve("log-1"));

            cluster.startAllNodes();

            assertFalse(Files.exists(markerFile));
            try (HotshardClient client = cluster.connectClient()) {
                assertTrue(client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(1, TestCluster.DEPOSIT_CENTS))
                        .isOk());
            }
        }
    }
}
