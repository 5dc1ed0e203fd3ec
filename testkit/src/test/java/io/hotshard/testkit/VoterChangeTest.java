package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.replication.Members;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Changes the voters of a busy shard that has the real engine, log and checkpoints. */
final class VoterChangeTest {
    record Counter(@PartitionId long id, long count) {}

    record Key(long id) {}

    record Counters(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions) implements Application {}

    private static final int TIMEOUT_MS = 30_000;
    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.defineLendable(1, "counters", KIND, Counter.class);
    private static final TransactionFunction<Key, Empty> INCREMENT = TransactionFunction.define(
                    "increment", Key.class, Empty.class)
            .homeIn(KIND, Key::id)
            .writes((context, key) -> {
                Counter counter = context.get(COUNTERS, key.id());
                context.put(COUNTERS, new Counter(key.id(), counter == null ? 1 : counter.count() + 1));
                return Result.ok();
            });
    /** Small enough that a few hundred calls cause checkpoints and compaction. */
    private static final ShardOptions SHARD_OPTIONS = new ShardOptions(
            EventQueue.START_WALL_TIME_MS, 3_600_000, 1 << 30, 1 << 16, 1 << 16, 0, 1024, 1024, 100, 1_000);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Counters(List.of(COUNTERS), List.of(INCREMENT)),
            new ClusterOptions(3, 1, 3, 1, 0.1, 0.25, SHARD_OPTIONS));

    private final SimulatedShard shard = cluster.getShards().getFirst();
    private long callCount;

    @Test
    void movesLeadershipUnderLoadAndKeepsTheOrderAcrossPowerLoss() {
        List<Integer> voterNodeIds = cluster.getDirectory().getReplicaNodeIds(0).reversed();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        runCalls(500);
        shard.findLeader()
                .deliverInput(replica ->
                        assertTrue(replica.changeMembership(1, Members.createWithoutArbiters(voterNodeIds))));
        runCalls(1000);
        assertEquals(voterNodeIds.getFirst(), shard.findLeader().findStatus().nodeId());

        cluster.restartAfterPowerLoss();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        for (ReplicaHost host : shard.getHosts()) {
            assertEquals(voterNodeIds, host.findStatus().replica().membership().voterNodeIds());
        }
        assertEquals(List.of(new Counter(1, callCount)), cluster.getRequests().exportTable(COUNTERS));
    }

    private void runCalls(int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            cluster.getRequests().executeRequest(INCREMENT, new Key(1));
            callCount++;
        }
    }
}
