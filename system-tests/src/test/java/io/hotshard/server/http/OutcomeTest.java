package io.hotshard.server.http;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallException;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The outcomes of refusals and cancellations, through HTTP, the Java client and the CLI. */
final class OutcomeTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String DEPOSIT = "{\"fanId\":1,\"amountCents\":5}";
    private static final String CANCELLED = "{\"cancelled\":true}";

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final RequestId requestId = RequestId.generate();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes();
    }

    @ParameterizedTest
    @CsvSource({", UNKNOWN", "false, UNKNOWN", "true, NOT_APPLIED"})
    void refusesWriteWithNotAppliedOnlyForSingleDelivery(String declaration, Outcome expectedOutcome) throws Exception {
        Map<String, HttpRequest.Builder> requestsByError = Map.of(
                "UNKNOWN_FUNCTION", createPost("/missing", DEPOSIT),
                "INVALID_ARGUMENT", createPost("/depositFunds", "{\"fanId\":1,\"amountCents\":-1}"),
                "INVALID_REQUEST_ID", createPost("/depositFunds", DEPOSIT).setHeader("Idempotency-Key", "1"),
                "UNAUTHENTICATED", createPost("/depositFunds", DEPOSIT).setHeader("Authorization", "Bearer invalid"),
                "MISDIRECTED_REQUEST", createPost("/depositFunds", DEPOSIT).header("Hotshard-Node", "2"),
                "TOO_LARGE", createPost("/depositFunds", " ".repeat(HttpPipeline.MAX_BODY_BYTES + 1)));
        for (Map.Entry<String, HttpRequest.Builder> entry : requestsByError.entrySet()) {
            if (declaration != null) {
                entry.getValue().header(SingleDelivery.HEADER, declaration);
            }
            assertEquals(entry.getKey() + " " + expectedOutcome, fetchError(entry.getValue()));
        }
        assertEquals("INVALID_ARGUMENT NOT_APPLIED", fetchError(createPost("/getWallet", "{}")));
    }

    @ParameterizedTest
    @CsvSource({"false, UNKNOWN", "true, NOT_APPLIED"})
    void decidesOutcomeForEachCallOfBatch(String declaration, String expectedWriteOutcome) throws Exception {
        String batch = """
                [{"function": "depositFunds", "requestId": "%1$s", "arguments": {}},
                 {"function": "getWallet", "arguments": {}},
                 {"function": "depositFunds", "requestId": "%1$s", "arguments": {}, "cancel": true}]""".formatted(requestId);
        Map<Integer, String> outcomesByIndex = new TreeMap<>();
        for (String text : fetchBody(createPost("", batch).header(SingleDelivery.HEADER, declaration))
                .lines()
                .toList()) {
            JsonNode line = MAPPER.readTree(text);
            outcomesByIndex.put(
                    line.path("index").asInt(), line.at("/error/outcome").asText());
        }
        assertEquals(Map.of(0, expectedWriteOutcome, 1, "NOT_APPLIED", 2, "UNKNOWN"), outcomesByIndex);
    }

    @Test
    void refusesMalformedDeclaration() throws Exception {
        assertEquals(
                "INVALID_ARGUMENT UNKNOWN",
                fetchError(createPost("/depositFunds", DEPOSIT).header(SingleDelivery.HEADER, "yes")));
    }

    @Test
    void leavesOutcomeOfRefusedCancellationUnknown() throws Exception {
        String expiredId = RequestId.derive(1, "expired").toString();
        Map<String, HttpRequest.Builder> requestsByError = Map.of(
                "UNKNOWN_FUNCTION", createPost("/missing/cancel", DEPOSIT),
                "INVALID_ARGUMENT", createPost("/getWallet/cancel", "{\"fanId\":1}"),
                "UNAUTHENTICATED",
                        createPost("/depositFunds/cancel", DEPOSIT).setHeader("Authorization", "Bearer invalid"),
                "REQUEST_EXPIRED", createPost("/depositFunds/cancel", DEPOSIT).setHeader("Idempotency-Key", expiredId));
        for (Map.Entry<String, HttpRequest.Builder> entry : requestsByError.entrySet()) {
            assertEquals(
                    entry.getKey() + " UNKNOWN", fetchError(entry.getValue().header(SingleDelivery.HEADER, "true")));
        }
    }

    @ParameterizedTest
    @CsvSource({"'', NOT_APPLIED", "cancel, UNKNOWN", "c\\u0061ncel, UNKNOWN"})
    void leavesOutcomeOfRefusedBatchWithCancellationUnknown(String fieldName, Outcome expectedOutcome)
            throws Exception {
        String call = "{\"function\":\"cancelEvent\",\"requestId\":\"" + requestId + "\",\"arguments\":{}"
                + (fieldName.isEmpty() ? "}" : ",\"" + fieldName + "\":true}");
        Map<String, HttpRequest.Builder> requestsByError = Map.of(
                "UNAUTHENTICATED " + expectedOutcome,
                createPost("", "[" + call + "]").setHeader("Authorization", "Bearer invalid"),
                "INVALID_ARGUMENT " + expectedOutcome,
                createPost("", "[{}," + call + "]"),
                "TOO_LARGE UNKNOWN",
                createPost("", " ".repeat(HttpPipeline.MAX_BODY_BYTES) + "[" + call + "]"));
        for (Map.Entry<String, HttpRequest.Builder> entry : requestsByError.entrySet()) {
            assertEquals(entry.getKey(), fetchError(entry.getValue().header(SingleDelivery.HEADER, "true")));
        }
    }

    @Test
    void reportsCancellationThroughEveryInterface() throws Exception {
        assertEquals(CANCELLED, fetchBody(createPost("/depositFunds/cancel", DEPOSIT)));

        assertEquals("REQUEST_CANCELLED NOT_APPLIED", fetchError(createPost("/depositFunds", DEPOSIT)));
        assertEquals(CANCELLED + "\n", runDepositCommand(0, "cancel-request"));
        assertEquals("REQUEST_CANCELLED NOT_APPLIED", describeError(runDepositCommand(1, "call")));
        try (HotshardClient client = cluster.connectClient()) {
            DepositRequest deposit = new DepositRequest(1, 5);
            assertEquals(Optional.empty(), client.cancelRequest(Functions.DEPOSIT_FUNDS, deposit, requestId));
            CallException error =
                    assertThrows(CallException.class, () -> client.call(Functions.DEPOSIT_FUNDS, deposit, requestId));
            assertEquals(ErrorCode.REQUEST_CANCELLED, error.getErrorCode());
            assertEquals(Outcome.NOT_APPLIED, error.getOutcome());
        }
    }

    @Test
    void returnsStoredResultThroughEveryInterface() throws Exception {
        String expectedBody =
                "{\"cancelled\":false,\"result\":" + fetchBody(createPost("/depositFunds", DEPOSIT)) + "}";

        assertEquals(expectedBody, fetchBody(createPost("/depositFunds/cancel", DEPOSIT)));
        assertEquals(expectedBody + "\n", runDepositCommand(0, "cancel-request"));
        try (HotshardClient client = cluster.connectClient()) {
            DepositRequest deposit = new DepositRequest(1, 5);
            assertEquals(
                    Optional.of(client.call(Functions.DEPOSIT_FUNDS, deposit, requestId)),
                    client.cancelRequest(Functions.DEPOSIT_FUNDS, deposit, requestId));
        }
    }

    @Test
    void leavesOutcomeOfUnsentJavaCancellationUnknown() {
        try (HotshardClient client = cluster.connectClient()) {
            CallException error = assertThrows(
                    CallException.class,
                    () -> client.cancelRequest(
                            Functions.DEPOSIT_FUNDS, new DepositRequest(1, 5), requestId, Duration.ZERO));
            assertEquals(Outcome.UNKNOWN, error.getOutcome());
            assertThrows(
                    IllegalArgumentException.class,
                    () -> client.cancelRequest(Functions.GET_WALLET, new WalletRequest(1), requestId));
        }
    }

    @Test
    void declaresSingleDeliveryInCallCommandOnlyOnRequest() {
        for (boolean isSingleDelivery : List.of(false, true)) {
            String output =
                    runCommand(1, "call", "missing", "{}", "--single-delivery=" + isSingleDelivery, getClusterOption());
            assertTrue(output.contains(isSingleDelivery ? "\"NOT_APPLIED\"" : "\"UNKNOWN\""), output);
        }
    }

    private String runDepositCommand(int expectedExitCode, String command) {
        return runCommand(
                expectedExitCode, command, "depositFunds", DEPOSIT, "--request-id=" + requestId, getClusterOption());
    }

    private static String getClusterOption() {
        return "--cluster=" + directory.resolve("cluster.json");
    }

    private HttpRequest.Builder createPost(String pathSuffix, String body) {
        return HttpRequest.newBuilder(
                        URI.create(cluster.file.getNode(0).httpUrl() + FunctionRoutes.BATCH_PATH + pathSuffix))
                .header("Authorization", "Bearer " + cluster.file.token())
                .header("Idempotency-Key", requestId.toString())
                .POST(HttpRequest.BodyPublishers.ofString(body));
    }

    private String fetchBody(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }

    private String fetchError(HttpRequest.Builder request) throws Exception {
        return describeError(fetchBody(request));
    }

    private static String describeError(String body) throws IOException {
        JsonNode error = MAPPER.readTree(body);
        return error.path("error").asText() + " " + error.path("outcome").asText();
    }
}
