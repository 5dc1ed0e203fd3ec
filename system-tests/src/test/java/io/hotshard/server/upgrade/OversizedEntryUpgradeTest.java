package io.hotshard.server.upgrade;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.cli.CommandProcesses;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts clusters whose logs have entries above 32 MiB. scripts/write-oversized-entry-fixtures has bff32d59 write them. */
class OversizedEntryUpgradeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String OWNER = "o".repeat(255);
    private static final int RECIPIENT_COUNT = 64;
    private static final int ACKNOWLEDGED_MESSAGE_COUNT = 4;

    @TempDir
    private Path directory;

    private CommandProcesses processes;

    @BeforeEach
    void createProcesses() {
        processes = new CommandProcesses(directory, Map.of());
    }

    @AfterEach
    void killProcesses() {
        processes.close();
    }

    @Test
    void resumesShardsWhoseFollowersRefusedTheLastEntry() throws Exception {
        try (LocalCluster cluster = startCluster("unreplicated-oversized-entries")) {
            // Neither entry was acknowledged, so each transaction may be whole or absent.
            long documentCount = countLines("export documents" + selectCluster(cluster), "\"owner\"");
            assertTrue(Set.of(44_000L, 1_000L).contains(documentCount), "documentCount=" + documentCount);
            JsonNode counter = ReleasedCluster.MAPPER.readTree(processes
                    .startCommand("export counters" + selectCluster(cluster))
                    .awaitExit(0));
            long messageCount = counter.required("count").asLong();
            assertTrue(messageCount >= ACKNOWLEDGED_MESSAGE_COUNT, "messageCount=" + messageCount);
            for (int index = 0; index < RECIPIENT_COUNT; index++) {
                assertEquals(
                        messageCount,
                        callFunction(cluster, "countMessages", "{\"userId\": %d}".formatted(1_000 + index)));
            }

            callFunction(
                    cluster,
                    "putDocuments",
                    "{\"owner\": \"%s\", \"firstIndex\": 0, \"rowCount\": 1}".formatted(OWNER));
            assertEquals(
                    messageCount + 1,
                    callFunction(cluster, "sendMessage", "{\"userId\": %s}".formatted(counter.required("userId"))));
        }
    }

    @Test
    void streamsArchivesAndReplicatesCommittedEntry() throws Exception {
        try (LocalCluster cluster = startCluster("committed-oversized-entry")) {
            Path fixture = cluster.getClusterFilePath().getParent();
            String changes = "changes documents --exit-when-idle --cursor "
                    + Files.readString(fixture.resolve("cursor.txt")).strip() + selectCluster(cluster);
            assertEquals(58_000, countLines(changes, "\"DELETE\""));

            int remainingRowCount = 2_001;
            long startMs = System.currentTimeMillis();
            String archive = " --archive " + fixture.resolve("archive");
            Child worker =
                    processes.startCommand("archive run --retention-days 12000" + archive + selectCluster(cluster));
            waitUntil("the archive has reached startMs=" + startMs, () -> isContinuouslyArchived(archive, startMs));
            worker.killProcess();
            Path backup = directory.resolve("backup");
            processes.startCommand("backup --directory " + backup + archive).awaitExit(0);
            assertEquals(remainingRowCount, countLines("export documents --backup " + backup, "\"owner\""));

            cluster.removeNode(
                    cluster.getAdminClient()
                            .locatePartition("owner:\"" + OWNER + "\"")
                            .leaderNodeId(),
                    TIMEOUT);
            assertEquals(remainingRowCount, countLines("export documents" + selectCluster(cluster), "\"owner\""));
        }
    }

    private LocalCluster startCluster(String name) throws IOException {
        Path fixture = Files.createDirectory(directory.resolve(name));
        ReleasedCluster.unpackArchive("bff32d59/" + name, fixture);
        LocalCluster cluster = LocalCluster.openCluster(fixture);
        try {
            cluster.startAllNodes();
            cluster.getAdminClient().waitUntilHealthy(TIMEOUT);
            return cluster;
        } catch (IOException e) {
            cluster.close();
            throw e;
        }
    }

    /** A second interval would mean that the worker has skipped the log, and taken a new base. */
    private static boolean isContinuouslyArchived(String archiveOption, long timeMs) throws IOException {
        JsonNode intervals = ReleasedCluster.MAPPER
                .readTree(runCommand(0, ("archive status --json" + archiveOption).split(" ", -1)))
                .required("restorableIntervals");
        assertEquals(1, intervals.size(), intervals.toString());
        return intervals.required(0).required("endMs").asLong() > timeMs;
    }

    private long countLines(String command, String text) throws Exception {
        return processes
                .startCommand(command)
                .awaitExit(0)
                .lines()
                .filter(line -> line.contains(text))
                .count();
    }

    private static long callFunction(LocalCluster cluster, String function, String arguments) throws IOException {
        String output = runCommand(0, cluster.getClusterFilePath(), "call", function, arguments);
        return ReleasedCluster.MAPPER.readTree(output).required("count").asLong();
    }

    private static String selectCluster(LocalCluster cluster) {
        return " --cluster " + cluster.getClusterFilePath();
    }
}
