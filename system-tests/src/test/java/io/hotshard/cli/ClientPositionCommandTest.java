package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallException;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.Health;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only node of a cluster is restored from a copy, so only its clients know of the second deposit. */
final class ClientPositionCommandTest {
    private static final String POSITION_HEADER = "Hotshard-Position";
    private static final String READ_PATH = "/v1/functions/getWallet";
    private static final String READ_ARGUMENTS = "{\"fanId\":7}";
    private static final long LARGE_CENTS = (1L << 53) + 1;

    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void failsCallersThatSawLostCommitUntilRecovery() throws Exception {
        try (HotshardClient client = cluster.connectClient()) {
            depositFunds(client, 1);
            Path data = cluster.getNodeDirectory(0).path().resolve("data");
            cluster.stopNode(0);
            copyDirectory(data, directory.resolve("copy"));
            cluster.startNode(0);
            assertEquals(2, depositFunds(client, 1));
            String position = getPosition(readWallet(""));
            cluster.stopNode(0);
            Files.move(data, directory.resolve("lost"));
            copyDirectory(directory.resolve("copy"), data);
            cluster.startAllNodes();

            assertEquals(
                    ErrorCode.COMMIT_MISSING,
                    assertThrows(CallException.class, () -> depositFunds(client, 1))
                            .getErrorCode());
            assertError(412, "COMMIT_MISSING", readWallet(position));
            assertTrue(readWalletInBatch(position).contains("COMMIT_MISSING"));
            assertEquals(200, readWallet("").statusCode());
            String otherClusterPosition = (position.startsWith("0") ? "1" : "0") + position.substring(1);
            assertEquals(200, readWallet(otherClusterPosition).statusCode());
            cluster.waitForStatus(status -> status.verdict().health() == Health.WARNING
                    && status.verdict().problems().getFirst().contains("recover --shard 0"));

            assertTrue(CommandRunner.runCommand(1, directory.resolve("cluster.json"), "status", "--check")
                    .contains("a client claims"));
            runCommand("status", "--check", "--ignore-client-claims");
            runCommand("recover", "--shard", "0", "--accept-data-loss");

            assertEquals(
                    ErrorCode.COMMIT_LOST,
                    assertThrows(CallException.class, () -> depositFunds(client, 1))
                            .getErrorCode());
            assertEquals(2, depositFunds(client, 1));
            HttpResponse<String> loss = readWallet(position);
            assertError(412, "COMMIT_LOST", loss);
            assertTrue(readWalletInBatch(position + ", " + getPosition(loss))
                    .matches("(?s).*\"position\":.*\"balanceCents\":2.*"));
            cluster.waitForStatus(status -> status.verdict().health() == Health.HEALTHY);
        }
    }

    @Test
    void writesLargeIntegersAsStringsUnlessCallerReadsThemExactly() throws Exception {
        String output = runCommand("call", "depositFunds", "{\"fanId\":7,\"amountCents\":\"" + LARGE_CENTS + "\"}");

        String expectedField = "\"balanceCents\":\"" + LARGE_CENTS + "\"";
        assertTrue(output.contains(expectedField), output);
        assertTrue(readWallet("").body().contains(expectedField));
        assertTrue(readWalletInBatch("").contains(expectedField));
        assertTrue(sendPost(READ_PATH, READ_ARGUMENTS, "Hotshard-Large-Integers", "number")
                .body()
                .contains("\"balanceCents\":" + LARGE_CENTS));
    }

    @Test
    void refusesMalformedHeaders() throws Exception {
        assertError(400, POSITION_HEADER, readWallet("7"));
        assertError(
                400, "Hotshard-Large-Integers", sendPost(READ_PATH, READ_ARGUMENTS, "Hotshard-Large-Integers", "true"));
    }

    private static long depositFunds(HotshardClient client, long amountCents) {
        return client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(7, amountCents))
                .getValue()
                .balanceCents();
    }

    private static String getPosition(HttpResponse<String> response) {
        return response.headers().firstValue(POSITION_HEADER).orElseThrow();
    }

    private static void assertError(int expectedStatus, String expectedText, HttpResponse<String> response) {
        assertEquals(expectedStatus, response.statusCode(), response.body());
        assertTrue(response.body().contains(expectedText), response.body());
    }

    private HttpResponse<String> readWallet(String positions) throws Exception {
        return sendPost(READ_PATH, READ_ARGUMENTS, POSITION_HEADER, positions);
    }

    private String readWalletInBatch(String positions) throws Exception {
        String body = "[{\"function\":\"getWallet\",\"arguments\":" + READ_ARGUMENTS + "}]";
        return sendPost("/v1/functions", body, POSITION_HEADER, positions).body();
    }

    private HttpResponse<String> sendPost(String path, String body, String headerName, String headerValue)
            throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.file.nodes().getFirst().httpUrl() + path))
                .header("Authorization", "Bearer " + cluster.file.token())
                .header(headerName, headerValue)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private String runCommand(String... words) {
        String[] arguments = Stream.concat(
                        Stream.of(words),
                        Stream.of("--cluster", directory.resolve("cluster.json").toString()))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertEquals(0, exitCode, output::toString);
        return output.toString();
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
