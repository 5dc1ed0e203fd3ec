package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Hello;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SecretProofTest {
    private static final String CHOSEN_SECRET = "correct horse battery staple";
    private static final ClusterVersions VERSIONS = ClusterVersions.SUPPORTED.withActive(ClusterVersions.V3);

    private NodeConfig config;

    @BeforeEach
    void writeConfiguration(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 2, Transport.LOOPBACK, Map.of())) {
            config = cluster.getNodeDirectory(0).readConfig();
        }
    }

    /** Release 0.4.0 accepts only a code whose key is the secret. */
    @ParameterizedTest
    @CsvSource({"3, false, false", "3, true, true", "2, false, true"})
    void hidesChosenSecretFromGuesses(int clusterVersion, boolean isGenerated, boolean expectsSecretAsKey) {
        String secret = isGenerated ? Credentials.generateSecret() : CHOSEN_SECRET;
        SecretProof sender = createProof(0, secret);

        Hello request = sender.createRequest(1, VERSIONS.withActive(clusterVersion));

        byte[] message =
                new Hello(request.target(), 0, request.processId(), true, "REQUEST", request.versions()).encodeFrame();
        assertEquals(
                expectsSecretAsKey, Credentials.computeCode(secret, message).equals(request.token()));
        Hello response = createProof(1, secret).answerRequest(request, VERSIONS.withActive(ClusterVersions.V2));
        assertTrue(sender.isValidResponse(response, request));
    }

    @Test
    void acceptsEverySecretDuringReplacement() {
        String newSecret = Credentials.generateSecret();
        SecretProof sender = createProof(0, newSecret, CHOSEN_SECRET);
        Hello request = sender.createRequest(1, VERSIONS);

        Hello response = createProof(1, CHOSEN_SECRET, newSecret).answerRequest(request, VERSIONS);

        assertTrue(sender.isValidResponse(response, request));
        assertNull(createProof(1, CHOSEN_SECRET).answerRequest(request, VERSIONS));
    }

    private SecretProof createProof(int nodeId, String... nodeSecrets) {
        Credentials credentials = config.credentials();
        return new SecretProof(new NodeConfig(
                config.version(),
                nodeId,
                config.dataDirectory(),
                config.applicationJar(),
                config.initialApplication(),
                null,
                config.settings(),
                new Credentials(credentials.applicationToken(), credentials.adminToken(), List.of(nodeSecrets), null),
                config.cluster(),
                null));
    }
}
