package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** In TLS 1.3, close_notify ends only its sender's direction (RFC 8446, 6.1). */
final class TlsHalfCloseTest {
    @TempDir
    private Path directory;

    @Test
    void sendsResponseOnOpenConnection() throws IOException {
        checkResponse(false);
    }

    @Test
    @ExpectedToFail(
            value = "Netty's OpenSSL engine closes both directions",
            withExceptions = AssertionFailedError.class)
    void sendsResponseAfterCloseNotify() throws IOException {
        checkResponse(true);
    }

    private void checkResponse(boolean sendsCloseNotify) throws IOException {
        NodeTls tls =
                NodeTls.loadCertificates(new TestCluster(directory, 1, Transport.TLS, Map.of()).getNodeDirectory(0));
        EmbeddedChannel server = new EmbeddedChannel();
        server.pipeline().addLast(tls.createServerHandler(server));
        SSLEngine engine =
                NodeHttpClient.createTlsContext(tls.getCaCertificate()).createSSLEngine();
        engine.setUseClientMode(true);
        SslHandler clientHandler = new SslHandler(engine);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        exchangeRecords(client, server);
        if (sendsCloseNotify) {
            var _ = clientHandler.closeOutbound();
            exchangeRecords(client, server);
        }

        var _ = server.writeAndFlush(Unpooled.copyInt(1));
        exchangeRecords(client, server);

        Object response = client.inboundMessages().peek();
        client.finishAndReleaseAll();
        server.finishAndReleaseAll();
        assertNotNull(response);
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
