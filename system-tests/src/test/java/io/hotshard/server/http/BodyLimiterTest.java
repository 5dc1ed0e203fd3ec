package io.hotshard.server.http;

import static io.hotshard.server.http.BodyLimiter.MAX_LARGE_BODY_COUNT;
import static io.hotshard.server.http.BodyLimiter.MAX_SMALL_BODY_BYTES;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.http.HttpPeer.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyLimiterTest {
    private static final String AUTHORIZATION = "Authorization: Bearer " + HttpPeer.TOKEN;
    private static final String LARGE_BODY = "x".repeat(MAX_SMALL_BODY_BYTES + 1);

    private final HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), HttpPeer.TOKEN, HttpPeer.ADMIN_TOKEN);
    private final List<HttpPeer> largeSenders = new ArrayList<>();

    @BeforeEach
    void addRoute() {
        router.addRoute(
                HttpMethod.POST,
                "/v1/functions/length",
                Access.PUBLIC,
                request -> completedFuture(ApiResponse.createJson(request.body().length)));
    }

    /** Closing releases the incomplete bodies. */
    @AfterEach
    void closeSenders() {
        largeSenders.forEach(peer -> peer.channel.finishAndReleaseAll());
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 1000000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nf0000\r\n"})
    void refusesLargeBodyWithoutTokenBeforeItsEnd(String endOfHeaders) {
        HttpPeer peer = new HttpPeer(router);
        peer.sendText("POST /v1/functions/length HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer wrong\r\n"
                + endOfHeaders + LARGE_BODY);
        Response response = peer.readResponse();
        assertEquals(401, response.status());
        assertEquals("close", response.headers().get("Connection"));
    }

    @Test
    void holdsBodyOfRestoreOnlyForAdminToken() {
        assertEquals(403, startRestoreRequest(HttpPeer.TOKEN).readResponse().status());
        assertNull(startRestoreRequest(HttpPeer.ADMIN_TOKEN).readResponse());
    }

    private HttpPeer startRestoreRequest(String secret) {
        HttpPeer peer = new HttpPeer(router);
        largeSenders.add(peer);
        peer.sendText("POST " + AdminPaths.BACKUP + "0 HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + secret
                + "\r\nContent-Length: 5000000\r\n\r\n" + "x".repeat(HttpPipeline.MAX_BODY_BYTES + 1));
        return peer;
    }

    @Test
    void limitsLargeBodiesAcrossConnections() {
        List<HttpPeer> senders = Stream.generate(this::startLargeRequest)
                .limit(MAX_LARGE_BODY_COUNT)
                .toList();
        senders.forEach(sender -> assertNull(sender.readResponse()));
        assertEquals(429, startLargeRequest().readResponse().status());
        assertEquals(
                200,
                new HttpPeer(router)
                        .sendRequest("POST /v1/functions/length", LARGE_BODY.substring(1))
                        .status());

        senders.get(0).sendText("x");
        assertEquals(
                "" + (LARGE_BODY.length() + 1), senders.get(0).readResponse().body());
        assertNull(startLargeRequest().readResponse(), "a response frees a permit");
        var _ = senders.get(1).channel.close();
        assertNull(startLargeRequest().readResponse(), "a closed connection frees a permit");
        assertEquals(429, startLargeRequest().readResponse().status());
    }

    @Test
    void releasesIncompleteBodyWhenConnectionCloses() {
        HttpPeer peer = new HttpPeer(router);
        peer.sendText("POST /v1/functions/length HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n");
        ByteBuf firstByte = Unpooled.buffer().writeByte('x');
        peer.channel.writeInbound(firstByte);
        assertEquals(1, firstByte.refCnt());
        var _ = peer.channel.close();
        assertEquals(0, firstByte.refCnt());
    }

    /** Sends all but the last byte. */
    private HttpPeer startLargeRequest() {
        HttpPeer peer = new HttpPeer(router);
        largeSenders.add(peer);
        String request = HttpPeer.formatRequest("POST /v1/functions/length", LARGE_BODY + "x", AUTHORIZATION);
        peer.sendText(request.substring(0, request.length() - 1));
        return peer;
    }
}
