package io.hotshard.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpAdmissionTest {
    private static final String AUTHORIZATION = "Authorization: Bearer " + HttpPeer.TOKEN;
    private static final String BATCH = "POST /v1/functions";
    private static final String SINGLE_CALL = "POST /v1/functions/getResult";
    private static final int LARGE_RESULT_BYTES = 64 * 1024;

    private final HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), HttpPeer.TOKEN, HttpPeer.ADMIN_TOKEN);
    private final MemoryBudget budget = new MemoryBudget(new HeapBudget(32 << 20), 14 << 20);
    private final HttpAdmission admission = new HttpAdmission(new ConnectionLimit(10_000), budget);
    /** Every call of a batch ends with this, except the first completedCallCount. */
    private final CompletableFuture<byte[]> line = new CompletableFuture<>();

    private final List<ChannelPromise> stalledWrites = new ArrayList<>();
    private long stalledBytes;
    private int batchCount;
    private int completedCallCount;
    private int resultBytes = 10;

    @BeforeEach
    void addRoutes() {
        router.addRoute(HttpMethod.POST, FunctionRoutes.BATCH_PATH, Access.PUBLIC, _ -> {
            batchCount++;
            List<CompletableFuture<byte[]>> lines =
                    new ArrayList<>(Collections.nCopies(CallBatch.MAX_CALL_COUNT, line));
            Collections.fill(lines.subList(0, completedCallCount), completedFuture(new byte[1]));
            return completedFuture(ApiResponse.createJsonLines(lines));
        });
        router.addRoute(
                HttpMethod.POST,
                FunctionRoutes.FUNCTIONS_PATH,
                Access.PUBLIC,
                _ -> completedFuture(new ApiResponse(HttpResponseStatus.OK, "text/plain", new byte[resultBytes])));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"/v1/functions/f", "/v1/%66unctions/f", "/v1%2ffunctions/f", "http://node/%761/functions/f"})
    void limitsConnectionsForEveryFormOfPath(String path) {
        HttpAdmission oneClient = new HttpAdmission(new ConnectionLimit(1), budget);
        assertEquals(
                200,
                new HttpPeer(router, oneClient)
                        .sendRequest("POST " + path, "", AUTHORIZATION)
                        .status());
        assertEquals(
                429,
                new HttpPeer(router, oneClient)
                        .sendRequest("POST " + path, "", AUTHORIZATION)
                        .status());
    }

    @Test
    void holdsLargeBodyPermitUntilBatchEnds() {
        String body = "x".repeat(BodyLimiter.MAX_SMALL_BODY_BYTES + 1);
        for (int index = 0; index < BodyLimiter.MAX_LARGE_BODY_COUNT; index++) {
            assertNull(createPeer().sendRequest(BATCH, body, AUTHORIZATION));
        }
        assertEquals(
                429, createPeer().sendRequest(SINGLE_CALL, body, AUTHORIZATION).status());
        line.complete(new byte[1]);
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, body, AUTHORIZATION).status());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 21, CallBatch.MAX_CALL_COUNT})
    void admitsAsManyWaitingBatchesAsSingleCalls(int waitingCallCount) {
        completedCallCount = CallBatch.MAX_CALL_COUNT - waitingCallCount;
        long expectedBatchCount = budget.getLimitBytes(HeapPool.HTTP_REQUESTS) / (1024 + 256);
        for (int index = 0; index < expectedBatchCount; index++) {
            HttpPeer peer = createPeer();
            peer.sendRequest(BATCH, "", AUTHORIZATION);
            peer.channel.finishAndReleaseAll();
        }
        assertEquals(expectedBatchCount, batchCount);
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
        line.complete(new byte[1]);
        // An account reports small changes late.
        assertTrue(Math.abs(budget.getHeap().getUsedBytes(HeapPool.HTTP_REQUESTS)) <= 1024);
    }

    @ParameterizedTest
    @ValueSource(ints = {8_000, 500_000})
    void chargesBodiesOfClosedConnectionsUntilTheirCallsEnd(int bodyBytes) {
        long limitBytes = budget.getLimitBytes(HeapPool.HTTP_REQUESTS);
        for (int index = 0; index < 2 * limitBytes / bodyBytes; index++) {
            HttpPeer peer = createPeer();
            peer.sendRequest(BATCH, "x".repeat(bodyBytes), AUTHORIZATION);
            peer.channel.finishAndReleaseAll();
        }
        assertTrue((batchCount - 1L) * bodyBytes < limitBytes, "batchCount=" + batchCount);
        assertEquals(
                429, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
        line.complete(new byte[1]);
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
    }

    @Test
    void boundsUnreadBatchesAndServesOtherConnections() {
        for (int index = 0; index < 8; index++) {
            createStalledPeer().sendRequest(BATCH, "", AUTHORIZATION);
        }
        line.complete(new byte[LARGE_RESULT_BYTES]);
        assertTrue(
                stalledBytes > 0 && stalledBytes < budget.getLimitBytes(SocketPool.HTTP_RESPONSES),
                "stalledBytes=" + stalledBytes);
        resultBytes = LARGE_RESULT_BYTES;
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
    }

    @Test
    void dropsOnlyLargeResultsWhileResponsesAreUnread() {
        resultBytes = LARGE_RESULT_BYTES;
        for (int index = 0; index < 200; index++) {
            createStalledPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION);
        }
        assertTrue(stalledBytes < budget.getLimitBytes(SocketPool.HTTP_RESPONSES), "stalledBytes=" + stalledBytes);
        HttpPeer.Response dropped = createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION);
        assertEquals(429, dropped.status());
        assertTrue(dropped.body().contains("UNKNOWN"), dropped.body());
        resultBytes = 10;
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());

        stalledWrites.forEach(ChannelPromise::trySuccess);
        resultBytes = LARGE_RESULT_BYTES;
        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
    }

    @Test
    void closesConnectionsThatDoNotReadUntilOthersGetLargeResults() {
        resultBytes = LARGE_RESULT_BYTES;
        List<HttpPeer> stalledPeers = new ArrayList<>();
        while (createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status() == 200) {
            stalledPeers.add(createStalledPeer());
            stalledPeers.getLast().sendRequest(SINGLE_CALL, "", AUTHORIZATION);
        }

        for (int step = 0; step < 4; step++) {
            stalledPeers.forEach(peer -> peer.advanceTime(Duration.ofMillis(500)));
        }

        assertEquals(
                200, createPeer().sendRequest(SINGLE_CALL, "", AUTHORIZATION).status());
        assertTrue(stalledPeers.getLast().channel.isOpen(), "a connection was closed below half of the limit");
    }

    private HttpPeer createPeer() {
        return new HttpPeer(router, admission);
    }

    /** Returns a peer whose socket accepts no bytes. */
    private HttpPeer createStalledPeer() {
        HttpPeer peer = createPeer();
        peer.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ByteBuf bytes = (ByteBuf) message;
                stalledBytes += bytes.readableBytes();
                bytes.release();
                stalledWrites.add(promise);
            }
        });
        return peer;
    }
}
