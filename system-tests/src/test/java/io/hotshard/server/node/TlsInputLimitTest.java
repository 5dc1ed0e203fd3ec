package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.net.HandshakeLimit;
import io.hotshard.server.net.InputLimit;
import io.hotshard.server.net.TlsInputMeter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The input that TLS holds counts against the limit of input without a token. */
final class TlsInputLimitTest {
    private static final int PAYLOAD_BYTES = 10_000;

    private final InputLimit limit = new InputLimit(() -> 3 * PAYLOAD_BYTES / 2);
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private NodeTls tls;

    @BeforeEach
    void loadCertificates(@TempDir Path directory) throws IOException {
        tls = NodeTls.loadCertificates(new TestCluster(directory, 1, Transport.TLS, Map.of()).getNodeDirectory(0));
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void closesOldestUnfinishedHandshake() {
        List<EmbeddedChannel> servers = List.of(createServer(), createServer());
        for (EmbeddedChannel server : servers) {
            // The record is complete, and begins a longer ClientHello.
            server.writeInbound(Unpooled.buffer()
                    .writeMedium(0x160301)
                    .writeShort(PAYLOAD_BYTES)
                    .writeByte(1)
                    .writeMedium(PAYLOAD_BYTES + 100)
                    .writeZero(PAYLOAD_BYTES - Integer.BYTES));
        }
        assertEquals(
                List.of(false, true),
                servers.stream().map(EmbeddedChannel::isOpen).toList());
    }

    @Test
    void chargesOnlyIncompleteRecordsBeforeAuthentication() throws IOException {
        EmbeddedChannel complete = sendRecord(createServer(), 0);
        EmbeddedChannel authenticated = sendRecord(createServer(), 1);
        TlsInputMeter.removeFromChannel(authenticated);
        EmbeddedChannel older = sendRecord(createServer(), 1);
        EmbeddedChannel newer = sendRecord(createServer(), 1);

        assertFalse(older.isOpen());
        assertTrue(complete.isOpen() && authenticated.isOpen() && newer.isOpen());
    }

    private EmbeddedChannel createServer() {
        EmbeddedChannel server = new EmbeddedChannel();
        channels.add(server);
        tls.installServerHandlers(server, limit, new HandshakeLimit(server.eventLoop()));
        return server;
    }

    /** Completes a handshake, sends one record without its last missingBytes, and returns server. */
    private EmbeddedChannel sendRecord(EmbeddedChannel server, int missingBytes) throws IOException {
        SSLEngine engine =
                NodeHttpClient.createTlsContext(tls.getCaCertificate()).createSSLEngine();
        engine.setUseClientMode(true);
        EmbeddedChannel client = new EmbeddedChannel(new SslHandler(engine));
        channels.add(client);
        TlsHalfCloseTest.exchangeRecords(client, server);
        client.writeOutbound(Unpooled.wrappedBuffer(new byte[PAYLOAD_BYTES]));
        ByteBuf record = client.readOutbound();
        server.writeInbound(record.writerIndex(record.writerIndex() - missingBytes));
        return server;
    }
}
