package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.PartitionKind;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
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
    void activatesAtMostOneOfTwoIncompatibleJarsWithConfigOfEarlierRelease() throws IOException {
        Path firstJar = CounterJar.BASE.appendField("long", "price", "0").buildJar(directory);
        Path secondJar = CounterJar.BASE.appendField("String", "owner", "\"\"").buildJar(directory);
        try (TestCluster cluster = createClusterOfEarlierRelease(firstJar);
                ApplicationHost firstHost = startHost(cluster, 0, firstJar);
                ApplicationHost secondHost = startHost(cluster, 1, secondJar)) {
            assertFalse(
                    canExecuteCalls(firstHost) && canExecuteCalls(secondHost),
                    "two nodes can execute calls with different types for one field of a row");
        }
    }

    @Test
    void startsWithEqualJarsAndConfigOfEarlierRelease() throws IOException {
        Path jarFile = CounterJar.BASE.addFunction("added", "").buildJar(directory);
        try (TestCluster cluster = createClusterOfEarlierRelease(jarFile)) {
            cluster.startAllNodes();

            String response = postAddedCall(cluster, 0, 1);
            assertTrue(response.contains("\"OK\""), response);
        }
    }

    /** Each shard has one replica, because a new shard serves only once all its replicas have started. */
    @Test
    void executesNoIncompatibleJarOfMajorityWhileAnotherNodeIsDown() throws IOException {
        CounterJar baseJar = CounterJar.BASE.addFunction("added", "");
        Path firstJar = baseJar.appendField("long", "price", "0").buildJar(directory);
        Path secondJar = baseJar.appendField("String", "owner", "\"\"").buildJar(directory);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 3, 1, Transport.LOOPBACK, Map.of(), firstJar)) {
            cluster.startNode(0);
            if (!waitForAddedResult(cluster, 0, findCounterId(hash -> hash < Long.MIN_VALUE / 2))) {
                throw new IllegalStateException("nodeId=0 has executed no call with firstJar");
            }
            cluster.stopNode(0);
            for (int nodeId = 1; nodeId < 3; nodeId++) {
                Path nodeJar = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
                Files.copy(secondJar, nodeJar, StandardCopyOption.REPLACE_EXISTING);
                cluster.startNode(nodeId);
            }

            assertFalse(
                    waitForAddedResult(cluster, 2, findCounterId(hash -> hash > Long.MAX_VALUE / 2)),
                    "two nodes have executed calls with different types for one field of a row");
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

    /** No node.json has initialApplication. */
    private TestCluster createClusterOfEarlierRelease(Path jarFile) throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), jarFile);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Path configFile = cluster.getNodeDirectory(nodeId).getConfigFile();
            Files.writeString(
                    configFile, Files.readString(configFile).replaceFirst("\"initialApplication\"[^,]*,", ""));
            assertNull(cluster.getNodeDirectory(nodeId).readConfig().initialApplication());
        }
        return cluster;
    }

    private static long findCounterId(LongPredicate hashCondition) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> hashCondition.test(PartitionKind.define("counter").hashPartition(id)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns false if no call of the function "added" succeeds within TestCluster.TIMEOUT. */
    private static boolean waitForAddedResult(TestCluster cluster, int nodeId, long counterId) throws IOException {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (!postAddedCall(cluster, nodeId, counterId).contains("\"OK\"")) {
            if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        return true;
    }

    private static String postAddedCall(TestCluster cluster, int nodeId, long counterId) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(nodeId),
                        "/v1/functions/added",
                        Map.of("Idempotency-Key", RequestId.generate().toString()),
                        "{\"id\": " + counterId + "}")
                .getText();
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
