package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrivilegedCommandTest {
    @Test
    void readsAndWritesRowsAfterApplicationTokenIsRevoked(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
                CommandProcesses processes = new CommandProcesses(directory, Map.of())) {
            Path clusterFile = directory.resolve("cluster.json");
            Path rowFile = directory.resolve("wallets.jsonl");
            cluster.fundWallets();
            CommandRunner.runCommand(0, clusterFile, "token", "revoke", "application");

            for (String command : List.of("changes wallets --snapshot --exit-when-idle", "export wallets")) {
                CommandProcesses.Child child = processes.startCommand(command + " --cluster " + clusterFile);
                String output = child.awaitExit(0);
                assertTrue(output.contains("balanceCents"), output);
                Files.writeString(rowFile, Files.readString(child.outputFile()));
            }
            CommandRunner.runCommand(0, clusterFile, "delete-partition", "fan:1");
            CommandRunner.runCommand(0, clusterFile, "import", "wallets", rowFile.toString());
        }
    }
}
