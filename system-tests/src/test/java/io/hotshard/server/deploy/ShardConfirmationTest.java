package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The only replica of one shard misses a change, while the directory serves. */
final class ShardConfirmationTest {
    private static final int NODE_COUNT = 5;
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(1);
    private static final CounterJar EXTENDED = CounterJar.BASE.addFunction("doNothing", "");

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private int shardId;
    private int replacingNodeId;
    private int otherNodeId;
    private int absentNodeId;
    private Path extendedJarFile;

    private void startCluster(int clusterVersion) throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"),
                NODE_COUNT,
                1,
                Transport.LOOPBACK,
                Map.of("controlPollIntervalMs", 200L, "repairDelayMs", 600_000L),
                CounterJar.BASE.buildJar(directory));
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            Path file = cluster.getNodeDirectory(nodeId).getConfigFile();
            Files.writeString(
                    file, Files.readString(file).replaceFirst("(?<=\"initialVersion\" : )[0-9]+", "" + clusterVersion));
        }
        cluster.startAllNodes();
        Deployer.fetchDeployment(cluster.admin);
        ClusterState state = cluster.admin.getClusterState();
        List<Integer> voterIds = state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds();
        List<ShardRecord> shards = state.getShards().stream()
                .filter(shard -> !shard.isDirectory())
                .sorted(Comparator.comparing(shard -> voterIds.containsAll(shard.getDataNodeIds())))
                .toList();
        shardId = shards.getFirst().shardId();
        absentNodeId = shards.getFirst().getDataNodeIds().getFirst();
        replacingNodeId = shards.get(1).getDataNodeIds().getFirst();
        otherNodeId = shards.get(2).getDataNodeIds().getFirst();
        extendedJarFile = EXTENDED.buildJar(directory);
    }

    @Test
    void failsDeployAndPauseThatShardHasNotLogged() throws IOException {
        startCluster(ClusterVersions.V3);
        byte[] jar = Files.readAllBytes(EXTENDED.buildJar(directory));
        cluster.stopNode(absentNodeId);

        assertNamesShard(() -> new Deployer(cluster.file, _ -> {}, SHARD_TIMEOUT).deployJar(jar, false));
        assertNamesShard(() -> new FunctionPauser(cluster.file, SHARD_TIMEOUT).pauseFunction("getCounter"));

        cluster.startAllNodes();
        assertEquals(2, new Deployer(cluster.file, _ -> {}, TestCluster.TIMEOUT).deployJar(jar, false));
        new FunctionPauser(cluster.file, TestCluster.TIMEOUT).pauseFunction("getCounter");
    }

    @Test
    void confirmsPauseOfNodeThatReturnsDuringWaitBeforeVersion3() throws Exception {
        startCluster(ClusterVersions.V3 - 1);
        cluster.stopNode(absentNodeId);
        FutureTask<List<Integer>> pause = new FutureTask<>(
                () -> new FunctionPauser(cluster.file, TestCluster.TIMEOUT).pauseFunction("getCounter"));
        Thread thread = Thread.ofPlatform().daemon().start(pause);
        cluster.waitForStatus(_ -> Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(ShardConfirmation.class.getName())));

        cluster.startAllNodes();

        assertFalse(pause.get().contains(absentNodeId));
    }

    @Test
    void resumesNothingWhileReleaseIsOnlyStaged() throws IOException {
        startCluster(ClusterVersions.V3);
        new FunctionPauser(cluster.file, TestCluster.TIMEOUT).pauseFunction("increment");
        Deployment deployment = Deployer.fetchDeployment(cluster.admin);
        // No node gets the history, so none can load the release.
        Release release = ApplicationHistory.EMPTY.createRelease(
                deployment.getNextVersion(),
                ApplicationCode.loadFile(extendedJarFile).describeApplication(_ -> {}),
                Release.Origin.COMMAND,
                _ -> {});
        long stateVersion =
                cluster.admin.submitCommand(DeploymentPolicy.createCommand(deployment.stageRelease(release)));
        cluster.admin.waitForState(state -> state.getVersion() >= stateVersion, TestCluster.TIMEOUT);

        assertThrows(
                IOException.class, () -> new FunctionPauser(cluster.file, SHARD_TIMEOUT).resumeFunction("increment"));

        assertEquals(Set.of("increment"), PausedFunctions.readNames(cluster.admin.getClusterState()));
    }

    @Test
    void keepsNodeWithReplacedJarUnreadyUntilAllShardsHaveLoggedIt() throws IOException {
        startCluster(ClusterVersions.V3);
        cluster.stopNode(absentNodeId);

        replaceJar(replacingNodeId);

        cluster.waitForStatus(_ -> probeReadiness(replacingNodeId).contains("DEPLOYING"));
        cluster.startAllNodes();
        cluster.waitForStatus(_ -> probeReadiness(replacingNodeId).contains("OK"));
    }

    @Test
    void keepsConfirmationOfReplacedJarPendingAcrossRestart() throws IOException {
        startCluster(ClusterVersions.V3);
        cluster.stopNode(absentNodeId);
        replaceJar(replacingNodeId);
        cluster.waitForStatus(_ -> probeReadiness(replacingNodeId).contains("DEPLOYING"));

        cluster.stopNode(replacingNodeId);
        cluster.startNode(replacingNodeId);

        assertEquals("DEPLOYING", waitForFinalReadiness(replacingNodeId));
        cluster.startAllNodes();
        cluster.waitForStatus(_ -> probeReadiness(replacingNodeId).contains("OK"));

        cluster.stopNode(absentNodeId);
        cluster.stopNode(replacingNodeId);
        cluster.startNode(replacingNodeId);
        assertEquals("OK", waitForFinalReadiness(replacingNodeId));
    }

    @Test
    void confirmsReplacedJarThatAnotherNodeHasDeployed() throws IOException {
        startCluster(ClusterVersions.V3);
        cluster.stopNode(absentNodeId);
        replaceJar(replacingNodeId);
        cluster.waitForStatus(_ -> probeReadiness(replacingNodeId).contains("DEPLOYING"));

        replaceJar(otherNodeId);

        assertEquals("DEPLOYING", waitForFinalReadiness(otherNodeId));
    }

    private void replaceJar(int nodeId) throws IOException {
        Path jarFile = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
        Files.copy(extendedJarFile, jarFile, StandardCopyOption.REPLACE_EXISTING);
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
    }

    /** Returns OK or DEPLOYING, whichever the node answers first. */
    private String waitForFinalReadiness(int nodeId) throws IOException {
        AtomicReference<String> readiness = new AtomicReference<>();
        cluster.waitForStatus(_ -> {
            readiness.set(probeReadiness(nodeId).replaceAll("[^A-Z_]", ""));
            return List.of("OK", "DEPLOYING").contains(readiness.get());
        });
        return readiness.get();
    }

    private String probeReadiness(int nodeId) {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        return assertDoesNotThrow(() -> http.sendGet(cluster.file.getNode(nodeId), "/health/ready"))
                .getText();
    }

    private void assertNamesShard(Executable command) {
        String message = assertThrows(IOException.class, command).getMessage();
        assertTrue(message.matches("shards \\[[^]]*\\b" + shardId + "\\b.* have not confirmed .*"), message);
    }
}
