package io.hotshard.testkit;

import static io.hotshard.testkit.ReturningProcessScenarioTest.SHARD_OPTIONS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Terms;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForcedRecoveryTest {
    /** Node 0 looks intact, and would form a majority with the lagging nodes 1 and 2. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void keepsCommitThatOnlyOneOfFiveVotersStillHolds(long seed) {
        ClusterOptions options = new ClusterOptions(5, 1, 5, 1, 0.2, 0.2, SHARD_OPTIONS);
        try (SimulatedCluster cluster = new SimulatedCluster(seed, new CounterApplication(), options)) {
            SplitBrainProbe probe = new SplitBrainProbe(cluster);
            probe.checkConvergence();
            List<SimulatedNode> nodes = cluster.getNodes();
            DiskImage backup = nodes.get(0).copyDisk();
            cluster.getNetwork().createPartition(nodes.subList(1, 3), List.of());
            probe.assertServing(nodes);

            nodes.forEach(node -> node.crashProcess(true));
            cluster.getNetwork().healPartitions();
            nodes.get(0).restoreDisk(backup);
            nodes.get(3).restoreDisk(DiskImage.EMPTY);
            nodes.forEach(SimulatedNode::startProcess);
            cluster.runFor(2_000);
            cluster.getShard(SplitBrainProbe.SHARD_ID).forceRecovery();
            cluster.runFor(2_000);
            probe.checkConvergence();
        }
    }

    @Test
    void startsLaterEpochAfterEarlierRecoveryWasLost() {
        ClusterOptions options = new ClusterOptions(3, 1, 3, 1, 0.2, 0.2, SHARD_OPTIONS);
        try (SimulatedCluster cluster = new SimulatedCluster(1, new CounterApplication(), options)) {
            new SplitBrainProbe(cluster).checkConvergence();
            DiskImage backup = cluster.getNodes().getFirst().copyDisk();

            long lostEpoch = recoverFromBackup(cluster, backup);
            long epoch = recoverFromBackup(cluster, backup);

            assertTrue(0 < lostEpoch && lostEpoch < epoch, "lostEpoch=" + lostEpoch + ", epoch=" + epoch);
        }
    }

    /** Restores backup on node 0, empties the other nodes, recovers the shard, and returns its recovery epoch. */
    private static long recoverFromBackup(SimulatedCluster cluster, DiskImage backup) {
        for (SimulatedNode node : cluster.getNodes()) {
            node.crashProcess(true);
            node.restoreDisk(node.getNodeId() == 0 ? backup : DiskImage.EMPTY);
        }
        // A frame that is still in the network would tell the restored replicas the lost term.
        cluster.runFor(2_000);
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        cluster.runFor(2_000);
        SimulatedShard shard = cluster.getShard(SplitBrainProbe.SHARD_ID);
        shard.forceRecovery();
        cluster.runFor(2_000);
        new SplitBrainProbe(cluster).assertServing(cluster.getNodes());
        return Terms.getRecoveryEpoch(
                shard.getHosts().getFirst().findStatus().replica().term());
    }
}
