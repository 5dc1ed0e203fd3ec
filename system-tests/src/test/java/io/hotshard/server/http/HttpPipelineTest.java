package io.hotshard.server.http;

import static io.hotshard.server.http.HttpPeer.formatRequest;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.http.HttpPeer.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpPipelineTest {
    private final HttpPeer peer = new HttpPeer();
    private final CompletableFuture<ApiResponse> slowResponse = new CompletableFuture<>();
    private final List<String> echoedSuffixes = new ArrayList<>();

    @BeforeEach
    void addRoutes() {
        HttpRouter.Handler echo = request -> {
            echoedSuffixes.add(request.pathSuffix());
            return completedFuture(ApiResponse.createJson(request.pathSuffix() + request.body().length));
        };
        peer.router.addRoute(HttpMethod.POST, "/echo/", Access.PUBLIC, echo);
        peer.router.addRoute(HttpMethod.GET, "/application", Access.APPLICATION, echo);
        peer.router.addRoute(HttpMethod.GET, "/admin", Access.ADMIN, echo);
        peer.router.addRoute(HttpMethod.GET, "/slow", Access.PUBLIC, _ -> slowResponse);
    }

    @ParameterizedTest
    @CsvSource({
        "/application,Bearer application-token,200",
        "/application,bearer admin-token,200",
        "/application,Bearer application-toke,401",
        "/application,Basic application-token,401",
        "/application,Bearer,401",
        "/admin,Bearer application-token,403",
        "/admin,Bearer admin-token,200",
        "/admin,'',401",
        "/admin/,'',404",
        "/%61dmin,'',401",
        "/%zz,'',400",
        "/admin?a=%,'',400",
        "/echo/,'',405",
        "http://node:1/admin?a=b,Bearer admin-token,200",
        "http://node:1/admin,'',401",
        "http://node,'',404",
        "ftp://node/admin,Bearer admin-token,400",
        "http://:1/admin,Bearer admin-token,400",
        "http://user@node/admin,Bearer admin-token,400",
        "node:1,'',400"
    })
    void invokesRouteOnlyIfAuthorized(String path, String authorization, int expectedStatus) {
        Response response = peer.sendRequest("GET " + path, "", "Authorization: " + authorization);
        assertEquals(expectedStatus, response.status());
        assertEquals(expectedStatus == 200, !echoedSuffixes.isEmpty());
        assertEquals(expectedStatus == 401, response.headers().contains("WWW-Authenticate"));
    }

    @Test
    void executesPipelinedRequestsInOrderAndStopsReading() {
        peer.sendText(formatRequest("GET /slow", "")
                + formatRequest("POST /echo/a", "")
                + formatRequest("POST /echo/b", "x"));
        assertNull(peer.readResponse());
        assertEquals(List.of(), echoedSuffixes);
        assertFalse(peer.channel.config().isAutoRead());

        slowResponse.complete(ApiResponse.createJson(1));
        assertEquals("1", peer.readResponse().body());
        assertEquals("\"a0\"", peer.readResponse().body());
        assertEquals("\"b1\"", peer.readResponse().body());
        assertTrue(peer.channel.config().isAutoRead());
    }

    @Test
    void answersHeadLikeGetWithoutBody() {
        slowResponse.complete(ApiResponse.createJson(123));
        peer.sendText(formatRequest("HEAD /slow", ""));
        ByteBuf response = peer.channel.readOutbound();
        String text = response.toString(StandardCharsets.UTF_8);
        assertTrue(text.startsWith("HTTP/1.1 200") && text.contains("length: 3") && text.endsWith("\r\n\r\n"), text);
        response.release();
        assertNull(peer.channel.readOutbound());
    }

    @Test
    void answersLongPipeline() {
        peer.sendText(formatRequest("POST /echo/a", "").repeat(1_000));
        for (int index = 0; index < 1_000; index++) {
            assertEquals(200, peer.readResponse().status());
        }
    }

    @Test
    void stopsServingAndThenClosesPeerThatDoesNotRead() {
        peer.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
            }
        });
        peer.sendText(formatRequest("POST /echo/a", "").repeat(10));
        assertEquals(List.of("a"), echoedSuffixes);
        peer.advanceTime(HttpPipeline.IDLE_TIMEOUT);
        assertFalse(peer.channel.isOpen());
    }

    @Test
    void sendsContinueAfterEarlierResponses() {
        peer.sendText(formatRequest("GET /slow", "")
                + "POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n");
        assertNull(peer.readResponse());
        slowResponse.complete(ApiResponse.createJson(1));
        assertEquals(200, peer.readResponse().status());
        assertEquals(100, peer.readResponse().status());
        peer.sendText("{}");
        assertEquals("\"2\"", peer.readResponse().body());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Expect: 100-continue\r\n"})
    void refusesOversizedBodyBeforeReadingIt(String expectHeader) throws IOException {
        peer.sendText("POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: 1048577\r\n" + expectHeader + "\r\n");
        assertClosingRefusal(413, "1048576 bytes");
    }

    @Test
    void refusesOversizedChunkedBody() throws IOException {
        peer.sendText("POST /echo/ HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + HttpPeer.TOKEN
                + "\r\nTransfer-Encoding: chunked\r\n\r\n100001\r\n" + "x".repeat(0x100001));
        assertClosingRefusal(413, "1048576 bytes");
    }

    @Test
    void refusesOversizedHeader() throws IOException {
        peer.sendText(formatRequest("POST /echo/", "", "Name: " + "x".repeat(10_000)));
        assertClosingRefusal(431, "8192 bytes");
    }

    @Test
    void refusesOversizedTarget() throws IOException {
        peer.sendText(formatRequest("POST /echo/" + "x".repeat(5_000), ""));
        assertClosingRefusal(414, "4096 bytes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1", "HTTP/1.2"})
    void answersWithDateAndHighestImplementedVersion(String requestVersion) {
        peer.sendText("GET /absent " + requestVersion + "\r\nHost: node\r\n\r\n");
        ByteBuf response = peer.channel.readOutbound();
        String text = response.toString(StandardCharsets.UTF_8);
        response.release();
        assertTrue(text.startsWith("HTTP/1.1 404"), text);
        assertTrue(text.matches("(?s).*\r\ndate: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT\r\n.*"), text);
    }

    @ParameterizedTest
    @CsvSource({"keep-alive,keep-alive,true", "upgrade,close,false"})
    void keepsHttp10ConnectionOnlyOnRequest(String connection, String expectedConnection, boolean expectedOpen) {
        peer.sendText("GET /absent HTTP/1.0\r\nConnection: " + connection + "\r\n\r\n");
        assertEquals(expectedConnection, peer.readResponse().headers().get("Connection"));
        peer.advanceTime(Duration.ofSeconds(2));
        assertEquals(expectedOpen, peer.channel.isOpen());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\r\nPOST /echo/ HTTP/1.1\r\nHost: db_1.example:7401\r\nContent-Length: 1\r\n\r\nx",
                "POST /echo/ HTTP/1.1\r\nHost: [::1]:7401\r\nName: folded\r\n value\r\nContent-Length: 1\r\n\r\nx",
                "POST /echo/ HTTP/1.1\r\nHost:\r\nTransfer-Encoding: Chunked\r\n\r\n1;name=value\r\nx\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost:\r\nTransfer-Encoding: , chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx"
            })
    void acceptsUnusualValidRequest(String text) {
        peer.sendText(text);
        assertEquals("\"1\"", peer.readResponse().body());
    }

    @Test
    void takesNoTrailerForHeader() {
        peer.sendText("GET /admin HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
                + "Authorization: Bearer " + HttpPeer.ADMIN_TOKEN + "\r\n\r\n");
        assertEquals(401, peer.readResponse().status());
    }

    @Test
    void listsAllowedMethods() {
        assertEquals("GET, HEAD", peer.sendRequest("PUT /slow", "").headers().get("Allow"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "not http at all\r\n\r\n",
                "POST /echo/ HTTP/2.0\r\nHost: node\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nHost: other\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: gzip\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked, gzip\r\n\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nxx",
                "POST /echo/ HTTP/1.1\r\nHost : node\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node other\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node:port\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: user@node/path\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\n Name: value\r\nHost: node\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nName: a\rb\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nName: a\0b\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: 18446744073709551617\r\n\r\nx",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n100000001\r\nx\r\n0\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: -1\r\n\r\n",
                "POST /echo/ HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
            })
    void refusesMalformedRequest(String text) throws IOException {
        peer.sendText(text);
        assertClosingRefusal(400, "invalid HTTP request");
    }

    @Test
    void ignoresRequestsAfterConnectionClose() {
        peer.sendText(formatRequest("POST /echo/a", "", "Connection: close") + formatRequest("POST /echo/b", ""));
        assertEquals("close", peer.readResponse().headers().get("Connection"));
        assertEquals(List.of("a"), echoedSuffixes);
    }

    @Test
    void closesSlowSenderButNotRequestInProgress() {
        peer.sendText(formatRequest("GET /slow", ""));
        peer.advanceTime(HttpPipeline.IDLE_TIMEOUT.multipliedBy(2));
        slowResponse.complete(ApiResponse.createJson(1));
        assertEquals(200, peer.readResponse().status());
        peer.advanceTime(HttpPipeline.IDLE_TIMEOUT.minusSeconds(1));
        peer.sendText("GET /sl");
        peer.advanceTime(HttpPipeline.IDLE_TIMEOUT.minusSeconds(1));
        peer.sendText("ow");
        assertTrue(peer.channel.isOpen());
        peer.advanceTime(Duration.ofSeconds(1));
        assertFalse(peer.channel.isOpen());
    }

    @Test
    void answersRequestThatBeginsJustBeforeIdleTimeout() {
        for (Duration timeout : List.of(HttpPipeline.FIRST_REQUEST_TIMEOUT, HttpPipeline.IDLE_TIMEOUT)) {
            peer.advanceTime(timeout.minusMillis(1));
            peer.sendText("POST /echo/ HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n");
            peer.advanceTime(Duration.ofSeconds(1));
            assertTrue(peer.channel.isOpen());
            peer.sendText("x");
            assertEquals(200, peer.readResponse().status());
        }
        peer.advanceTime(HttpPipeline.IDLE_TIMEOUT);
        assertFalse(peer.channel.isOpen());
    }

    @ParameterizedTest
    @CsvSource({"\"tag\",412", "*,200"})
    void evaluatesIfMatch(String entityTags, int expectedStatus) {
        assertEquals(
                expectedStatus,
                peer.sendRequest("POST /echo/", "", "If-Match: " + entityTags).status());
        assertEquals(expectedStatus == 200, !echoedSuffixes.isEmpty());
    }

    @Test
    void closesUnresponsivePeerEarly() {
        peer.advanceTime(HttpPipeline.FIRST_REQUEST_TIMEOUT.minusSeconds(1));
        assertTrue(peer.channel.isOpen());
        peer.advanceTime(Duration.ofSeconds(1));
        assertFalse(peer.channel.isOpen());
    }

    @Test
    void hidesCauseOfUnexpectedFailure() {
        slowResponse.completeExceptionally(new IllegalStateException("expected by the test"));
        Response response = peer.sendRequest("GET /slow", "");
        assertEquals(500, response.status());
        assertFalse(response.body().contains("expected by the test"));
    }

    @Test
    void reportsOutOfMemoryErrorOfRoute() throws InterruptedException {
        List<Throwable> uncaught = new ArrayList<>();
        OutOfMemoryError failure = new OutOfMemoryError("expected by the test");
        peer.sendText(formatRequest("GET /slow", ""));
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, cause) -> uncaught.add(cause))
                .start(() -> slowResponse.completeExceptionally(failure))
                .join();
        assertEquals(List.of(failure), uncaught);
    }

    private void assertClosingRefusal(int expectedStatus, String expectedMessage) throws IOException {
        Response response = peer.readResponse();
        assertEquals(expectedStatus, response.status());
        assertTrue(response.parseJson().path("message").asText().contains(expectedMessage), response.body());
        peer.advanceTime(Duration.ofSeconds(2));
        assertFalse(peer.channel.isOpen());
        assertEquals(List.of(), echoedSuffixes);
    }
}
