package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.listappend.ListAppendWorkload;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two shards on four nodes share a node, and every borrower is hot. */
final class ArbiterLendingTest {
    private static final ShardOptions SHARD_OPTIONS =
            ClusterOptions.createUnreplicated(1).shardOptions().withHotBorrowerRate(0);

    private final Workload workload = new ListAppendWorkload(new SplittableRandom(1));

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(new SimulatedCluster(
            1,
            workload.getApplication(),
            new ClusterOptions(4, 2, 3, 2, 1, 1, SHARD_OPTIONS)
                    .withControlPlane(ControlOptions.createDefault(1L << 32), 0, 4)));

    @Test
    void requestsNoEpochWhileItsShardHasAnArbiter() {
        test.cluster.waitUntilHealthy(ControlledCluster.TIMEOUT_MS);
        workload.loadData(test.cluster.getRequests());
        assertNotEquals(0, countEpochsUnderLoad());

        int sharedNodeId = test.getState().getShard(0).getDataNodeIds().stream()
                .filter(test.getState().getShard(1).getDataNodeIds()::contains)
                .findFirst()
                .orElseThrow();
        test.getNode(sharedNodeId).crashProcess(true);
        test.events.runFor(10_000);
        assertEquals(0, countEpochsUnderLoad());
    }

    private int countEpochsUnderLoad() {
        int epochCount = 0;
        for (int count = 0; count < 100; count++) {
            workload.submitRequest(test.cluster.getRequests());
            test.events.runFor(20);
            for (int shardId = 0; shardId < 2; shardId++) {
                epochCount += test.cluster
                        .getShard(shardId)
                        .findLeader()
                        .findStatus()
                        .engine()
                        .earlyGrants()
                        .epochCount();
            }
        }
        return epochCount;
    }
}
