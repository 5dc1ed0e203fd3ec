package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.HotshardException;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    void refusesPlaintext() {
        assertNoAccess(null, text -> text.replace("https:", "http:"));
    }

    @Test
    void distrustsAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        assertNoAccess(new TestCluster(otherDirectory, 1, Transport.TLS, Map.of()).file.caCertificate(), text -> text);
    }

    @Test
    void distrustsCertificateOfAnotherHost() {
        assertNoAccess(cluster.file.caCertificate(), text -> text.replace("localhost", "127.0.0.1"));
    }

    private static void assertNoAccess(String caCertificate, UnaryOperator<String> addressEditor) {
        ClusterFile.Node node = cluster.file.getNode(0);
        ClusterFile file = new ClusterFile(
                cluster.file.token(),
                cluster.file.adminToken(),
                caCertificate,
                List.of(new ClusterFile.Node(
                        0, addressEditor.apply(node.address()), addressEditor.apply(node.httpUrl()), null, null)));
        ClientOptions options = ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(500));
        assertThrows(
                HotshardException.class,
                () -> HotshardClient.connect(file, options).close());
        assertFalse(new AdminClient(file).getClusterStatus().nodes().getFirst().reachable());
    }
}
