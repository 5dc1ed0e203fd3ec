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
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only the TLS handshakes that no authentication follows have a rate limit. */
final class HandshakeLimitTest {
    private static final String FLOOD_ADDRESS = "127.0.0.2";

    /** Provides the loop and its simulated time. */
    private final EmbeddedChannel timerChannel = new EmbeddedChannel();

    private final HandshakeLimit limit = new HandshakeLimit(timerChannel.eventLoop());
    private final InputLimit inputLimit = new InputLimit(() -> Long.MAX_VALUE);
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private NodeTls tls;
    private ByteBuf clientHello;

    @BeforeEach
    void createClientHello(@TempDir Path directory) throws IOException {
        timerChannel.freezeTime();
        tls = NodeTls.loadCertificates(new TestCluster(directory, 1, Transport.TLS, Map.of()).getNodeDirectory(0));
        SSLEngine engine =
                NodeHttpClient.createTlsContext(tls.getCaCertificate()).createSSLEngine();
        engine.setUseClientMode(true);
        channels.add(new EmbeddedChannel(new SslHandler(engine)));
        clientHello = (ByteBuf) channels.getFirst().outboundMessages().element();
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void delaysHandshakesAfterManyWithoutAuthentication() {
        takePermits(HandshakeLimit.MAX_PERMIT_COUNT);
        List<EmbeddedChannel> servers =
                Stream.generate(() -> startHandshake(FLOOD_ADDRESS)).limit(30).toList();
        assertEquals(0, servers.stream().filter(HandshakeLimitTest::hasAnswered).count());

        accruePermits(10);
        assertEquals(
                servers.subList(0, 10),
                servers.stream().filter(HandshakeLimitTest::hasAnswered).toList());
    }

    @Test
    void neverDelaysClientsThatAuthenticate() {
        takePermits(HandshakeLimit.MAX_PERMIT_COUNT - 1);
        for (int index = 0; index < 100; index++) {
            EmbeddedChannel server = startHandshake(FLOOD_ADDRESS);
            assertTrue(hasAnswered(server), "index=" + index);
            TlsInputMeter.removeFromChannel(server);
        }
    }

    @Test
    void servesOtherAddressBeforeBacklogOfFlood() {
        takePermits(HandshakeLimit.MAX_PERMIT_COUNT);
        for (int index = 0; index < 100; index++) {
            startHandshake(FLOOD_ADDRESS);
        }
        EmbeddedChannel other = startHandshake("127.0.0.3");
        assertFalse(hasAnswered(other));

        accruePermits(2);
        assertTrue(hasAnswered(other));
    }

    @Test
    void spendsNoPermitOnConnectionThatClosedWhileWaiting() {
        takePermits(HandshakeLimit.MAX_PERMIT_COUNT);
        for (int index = 0; index < 100; index++) {
            startHandshake(FLOOD_ADDRESS).finishAndReleaseAll();
        }
        EmbeddedChannel server = startHandshake(FLOOD_ADDRESS);

        accruePermits(1);
        assertTrue(hasAnswered(server));
    }

    private void takePermits(int permitCount) {
        for (int index = 0; index < permitCount; index++) {
            assertTrue(new EmbeddedChannel(limit.createGate()).writeInbound(Unpooled.EMPTY_BUFFER));
        }
    }

    private EmbeddedChannel startHandshake(String host) {
        EmbeddedChannel server = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(host, 1);
            }
        };
        channels.add(server);
        server.freezeTime();
        tls.installServerHandlers(server, inputLimit, limit);
        server.writeInbound(clientHello.copy());
        return server;
    }

    private static boolean hasAnswered(EmbeddedChannel server) {
        server.runPendingTasks();
        return !server.outboundMessages().isEmpty();
    }

    private void accruePermits(int permitCount) {
        timerChannel.advanceTimeBy(permitCount * HandshakeLimit.PERMIT_INTERVAL_NS, TimeUnit.NANOSECONDS);
        timerChannel.runPendingTasks();
    }
}
