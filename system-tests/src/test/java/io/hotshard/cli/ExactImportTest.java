package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** import stores exactly the rows of its input, and they stay. */
final class ExactImportTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> TEXTS = List.of(
            "Hall",
            "\"The Dome",
            "",
            "Club 12\"",
            "\"Arena\"",
            "1 Main Street\nLeeds",
            "a\tb,c\r\n",
            "\\N",
            "C:\\new\\",
            " Zoë\b\f\u000B ");

    @TempDir
    private Path directory;

    /** PostgreSQL's own user can need to own it. */
    @TempDir
    private Path databaseDirectory;

    @AutoClose
    private CommandProcesses processes;

    @AutoClose
    private TestCluster cluster;

    private Path clusterFile;

    @BeforeEach
    void startCluster() throws IOException {
        try (InputStream source = getClass().getResourceAsStream("/Venues.java.txt")) {
            Path jar = new CounterJar(new String(source.readAllBytes(), StandardCharsets.UTF_8)).buildJar(directory);
            cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.PLAINTEXT, Map.of(), jar);
        }
        cluster.startAllNodes();
        processes = new CommandProcesses(directory, Map.of("LC_ALL", "C"));
        clusterFile = directory.resolve("cluster/cluster.json");
    }

    @Test
    void storesTheValuesOfEachFormatThatPostgresqlWrites() throws Exception {
        try (Connection database =
                DriverManager.getConnection(PostgresqlServer.startServer(processes, databaseDirectory))) {
            insertVenues(database);
            Path text = copyVenues(database, "text.tsv", "FORMAT text");
            String refusal = runCommand(1, "import", "venues", text.toString());
            assertTrue(refusal.contains("line 2") && refusal.contains("--format postgresql"), refusal);

            runCommand(0, "import", "venues", text.toString(), "--format", "postgresql");
            Map<Long, JsonNode> rows = exportRows("venues").stream()
                    .collect(Collectors.toMap(row -> row.get("venueId").asLong(), row -> row));
            assertEquals(TEXTS.size(), rows.size());
            rows.forEach((id, row) -> {
                assertEquals(TEXTS.get(id.intValue()), row.get("name").textValue());
                assertEquals(
                        id == 0 ? null : TEXTS.get(id.intValue()),
                        row.path("note").textValue());
                assertEquals("+/8=", row.get("photo").textValue());
                assertEquals("[1,2]", row.get("gates").toString());
            });

            assertIdentical(copyVenues(database, "text.csv", "FORMAT text, DELIMITER ','"), "--format=postgresql");
            assertIdentical(copyVenues(database, "csv.tsv", "FORMAT csv, DELIMITER E'\\t'"), "--format=csv");
            assertIdentical(copyVenues(database, "csv.csv", "FORMAT csv"), "--on-conflict=fail");
        }
    }

    @Test
    void exportsARemovedTableAndNamesWhyItCannotBeImported() throws Exception {
        callPay(1, 1);
        String expectedRows = runCommand(0, "export", "payments");
        String source;
        try (InputStream input = getClass().getResourceAsStream("/Venues.java.txt")) {
            source = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        String fullJar = new CounterJar(source).buildJar(directory).toString();
        Path reducedJar = new CounterJar(source.replace("VENUES, PAYMENTS", "VENUES")).buildJar(directory);
        runCommand(0, "deploy", reducedJar.toString(), "--allow-removals");

        assertEquals(expectedRows, runCommand(0, "export", "payments", "--application", fullJar));
        Path file = Files.writeString(directory.resolve("payments.jsonl"), expectedRows);
        String refusal = runCommand(1, "import", "payments", file.toString(), "--application", fullJar);
        assertTrue(refusal.contains("deploy a version that declares it"), refusal);
    }

    /** The homes are on all shards, and all rows on one. */
    @Test
    void issuesNoIdThatAnotherClusterCanHaveIssuedBeforeTheImport() throws Exception {
        List<Long> lastIds = new ArrayList<>();
        for (long homeId = 0; homeId < 12; homeId++) {
            lastIds.add(callPay(homeId, 1));
        }
        importPayments(
                1,
                lastIds.stream()
                        .flatMap(id -> LongStream.range(id + 100, id + 200).boxed())
                        .distinct()
                        .filter(id -> !lastIds.contains(id))
                        .toList());

        for (int homeId = 0; homeId < 12; homeId++) {
            assertTrue(callPay(homeId, 1) >= lastIds.get(homeId) + 200, "homeId=" + homeId);
        }
    }

    /** Two clusters that imported the same keys would otherwise continue at the same ID. */
    @Test
    void continuesAtItsClockAfterKeysThatAreNoIds() throws Exception {
        long unrelatedKey = callPay(1, 1) + Duration.ofDays(100).toMillis() * 4096;

        importPayments(1, List.of(unrelatedKey, Long.MAX_VALUE));

        for (long homeId = 0; homeId < 12; homeId++) {
            long nextId = callPay(homeId, 1);
            assertTrue(nextId < unrelatedKey, "homeId=" + homeId + ", nextId=" + nextId);
        }
    }

    private long callPay(long homeId, long venueId) throws IOException {
        String arguments = "{\"homeId\":" + homeId + ",\"venueId\":" + venueId + "}";
        return MAPPER.readTree(runCommand(0, "call", "pay", arguments))
                .get("paymentId")
                .asLong();
    }

    private void importPayments(long venueId, List<Long> paymentIds) throws IOException {
        Path file = Files.write(
                directory.resolve("payments"),
                paymentIds.stream()
                        .map(id -> "{\"venueId\":" + venueId + ",\"paymentId\":" + id + ",\"cents\":500}")
                        .toList());
        runCommand(0, "import", "payments", file.toString());
    }

    private static void insertVenues(Connection database) throws Exception {
        try (Statement creation = database.createStatement()) {
            creation.execute("CREATE TABLE venues (venue_id bigint, name text, note text, photo bytea, gates int[])");
        }
        try (PreparedStatement insertion =
                database.prepareStatement("INSERT INTO venues VALUES (?, ?, ?, '\\xfbff', '{1,2}')")) {
            for (int id = 0; id < TEXTS.size(); id++) {
                insertion.setLong(1, id);
                insertion.setString(2, TEXTS.get(id));
                insertion.setString(3, id == 0 ? null : TEXTS.get(id));
                insertion.execute();
            }
        }
    }

    private Path copyVenues(Connection database, String fileName, String options) throws Exception {
        Path file = directory.resolve(fileName);
        try (OutputStream output = Files.newOutputStream(file)) {
            database.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY venues TO STDOUT (HEADER, " + options + ")", output);
        }
        return file;
    }

    private void assertIdentical(Path file, String option) {
        String output = runCommand(0, "import", "venues", file.toString(), option);
        assertTrue(output.contains("0 inserted, 0 replaced, " + TEXTS.size() + " identical"), output);
    }

    private List<JsonNode> exportRows(String table) throws Exception {
        Child child = processes.startCommand("export " + table + " --cluster " + clusterFile);
        child.awaitExit(0);
        return MAPPER.readerFor(JsonNode.class)
                .<JsonNode>readValues(child.outputFile().toFile())
                .readAll();
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, clusterFile, arguments);
    }
}
