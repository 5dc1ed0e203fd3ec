package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.upgrade.ReleasedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues the archive, the feed cursors and the tokens of release 0.4.0. consumers.json has the export of the wallets at
 * earlierTime, the cursors of that time, and the export after later transfers.
 */
final class ReleasedConsumerTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @TempDir
    private Path directory;

    @AutoClose
    private CommandProcesses processes;

    @AutoClose
    private TestCluster cluster;

    private JsonNode released;
    private Path clusterFile;

    @BeforeEach
    void unpackCluster() throws IOException {
        ReleasedCluster.unpackArchive("bff32d59/consumers", directory);
        released = MAPPER.readTree(directory.resolve("consumers.json").toFile());
        clusterFile = directory.resolve("cluster.json");
        processes = new CommandProcesses(Files.createDirectory(directory.resolve("output")), Map.of());
        cluster = new TestCluster(directory);
    }

    @Test
    void restoresEachTimeOfReleasedArchive() throws Exception {
        assertEquals(
                parseWallets("earlierWallets"),
                exportArchive(" --time " + released.get("earlierTime").asText()));
        assertEquals(parseWallets("latestWallets"), exportArchive(""));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesReleasedArchive(boolean isFinalized) throws Exception {
        startCluster(isFinalized);
        CommandRunner.runCommand(0, clusterFile, "call", "depositFunds", "{\"fanId\": 1000, \"amountCents\": 5}");
        Map<Long, JsonNode> expectedWallets = parseRows(readLines("export wallets --cluster " + clusterFile));

        processes.startCommand("archive run --retention-days 20000 --cluster " + clusterFile + getArchiveOption());

        waitUntil("the archive has the deposit", () -> exportArchive("").equals(expectedWallets));
        assertEquals(
                parseWallets("earlierWallets"),
                exportArchive(" --time " + released.get("earlierTime").asText()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesFromReleasedCursors(boolean isFinalized) throws Exception {
        startCluster(isFinalized);
        Map<Long, JsonNode> expectedChanges = parseWallets("latestWallets");
        expectedChanges.entrySet().removeAll(parseWallets("earlierWallets").entrySet());

        assertEquals(expectedChanges, readSlices("0/1"));
        assertEquals(expectedChanges, readSlices("0/2", "1/2"));
        assertEquals(
                parseWallets("latestWallets"),
                readChanges(released.get("snapshotCursor").asText(), "0/1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsReleasedTokensAndRevocations(boolean isFinalized) throws Exception {
        startCluster(isFinalized);

        assertEquals(200, readWalletStatus("validToken"));
        assertEquals(401, readWalletStatus("revokedToken"));
    }

    private void startCluster(boolean isFinalized) throws IOException {
        cluster.startAllNodes();
        if (isFinalized) {
            CommandRunner.runCommand(0, clusterFile, "upgrade", "finalize");
        }
    }

    private int readWalletStatus(String tokenField) throws IOException {
        return new NodeHttpClient(cluster.file, released.get(tokenField).asText(), TestCluster.TIMEOUT)
                .sendPost(cluster.file.getNode(0), "/v1/functions/getWallet", Map.of(), "{\"fanId\": 1}")
                .statusCode();
    }

    private Map<Long, JsonNode> readSlices(String... slices) throws Exception {
        Map<Long, JsonNode> rows = new HashMap<>();
        for (String slice : slices) {
            rows.putAll(readChanges(released.get("cursorsBySlice").get(slice).asText(), slice));
        }
        return rows;
    }

    /** Returns the last value of each row. */
    private Map<Long, JsonNode> readChanges(String cursor, String slice) throws Exception {
        Map<Long, JsonNode> rows = new HashMap<>();
        for (String line : readLines("changes wallets --exit-when-idle --cursor " + cursor + " --slice " + slice
                + " --cluster " + clusterFile)) {
            JsonNode row = MAPPER.readTree(line).get("row");
            if (row != null) {
                rows.put(row.get("fanId").asLong(), row);
            }
        }
        return rows;
    }

    private Map<Long, JsonNode> exportArchive(String timeOption) throws Exception {
        Path cut = Files.createTempDirectory(directory, "cut").resolve("backup");
        readLines("backup --directory " + cut + getArchiveOption() + timeOption);
        return parseRows(readLines("export wallets --backup " + cut));
    }

    private String getArchiveOption() {
        return " --archive " + directory.resolve("archive");
    }

    private Map<Long, JsonNode> parseWallets(String field) throws IOException {
        return parseRows(released.get(field).asText().lines().toList());
    }

    private static Map<Long, JsonNode> parseRows(List<String> lines) throws IOException {
        return MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(String.join("\n", lines)).readAll().stream()
                .collect(Collectors.toMap(row -> row.get("fanId").asLong(), row -> row));
    }

    private List<String> readLines(String command) throws Exception {
        Child child = processes.startCommand(command);
        child.awaitExit(0);
        return Files.readAllLines(child.outputFile());
    }
}
