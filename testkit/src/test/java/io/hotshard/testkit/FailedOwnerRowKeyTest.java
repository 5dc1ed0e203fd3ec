package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The calls that wait for a failed shard do not keep a starving call between healthy shards from its partition lock. */
final class FailedOwnerRowKeyTest {
    record Counter(@PartitionId long id, long count) {}

    record Entry(@PartitionId long userId, @Key long number) {}

    record Order(long shopId, long userId, String padding) {}

    private static final double DELAY_MS = 5;
    private static final int LOAD_DURATION_MS = 3_000;
    private static final int PADDING_LENGTH = 200_000;
    private static final Table<Counter> COUNTERS = Table.define(1, "counters", PARTITION, Counter.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", PARTITION, Entry.class);
    private static final TransactionFunction<Order, Entry> APPEND = TransactionFunction.define(
                    "append", Order.class, Entry.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                Counter counter = context.get(COUNTERS, order.shopId());
                long number = counter == null ? 1 : counter.count() + 1;
                Entry entry = new Entry(Scenario.getNeighborId(order.userId(), number), number);
                context.put(COUNTERS, new Counter(order.shopId(), entry.number()));
                context.put(ENTRIES, entry);
                return Result.ok(entry);
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(List.of(COUNTERS, ENTRIES), List.of(APPEND)),
            new ClusterOptions(
                    3,
                    3,
                    3,
                    60,
                    DELAY_MS,
                    DELAY_MS,
                    ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();

    @Test
    void commitsBesideLocalCallsWhileFailedOwnersLimitIsFull() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        long[] homeIds = findPartitionIds(Scenario.HOME);
        cluster.getShards().get(Scenario.THIRD).getHosts().forEach(ReplicaHost::closeReplica);
        Order stuckOrder = new Order(homeIds[1], findPartitionIds(Scenario.THIRD)[0], "x".repeat(PADDING_LENGTH));
        for (int index = 0; index < 60; index++) {
            var _ = requests.submitCall(APPEND, stuckOrder, requests.createRequestId(APPEND));
            cluster.runFor(20);
        }

        Order remoteOrder = new Order(homeIds[0], findPartitionIds(Scenario.OWNER)[0], "");
        var remoteCall = requests.submitCall(APPEND, remoteOrder, requests.createRequestId(APPEND));
        for (int ms = 0; ms < LOAD_DURATION_MS; ms++) {
            var _ = requests.submitCall(
                    APPEND, new Order(homeIds[0], homeIds[0], ""), requests.createRequestId(APPEND));
            cluster.runFor(1);
        }

        long number = remoteCall.get().requireResult().getValue().number();
        assertTrue(number < LOAD_DURATION_MS / 2, "the call committed only after the local load, number=" + number);
    }

    private long[] findPartitionIds(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .limit(2)
                .toArray();
    }
}
