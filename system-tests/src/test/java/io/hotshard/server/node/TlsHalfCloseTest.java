package io.hotshard.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpAdmission;
import io.hotshard.server.http.HttpPipeline;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In TLS 1.3, close_notify ends only its sender's direction (RFC 8446, 6.1). */
final class TlsHalfCloseTest {
    private static final String REQUEST = "GET /slow HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer token\r\n\r\n";

    private final CompletableFuture<ApiResponse> response = new CompletableFuture<>();
    private final EmbeddedChannel server = new EmbeddedChannel();
    private EmbeddedChannel client;
    private SslHandler clientHandler;

    @BeforeEach
    void completeHandshake(@TempDir Path directory) throws IOException {
        NodeTls tls =
                NodeTls.loadCertificates(new TestCluster(directory, 1, Transport.TLS, Map.of()).getNodeDirectory(0));
        HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), "token", "admin-token");
        router.addRoute(HttpMethod.GET, "/slow", Access.APPLICATION, _ -> response);
        server.freezeTime();
        server.pipeline().addLast(tls.createServerHandler(server));
        HttpPipeline.installHandlers(
                server.pipeline(), router, new HttpAdmission(new ConnectionLimit(1), MemoryBudget.createDefault()));
        SSLEngine engine =
                NodeHttpClient.createTlsContext(tls.getCaCertificate()).createSSLEngine();
        engine.setUseClientMode(true);
        clientHandler = new SslHandler(engine);
        client = new EmbeddedChannel(clientHandler);
        exchangeRecords(client, server);
    }

    @AfterEach
    void closeChannels() {
        client.finishAndReleaseAll();
        server.finishAndReleaseAll();
    }

    @ParameterizedTest(name = "requestCount={0} readBytes={1}")
    @CsvSource({"1, 1", "1, 7", "1, 10000", "2, 1", "2, 10000", "5, 7", "5, 10000"})
    void sendsResponsesAfterCloseNotify(int requestCount, int readBytes) {
        writeRequests(requestCount);
        var _ = clientHandler.closeOutbound();
        deliverInput(readBytes);
        server.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertEquals(requestCount, countResponses());
        assertFalse(server.isOpen());
    }

    @ParameterizedTest(name = "requestCount={0} readBytes={1}")
    @CsvSource({"1, 10000", "2, 1", "2, 10000", "5, 7"})
    void sendsResponsesAfterEndOfInputWithoutCloseNotify(int requestCount, int readBytes) {
        writeRequests(requestCount);
        deliverInput(readBytes);
        server.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertEquals(requestCount, countResponses());
        assertFalse(server.isOpen());
    }

    @Test
    void sendsResponsesOnOpenConnection() {
        writeRequests(3);
        deliverInput(10_000);

        assertEquals(3, countResponses());
        assertTrue(server.isOpen());
    }

    /** Each request has a record of its own. */
    private void writeRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            client.writeOutbound(Unpooled.copiedBuffer(REQUEST, UTF_8));
        }
    }

    private void deliverInput(int readBytes) {
        ByteBuf input = Unpooled.buffer();
        for (ByteBuf records = client.readOutbound(); records != null; records = client.readOutbound()) {
            input.writeBytes(records);
            records.release();
        }
        while (input.isReadable()) {
            server.writeInbound(input.readBytes(Math.min(readBytes, input.readableBytes())));
        }
    }

    private int countResponses() {
        response.complete(ApiResponse.createJson(1));
        server.runPendingTasks();
        forwardRecords(server, client);
        String text = client.inboundMessages().stream()
                .map(bytes -> ((ByteBuf) bytes).toString(UTF_8))
                .collect(Collectors.joining());
        return text.split("HTTP/1.1 200 OK", -1).length - 1;
    }

    static void exchangeRecords(EmbeddedChannel client, EmbeddedChannel server) {
        while (!client.outboundMessages().isEmpty()
                || !server.outboundMessages().isEmpty()) {
            forwardRecords(client, server);
            forwardRecords(server, client);
        }
    }

    private static void forwardRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
        for (Object records = sender.readOutbound(); records != null; records = sender.readOutbound()) {
            receiver.writeInbound(records);
        }
    }
}
