package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.upgrade.ReleasedCluster.Call;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this build on clusters that a1e7bf5d left with a time and an expiry floor that are decades ahead. After
 * reset-expiry-floor, the timestamps of the next 60 s stay expired. ID_LEAD_MS skips most of that wait.
 */
class ReleasedWrongTimeTest {
    private static final String COMMAND = "reset-expiry-floor";
    private static final int FAN_COUNT = 12;
    private static final long HOUR_MS = 3_600_000;
    private static final long ID_LEAD_MS = 57_000;

    /** Less than the 60 s for which a shard's time can be ahead of its clocks. */
    private static final long MAX_TIME_ERROR_MS = 5_000;

    private final SplittableRandom random = new SplittableRandom();
    private TestCluster cluster;
    private NodeHttpClient http;

    @TempDir
    private Path directory;

    @AfterEach
    void closeCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"wrong-time-from-init", "wrong-time-from-move"})
    void correctsTimeOfReleasedData(String archiveName) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("a1e7bf5d/" + archiveName, directory);
        startCluster(new TestCluster(directory));
        resetFloors(directory, released);
        assertServesCorrectly(released, 1);

        cluster.close();
        cluster.startAllNodes();
        assertServesCorrectly(released, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wrong-time-from-init", "wrong-time-from-move"})
    void takesNoTimeFromReleasedBackup(String archiveName) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("a1e7bf5d/" + archiveName, directory);
        resetFloors(restoreBackup(), released);

        assertServesCorrectly(released, 1);
    }

    @ParameterizedTest(name = "isRestore={0}")
    @ValueSource(booleans = {false, true})
    void needsNoResetOfFloorThatWasLoweredAutomatically(boolean isRestore) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("b781a51f/lowered-floor", directory);
        if (isRestore) {
            restoreBackup();
        } else {
            startCluster(new TestCluster(directory));
        }

        assertServesCorrectly(released, 1);
    }

    /** Returns the directory of the new cluster. */
    private Path restoreBackup() throws Exception {
        Path target = directory.resolve("target");
        startCluster(new TestCluster(target, 2, Transport.LOOPBACK, Map.of("resultRetentionMs", 1L << 40)));
        CommandRunner.runCommand(
                0,
                "restore",
                "--cluster=" + target.resolve("cluster.json"),
                "--directory=" + directory.resolve("backup"));
        return target;
    }

    private void startCluster(TestCluster newCluster) throws Exception {
        cluster = newCluster;
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        cluster.startAllNodes();
    }

    /** Checks that the cluster serves only reads, and names the command, until the command is confirmed. */
    private void resetFloors(Path clusterDirectory, ReleasedCluster released) throws Exception {
        cluster.waitForStatus(status -> status.shards().stream()
                .allMatch(shard -> shard.shardId() == DirectoryShard.SHARD_ID
                        || String.valueOf(shard.problem()).contains(COMMAND)));
        String clusterOption = "--cluster=" + clusterDirectory.resolve("cluster.json");
        CommandRunner.runCommand(1, COMMAND, clusterOption);
        CommandRunner.runCommand(1, "status", clusterOption, "--check");
        JsonNode refusal = sendCall(
                "depositFunds",
                "{\"fanId\": 0, \"amountCents\": 1}",
                RequestId.generate().toString());
        assertTrue(isExpired(refusal) && refusal.path("message").asText().contains(COMMAND), refusal::toString);
        for (Call read : released.reads()) {
            assertEquals(
                    read.response(), sendCall(read.function(), read.arguments().toString(), null));
        }

        CommandRunner.runCommand(0, COMMAND, clusterOption, "--clocks-are-correct");
        CommandRunner.runCommand(0, COMMAND, clusterOption);
    }

    /** Each round deposits one cent to every fan. */
    private void assertServesCorrectly(ReleasedCluster released, int round) throws Exception {
        for (int fanId = 0; fanId < FAN_COUNT; fanId++) {
            executeCall("depositFunds", "{'fanId': %d, 'amountCents': 1}".formatted(fanId));
        }
        for (Call retry : released.retries()) {
            JsonNode response = sendCall(retry.function(), retry.arguments().toString(), retry.requestId());
            assertTrue(isExpired(response), response::toString);
        }
        for (Call read : released.reads()) {
            assertEquals(
                    read.response().required("balanceCents").asLong() + round,
                    sendCall(read.function(), read.arguments().toString(), null)
                            .required("balanceCents")
                            .asLong());
        }
        for (int eventId = 10 * round; eventId < 10 * round + 6; eventId++) {
            assertCorrectTime(eventId);
        }
    }

    private void assertCorrectTime(int eventId) throws Exception {
        String event = ("{'eventId': %d, 'holdTimeoutMs': %d, 'sections':"
                        + " [{'name': 'floor', 'rowCount': 1, 'seatsPerRow': 1, 'priceCents': 1}]}")
                .formatted(eventId, HOUR_MS);
        executeCall("createEvent", event);
        long startMs = System.currentTimeMillis();
        JsonNode hold = executeCall("holdSeats", "{'eventId': %d, 'fanId': 0, 'quantity': 1}".formatted(eventId));
        long timeMs = hold.required("expiresAt").asLong() - HOUR_MS;
        assertTrue(
                timeMs >= startMs - MAX_TIME_ERROR_MS && timeMs <= System.currentTimeMillis() + MAX_TIME_ERROR_MS,
                () -> "errorMs=" + (timeMs - startMs));
    }

    /** Repeats the call with new request IDs until one has not expired. arguments is JSON with single quotes. */
    private JsonNode executeCall(String function, String arguments) throws Exception {
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (true) {
            RequestId requestId = RequestId.create(System.currentTimeMillis() + ID_LEAD_MS, random);
            JsonNode response = sendCall(function, arguments.replace('\'', '"'), requestId.toString());
            if (!isExpired(response) || System.nanoTime() - deadlineNs > 0) {
                assertEquals("OK", response.path("status").asText(), response::toString);
                return response;
            }
            Thread.sleep(100);
        }
    }

    private JsonNode sendCall(String function, String arguments, String requestId) throws IOException {
        Map<String, String> headers = requestId == null ? Map.of() : Map.of("Idempotency-Key", requestId);
        return ReleasedCluster.MAPPER.readTree(
                http.sendPost(cluster.file.getNode(0), "/v1/functions/" + function, headers, arguments)
                        .body());
    }

    private static boolean isExpired(JsonNode response) {
        return response.path("error").asText().equals("REQUEST_EXPIRED");
    }
}
