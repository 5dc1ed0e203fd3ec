package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recover command on shards without a leader. */
final class ForcedElectionTest {
    @TempDir
    private Path directory;

    @Test
    void recoversCopyWhoseVotersHaveBeenReplaced() throws IOException {
        Map<String, Long> settings = Map.of("controlPollIntervalMs", 200L, "balanceDelayMs", 3_600_000L);
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, settings).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.backUpShard(0);
            cluster.startAllNodes();
            for (int nodeId = 1; nodeId <= 2; nodeId++) {
                runCommand(0, "add-node", "--host", "localhost:" + LoopbackPorts.findFreeBasePort(1));
                cluster.startNode(nodeId + 2);
                runCommand(0, "remove-node", "--node", String.valueOf(nodeId), "--timeout", "60");
                cluster.stopNode(nodeId);
            }
            cluster.waitForStatus(
                    status -> status.healthy() && status.operations().isEmpty());
            List<Integer> nodeIds = List.of(0, 3, 4);
            cluster.close();
            for (int nodeId : nodeIds) {
                Path nodePath = cluster.getNodeDirectory(nodeId).path();
                Files.move(nodePath.resolve("data/shard-0"), nodePath.resolve("lost"));
                if (nodeId == 0) {
                    Files.move(nodePath.resolve("backup-0"), nodePath.resolve("data/shard-0"));
                }
                cluster.startNode(nodeId);
            }
            cluster.waitForStatus(status -> status.directory().leaderNodeId() != null
                    && status.shards()
                            .get(0)
                            .selectNodeIds(ReplicaSummary::hasOpenState)
                            .containsAll(nodeIds));

            runCommand(0, "recover", "--shard", "0", "--accept-data-loss");

            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    @Test
    void passesLostEpochThatIsAheadOfTheClocksAndNamesTheLoss() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.backUpShard(1);
            startNodes(cluster, 0);
            // Each order adds an epoch, as one second of clock error would.
            for (int count = 0; count < 1000; count++) {
                cluster.admin.forceVerification(0, 1);
            }
            cluster.startAllNodes().fundWallets();
            cluster.close();
            cluster.restoreShard(1);
            startNodes(cluster, 0, 1);

            String output = runCommand(0, "recover", "--accept-data-loss");

            assertTrue(output.contains("Shard 1 serves again.\n  Its lost transactions with IDs "), output);
            assertEquals(List.of(), cluster.admin.getClusterStatus().historyConflicts());
        }
    }

    @Test
    void saysThatLossesAreUnknownWhileOtherShardsHaveNoLeader() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.deleteData(0);
            startNodes(cluster, 0, 1);

            String output = runCommand(0, "recover", "--shard", "1", "--accept-data-loss");

            assertTrue(output.contains("THIS LIST IS INCOMPLETE"), output);
        }
    }

    @Test
    void cancelsForcedVerificationOfInterruptedRecovery() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.deleteData(0);
            startNodes(cluster, 0, 1);
            cluster.admin.forceVerification(0, 0);
            assertEquals(ReplicaState.FOLLOWER, getReplicaState(cluster, 0));

            cluster.admin.cancelForcedVerification(0, 0);

            assertEquals(ReplicaState.REJOINING, getReplicaState(cluster, 0));
        }
    }

    @Test
    void namesStoppedNodeIfNoRunningReplicaHasData() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            cluster.deleteData(0);
            cluster.deleteData(1);
            startNodes(cluster, 0, 1);

            String output = runCommand(1, "recover", "--accept-data-loss");

            assertTrue(output.contains("has usable data; start nodes [2]"), output);
        }
    }

    @Test
    void refusesShardWithReplicaOnOlderRelease() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.close();
            startNodes(cluster, 0, 1);
            ClusterSurvey survey = cluster.admin.surveyCluster();
            ClusterStatus status = survey.status();
            new ForcedElection(status.shards().getFirst(), survey).checkObstacles();

            NodeSummary olderNode =
                    new NodeSummary(2, "", "", false, false, false, null, "runs an older release", false, List.of());
            ClusterStatus mixedStatus = new ClusterStatus(
                    status.verdict(),
                    Stream.concat(status.nodes().stream().limit(2), Stream.of(olderNode))
                            .toList(),
                    status.shards(),
                    status.directory(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of());
            ForcedElection election = new ForcedElection(
                    status.shards().getFirst(), new ClusterSurvey(mixedStatus, survey.reportsByNodeId()));

            String message = assertThrows(ConfigurationException.class, election::checkObstacles)
                    .getMessage();
            assertTrue(message.contains("on node 2 runs an older release"), message);
        }
    }

    /** Returns once all replicas of these nodes are open. */
    private static void startNodes(TestCluster cluster, Integer... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            cluster.startNode(nodeId);
        }
        cluster.waitForStatus(status -> status.listAllShards().stream()
                .allMatch(shard ->
                        shard.selectNodeIds(ReplicaSummary::hasOpenState).containsAll(List.of(nodeIds))));
    }

    private static ReplicaState getReplicaState(TestCluster cluster, int nodeId) {
        return cluster.admin.getClusterStatus().shards().getFirst().replicas().stream()
                .filter(replica -> replica.nodeId() == nodeId)
                .findFirst()
                .orElseThrow()
                .state();
    }

    /** Returns the output and the error output. */
    private String runCommand(int expectedExitCode, String... words) {
        String[] arguments = Stream.concat(
                        Stream.of(words),
                        Stream.of("--cluster", directory.resolve("cluster.json").toString()))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertEquals(expectedExitCode, exitCode, output::toString);
        return output.toString();
    }
}
