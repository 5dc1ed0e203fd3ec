package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.HotshardException;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.Transports;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.server.node.NodeTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleUserEventChannelHandler;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four loops, so that an accepted peer connection moves between loops after its TLS handshake. */
final class TlsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, Transport.TLS, Map.of("eventLoopCount", 4L)).startAllNodes();
        cluster.fundWallets();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void servesClientsAndForwardsHttps() throws IOException {
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        NodeHttpClient https = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        for (ClusterFile.Node node : cluster.file.nodes()) {
            assertEquals(
                    "{\"status\":\"OK\",\"balanceCents\":100}",
                    https.sendPost(node, "/v1/functions/getWallet", Map.of(), "{\"fanId\":1}")
                            .getText());
        }
    }

    @Test
    void trustsEveryAuthorityOfBundle(@TempDir Path otherDirectory) throws IOException {
        String bundle = new TestCluster(otherDirectory, 1, Transport.TLS, Map.of()).file.caCertificate()
                + cluster.file.caCertificate();
        ClusterFile file = new ClusterFile(cluster.file.token(), null, bundle, cluster.file.nodes());
        HotshardClient.connect(file).close();
        assertTrue(new NodeHttpClient(file, file.token(), TestCluster.TIMEOUT)
                .sendGet(file.getNode(0), "/metrics")
                .isOk());
    }

    @Test
    void sendsNoTokenInPlaintextIfFileHasAuthority() {
        ClusterFile.Node node = cluster.file.getNode(0);
        ClusterFile.Node plaintextNode =
                new ClusterFile.Node(0, node.address(), node.httpUrl().replace("https:", "http:"), null, null);
        NodeHttpClient client = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        IOException failure = assertThrows(IOException.class, () -> client.sendGet(plaintextNode, "/health"));
        assertTrue(failure.getMessage().endsWith("must start with https"), failure.getMessage());
    }

    @Test
    void sendsCloseNotifyAfterLastResponse() throws Exception {
        URI url = URI.create(cluster.file.getNode(0).httpUrl());
        CompletableFuture<SslCloseCompletionEvent> closeEvent = new CompletableFuture<>();
        SslHandler tls = ClientTls.createContext(cluster.file.caCertificate())
                .newHandler(ByteBufAllocator.DEFAULT, url.getHost(), url.getPort());
        EventLoopGroup group = Transports.createEventLoopGroup(1, "tls-test");
        try {
            Channel channel = new Bootstrap()
                    .group(group)
                    .channel(Transports.getSocketChannelType())
                    .handler(tls)
                    .connect(url.getHost(), url.getPort())
                    .sync()
                    .channel();
            channel.pipeline().addLast(new SimpleUserEventChannelHandler<SslCloseCompletionEvent>() {
                @Override
                protected void eventReceived(ChannelHandlerContext context, SslCloseCompletionEvent event) {
                    closeEvent.complete(event);
                }
            });
            channel.writeAndFlush(Unpooled.copiedBuffer("GET /health HTTP/1.0\r\n\r\n", StandardCharsets.US_ASCII))
                    .sync();
            assertTrue(closeEvent
                    .get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .isSuccess());
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void refusesPlaintext() {
        assertNoAccess("if it uses TLS, set caCertificate", cluster, null, text -> text.replace("https:", "http:"));
    }

    @Test
    void reportsNodeWithoutTls(@TempDir Path otherDirectory) throws IOException {
        try (TestCluster plaintext = new TestCluster(otherDirectory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            assertNoAccess(
                    "the node does not use TLS",
                    plaintext,
                    cluster.file.caCertificate(),
                    text -> text.replace("http:", "https:"));
        }
    }

    @Test
    void distrustsAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        String caCertificate = new TestCluster(otherDirectory, 1, Transport.TLS, Map.of()).file.caCertificate();
        assertNoAccess("caCertificate did not issue", cluster, caCertificate, text -> text);
    }

    @Test
    void refusesKeyOfAnotherCertificate(@TempDir Path otherDirectory) throws IOException {
        NodeDirectory node = new TestCluster(otherDirectory, 1, Transport.TLS, Map.of()).getNodeDirectory(0);
        Files.write(
                node.getPrivateKeyFile(),
                Files.readAllBytes(cluster.getNodeDirectory(0).getPrivateKeyFile()));

        String message = assertThrows(ConfigurationException.class, () -> NodeTls.loadCertificates(node))
                .getMessage();
        assertTrue(message.contains("node.key is not the key of node.crt"), message);
    }

    @Test
    void distrustsCertificateOfAnotherHost() {
        assertNoAccess(
                "subject alternative names",
                cluster,
                cluster.file.caCertificate(),
                text -> text.replace("localhost", "127.0.0.1"));
    }

    private static void assertNoAccess(
            String expectedCause, TestCluster target, String caCertificate, UnaryOperator<String> addressEditor) {
        ClusterFile.Node node = target.file.getNode(0);
        ClusterFile file = new ClusterFile(
                target.file.token(),
                target.file.adminToken(),
                caCertificate,
                List.of(new ClusterFile.Node(
                        0, addressEditor.apply(node.address()), addressEditor.apply(node.httpUrl()), null, null)));
        ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(500));
        assertThrows(
                HotshardException.class,
                () -> HotshardClient.connect(file, options).close());
        var status = new AdminClient(file).getClusterStatus().nodes().getFirst();
        assertFalse(status.reachable());
        assertTrue(status.error().contains(expectedCause), status.error());
    }
}
