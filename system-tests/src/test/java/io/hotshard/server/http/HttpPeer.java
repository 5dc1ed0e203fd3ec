package io.hotshard.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Exchanges raw HTTP text with the server's pipeline on simulated time. */
final class HttpPeer {
    static final String TOKEN = "application-token";
    static final String ADMIN_TOKEN = "admin-token";

    record Response(int status, HttpHeaders headers, String body) {
        JsonNode parseJson() throws IOException {
            return new ObjectMapper().readTree(body);
        }
    }

    final HttpRouter router;
    final EmbeddedChannel channel = new EmbeddedChannel();
    private final EmbeddedChannel decoder =
            new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(Integer.MAX_VALUE));

    HttpPeer() {
        this(new HttpRouter(new NodeIdentity(null, 0), TOKEN, ADMIN_TOKEN));
    }

    HttpPeer(HttpRouter router) {
        this(router, new HttpAdmission(new ConnectionLimit(1), MemoryBudget.createDefault()));
    }

    HttpPeer(HttpRouter router, HttpAdmission admission) {
        this.router = router;
        channel.freezeTime();
        HttpPipeline.installHandlers(channel.pipeline(), router, admission);
    }

    static String formatRequest(String methodAndPath, String body, String... headers) {
        StringBuilder text = new StringBuilder(
                methodAndPath + " HTTP/1.1\r\nHost: node\r\nContent-Length: " + body.length() + "\r\n");
        for (String header : headers) {
            text.append(header).append("\r\n");
        }
        return text + "\r\n" + body;
    }

    void sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
    }

    Response sendRequest(String methodAndPath, String body, String... headers) {
        sendText(formatRequest(methodAndPath, body, headers));
        return readResponse();
    }

    /** Returns the next response, or null if there is none yet. */
    Response readResponse() {
        channel.runPendingTasks();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            decoder.writeInbound(bytes);
        }
        FullHttpResponse response = decoder.readInbound();
        if (response == null) {
            return null;
        }
        String body = response.content().toString(StandardCharsets.UTF_8);
        response.release();
        return new Response(response.status().code(), response.headers(), body);
    }

    void advanceTime(Duration duration) {
        channel.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }
}
