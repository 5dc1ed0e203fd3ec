package io.hotshard.server.console;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.batch.IdEpochs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard has no leader, although all its replicas are open. */
final class RecoverSelectionTest {
    @Test
    void selectsElectingShardWhoseWitnessIsStopped(@TempDir Path directory) throws IOException {
        try (MockCluster cluster = new MockCluster(4)) {
            cluster.electingShardIds.add(0);
            cluster.witnessNodeIds.add(3);
            cluster.unreachableNodeIds.add(3);
            Path clusterFilePath = directory.resolve("cluster.json");
            cluster.createClusterFile().writeFile(clusterFilePath);

            String output = runCommand(1, "recover", "--cluster=" + clusterFilePath);

            assertTrue(output.contains("Shard 0 waits for the unreachable nodes [3]"), output);
        }
    }

    @Test
    void refusesShardInLastIdEpoch(@TempDir Path directory) throws IOException {
        try (MockCluster cluster = new MockCluster(3)) {
            cluster.hasDirectoryLeader = false;
            cluster.isDirectoryVerified = false;
            cluster.nodeIdsWithWriteRefusal.add(2);
            cluster.idEpoch = IdEpochs.MAX_EPOCH;
            Path clusterFilePath = directory.resolve("cluster.json");
            cluster.createClusterFile().writeFile(clusterFilePath);

            String output = runCommand(1, "recover", "--accept-data-loss", "--cluster=" + clusterFilePath);

            assertTrue(output.contains("would overflow its transaction IDs"), output);
        }
    }

    @ParameterizedTest(name = "isVerified={0} hasWriteRefusal={1}")
    @CsvSource({
        "false, true, repeat the command with --accept-data-loss",
        "false, false, no shard needs a recovery",
        "true, true, no shard needs a recovery"
    })
    void selectsShardOnlyIfItsQuorumNeedsReplicaThatRefusesData(
            boolean isVerified, boolean hasWriteRefusal, String expectedText, @TempDir Path directory)
            throws IOException {
        try (MockCluster cluster = new MockCluster(3)) {
            cluster.hasDirectoryLeader = false;
            cluster.isDirectoryVerified = isVerified;
            if (hasWriteRefusal) {
                cluster.nodeIdsWithWriteRefusal.add(2);
            }
            Path clusterFilePath = directory.resolve("cluster.json");
            cluster.createClusterFile().writeFile(clusterFilePath);

            String output = runCommand(1, "recover", "--cluster=" + clusterFilePath);

            assertTrue(output.contains(expectedText), output);
        }
    }
}
