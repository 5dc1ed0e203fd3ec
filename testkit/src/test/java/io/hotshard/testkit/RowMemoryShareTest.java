package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RowMemoryShareTest {
    private static final int SHARD_ID = 1;
    private static final int SHARD_COUNT = 12;
    private static final int LARGE_ROW_BYTES = 60_000;
    private static final int ROW_MEMORY_BYTES = 1_000_000;
    private static final long NODE_BYTES = SHARD_COUNT * ROW_MEMORY_BYTES;

    @Test
    void raisesLimitOfReplicaOnceItsNodeHasFewerReplicas() {
        try (Scenario scenario = Scenario.startWithRowMemory(NODE_BYTES / SHARD_COUNT)) {
            RowMemoryBudget budget = new RowMemoryBudget(NODE_BYTES);
            budget.divideAmongReplicas(createState(3), 0);
            ReplicaHost leader = scenario.getLeader(SHARD_ID);
            leader.deliverInput(replica -> replica.joinMemoryBudget(budget));
            scenario.sendPaddedCall(INCREMENT, SHARD_ID, scenario.getCounterIds(SHARD_ID, 1, 20), LARGE_ROW_BYTES)
                    .awaitResult();
            DirectCall insertion = scenario.sendCall(INCREMENT, SHARD_ID, scenario.getCounterId(SHARD_ID, 0));
            assertEquals(ErrorCode.OVERLOADED, insertion.awaitError().code());

            budget.divideAmongReplicas(createState(12), 0);
            scenario.cluster.runFor(100);

            assertEquals(1, insertion.sendTo(leader).awaitCount());
        }
    }

    private static ClusterState createState(int nodeCount) {
        List<NodeRecord> nodes = IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> {
                    String host = "node" + nodeId;
                    return new NodeRecord(
                            nodeId, host + ":1", "http://" + host, host, host, false, NodeRecord.State.ACTIVE);
                })
                .toList();
        return Placement.createInitialState(nodes, SHARD_COUNT, ReplicaLayout.createConsecutive(nodeCount, 3));
    }
}
