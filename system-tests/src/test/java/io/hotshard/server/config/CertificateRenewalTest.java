package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CertificateRenewalTest {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final int NODE_COUNT = 3;

    @TempDir
    Path directory;

    @TempDir
    Path otherDirectory;

    @Test
    void servesOldAndNewClusterFilesDuringRollingRestart() throws IOException {
        try (TestCluster cluster = createCluster(directory).startAllNodes()) {
            cluster.fundWallets();
            Instant issueTime = Instant.now().plus(Duration.ofHours(1));
            Path renewedDirectory = renewCertificates(issueTime);
            AdminClient renewedAdmin = new AdminClient(readClusterFile("cluster.json"));
            for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
                cluster.installCertificates(nodeId, renewedDirectory);
                cluster.stopNode(nodeId);
                cluster.startNode(nodeId);
                renewedAdmin.waitUntilHealthy(TestCluster.TIMEOUT);
                assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            }
            assertEquals(issueTime.plus(VALIDITY).getEpochSecond(), fetchExpirySeconds(cluster));
        }
    }

    @Test
    void repeatsInterruptedRenewalIntoSameDirectory() throws IOException {
        try (TestCluster cluster = createCluster(directory)) {
            Path clusterFile = directory.resolve("cluster.json");
            CertificateRenewal.renewCertificates(
                    clusterFile, cluster.file.nodes().subList(0, 1), otherDirectory, Instant.now());

            CertificateRenewal.renewCertificates(clusterFile, cluster.file.nodes(), otherDirectory, Instant.now());

            for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
                cluster.installCertificates(nodeId, otherDirectory);
            }
            cluster.startAllNodes();
            assertThrows(
                    ConfigurationException.class,
                    () -> CertificateRenewal.renewCertificates(
                            clusterFile, cluster.file.nodes(), directory, Instant.now()));
        }
    }

    @Test
    void resumesClusterWhoseCertificatesHaveExpired() throws IOException, CertificateException {
        try (TestCluster cluster = createCluster(directory).startAllNodes()) {
            cluster.fundWallets();
            restartAllNodes(cluster, renewCertificates(Instant.now().minus(VALIDITY.plusDays(1))));
            String error = cluster.admin.getClusterStatus().nodes().getFirst().error();
            assertTrue(error.contains("a certificate has expired"), error);

            restartAllNodes(cluster, renewCertificates(Instant.now()));
            new AdminClient(readClusterFile("cluster.json")).waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            String caCertificate = Files.readString(directory.resolve("ca.crt"));
            CertificateAuthority.parseCertificate(caCertificate).checkValidity();
            assertEquals(caCertificate, readClusterFile("client.json").caCertificate());
        }
    }

    @Test
    void keepsOtherAuthoritiesOfBundle() throws IOException {
        ClusterFile file = createCluster(directory).file;
        String otherCertificate = createCluster(otherDirectory).file.caCertificate();
        new ClusterFile(file.token(), null, otherCertificate + file.caCertificate(), file.nodes())
                .writeFile(directory.resolve("client.json"));
        renewCertificates(Instant.now());
        assertEquals(
                otherCertificate + Files.readString(directory.resolve("ca.crt")),
                readClusterFile("client.json").caCertificate());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.key", "ca.crt", "ca.crt ca.key", "client.json"})
    void changesNothingIfFilesAreOfAnotherCluster(String names) throws IOException {
        ClusterFile file = createCluster(directory).file;
        createCluster(otherDirectory);
        for (String name : List.of(names.split(" ", -1))) {
            Files.copy(otherDirectory.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
        Path outputDirectory = directory.resolve("renewed");
        Exception failure = assertThrows(
                Exception.class,
                () -> CertificateRenewal.renewCertificates(
                        directory.resolve("cluster.json"), file.nodes(), outputDirectory, Instant.now()));
        assertTrue(failure.getMessage().contains("ca.crt"), failure.toString());
        assertFalse(Files.exists(outputDirectory));
        assertEquals(file, readClusterFile("cluster.json"));
    }

    private static TestCluster createCluster(Path clusterDirectory) throws IOException {
        return new TestCluster(clusterDirectory, NODE_COUNT, Transport.TLS, Map.of());
    }

    private static void restartAllNodes(TestCluster cluster, Path renewedDirectory) throws IOException {
        cluster.close();
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            cluster.installCertificates(nodeId, renewedDirectory);
            cluster.startNode(nodeId);
        }
    }

    private static long fetchExpirySeconds(TestCluster cluster) throws IOException {
        String prefix = "hotshard_certificate_expiry_timestamp_seconds ";
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendGet(cluster.file.getNode(0), "/metrics")
                .getText()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
                .sum();
    }

    private Path renewCertificates(Instant issueTime) throws IOException {
        Path outputDirectory = Files.createTempDirectory(directory, "renewed");
        CertificateRenewal.renewCertificates(
                directory.resolve("cluster.json"),
                readClusterFile("cluster.json").nodes(),
                outputDirectory,
                issueTime);
        return outputDirectory;
    }

    private ClusterFile readClusterFile(String name) throws IOException {
        return ClusterFile.readFile(directory.resolve(name));
    }
}
