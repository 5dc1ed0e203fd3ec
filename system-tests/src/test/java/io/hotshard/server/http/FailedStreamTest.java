package io.hotshard.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FailedStreamTest {
    @Test
    void countsLaterRequestAsActive() {
        HttpRouter router = new HttpPeer().router;
        router.addRoute(
                HttpMethod.GET,
                "/events",
                Access.PUBLIC,
                _ -> completedFuture(ApiResponse.createEventStream(
                        new EventStream(new PendingEvents(new HeapBudget(HeapBudget.DEFAULT_BYTES)), _ -> {
                            throw new IllegalStateException("the stream cannot start");
                        }))));
        router.addRoute(HttpMethod.GET, "/pending", Access.PUBLIC, _ -> new CompletableFuture<>());
        HttpAdmission admission = new HttpAdmission(new ConnectionLimit(2), MemoryBudget.createDefault());

        HttpPeer streamPeer = new HttpPeer(router, admission);
        streamPeer.sendText(HttpPeer.formatRequest("GET /events", ""));
        streamPeer.channel.runPendingTasks();
        assertFalse(streamPeer.channel.isOpen());
        assertFalse(admission.hasActiveRequests());
        new HttpPeer(router, admission).sendText(HttpPeer.formatRequest("GET /pending", ""));

        assertTrue(admission.hasActiveRequests());
    }
}
