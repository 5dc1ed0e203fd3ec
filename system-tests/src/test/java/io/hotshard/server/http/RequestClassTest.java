package io.hotshard.server.http;

import static io.hotshard.server.http.HttpPeer.formatRequest;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests without a token, and those of operators, take bounded memory and none of the capacity for calls. */
final class RequestClassTest {
    private static final String AUTHORIZATION = "Authorization: Bearer " + HttpPeer.ADMIN_TOKEN;
    private static final String NO_AUTHORIZATION = "Authorization: none";
    private static final String CALL = "POST /v1/functions/f";
    private static final int LARGE_BYTES = 64 * 1024;

    private final HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), HttpPeer.TOKEN, HttpPeer.ADMIN_TOKEN);
    private final MemoryBudget budget = new MemoryBudget(new HeapBudget(32 << 20), 14 << 20);
    private HttpAdmission admission = new HttpAdmission(new ConnectionLimit(100), budget);
    private final CompletableFuture<ApiResponse> slowResponse = new CompletableFuture<>();
    private final List<HttpPeer> peers = new ArrayList<>();
    private int slowRequestCount;
    private int decodedMessageCount;

    @BeforeEach
    void addRoutes() {
        ApiResponse largeResponse = new ApiResponse(HttpResponseStatus.OK, "text/plain", new byte[LARGE_BYTES]);
        router.addRoute(
                HttpMethod.POST,
                FunctionRoutes.FUNCTIONS_PATH,
                Access.APPLICATION,
                _ -> completedFuture(largeResponse));
        router.addRoute(HttpMethod.GET, "/large", Access.PUBLIC, _ -> completedFuture(largeResponse));
        router.addRoute(HttpMethod.GET, "/probe", Access.PUBLIC, _ -> completedFuture(ApiResponse.createJson(1)));
        HttpRouter.Handler slowHandler = _ -> {
            slowRequestCount++;
            return slowResponse;
        };
        router.addRoute(HttpMethod.GET, "/slow", Access.PUBLIC, slowHandler);
        router.addRoute(HttpMethod.GET, "/slow-admin", Access.ADMIN, slowHandler);
    }

    @AfterEach
    void closePeers() {
        peers.forEach(peer -> peer.channel.finishAndReleaseAll());
        peers.clear();
    }

    @Test
    void decodesOneRequestAheadAndAnswersAllAfterHalfClose() {
        HttpPeer peer = createPeer();
        countDecodedMessages(peer, HttpRequest.class);
        peer.sendText(formatRequest("GET /slow", "").repeat(100));
        peer.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        assertEquals(2, decodedMessageCount);

        slowResponse.complete(ApiResponse.createJson(1));
        for (int index = 0; index < 100; index++) {
            assertEquals(200, peer.readResponse().status());
        }
        assertTrue(!peer.channel.isOpen());
    }

    @ParameterizedTest
    @ValueSource(strings = {NO_AUTHORIZATION, AUTHORIZATION})
    void boundsPipelinedInput(String authorization) {
        assertBoundedInput(formatRequest("GET /slow", "", authorization).repeat(1_000));
    }

    @Test
    void boundsIncompleteRequestsWithoutToken() {
        assertBoundedInput("GET /slow HTTP/1.1\r\n" + "a: b\r\n".repeat(1_500));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000, 7_000})
    void servesSplitHeadDespiteIncompleteHeadsWithoutToken(int cookieBytes) {
        for (int index = 0; index < 500; index++) {
            createPeer().sendText("GET /probe HTTP/1.1\r\nCookie: " + "a".repeat(cookieBytes) + "\r\n");
        }
        assertServesSplitHeads(1, formatRequest(CALL, "", "Cookie: " + "a".repeat(2_500), AUTHORIZATION));
    }

    @Test
    void servesSplitHeadsWhoseTokenIsInFirstSegment() {
        assertServesSplitHeads(90, formatRequest(CALL, "", AUTHORIZATION, "a: b\r\n".repeat(500) + "c: d"));
    }

    @Test
    void servesSplitHeadsWhoseTokenIsInLastSegment() {
        admission = new HttpAdmission(new ConnectionLimit(1_000), MemoryBudget.createDefault());
        assertServesSplitHeads(700, formatRequest(CALL, "", "Cookie: " + "a".repeat(2_500), AUTHORIZATION));
    }

    @Test
    void decodesFewChunksWithoutToken() {
        String head = CALL + " HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n";
        String body = "\r\n" + "1\r\na\r\n".repeat(5_000) + "0\r\n\r\n";
        HttpPeer peer = createPeer();
        countDecodedMessages(peer, HttpContent.class);
        peer.sendText(head + body);
        assertTrue(decodedMessageCount < 100, "decodedMessageCount=" + decodedMessageCount);
        assertEquals(401, peer.readResponse().status());

        createPeer().sendText(head + AUTHORIZATION + "\r\n" + body);
        assertEquals(200, peers.getLast().readResponse().status());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsAbandonedRequests(boolean hasToken) {
        String path = hasToken ? "GET /slow-admin" : "GET /slow";
        String authorization = hasToken ? AUTHORIZATION : NO_AUTHORIZATION;
        for (int index = 0; index < 5_000; index++) {
            createPeer().sendRequest(path, "", authorization);
            peers.getLast().channel.finishAndReleaseAll();
        }
        assertTrue(slowRequestCount < 5_000, "slowRequestCount=" + slowRequestCount);
        assertServesCallsAndProbes();

        slowResponse.complete(ApiResponse.createJson(1));
        peers.forEach(peer -> peer.channel.runPendingTasks());
        assertEquals(200, createPeer().sendRequest(path, "", authorization).status());
    }

    @ParameterizedTest
    @ValueSource(strings = {NO_AUTHORIZATION, AUTHORIZATION})
    void servesCallsDespiteUnreadResponsesOfOtherRoutes(String authorization) {
        for (int index = 0; index < 200; index++) {
            createNonReadingPeer().sendRequest("GET /large", "", authorization);
        }
        assertServesCallsAndProbes();
        assertEquals(
                authorization.equals(AUTHORIZATION) ? 429 : 200,
                createPeer().sendRequest("GET /large", "", authorization).status());
    }

    @Test
    void closesReadersOfOldestBodiesWithoutToken() {
        router.addRoute(
                HttpMethod.GET,
                "/new",
                Access.PUBLIC,
                _ -> completedFuture(new ApiResponse(HttpResponseStatus.OK, "text/plain", new byte[LARGE_BYTES])));
        for (int index = 0; index < 200; index++) {
            createNonReadingPeer().sendRequest("GET /new", "");
        }
        long heldBytes = LARGE_BYTES
                * peers.stream().filter(peer -> peer.channel.isOpen()).count();
        assertTrue(heldBytes < budget.getLimitBytes(SocketPool.HTTP_RESPONSES) / 4, "heldBytes=" + heldBytes);
        assertTrue(!peers.getFirst().channel.isOpen() && peers.getLast().channel.isOpen());
        assertTrue(admission.hasUnreadPublicBodies());
        assertEquals(
                LARGE_BYTES, createPeer().sendRequest("GET /new", "").body().length());
    }

    @Test
    void sendsSharedBodyIntactAndReleasesIt() {
        String body = IntStream.range(0, 200_000).mapToObj(Integer::toString).collect(Collectors.joining());
        ApiResponse response =
                new ApiResponse(HttpResponseStatus.OK, "text/plain", body.getBytes(StandardCharsets.UTF_8));
        router.addRoute(HttpMethod.GET, "/text", Access.PUBLIC, _ -> completedFuture(response));
        HttpPeer peer = createPeer();
        peer.sendText(formatRequest("GET /text", "").repeat(2));

        assertEquals(body, peer.readResponse().body());
        assertEquals(body, peer.readResponse().body());
        assertFalse(admission.hasUnreadPublicBodies());
    }

    @Test
    void chargesHeadersOfBatch() {
        assertBatchIsCharged(1, 1000);
    }

    @Test
    @ExpectedToFail("With that charge, the calls to one unavailable shard fill the pool that all shards share")
    void chargesCallsOfBatch() {
        assertBatchIsCharged(CallBatch.MAX_CALL_COUNT, 0);
    }

    private void assertBatchIsCharged(int callCount, int headerCount) {
        CompletableFuture<byte[]> line = new CompletableFuture<>();
        router.addRoute(
                HttpMethod.POST,
                FunctionRoutes.BATCH_PATH,
                Access.APPLICATION,
                _ -> completedFuture(ApiResponse.createJsonLines(Collections.nCopies(callCount, line))));
        createPeer().sendRequest("POST /v1/functions", "", "a: b\r\n".repeat(headerCount) + AUTHORIZATION);
        long usedBytes = budget.getHeap().getUsedBytes(HeapPool.HTTP_REQUESTS);
        assertTrue(usedBytes >= 400L * callCount + 100L * headerCount, "usedBytes=" + usedBytes);

        line.complete(new byte[1]);
        // An account reports small changes late.
        assertTrue(budget.getHeap().getUsedBytes(HeapPool.HTTP_REQUESTS) <= 1024);
    }

    @Test
    void refusesWatchThatWouldKeepLargeBodyPermit() throws IOException {
        new WatchRoute(
                        () -> new FrontEndSchemas(new Catalog(new LargeResultTest())),
                        Assertions::fail,
                        budget.getHeap())
                .addTo(router);
        String body = "x".repeat(BodyLimiter.MAX_SMALL_BODY_BYTES + 1);
        HttpPeer.Response response =
                createPeer().sendRequest("GET /v1/watch/listSeats?arguments=%7B%22hallId%22:1%7D", body, AUTHORIZATION);

        assertEquals("INVALID_ARGUMENT", response.parseJson().get("error").asText());
        assertEquals(
                BodyLimiter.MAX_LARGE_BODY_COUNT, router.getLargeBodyPermits().availablePermits());
    }

    @Test
    void abbreviatesUnknownFunctionName() {
        JsonCall call = new JsonCall("x".repeat(1_000_000), List.of(), new byte[0], false);
        Catalog catalog = new Catalog(new LargeResultTest());

        String message = assertThrows(HotshardException.class, () -> call.encodeCall(catalog))
                .getMessage();
        assertTrue(message.length() < 200 && call.toString().length() < 200);
    }

    @Test
    void servesScrapeDespiteUnreadResponsesOfPipelinedScrapes() {
        for (int index = 0; index < 90; index++) {
            HttpPeer peer = createNonReadingPeer();
            peer.sendText(formatRequest("GET /large", "").repeat(2));
            peer.channel.runPendingTasks();
        }
        assertEquals(200, createPeer().sendRequest("GET /large", "").status());
    }

    @Test
    void delaysOnlyRepeatedRequestsWithoutToken() {
        // Each response is charged 200 ms, far more than it takes. The peer's time stands still, so a delay never ends.
        ApiResponse hugeResponse = new ApiResponse(HttpResponseStatus.OK, "text/plain", new byte[10_000_000]);
        router.addRoute(HttpMethod.HEAD, "/huge", Access.PUBLIC, _ -> completedFuture(hugeResponse));
        HttpPeer peer = createPeer();
        peer.sendText(formatRequest("HEAD /huge", "").repeat(1_000));
        peer.channel.runPendingTasks();

        assertTrue(peer.channel.outboundMessages().size() < 1_000);
        assertServesCallsAndProbes();
    }

    @Test
    void countsNoCallWithoutTokenAsClient() {
        for (int index = 0; index < 200; index++) {
            assertEquals(
                    401, createPeer().sendRequest(CALL, "", NO_AUTHORIZATION).status());
        }
        assertServesCallsAndProbes();
    }

    @Test
    void keepsOperatorConnectedDespiteConnectionsWithoutToken() {
        HttpPeer operator = createPeer();
        assertNull(operator.sendRequest("GET /slow-admin", "", AUTHORIZATION));
        for (int index = 0; index < 2_000; index++) {
            createPeer();
        }
        assertTrue(operator.channel.isOpen() && !peers.get(1).channel.isOpen());
    }

    @Test
    void reservesLargeBodiesForCalls() {
        String body = "x".repeat(BodyLimiter.MAX_SMALL_BODY_BYTES + 2);
        String request = formatRequest("GET /slow-admin", body, AUTHORIZATION);
        for (int index = 0; index < BodyLimiter.MAX_LARGE_BODY_COUNT; index++) {
            createPeer().sendText(request.substring(0, request.length() - 1));
        }
        assertEquals(200, createPeer().sendRequest(CALL, body, AUTHORIZATION).status());
    }

    @Test
    void reservesLargeBodiesForOperators() {
        String body = "x".repeat(BodyLimiter.MAX_SMALL_BODY_BYTES + 2);
        String request = formatRequest(CALL, body, AUTHORIZATION);
        for (int index = 0; index < BodyLimiter.MAX_LARGE_BODY_COUNT; index++) {
            createPeer().sendText(request.substring(0, request.length() - 1));
        }
        assertEquals(429, createPeer().sendRequest(CALL, body, AUTHORIZATION).status());

        HttpPeer operator = createPeer();
        assertNull(operator.sendRequest("GET /slow-admin", body, AUTHORIZATION));
        assertTrue(operator.channel.isOpen());
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/function/f", "GET /slow-admin", "GET /probe", "GET /%"})
    void givesNoReservedBodyPermitToApplicationToken(String requestLine) {
        String body = "x".repeat(BodyLimiter.MAX_SMALL_BODY_BYTES + 2);
        String request = formatRequest(requestLine, body, "Authorization: Bearer " + HttpPeer.TOKEN);
        createPeer().sendText(request.substring(0, request.length() - 1));

        assertEquals(
                BodyLimiter.RESERVED_OPERATOR_BODY_COUNT,
                router.getReservedBodyPermits().availablePermits());
    }

    private void countDecodedMessages(HttpPeer peer, Class<?> messageType) {
        String decoderName =
                peer.channel.pipeline().context(HttpRequestDecoder.class).name();
        peer.channel.pipeline().addAfter(decoderName, null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                decodedMessageCount += messageType.isInstance(message) ? 1 : 0;
                context.fireChannelRead(message);
            }
        });
    }

    /** All clients send the first segment of request before any sends the rest. */
    private void assertServesSplitHeads(int clientCount, String request) {
        int segmentBytes = request.indexOf("\r\n", 2_000) + 4;
        List<HttpPeer> clients =
                Stream.generate(this::createPeer).limit(clientCount).toList();
        clients.forEach(client -> client.sendText(request.substring(0, segmentBytes)));
        for (HttpPeer client : clients) {
            assertTrue(client.channel.isOpen());
            client.sendText(request.substring(segmentBytes));
            assertEquals(200, client.readResponse().status());
        }
    }

    /** The second round shows that closed connections have released their charges. */
    private void assertBoundedInput(String text) {
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < 600; index++) {
                createPeer().sendText(text);
            }
            long heldBytes = text.length()
                    * peers.stream().filter(peer -> peer.channel.isOpen()).count();
            assertTrue(
                    heldBytes > 0 && heldBytes < budget.getLimitBytes(SocketPool.HTTP_RESPONSES) / 2,
                    "heldBytes=" + heldBytes);
            assertServesCallsAndProbes();
            closePeers();
        }
    }

    private void assertServesCallsAndProbes() {
        assertEquals(200, createPeer().sendRequest(CALL, "", AUTHORIZATION).status());
        assertEquals(200, createPeer().sendRequest("GET /probe", "").status());
    }

    private HttpPeer createNonReadingPeer() {
        HttpPeer peer = createPeer();
        peer.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
            }
        });
        return peer;
    }

    private HttpPeer createPeer() {
        peers.add(new HttpPeer(router, admission));
        return peers.getLast();
    }
}
