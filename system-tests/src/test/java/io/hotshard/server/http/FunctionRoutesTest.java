package io.hotshard.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.OpaqueId;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.CallFrame;
import io.hotshard.server.http.HttpPeer.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FunctionRoutesTest implements Application, FunctionRoutes.FunctionCaller {
    private static final String AUTHORIZATION = "Authorization: Bearer " + HttpPeer.TOKEN;
    private static final String SINGLE_DELIVERY = SingleDelivery.HEADER + ": true";
    private static final String REQUEST_ID = "01890a5d-ac96-774b-bcce-b302099a8057";
    private static final String ARGUMENTS = "{\"fanId\": \"7\", \"amountCents\": 5}";

    public record Payment(long fanId, long amountCents, int @Nullable [] seats) {}

    public record Receipt(@OpaqueId long orderId, long totalCents) {}

    private record Functions(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions)
            implements Application {}

    public enum Rejection {
        SOLD_OUT
    }

    private final HttpPeer peer = new HttpPeer();
    private final List<RequestId> calledRequestIds = new ArrayList<>();

    private CallException scriptedError;
    /** If set, the next call's result waits for it. */
    private CompletableFuture<Void> delay;

    @BeforeEach
    void addRoutes() {
        Catalog catalog = new Catalog(this);
        new FunctionRoutes(
                        () -> new FrontEndSchemas(catalog),
                        (_, _) -> this,
                        new UUID(0, 1),
                        () -> 137_000,
                        new HttpCallMonitor())
                .addTo(peer.router);
    }

    @Override
    public List<Table<?>> getTables() {
        return List.of();
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        TransactionFunction.Body<Payment, Receipt> accept =
                (_, payment) -> Result.ok(new Receipt(1, payment.amountCents()));
        return List.of(
                defineFunction("pay").writes(accept),
                defineFunction("quote").reads((_, _) -> Result.reject(Rejection.SOLD_OUT)),
                defineFunction("expire").makeInternal().writes(accept));
    }

    @Override
    public CompletableFuture<byte[]> forwardCall(EncodedCall call, RequestId requestId) {
        calledRequestIds.add(requestId);
        ByteWriter writer = new ByteWriter();
        CallFrame.writeHeader(writer, 0, Priority.NORMAL, 0);
        call.writeAttempt(writer, 0, requestId);
        CallFrame frame = new CallFrame(writer.toByteArray());
        frame.readNextCall();

        CompletableFuture<Void> start = delay == null ? completedFuture(null) : delay;
        delay = null;
        return scriptedError == null
                ? start.thenApply(_ -> executeCall(new Catalog(this).findFunction(frame.getFunctionId()), frame))
                : CompletableFuture.failedFuture(scriptedError);
    }

    private static <A extends Record, V extends Record> byte[] executeCall(
            TransactionFunction<A, V> function, CallFrame frame) {
        A arguments = function.getArgumentCodec()
                .decode(new ByteReader(frame.getArray(), frame.getArgumentOffset(), frame.getArgumentLength()));
        ByteWriter result = new ByteWriter();
        function.getResultCodec().encode(function.getBody().execute(null, arguments), result);
        return result.toByteArray();
    }

    @ParameterizedTest
    @ValueSource(strings = {REQUEST_ID, '"' + REQUEST_ID + '"'})
    void forwardsWriteWithItsRequestId(String headerValue) {
        Response response = postFunction("pay", ARGUMENTS, headerValue);
        assertEquals("{\"status\":\"OK\",\"orderId\":\"0000000000000001\",\"totalCents\":5}", response.body());
        assertEquals(List.of(RequestId.parse(REQUEST_ID)), calledRequestIds);
    }

    @Test
    void runsNoApplicationCode() {
        record Unconstructible(long id) {
            Unconstructible {
                fail("the constructor has run");
            }
        }
        TransactionFunction<?, ?> function = TransactionFunction.define("run", Unconstructible.class, Receipt.class)
                .homeIn(PartitionKind.define("fan"), Unconstructible::id)
                .writes((_, _) -> fail("the function has run"));
        JsonCall call = new JsonCall("run", List.of(REQUEST_ID), "{\"id\": 7}".getBytes(StandardCharsets.UTF_8), false);

        EncodedCall encodedCall = call.encodeCall(new Catalog(new Functions(List.of(), List.of(function))));

        assertEquals(function.getHomeKind().hashPartition(7), encodedCall.getPartitionHash());
        assertThrows(AssertionError.class, () -> new Unconstructible(7));
    }

    @Test
    void refusesNoFunctionOfTheStagedVersionForGood() {
        FrontEndSchemas catalogs = new FrontEndSchemas(
                createCatalogWithoutPay(), new Catalog(this, 1, FunctionMonitor.NONE), () -> completedFuture(null));
        JsonCall call = new JsonCall("pay", List.of(REQUEST_ID), ARGUMENTS.getBytes(StandardCharsets.UTF_8), false);
        CompletableFuture<byte[]> result = JsonCallForwarder.fetchResult(call, catalogs, this, Duration.ofMinutes(1));

        Throwable failure = assertThrows(ExecutionException.class, result::get).getCause();
        assertEquals(ErrorCode.UNAVAILABLE, ((HotshardException) failure).getErrorCode());
    }

    @Test
    void limitsLookupAndVersionCheckToOneTimeout() {
        Catalog catalog =
                createCatalogWithoutPay().withHistory(List.of(new Catalog(this).getSchema()), LegacyResults.NONE);
        FrontEndSchemas schemas = new FrontEndSchemas(catalog, catalog, CompletableFuture::new);
        scriptedError = new CallException(ErrorCode.UNKNOWN_FUNCTION, Outcome.NOT_APPLIED, "cause", null, 0);
        JsonCall call = new JsonCall("pay", List.of(REQUEST_ID), ARGUMENTS.getBytes(StandardCharsets.UTF_8), false);

        CompletableFuture<byte[]> result = JsonCallForwarder.fetchResult(call, schemas, this, Duration.ofMillis(100));

        HotshardException error =
                (HotshardException) assertThrows(ExecutionException.class, () -> result.get(30, TimeUnit.SECONDS))
                        .getCause();
        assertEquals(ErrorCode.TIMEOUT, error.getErrorCode());
        assertEquals(Outcome.UNKNOWN, error.getOutcome());
        assertEquals(List.of(RequestId.parse(REQUEST_ID)), calledRequestIds);
    }

    private static Catalog createCatalogWithoutPay() {
        return new Catalog(new Functions(
                List.of(), List.of(defineFunction("other").reads((_, _) -> Result.reject(Rejection.SOLD_OUT)))));
    }

    @Test
    void answersRejectedReadWith200() {
        Response response = peer.sendRequest("POST /v1/functions/quote", ARGUMENTS, AUTHORIZATION);
        assertEquals(200, response.status());
        assertEquals("{\"status\":\"SOLD_OUT\"}", response.body());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"fanId": 1,                                      | malformed JSON
            ''                                                | empty
            []                                                | must be an object
            {"fanId": 1}                                      | amountCents is required
            {"fanId": 1, "amountCents": 9223372036854775808}  | amountCents must be
            {"fanId": 1, "amountCents": 1.5}                  | amountCents must be
            {"fanId": 1, "amountCents": 1, "seat": 1}         | seat is an unknown field
            {"fanId": 1, "amountCents": 1, "seats": [1, "x"]} | seats[1]
            """)
    void refusesInvalidArguments(String body, String expectedMessage) throws IOException {
        Response response = postFunction("pay", body, REQUEST_ID);
        assertRefusal(400, ErrorCode.INVALID_ARGUMENT, response);
        assertTrue(response.body().contains(expectedMessage), response.body());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"", "abc", "01890a5d-ac96-474b-bcce-b302099a8057"})
    void refusesInvalidRequestId(String headerValue) throws IOException {
        assertRefusal(400, ErrorCode.INVALID_REQUEST_ID, postFunction("pay", ARGUMENTS, headerValue));
    }

    @Test
    void refusesWriteWithoutRequestIdOrToken() throws IOException {
        assertRefusal(
                400,
                ErrorCode.INVALID_REQUEST_ID,
                peer.sendRequest("POST /v1/functions/pay", ARGUMENTS, AUTHORIZATION, SINGLE_DELIVERY));
        assertRefusal(
                401,
                ErrorCode.UNAUTHENTICATED,
                peer.sendRequest("POST /v1/functions/missing", ARGUMENTS, SINGLE_DELIVERY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "expire", "", "pay/extra", "%22%0A"})
    void hidesUnknownAndInternalFunctions(String name) throws IOException {
        assertRefusal(404, ErrorCode.UNKNOWN_FUNCTION, postFunction(name, ARGUMENTS, REQUEST_ID));
    }

    @ParameterizedTest
    @CsvSource({
        "PERMISSION_DENIED,403,", "TOO_LARGE,413,", "REQUEST_ID_CONFLICT,409,", "REQUEST_EXPIRED,410,",
        "OVERLOADED,429,2", "UNAVAILABLE,503,2", "TIMEOUT,504,2", "FUNCTION_FAILED,500,"
    })
    void mapsCallErrorToStatus(ErrorCode code, int expectedStatus, String expectedRetryAfter) {
        scriptedError = new CallException(code, Outcome.UNKNOWN, "cause", null, 1_500);
        Response response = postFunction("pay", ARGUMENTS, REQUEST_ID);
        assertEquals(expectedStatus, response.status());
        assertEquals(expectedRetryAfter, response.headers().get("Retry-After"));
        assertEquals("{\"error\":\"" + code + "\",\"message\":\"cause\",\"outcome\":\"UNKNOWN\"}", response.body());
    }

    @Test
    void describesPublicFunctions() throws IOException {
        JsonNode paths = peer.sendRequest("GET /v1/openapi.json", "", AUTHORIZATION)
                .parseJson()
                .path("paths");
        assertEquals(3, paths.size());
        assertEquals(
                "pay.cancelRequest",
                paths.path("/v1/functions/pay/cancel").at("/post/operationId").asText());
        assertFalse(paths.path("/v1/functions/quote").path("post").has("parameters"));
        JsonNode operation = paths.path("/v1/functions/pay").path("post");
        assertEquals("Idempotency-Key", operation.at("/parameters/0/name").asText());
        JsonNode arguments = operation.at("/requestBody/content/application~1json/schema");
        assertEquals("[\"fanId\",\"amountCents\"]", arguments.path("required").toString());
        assertEquals("int32", arguments.at("/properties/seats/items/format").asText());
        JsonNode results = operation.at("/responses/200/content/application~1json/schema/oneOf");
        assertEquals("string", results.at("/0/properties/orderId/type").asText());
        assertEquals("SOLD_OUT", results.at("/1/properties/status/enum/0").asText());
    }

    @Test
    void answersEachCallOfBatchWithoutWaitingForOthers() throws IOException {
        CompletableFuture<Void> firstResult = new CompletableFuture<>();
        delay = firstResult;
        String body = """
                [{"function": "pay", "requestId": "%2$s", "arguments": %1$s},
                 {"arguments": %1$s, "function": "quote"},
                 {"function": "pay", "arguments": %1$s}]""".formatted(ARGUMENTS, REQUEST_ID);
        peer.sendText(HttpPeer.formatRequest("POST /v1/functions", body, AUTHORIZATION));
        assertFalse(peer.channel.outboundMessages().isEmpty());
        assertNull(peer.readResponse());

        firstResult.complete(null);
        assertLinesMatch(
                List.of(
                        "{\"index\":1,\"result\":{\"status\":\"SOLD_OUT\"}}",
                        ".\"index\":2,\"error\":.\"error\":\"INVALID_REQUEST_ID\".*",
                        ".\"index\":0,\"result\":.\"status\":\"OK\".*"),
                peer.readResponse().body().lines().toList());
        assertEquals(200, postFunction("quote", ARGUMENTS, REQUEST_ID).status());
    }

    @ParameterizedTest(name = "latencyMs={0}")
    @CsvSource({"4,4", "300,50"})
    void delaysLineByItsLatencyWhileOthersAreIncomplete(int latencyMs, int expectedDelayMs) {
        List<CompletableFuture<byte[]>> lines = List.of(new CompletableFuture<>(), new CompletableFuture<>());
        peer.router.addRoute(
                HttpMethod.GET, "/lines", Access.APPLICATION, _ -> completedFuture(ApiResponse.createJsonLines(lines)));
        assertNull(peer.sendRequest("GET /lines", "", AUTHORIZATION));
        peer.advanceTime(Duration.ofMillis(latencyMs));

        lines.getFirst().complete(new byte[] {'a'});
        peer.advanceTime(Duration.ofMillis(expectedDelayMs - 1));
        assertEquals(0, peer.channel.outboundMessages().size());
        peer.advanceTime(Duration.ofMillis(1));
        assertFalse(peer.channel.outboundMessages().isEmpty());

        lines.getLast().complete(new byte[] {'b'});
        assertEquals("ab", peer.readResponse().body());
    }

    @Test
    void reportsLoadWithResults() {
        assertEquals(
                "137000", postFunction("quote", ARGUMENTS, REQUEST_ID).headers().get("Hotshard-Load"));
        String batch = "[{\"function\": \"quote\", \"arguments\": " + ARGUMENTS + "}]";
        assertEquals(
                "137000",
                peer.sendRequest("POST /v1/functions", batch, AUTHORIZATION)
                        .headers()
                        .get("Hotshard-Load"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "CALL",
                "[CALL",
                "[CALL] 1",
                "[CALL, 1]",
                "[CALL, {}]",
                "[CALL, {\"function\": 1}]",
                "[CALL, {\"id\": \"\"}]"
            })
    void executesNoCallOfMalformedBatch(String body) throws IOException {
        assertRefusal(400, ErrorCode.INVALID_ARGUMENT, postBatch(body));
    }

    @Test
    void failsOnlyCallWhoseArgumentsParserRefuses() {
        String call = "{\"function\": \"quote\", \"arguments\": %s}";
        for (String arguments : List.of("{\"\\ud83d\": 1}", "{\"fanId\": " + "1".repeat(2_000) + "}")) {
            String body = "[" + call.formatted(arguments) + "," + call.formatted(ARGUMENTS) + "]";
            assertLinesMatch(
                    List.of(".\"index\":0,\"error\":.\"error\":\"INVALID_ARGUMENT\".*", ".\"index\":1,\"result\":.*"),
                    peer.sendRequest("POST /v1/functions", body, AUTHORIZATION)
                            .body()
                            .lines()
                            .toList());
        }
    }

    @Test
    void refusesBatchAboveCallLimit() throws IOException {
        assertRefusal(413, ErrorCode.TOO_LARGE, postBatch("[" + "CALL,".repeat(CallBatch.MAX_CALL_COUNT) + "CALL]"));
    }

    private Response postBatch(String body) {
        String call = "{\"function\": \"quote\", \"arguments\": " + ARGUMENTS + "}";
        Response response =
                peer.sendRequest("POST /v1/functions", body.replace("CALL", call), AUTHORIZATION, SINGLE_DELIVERY);
        assertEquals(List.of(), calledRequestIds);
        return response;
    }

    @Test
    void givesEachRoleOfRecordItsOwnTitle() {
        Application echo = new Application() {
            @Override
            public List<Table<?>> getTables() {
                return List.of();
            }

            @Override
            public List<TransactionFunction<?, ?>> getFunctions() {
                return List.of(defineEcho("echo"), defineEcho("repeat"));
            }
        };
        assertEquals(
                Collections.nCopies(4, List.of("Payment", "PaymentResult")).stream()
                        .flatMap(List::stream)
                        .toList(),
                OpenApiDocument.describeCatalog(new Catalog(echo)).path("paths").findValuesAsText("title"));
    }

    private static TransactionFunction<Payment, Payment> defineEcho(String name) {
        return TransactionFunction.define(name, Payment.class, Payment.class)
                .homeIn(PartitionKind.define("fan"), Payment::fanId)
                .writes((_, payment) -> Result.ok(payment));
    }

    private static TransactionFunction.Builder<Payment, Receipt> defineFunction(String name) {
        return TransactionFunction.define(name, Payment.class, Receipt.class)
                .homeIn(PartitionKind.define("fan"), payment -> Math.absExact(payment.fanId()))
                .rejectWith(Rejection.class);
    }

    private Response postFunction(String name, String body, String requestId) {
        return peer.sendRequest(
                "POST /v1/functions/" + name, body, AUTHORIZATION, SINGLE_DELIVERY, "Idempotency-Key: " + requestId);
    }

    private void assertRefusal(int expectedStatus, ErrorCode expectedCode, Response response) throws IOException {
        assertEquals(expectedStatus, response.status());
        assertEquals(expectedCode.name(), response.parseJson().path("error").asText());
        assertEquals("NOT_APPLIED", response.parseJson().path("outcome").asText());
        assertEquals(List.of(), calledRequestIds);
    }
}
