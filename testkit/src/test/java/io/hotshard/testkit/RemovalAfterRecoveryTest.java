package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.controller.Command;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica that was replaced after a forced recovery returns, and does not respond because it is not open. */
final class RemovalAfterRecoveryTest {
    private static final int SHARD_ID = 0;
    private static final int SPARE_NODE_ID = 3;
    private static final int SETTLE_TIME_MS = 5000;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, 3, 1, 1, false);

    @Test
    void keepsClosedReplicaWhoseLogHasTheOnlyCopyOfACommit() {
        SimulatedShard shard = test.cluster.getShard(SHARD_ID);
        ReplicaHost emptiedHost = getHost(0);
        ReplicaHost newestHost = getHost(1);
        ReplicaHost laggingHost = getHost(2);
        test.incrementCounter(0, 0);
        test.cluster.waitUntilIdle(TIMEOUT_MS);
        laggingHost.closeReplica();
        test.incrementCounter(0, 0);
        test.cluster.runFor(SETTLE_TIME_MS);
        newestHost.preventOpening();
        emptiedHost.closeReplica();
        emptiedHost.restoreFiles(ReplicaImage.EMPTY);
        emptiedHost.openReplica();
        laggingHost.openReplica();
        test.cluster.runFor(SETTLE_TIME_MS);
        shard.forceRecovery();
        test.cluster.runFor(SETTLE_TIME_MS);
        shard.findLeader().deliverInput(ShardReplica::acceptDataLoss);
        test.cluster.runFor(SETTLE_TIME_MS);
        requireState(test.incrementCounter(0, 0) == 2, "the recovery has not lost the second increment");

        test.runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(SPARE_NODE_ID, 1, false)));
        test.runCommand(new Command.RemoveNode(1));
        test.waitUntil(() -> newestHost.getNode().getState().getShardsOnNode(1).isEmpty());
        test.cluster.runFor(SETTLE_TIME_MS);

        assertNotEquals(0, newestHost.getFiles().getUsedBytes(), "the size of the replica's files");
        assertEquals(List.of(1), shard.findLeader().findStatus().replica().conflictingNodeIds());
    }

    private ReplicaHost getHost(int nodeId) {
        return test.cluster.getNodes().get(nodeId).getHost(SHARD_ID);
    }
}
