package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.history.WitnessStatus;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.DataLossCluster.Backup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A majority of a shard's replicas loses an acknowledged commit. Each pair of tests differs only in nodeCount or delayMs,
 * and so shows one limit of the detection. The reads come from a client that has not seen the commit.
 */
final class UndetectedLossTest {
    private static final int SHARD_ID = 0;
    private static final long PARTITION_ID = 1;

    /** Exceeds an election, the timeout for a witness's reply, and the interval of its file's writes. */
    private static final int SETTLING_MS = 5_000;

    /** Exceeds the burst of reports that a leader sends to its witnesses without a delay. */
    private static final int INCREMENT_COUNT = 20;

    @Test
    void servesNoEmptyStateIfMarkersCreateShardAgainInLargerCluster() {
        assertEquals(0, countMissingIncrementsAfterFormat(7));
    }

    @Test
    void servesEmptyStateIfMarkersCreateAllNodesAgain() {
        assertEquals(1, countMissingIncrementsAfterFormat(3));
    }

    @Test
    void servesNoOldStateIfBusyShardLosesReportedCommit() {
        assertEquals(0, countMissingIncrementsAfterRestore(7, 300));
    }

    @Test
    void servesOldStateIfBusyShardLosesUnreportedCommit() {
        assertEquals(1, countMissingIncrementsAfterRestore(7, 0));
    }

    @Test
    void servesOldStateIfAllWitnessesAreRestored() {
        assertEquals(1, countMissingIncrementsAfterRestore(3, SETTLING_MS));
    }

    @Test
    void reportsReturningFollowerThatRecordedLostCommit() {
        assertFalse(
                getStatusOfReturningFollower(100).replica().conflictingNodeIds().isEmpty());
    }

    @Test
    void reportsReturningFollowerThatStoppedRightAfterLostCommit() {
        ShardStatus status = getStatusOfReturningFollower(0);

        assertEquals(1, status.abandonedLogFiles().size(), status::toString);
        assertTrue(status.replica().verified());
    }

    private static long countMissingIncrementsAfterFormat(int nodeCount) {
        try (RestorableCluster test = new RestorableCluster(1, nodeCount, 0, 1, false)) {
            long acknowledgedCount = test.incrementCounter(PARTITION_ID, PARTITION_ID);
            test.cluster.runFor(SETTLING_MS);
            List<SimulatedNode> nodes = listShardNodes(test);
            nodes.forEach(node -> node.crashProcess(true));
            nodes.forEach(SimulatedNode::formatAsInitialVoter);
            nodes.forEach(SimulatedNode::startProcess);
            return countMissingIncrements(test, acknowledgedCount);
        }
    }

    /** Restores the shard's nodes delayMs after the only commit that their copies lack. */
    private static long countMissingIncrementsAfterRestore(int nodeCount, int delayMs) {
        try (RestorableCluster test = new RestorableCluster(1, nodeCount, 0, 1, false)) {
            for (int index = 0; index < INCREMENT_COUNT; index++) {
                test.incrementCounter(PARTITION_ID, PARTITION_ID);
            }
            List<DiskImage> copies = test.copyDisks();
            long acknowledgedCount = test.incrementCounter(PARTITION_ID, PARTITION_ID);
            test.cluster.runFor(delayMs);
            listShardNodes(test).forEach(node -> test.restoreNode(node.getNodeId(), copies.get(node.getNodeId())));
            return countMissingIncrements(test, acknowledgedCount);
        }
    }

    private static List<SimulatedNode> listShardNodes(RestorableCluster test) {
        return test.cluster.getInitialState().getShard(SHARD_ID).getDataNodeIds().stream()
                .map(test.cluster.getNodes()::get)
                .toList();
    }

    /** Returns acknowledgedCount minus the counter's value, or 0 if the shard reports the loss and gives no result. */
    private static long countMissingIncrements(RestorableCluster test, long acknowledgedCount) {
        test.cluster.runFor(SETTLING_MS);
        Command command = new Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), "");
        DirectCall call = new DirectCall(
                        test.cluster, READ, command, test.cluster.getRequests().createRequestId(INCREMENT))
                .sendTo(test.cluster.getShard(SHARD_ID).findLeader());
        test.cluster.runFor(100);
        WitnessStatus witnesses = test.cluster
                .getShard(SHARD_ID)
                .findLeader()
                .findStatus()
                .history()
                .witnesses();
        assertEquals(call.hasResult(), witnesses.conflictingNodeIds().isEmpty(), witnesses::toString);
        return call.hasResult() ? acknowledgedCount - call.awaitCount() : 0;
    }

    /** Stops the replicas delayMs after a commit, recovers from the one that lacks it, and starts the other follower. */
    private static ShardStatus getStatusOfReturningFollower(int delayMs) {
        ClusterOptions options = new ClusterOptions(
                3, 1, 3, 1, 0.2, 0.2, ClusterOptions.createUnreplicated(1).shardOptions());
        try (DataLossCluster scenario = new DataLossCluster(1, options)) {
            scenario.completePayment(SHARD_ID, SHARD_ID, 0);
            scenario.cluster.runFor(SETTLING_MS);
            List<ReplicaHost> hosts = scenario.getHosts(SHARD_ID);
            ReplicaHost leader = scenario.getLeader(SHARD_ID);
            List<ReplicaHost> followers =
                    hosts.stream().filter(host -> host != leader).toList();
            followers.getLast().closeReplica();
            scenario.submitPayment(SHARD_ID, SHARD_ID, 0).get().requireResult();
            scenario.cluster.runFor(delayMs);
            hosts.forEach(ReplicaHost::closeReplica);

            scenario.restoreReplicas(List.of(new Backup(leader, Map.of()), Backup.copyReplica(followers.getLast())));
            scenario.cluster.runFor(SETTLING_MS);
            scenario.cluster.getShard(SHARD_ID).forceRecovery();
            scenario.cluster.runFor(SETTLING_MS);
            followers.getFirst().openReplica();
            scenario.cluster.runFor(SETTLING_MS);
            return followers.getFirst().findStatus();
        }
    }
}
