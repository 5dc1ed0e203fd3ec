package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.CommandRunner;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.TokenManager;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditLogTest {
    @Test
    void namesTokenOfEachCommandThatReadsOrChangesRows(@TempDir Path directory) throws IOException {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withNodeCount(1)
                .withBasePort(LoopbackPorts.findFreeBasePort(1))
                .withSetting(Setting.WARM_UP_MS, 0);
        try (LocalCluster cluster = LocalCluster.startCluster(directory.resolve("cluster"), options)) {
            ClusterFile file = cluster.getClusterFile();
            String secret = new TokenManager(file)
                    .createToken("operator", Scope.ADMIN, List.of(), List.of())
                    .secret();
            Path clusterFile = directory.resolve("operator.json");
            new ClusterFile(file.token(), secret, null, file.nodes()).writeFile(clusterFile);
            Path rowFile = Files.writeString(
                    directory.resolve("wallets.jsonl"),
                    "{\"fanId\": 2, \"balanceCents\": 5, \"refundableCents\": 0}\n");

            CommandRunner.runCommand(0, clusterFile, "import", "wallets", rowFile.toString());
            CommandRunner.runCommand(0, clusterFile, "export", "wallets");
            CommandRunner.runCommand(0, clusterFile, "changes", "wallets", "--exit-when-idle");
            CommandRunner.runCommand(0, clusterFile, "backup", "--directory=" + directory.resolve("backup"));
            CommandRunner.runCommand(0, clusterFile, "delete-partition", "fan:2");

            for (String action : List.of(
                    "function=hotshardImportRows",
                    "an export of table=wallets",
                    "the change feed",
                    "POST /v1/admin/backup/",
                    "function=hotshardDeleteRows")) {
                waitForLine(cluster.getLogFile(0), "token=operator requests " + action);
            }
        }
    }

    /** A node writes its log asynchronously. */
    private static void waitForLine(Path logFile, String expectedText) throws IOException {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (!Files.readString(logFile).contains(expectedText)) {
            assertTrue(System.nanoTime() < deadlineNs, "the log lacks '" + expectedText + "'");
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }
}
