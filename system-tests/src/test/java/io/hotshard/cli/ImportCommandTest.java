package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.DeletionStep;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** import, export --partition and delete-partition, on tables with String, UUID and byte[] keys. */
final class ImportCommandTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String FAN_ID = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";
    private static final String PARTITION = "fan:\"" + FAN_ID + "\"";

    @TempDir
    private Path directory;

    @AutoClose
    private CommandProcesses processes;

    @AutoClose
    private TestCluster cluster;

    private Path clusterFile;

    @BeforeEach
    void startCluster() throws IOException {
        try (InputStream source = getClass().getResourceAsStream("/Fans.java.txt")) {
            Path jar = new CounterJar(new String(source.readAllBytes(), StandardCharsets.UTF_8)).buildJar(directory);
            cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.PLAINTEXT, Map.of(), jar);
        }
        cluster.startAllNodes();
        processes = new CommandProcesses(directory, Map.of());
        clusterFile = directory.resolve("cluster/cluster.json");
    }

    /** The import's ranges are stale after isolate, and the last of each key's three lines must win. */
    @Test
    void keepsTheOrderOfRepeatedKeysAcrossAMoveAndAKill() throws Exception {
        List<String> lines = IntStream.range(0, 120_000)
                .mapToObj(index -> formatEmail(index % 40_000, index))
                .toList();
        String command = "import emails - --on-conflict replace --cluster " + clusterFile;
        Child killed = processes.startCommand(command);
        Child moved = processes.startCommand(command);
        waitUntil("the import has connected", () -> moved.readErrors().contains("Importing: 0 rows"));
        runCommand(0, "isolate", "email:\"fan7@example.com\"");

        Process process = killed.process();
        waitUntil("a row is committed", () -> {
            process.getOutputStream().write(joinLines(lines.subList(0, 40_000)));
            return killed.readErrors().matches("(?s).*Importing: [1-9].*");
        });
        killed.killProcess();
        moved.process().getOutputStream().write(joinLines(lines));
        moved.process().getOutputStream().close();

        assertContains("Imported 120,000 rows", moved.awaitExit(0));
        assertEquals(Set.copyOf(lines.subList(80_000, 120_000)), Set.copyOf(readLines("export emails")));
    }

    @Test
    void stopsAtAnInvalidOrConflictingLine() throws Exception {
        List<String> lines = List.of(formatEmail(1, 1), formatEmail(2, 2), "{\"email\":3}", formatEmail(4, 4));
        assertContains("line 3: email must be a string", runCommand(1, "import", "emails", writeFile("a", lines)));
        assertEquals(Set.copyOf(lines.subList(0, 2)), Set.copyOf(readLines("export emails")));

        String csv = writeFile(
                "a.csv",
                List.of("fan_id,email", new UUID(0, 1) + ",fan1@example.com", new UUID(0, 9) + ",fan2@example.com"));
        assertContains("line 3: table emails has a different row", runCommand(1, "import", "emails", csv));
        assertContains("1 identical, 1 skipped", runCommand(0, "import", "emails", csv, "--on-conflict", "skip"));
        assertContains("1 replaced, 1 identical", runCommand(0, "import", "emails", csv, "--on-conflict", "replace"));
        assertContains("2 identical", runCommand(0, "import", "emails", csv));
    }

    @Test
    void archivesDeletesAndReloadsAPartition() throws Exception {
        List<String> tickets = IntStream.range(0, 3000)
                .mapToObj(index -> "{\"fanId\":\"%s\",\"barcode\":\"+/8=\",\"serial\":\"%016x\",\"seat\":1}"
                        .formatted(index < 2500 ? FAN_ID : new UUID(0, index), index))
                .toList();
        runCommand(0, "import", "tickets", writeFile("tickets", tickets));
        runCommand(0, "import", "fans", writeFile("fans.csv", List.of("fanId,email", FAN_ID + ",ana")));
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "--directory", backup.toString());
        String cursor = MAPPER.readTree(
                        readLines("changes tickets --exit-when-idle").getLast())
                .get("cursor")
                .asText();

        List<String> archived = readLines("export tickets --partition " + PARTITION);
        assertEquals(tickets.subList(0, 2500), archived);
        assertEquals(archived, readLines("export tickets --backup " + backup + " --partition " + PARTITION));
        assertContains("2,501 rows", runCommand(0, "delete-partition", PARTITION));

        assertEquals(Set.copyOf(tickets.subList(2500, 3000)), Set.copyOf(readLines("export tickets")));
        assertEquals(
                2500,
                readLines("changes tickets --exit-when-idle --cursor " + cursor).stream()
                        .filter(line -> line.contains("\"DELETE\"") && line.contains(FAN_ID))
                        .count());
        assertContains("2,500 inserted", runCommand(0, "import", "tickets", writeFile("archived", archived)));
        assertContains("lower-case UUID", runCommand(1, "delete-partition", PARTITION.replace("f81d", "F81D")));
        assertContains("must be a JSON string", runCommand(1, "delete-partition", "email:7"));
        assertContains("'fans' is not one of", runCommand(1, "delete-partition", "fans:7"));
    }

    @Test
    void refusesEveryScopeButAdmin() throws Exception {
        String file = writeFile("emails", List.of(formatEmail(1, 1)));
        for (String scope : List.of("monitor", "read", "write", "export")) {
            String secret = MAPPER.readTree(runCommand(0, "token", "create", scope, "--scope", scope, "--json"))
                    .get("token")
                    .asText();
            ObjectNode json = (ObjectNode) MAPPER.readTree(clusterFile.toFile());
            Path scopedFile = clusterFile.resolveSibling(scope + ".json");
            MAPPER.writeValue(scopedFile.toFile(), json.put("token", secret).put("adminToken", secret));

            assertContains("PERMISSION_DENIED", CommandRunner.runCommand(1, scopedFile, "import", "emails", file));
            assertContains("PERMISSION_DENIED", CommandRunner.runCommand(1, scopedFile, "delete-partition", PARTITION));
            try (HotshardClient client = HotshardClient.connect(ClusterFile.readFile(scopedFile))) {
                assertDenied(() ->
                        client.call(SystemFunctions.IMPORT_ROWS, new RowBatch(0, 1, ConflictPolicy.FAIL, new byte[0])));
                assertDenied(() -> client.call(SystemFunctions.DELETE_ROWS, new DeletionStep(0, "fan", null, null)));
            }
        }
        assertEquals(List.of(), readLines("export emails"));
    }

    private static void assertDenied(Runnable call) {
        assertEquals(
                ErrorCode.PERMISSION_DENIED,
                assertThrows(HotshardException.class, call::run).getErrorCode());
    }

    private static void assertContains(String expectedText, String output) {
        assertTrue(output.contains(expectedText), output);
    }

    private static String formatEmail(int fanIndex, int id) {
        return "{\"email\":\"fan" + fanIndex + "@example.com\",\"fanId\":\"" + new UUID(0, id) + "\"}";
    }

    private static byte[] joinLines(List<String> lines) {
        return (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    private String writeFile(String name, List<String> lines) throws IOException {
        return Files.write(directory.resolve(name), lines).toString();
    }

    private List<String> readLines(String command) throws Exception {
        Child child = processes.startCommand(command + " --cluster " + clusterFile);
        child.awaitExit(0);
        return Files.readAllLines(child.outputFile());
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, clusterFile, arguments);
    }
}
