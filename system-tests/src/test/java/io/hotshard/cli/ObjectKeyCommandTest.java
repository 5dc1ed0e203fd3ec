package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.Catalog;
import io.hotshard.api.PartitionKind;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A jar with String, UUID and byte[] keys, through HTTP and the commands. */
final class ObjectKeyCommandTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String FAN_ID = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";
    private static final String EMAIL_JSON = "\"a=\\\"é\\\"@example.com\"";
    private static final String FAN = "{\"fanId\":\"" + FAN_ID + "\",\"email\":" + EMAIL_JSON + "}";
    private static final String EMAIL_ROW = "{\"email\":" + EMAIL_JSON + ",\"fanId\":\"" + FAN_ID + "\"}";

    @TempDir
    private Path directory;

    @AutoClose
    private CommandProcesses processes;

    @AutoClose
    private TestCluster cluster;

    private Path jarFile;

    @BeforeEach
    void startCluster() throws IOException {
        try (InputStream source = getClass().getResourceAsStream("/Fans.java.txt")) {
            jarFile = new CounterJar(new String(source.readAllBytes(), StandardCharsets.UTF_8)).buildJar(directory);
        }
        processes = new CommandProcesses(directory, Map.of());
        cluster =
                new TestCluster(directory.resolve("source"), 3, Transport.PLAINTEXT, Map.of(), jarFile).startAllNodes();
    }

    @Test
    void namesPutAndDeletedRowsInTheFeed() throws Exception {
        Catalog catalog = LoadedApplication.loadFile(jarFile).catalog();
        try (HotshardClient client = cluster.connectClient();
                ChangeFeed feed =
                        client.openChangeFeed(List.of(catalog.findTable("emails")), ChangeFeedOptions.DEFAULT)) {
            String cursor = readLines("changes emails tickets --exit-when-idle" + selectSource())
                    .getLast()
                    .get("cursor")
                    .asText();
            runCommand(0, "call", "signUp", FAN.replace(FAN_ID, FAN_ID.toUpperCase(Locale.ROOT)));
            assertTrue(runCommand(0, "call", "findFan", "{\"email\":" + EMAIL_JSON + "}")
                    .contains(FAN_ID));
            runCommand(0, "call", "eraseFan", FAN);

            List<String> changes = new ArrayList<>();
            waitUntil("the deletion has returned", () -> {
                feed.readPage(Duration.ofSeconds(1))
                        .changes()
                        .forEach(change -> changes.add(change.type() + " " + change.key()));
                return changes.size() >= 2;
            });
            assertEquals(List.of("PUT [a=\"é\"@example.com]", "DELETE [a=\"é\"@example.com]"), changes);

            List<JsonNode> lines =
                    readLines("changes emails tickets --exit-when-idle --cursor " + cursor + selectSource());
            String ticket = lines.stream()
                    .filter(line -> line.has("row") && line.get("row").has("seat"))
                    .findFirst()
                    .orElseThrow()
                    .get("row")
                    .toString();
            assertTrue(ticket.startsWith("{\"fanId\":\"" + FAN_ID + "\",\"barcode\":\"+/8=\",\"serial\":\""), ticket);
            String ticketKey = ticket.replace(",\"seat\":12", "");
            String emailKey = "{\"email\":" + EMAIL_JSON + "}";
            assertEquals(
                    Set.of(
                            "PUT" + emailKey + EMAIL_ROW,
                            "DELETE" + emailKey,
                            "PUT" + ticketKey + ticket,
                            "DELETE" + ticketKey),
                    lines.stream()
                            .filter(line -> line.has("key"))
                            .map(line -> line.get("type").asText() + line.get("key") + line.path("row"))
                            .collect(Collectors.toSet()));
        }
    }

    @Test
    void keepsKeysThroughAMoveABackupAndAnArchive() throws Exception {
        String archive = " --archive " + directory.resolve("archive");
        processes.startCommand("archive run" + archive + selectSource());
        waitUntil(
                "the archive has started",
                () -> processes
                                .startCommand("archive status --check" + archive)
                                .process()
                                .waitFor()
                        == 0);
        runCommand(0, "call", "signUp", FAN);
        String erasedFan = FAN.replace("example", "erased").replace("f81d", "0000");
        runCommand(0, "call", "signUp", erasedFan);
        runCommand(0, "call", "eraseFan", erasedFan);
        String partition = "email:" + EMAIL_JSON;
        String digestName = "email:"
                + PartitionKind.computePartitionId(MAPPER.readTree(EMAIL_JSON).asText());

        assertTrue(runCommand(0, "isolate", partition).contains("isolated on"));
        assertEquals(
                runCommand(0, "locate", "--json", digestName).replaceAll("(?s),.*", ""),
                runCommand(0, "locate", "--json", partition).replaceAll("(?s),.*", ""));
        assertTrue(runCommand(0, "status").contains(digestName));
        runCommand(0, "backup", "--directory", directory.resolve("backup").toString());

        List<JsonNode> expectedRows = List.of(MAPPER.readTree(EMAIL_ROW));
        assertEquals(expectedRows, readLines("export emails" + selectSource()));
        assertEquals(expectedRows, readLines("export emails --backup " + directory.resolve("backup")));
        String cut = "backup --time " + Instant.now() + archive + " --directory ";
        waitUntil(
                "the archive has the rows",
                () -> processes
                                .startCommand(cut + directory.resolve("cut"))
                                .process()
                                .waitFor()
                        == 0);
        try (TestCluster _ =
                new TestCluster(directory.resolve("target"), 1, Transport.PLAINTEXT, Map.of(), null).startAllNodes()) {
            Path target = directory.resolve("target/cluster.json");
            CommandRunner.runCommand(
                    0,
                    target,
                    "restore",
                    "--directory",
                    directory.resolve("cut").toString());
            assertEquals(expectedRows, readLines("export emails --cluster " + target));
            assertTrue(CommandRunner.runCommand(0, target, "call", "findFan", "{\"email\":" + EMAIL_JSON + "}")
                    .contains(FAN_ID));
        }
        runCommand(0, "isolate", "--undo", partition);
    }

    @Test
    void namesTheCauseOfAnInvalidKey() {
        assertTrue(runCommand(1, "call", "signUp", FAN.replace(FAN_ID, "1-1-1-1-1"))
                .contains("fanId must be a UUID"));
        assertTrue(runCommand(1, "call", "findFan", "{\"email\":\"" + "x".repeat(256) + "\"}")
                .contains("Email.email has 256 bytes"));
        for (String partition : List.of("email:ana", "email:\"a\"b\"", "email:\"a\" \"b\"", "email:\"\\ud800\"")) {
            assertTrue(runCommand(1, "locate", partition).contains("with a JSON string"), partition);
        }
    }

    private List<JsonNode> readLines(String command) throws Exception {
        Child child = processes.startCommand(command);
        child.awaitExit(0);
        List<JsonNode> lines = new ArrayList<>();
        for (String line : Files.readAllLines(child.outputFile())) {
            lines.add(MAPPER.readTree(line));
        }
        return lines;
    }

    private String selectSource() {
        return " --cluster " + directory.resolve("source/cluster.json");
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, directory.resolve("source/cluster.json"), arguments);
    }
}
