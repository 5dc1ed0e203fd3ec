package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.cluster.recovery.RecoveryStep.Action;
import io.hotshard.replication.Terms;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.NodeStatus;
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
                cluster.admin.runRecoveryStep(new RecoveryStep(1, 0, Action.FORCE_VERIFICATION, List.of()));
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
            cluster.admin.runRecoveryStep(new RecoveryStep(0, 0, Action.FORCE_VERIFICATION, List.of()));
            assertEquals(ReplicaState.FOLLOWER, getReplicaState(cluster, 0));

            cluster.admin.runRecoveryStep(new RecoveryStep(0, 0, Action.CANCEL_FORCED_VERIFICATION, List.of()));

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
    void countsRunningRemovedNodeAndNamesStoppedOne() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            startNodes(cluster, 0, 1);
            ClusterSurvey survey = cluster.admin.surveyCluster();

            String risk = new ForcedElection(
                            survey.status().shards().getFirst(),
                            new ClusterSurvey(survey.status(), survey.reportsByNodeId(), List.of(1, 2)))
                    .describeRisk();

            assertTrue(risk.contains("trusts the replicas on nodes [0, 1]"), risk);
            assertTrue(risk.contains("unreachable nodes [2]"), risk);
            assertTrue(risk.contains("Nodes [1] are removed"), risk);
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

            NodeSummary olderNode = new NodeSummary(
                    2, "", "", false, false, false, false, null, null, "runs an older release", false, List.of());
            ClusterStatus mixedStatus = new ClusterStatus(
                    status.verdict(),
                    Stream.concat(status.nodes().stream().limit(2), Stream.of(olderNode))
                            .toList(),
                    status.zones(),
                    status.shards(),
                    status.directory(),
                    List.of(),
                    List.of(),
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

    /** Node 2 is a voter of every shard, and node 3 only a witness. */
    @Test
    void resumesAllShardsWithTheCommandThatStatusPrints() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            runCommand(0, "add-node", "--reserved", "--host", "localhost:" + LoopbackPorts.findFreeBasePort(1));
            cluster.startNode(3);
            cluster.admin.waitForSurvey(
                    survey -> survey.reportsByNodeId().size() == 4
                            && survey.reportsByNodeId().values().stream()
                                            .map(NodeStatus::directoryVersion)
                                            .distinct()
                                            .count()
                                    == 1,
                    TestCluster.TIMEOUT);
            cluster.close();
            startNodes(cluster, 0, 1, 2);
            cluster.waitForStatus(status -> status.shards().stream()
                    .allMatch(shard -> String.valueOf(shard.problem()).contains("needs an answer from nodes [3]")));
            cluster.close();
            startNodes(cluster, 0, 1);
            String report = runCommand(1, "status", "--check");
            assertTrue(report.contains("run 'hotshard recover --destroyed-nodes 2,3'"), report);
            assertTrue(runCommand(1, "recover", "--destroyed-nodes", "1,2").contains("node 1 is running"));
            assertTrue(runCommand(1, "recover", "--destroyed-nodes", "2,4").contains("node 4 is not one of"));

            String output = runCommand(0, "recover", "--destroyed-nodes", "2,3");

            assertTrue(output.contains("remove-node --node 3"), output);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
            cluster.startNode(2);
            for (ShardSummary shard :
                    cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT).listAllShards()) {
                assertEquals(0, Terms.getRecoveryEpoch(shard.term()));
            }
        }
    }

    @Test
    void resumesWithoutEmptiedNodeOnlyIfAllOthersAreIntact() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.deleteData(0);
            startNodes(cluster, 0, 1);
            String output = runCommand(1, "recover", "--destroyed-nodes", "0,2");
            assertTrue(output.contains("have no majority of intact replicas"), output);

            startNodes(cluster, 2);
            runCommand(0, "recover", "--destroyed-nodes", "0");

            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    /** The deposits follow within the interval of the periodic writes, so only the stop stores their position. */
    @Test
    void detectsLossOfLastCommitsBeforeOrderlyStop() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            cluster.close();
            cluster.backUpShard(0);
            Path positionsFile = cluster.getNodeDirectory(0).path().resolve("data/agent/shard-positions");
            Files.deleteIfExists(positionsFile);
            cluster.startAllNodes();
            cluster.waitForStatus(_ -> Files.exists(positionsFile));
            Files.delete(positionsFile);
            cluster.fundWallets();
            cluster.getServer(0).drainNode();
            cluster.close();

            cluster.restoreShard(0);
            cluster.startNode(0);

            cluster.waitForStatus(status -> status.hasHistoryConflict(0));
        }
    }

    @Test
    void warnsOfAbandonedLogUntilItIsDeleted() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            Path file =
                    Files.createFile(cluster.getNodeDirectory(1).path().resolve("data/shard-2/abandoned-log-1-7-9"));

            ClusterStatus warning =
                    cluster.waitForStatus(status -> status.verdict().health() == Health.WARNING);

            String problem = warning.shards().get(2).problem();
            assertTrue(problem.matches("node 1 has kept possibly committed .*abandoned-log-1-7-9.*"), problem);
            Files.delete(file);
            cluster.waitForStatus(status -> status.verdict().health() == Health.HEALTHY);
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
