package io.hotshard.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus.IsolationSummary;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.LegacyBoundProbe;
import io.hotshard.server.upgrade.ReleasedCluster.Call;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this build on clusters that the releases wrote, and restores their backups.
 *
 * <ul>
 *   <li>ticketing and deployed have checkpoints, log tails, spilled results, lent rows, an outbox row, pending scheduled
 *       calls and an isolated partition. deployed also has a failed scheduled call.
 *   <li>versions has results of three deployed jars, which differ in homes, constructors and functions.
 *   <li>replaced-jar has results of two configured jars, and never had a deploy. In partly-replaced-jar, one node still
 *       has the first jar.
 *   <li>multi-release runs the base classes of a deployed multi-release jar.
 *   <li>version-1 is like ticketing, at cluster version 1. The others of bff32d59 have version 2.
 *   <li>recovered has a shard that lost transactions and was resumed by recover.
 * </ul>
 */
class ReleasedDataTest {
    private static final int CONNECTION_COUNT = 12;

    private final AtomicInteger callCount = new AtomicInteger();
    private TestCluster cluster;
    private NodeHttpClient http;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b3c411d/ticketing",
                "b3c411d/deployed",
                "a1e7bf5d/ticketing",
                "a1e7bf5d/deployed",
                "b781a51f/ticketing",
                "b781a51f/deployed",
                "b781a51f/versions",
                "b781a51f/replaced-jar",
                "b781a51f/partly-replaced-jar",
                "b781a51f/multi-release",
                "b781a51f/recovered",
                "bff32d59/ticketing",
                "bff32d59/deployed",
                "bff32d59/version-1",
                "bff32d59/recovered"
            })
    void continuesFromReleasedData(String archiveName, @TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive(archiveName, directory);
        cluster = new TestCluster(directory);
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        try {
            cluster.startAllNodes();
            waitUntilEqual(List.of(), this::readOpenLoanMetrics);
            for (Call read : released.scheduledReads()) {
                waitUntilEqual(read.response(), () -> sendCall(read));
            }
            assertPlacement(released);
            assertCancellationsReturnResults(released.retries());
            assertTransfersPayOnce(released.retries());
            assertResponses(released.retries());
            assertJavaResults(released.javaRetries(), directory);
            assertResponses(released.reads());
            List<Call> writes = executeWrites(released.writes());
            assertResponses(released.readsAfterWrites());
            CommandRunner.runCommand(0, directory.resolve("cluster.json"), "upgrade", "finalize");

            cluster.close();
            cluster.startAllNodes();
            assertPlacement(released);
            assertResponses(released.retries());
            assertJavaResults(released.javaRetries(), directory);
            assertResponses(writes);
            assertResponses(released.readsAfterWrites());
            waitUntilEqual(List.of(), this::readOpenLoanMetrics);
        } finally {
            cluster.close();
        }
    }

    @Test
    void namesNodeThatUpgradeOfFirstReleaseNeeds(@TempDir Path directory) throws Exception {
        ReleasedCluster.unpackArchive("b3c411d/ticketing", directory);
        try (TestCluster upgraded = new TestCluster(directory)) {
            for (int nodeId = 1; nodeId < upgraded.file.nodes().size(); nodeId++) {
                upgraded.startNode(nodeId);
            }
            String advice = upgraded.waitForStatus(status -> !status.shards().isEmpty())
                    .verdict()
                    .findUpgradeAdvice()
                    .orElse("");
            assertTrue(advice.contains("nodes [0]") && advice.contains("remove-node"), advice);

            upgraded.startAllNodes();
            upgraded.waitForStatus(status -> status.healthy());
            upgraded.stopNode(0);
            assertEquals(
                    Optional.empty(),
                    upgraded.admin.surveyCluster().status().verdict().findUpgradeAdvice());
        }
    }

    @Test
    void runsVersionedClassesOfStoredJarOnlyAfterDeploy(@TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("b781a51f/multi-release", directory);
        cluster = new TestCluster(directory);
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        Call getClassVersion = released.reads().getFirst();
        try {
            cluster.startAllNodes();
            waitUntilEqual(
                    8, () -> sendCall(getClassVersion).path("javaRelease").asInt());
            CommandRunner.runCommand(
                    0,
                    "deploy",
                    "--cluster=" + directory.resolve("cluster.json"),
                    directory.resolve("multi-release.jar").toString());
            assertEquals(21, sendCall(getClassVersion).path("javaRelease").asInt());

            cluster.close();
            cluster.startAllNodes();
            assertEquals(21, sendCall(getClassVersion).path("javaRelease").asInt());
            assertResponses(released.retries());
        } finally {
            cluster.close();
        }
    }

    @Test
    void runsVersionedClassesOfReplacedJar(@TempDir Path directory, @TempDir Path jarDirectory) throws Exception {
        Call getClassVersion = ReleasedCluster.unpackArchive("b781a51f/multi-release", jarDirectory)
                .reads()
                .getFirst();
        ReleasedCluster.unpackArchive("b781a51f/replaced-jar", directory);
        Path jarFile = directory.resolve("node-0/application.jar");
        byte[] originalJar = Files.readAllBytes(jarFile);
        try (var source = FileSystems.newFileSystem(jarDirectory.resolve("multi-release.jar"));
                var target = FileSystems.newFileSystem(jarFile)) {
            Path entry = target.getPath("META-INF/versions/21/Accounts$Versioned.class");
            Files.createDirectories(entry.getParent());
            Files.copy(source.getPath(entry.toString()), entry);
            Files.writeString(target.getPath(JarFile.MANIFEST_NAME), "Multi-Release: true\n");
        }
        cluster = new TestCluster(directory);
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        try {
            cluster.startAllNodes();
            waitUntilEqual(
                    21, () -> sendCall(getClassVersion).path("javaRelease").asInt());

            // The emptied node must identify its jar as the running one, or it would ignore the rollback.
            cluster.stopNode(0);
            cluster.deleteData(0);
            cluster.startAllNodes();
            cluster.stopNode(0);
            Files.write(jarFile, originalJar);
            cluster.startAllNodes();
            waitUntilEqual(
                    8, () -> sendCall(getClassVersion).path("javaRelease").asInt());
        } finally {
            cluster.close();
        }
    }

    /** That release deleted the marker, so a rollout that copies the configuration again leaves an unused one. */
    @Test
    void paysOnceAfterUpgradeWithRedeployedMarkers(@TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive("b3c411d/ticketing", directory);
        cluster = new TestCluster(directory);
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        for (var node : cluster.file.nodes()) {
            Files.writeString(cluster.getNodeDirectory(node.id()).getFirstStartMarker(), "");
        }
        try {
            cluster.startAllNodes();
            waitUntilEqual(List.of(), this::readOpenLoanMetrics);
            for (Call read : released.scheduledReads()) {
                waitUntilEqual(read.response(), () -> sendCall(read));
            }
            assertTransfersPayOnce(released.retries());
        } finally {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a1e7bf5d/ticketing",
                "a1e7bf5d/deployed",
                "b781a51f/ticketing",
                "b781a51f/deployed",
                "b781a51f/versions",
                "b781a51f/replaced-jar",
                "b781a51f/partly-replaced-jar",
                "b781a51f/multi-release",
                "b781a51f/recovered",
                "bff32d59/ticketing",
                "bff32d59/deployed",
                "bff32d59/version-1",
                "bff32d59/recovered"
            })
    void restoresReleasedBackup(String archiveName, @TempDir Path directory) throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive(archiveName, directory);
        Path target = directory.resolve("target");
        cluster = new TestCluster(target, 2, Transport.LOOPBACK, Map.of("resultRetentionMs", 1L << 40));
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        try {
            cluster.startAllNodes();
            CommandRunner.runCommand(
                    0,
                    "restore",
                    "--cluster=" + target.resolve("cluster.json"),
                    "--directory=" + directory.resolve("backup"));
            for (Call read : released.scheduledReads()) {
                waitUntilEqual(read.response(), () -> sendCall(read));
            }
            assertTransfersPayOnce(released.retries());
            assertResponses(released.retries());
            assertJavaResults(released.javaRetries(), directory);
            assertResponses(released.reads());
            executeWrites(released.writes());
            assertResponses(released.readsAfterWrites());
        } finally {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1e7bf5d/ticketing", "b781a51f/versions"})
    void restoresLegacyResultsAndTheirBoundFromBackupOfUpgradedCluster(String archiveName, @TempDir Path directory)
            throws Exception {
        ReleasedCluster released = ReleasedCluster.unpackArchive(archiveName, directory);
        String backupOption = "--directory=" + directory.resolve("upgraded-backup");
        List<LegacyVersion> expectedVersions;
        try (TestCluster upgraded = new TestCluster(directory)) {
            upgraded.startAllNodes();
            expectedVersions = LegacyBoundProbe.waitForClosedVersions(upgraded);
            CommandRunner.runCommand(0, "backup", "--cluster=" + directory.resolve("cluster.json"), backupOption);
        }
        Path target = directory.resolve("target");
        cluster = new TestCluster(target, 2, Transport.LOOPBACK, Map.of("resultRetentionMs", 1L << 40));
        http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        try {
            cluster.startAllNodes();
            CommandRunner.runCommand(0, "restore", "--cluster=" + target.resolve("cluster.json"), backupOption);

            assertEquals(expectedVersions, LegacyBoundProbe.waitForClosedVersions(cluster));
            for (Call read : released.scheduledReads()) {
                waitUntilEqual(read.response(), () -> sendCall(read));
            }
            assertTransfersPayOnce(released.retries());
            assertResponses(released.retries());
            assertJavaResults(released.javaRetries(), directory);
            assertResponses(released.reads());
        } finally {
            cluster.close();
        }
    }

    /**
     * The release stored a transfer's result at the wallet that its home named. These transfers form a ring, so only the
     * balance directly after a retry shows a second payment.
     */
    private void assertTransfersPayOnce(List<Call> calls) throws IOException {
        for (Call call : calls) {
            if (call.arguments().has("home")) {
                JsonNode sender = ReleasedCluster.MAPPER
                        .createObjectNode()
                        .set("fanId", call.arguments().get("fromFanId"));
                Call read = new Call("getWallet", null, sender, null);
                JsonNode expectedWallet = sendCall(read);
                assertEquals(call.response(), sendCall(call));
                ObjectNode arguments = call.arguments().deepCopy();
                arguments.put("home", arguments.get("home").asText().equals("SENDER") ? "RECIPIENT" : "SENDER");
                Call changedCall = new Call(call.function(), call.requestId(), arguments, null);
                assertEquals(call.response(), sendCall(changedCall));
                arguments.remove("home");
                assertEquals(call.response(), sendCall(changedCall));
                arguments.put("amountCents", arguments.get("amountCents").asLong() + 1);
                JsonNode response = sendCall(changedCall);
                assertEquals("REQUEST_ID_CONFLICT", response.path("error").asText(), response::toString);
                assertEquals(expectedWallet, sendCall(read), call::toString);
            }
        }
    }

    private void assertCancellationsReturnResults(List<Call> calls) throws Exception {
        assertResponses(calls.stream()
                .map(call -> new Call(
                        call.function() + "/cancel",
                        call.requestId(),
                        call.arguments(),
                        call.response().has("error")
                                ? call.response()
                                : ReleasedCluster.MAPPER
                                        .createObjectNode()
                                        .put("cancelled", false)
                                        .set("result", call.response())))
                .toList());
    }

    private void assertPlacement(ReleasedCluster released) throws IOException {
        for (Map.Entry<String, Integer> entry : released.shardIds().entrySet()) {
            assertEquals(
                    entry.getValue(),
                    cluster.admin.locatePartition(entry.getKey()).shardId(),
                    entry.getKey());
        }
        assertEquals(
                Stream.ofNullable(released.isolatedPartition()).toList(),
                cluster.admin.getClusterStatus().isolations().stream()
                        .map(IsolationSummary::partition)
                        .toList());
    }

    private void assertResponses(List<Call> calls) throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
            List<Future<JsonNode>> responses = calls.stream()
                    .map(call -> executor.submit(() -> sendCall(call)))
                    .toList();
            try {
                for (int index = 0; index < calls.size(); index++) {
                    assertEquals(
                            calls.get(index).response(), responses.get(index).get(), calls.get(index)::toString);
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private void assertJavaResults(List<JavaCall> calls, Path directory) throws Exception {
        try (HotshardClient client = cluster.connectClient()) {
            for (JavaCall call : calls) {
                assertEquals(
                        call.result(),
                        assertDoesNotThrow(() -> call.sendRetry(client, directory), call::toString),
                        call::toString);
            }
        }
    }

    /** Returns the calls with their request IDs and their whole responses. */
    private List<Call> executeWrites(List<Call> writes) throws IOException {
        List<Call> executedCalls = new ArrayList<>();
        for (Call write : writes) {
            String requestId = RequestId.generate().toString();
            JsonNode response = sendCall(new Call(write.function(), requestId, write.arguments(), null));
            write.response().forEachEntry((field, value) -> assertEquals(value, response.get(field), write::toString));
            executedCalls.add(new Call(write.function(), requestId, write.arguments(), response));
        }
        return executedCalls;
    }

    /** Uses the nodes in turn. */
    private JsonNode sendCall(Call call) throws IOException {
        ClusterFile.Node node = cluster.file.getNode(
                callCount.getAndIncrement() % cluster.file.nodes().size());
        Map<String, String> headers = call.requestId() == null ? Map.of() : Map.of("Idempotency-Key", call.requestId());
        String path = "/v1/functions/" + call.function();
        return ReleasedCluster.MAPPER.readTree(
                http.sendPost(node, path, headers, call.arguments().toString()).body());
    }

    private List<String> readOpenLoanMetrics() throws IOException {
        List<String> samples = new ArrayList<>();
        for (ClusterFile.Node node : cluster.file.nodes()) {
            http.sendGet(node, "/metrics")
                    .requireOk()
                    .getText()
                    .lines()
                    .filter(line -> line.matches("hotshard_(lent_rows|borrowed_rows|unacknowledged_returns)\\{.*"))
                    .forEach(samples::add);
        }
        assertFalse(samples.isEmpty(), "the nodes report no loan metrics");
        return samples.stream().filter(sample -> !sample.endsWith(" 0.0")).toList();
    }

    private static <T> void waitUntilEqual(T expected, Callable<T> probe) throws Exception {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        T actual = probe.call();
        while (!expected.equals(actual) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(20);
            actual = probe.call();
        }
        assertEquals(expected, actual);
    }
}
