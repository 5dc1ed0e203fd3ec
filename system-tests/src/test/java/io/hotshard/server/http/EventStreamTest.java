package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EventStreamTest extends ChannelOutboundHandlerAdapter implements Watch {
    private static final Pattern EVENT_DATA = Pattern.compile("data: (?:\\{\"error\":\")?(\\w+)");

    private static final int LARGE_RESULT_BYTES = 100_000;

    private final HeapBudget heap = new HeapBudget(HeapBudget.DEFAULT_BYTES);
    private final PendingEvents pendingEvents = new PendingEvents(heap);
    private final HttpPeer peer = new HttpPeer();
    private WatchListener<CompletableFuture<byte[]>> listener;
    private boolean isPeerReading = true;
    private boolean isClosed;

    @BeforeEach
    void startStream() {
        peer.channel.pipeline().addFirst(this);
        peer.router.addRoute(
                HttpMethod.GET,
                WatchRoute.PATH,
                Access.PUBLIC,
                _ -> completedFuture(ApiResponse.createEventStream(new EventStream(pendingEvents, newListener -> {
                    listener = newListener;
                    return this;
                }))));
        peer.sendText(HttpPeer.formatRequest("GET /v1/watch/f", ""));
        assertTrue(readText().contains("retry: "));
    }

    @Test
    void keepsOnlyNewestResultAndLastingErrorForPeerThatDoesNotRead() {
        isPeerReading = false;
        for (int index = 0; index < 10_000; index++) {
            listener.handleResult(completedFuture(formatResult(index)));
            if (index % 100 == 50) {
                ErrorCode code = index == 150 ? ErrorCode.COMMIT_LOST : ErrorCode.TIMEOUT;
                listener.handleError(new CallException(code, Outcome.UNKNOWN, "cause", null, 0));
            }
        }
        isPeerReading = true;
        peer.channel.flush();

        assertEquals(List.of("0", "COMMIT_LOST", "9999"), readEvents());
    }

    @Test
    void skipsResultWhoseEncodingEndsAfterNewerOne() {
        CompletableFuture<byte[]> slowEvent = new CompletableFuture<>();
        listener.handleResult(slowEvent);
        listener.handleResult(completedFuture(formatResult(2)));
        slowEvent.complete(formatResult(1));

        assertEquals(List.of("2"), readEvents());
    }

    @Test
    void chargesUnwrittenResultUntilItIsWritten() {
        isPeerReading = false;
        listener.handleResult(completedFuture(formatResult(0)));
        listener.handleResult(completedFuture(formatLargeResult()));
        assertTrue(heap.getUsedBytes(HeapPool.HTTP_REQUESTS) >= LARGE_RESULT_BYTES);

        isPeerReading = true;
        peer.channel.flush();
        assertEquals(2, readEvents().size());
        assertEquals(0, heap.getUsedBytes(HeapPool.HTTP_REQUESTS));
    }

    @Test
    void releasesUnwrittenResultWhenPeerCloses() {
        isPeerReading = false;
        listener.handleResult(completedFuture(formatResult(0)));
        listener.handleResult(completedFuture(formatLargeResult()));
        var _ = peer.channel.close();
        peer.channel.runPendingTasks();

        assertEquals(0, heap.getUsedBytes(HeapPool.HTTP_REQUESTS));
    }

    @Test
    void endsWithErrorIfUnwrittenResultsFillTheirMemory() {
        byte[] sharedEvent = formatLargeResult();
        assertTrue(pendingEvents.tryRetainEvent(sharedEvent));
        assertTrue(pendingEvents.tryRetainEvent(new byte[(int) heap.getLimitBytes(HeapPool.HTTP_REQUESTS) / 2]));
        isPeerReading = false;
        listener.handleResult(completedFuture(formatResult(0)));
        listener.handleResult(completedFuture(sharedEvent));
        listener.handleResult(completedFuture(formatLargeResult()));
        isPeerReading = true;
        peer.channel.flush();

        assertEquals(List.of("0", "OVERLOADED"), readEvents());
        assertTrue(isClosed);
    }

    private static byte[] formatLargeResult() {
        return EventStream.formatEvent("result", "7".repeat(LARGE_RESULT_BYTES).getBytes(UTF_8));
    }

    @Test
    void outlastsIdleTimeoutWithHeartbeats() {
        for (int count = 0; count < 10; count++) {
            peer.advanceTime(Duration.ofMillis(EventStream.HEARTBEAT_INTERVAL_MS));
            assertTrue(readText().contains(":\n\n"));
        }
        assertFalse(isClosed);
    }

    @Test
    void endsWatchWhenPeerCloses() {
        peer.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        peer.channel.runPendingTasks();

        assertTrue(isClosed);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (isPeerReading) {
            context.flush();
        }
    }

    @Override
    public long getLastPollStartNs() {
        return Long.MIN_VALUE;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private static byte[] formatResult(int value) {
        return EventStream.formatEvent("result", Integer.toString(value).getBytes(UTF_8));
    }

    private List<String> readEvents() {
        return EVENT_DATA
                .matcher(readText())
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private String readText() {
        peer.channel.runPendingTasks();
        StringBuilder text = new StringBuilder();
        for (ByteBuf bytes; (bytes = peer.channel.readOutbound()) != null; bytes.release()) {
            text.append(bytes.toString(UTF_8));
        }
        return text.toString();
    }
}
