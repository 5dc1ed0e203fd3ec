package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes make their first start at once, so each loads its application before the other serves HTTP. */
final class IncompatibleFirstStartTest {
    @TempDir
    private Path directory;

    @Test
    void activatesAtMostOneOfTwoIncompatibleJars() throws IOException {
        Path firstJar = CounterJar.BASE.appendField("long", "price", "0").buildJar(directory);
        Path secondJar = CounterJar.BASE.appendField("String", "owner", "\"\"").buildJar(directory);
        try (TestCluster cluster =
                        new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), firstJar);
                ApplicationHost firstHost = startHost(cluster, 0, firstJar);
                ApplicationHost secondHost = startHost(cluster, 1, secondJar)) {
            assertFalse(
                    canExecuteCalls(firstHost) && canExecuteCalls(secondHost),
                    "two nodes can execute calls with different types for one field of a row");
        }
    }

    @Test
    void checksReplacedJarAlsoAtSecondStart() throws IOException {
        Path firstJar = CounterJar.BASE.appendField("long", "price", "0").buildJar(directory);
        Path secondJar = CounterJar.BASE.appendField("String", "owner", "\"\"").buildJar(directory);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), firstJar)) {
            startHost(cluster, 1, secondJar).close();

            try (ApplicationHost host = startHost(cluster, 1, secondJar)) {
                assertFalse(canExecuteCalls(host), "the node trusts a jar that no other node has seen");
            }
            try (ApplicationHost host = startHost(cluster, 1, firstJar)) {
                assertTrue(canExecuteCalls(host), "the node distrusts the jar of init");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsWithEqualReplacementOnAllNodes(boolean isSecondStart) throws IOException {
        Path initialJar = CounterJar.BASE.buildJar(directory);
        Path replacementJar = CounterJar.BASE.addFunction("added", "").buildJar(directory);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), initialJar)) {
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                Path nodeJar = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
                Files.copy(replacementJar, nodeJar, StandardCopyOption.REPLACE_EXISTING);
                if (isSecondStart) {
                    startHost(cluster, nodeId, nodeJar).close();
                }
            }

            cluster.startAllNodes();

            String response = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                    .sendPost(
                            cluster.file.getNode(0),
                            "/v1/functions/added",
                            Map.of("Idempotency-Key", RequestId.generate().toString()),
                            "{\"id\": 1}")
                    .getText();
            assertTrue(response.contains("\"OK\""), response);
        }
    }

    private static ApplicationHost startHost(TestCluster cluster, int nodeId, Path jarFile) throws IOException {
        NodeConfig config = cluster.getNodeDirectory(nodeId).readConfig();
        return new ApplicationHost(
                ApplicationCode.loadFile(jarFile),
                cluster.getNodeDirectory(nodeId).path().resolve("data/application"),
                config.createClusterFile(null),
                config,
                true);
    }

    /** An unchecked application has a negative version. */
    private static boolean canExecuteCalls(ApplicationHost host) {
        return host.getEngineCatalog().getVersion() >= 0;
    }
}
