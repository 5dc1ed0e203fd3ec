package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls with a key from the time and a busy row borrow from two owners, of which one has a slower disk. */
final class SlowOwnerRowKeyTest {
    record Counter(@PartitionId long id, long count) {}

    record Entry(
            @PartitionId long userId, @Key long timeMs, @Key long number) {}

    record Order(long shopId, long userId) {}

    private static final int HOME_SHARD_ID = 0;
    private static final int FAST_SHARD_ID = 1;
    private static final int SLOW_SHARD_ID = 2;
    private static final double DELAY_MS = 0.5;
    /** Keeps the slower owner's loans below 64 ms. */
    private static final double SLOW_DISK_DELAY_MS = 14;

    private static final int SLOW_CALL_COUNT = 200;
    /** In simulated time. Only a call that the lock does not protect has a backoff, and it times out after the third. */
    private static final long MIN_LOCK_BACKOFF_MS = 1_000;

    private static final Table<Counter> COUNTERS = Table.define(1, "counters", PARTITION, Counter.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", PARTITION, Entry.class);
    private static final TransactionFunction<Order, Order> APPEND = TransactionFunction.define(
                    "append", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                Counter counter = context.get(COUNTERS, order.shopId());
                long number = counter == null ? 1 : counter.count() + 1;
                context.put(COUNTERS, new Counter(order.shopId(), number));
                context.put(ENTRIES, new Entry(order.userId(), context.getTimeMs(), number));
                return Result.ok(order);
            });

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void commitsWithoutBackoffBesideCallsWithFasterOwner(int fastClientCount) {
        try (SimulatedCluster cluster = new SimulatedCluster(
                1,
                new CatalogUpdateTest.Version(List.of(COUNTERS, ENTRIES), List.of(APPEND)),
                new ClusterOptions(
                        3,
                        3,
                        1,
                        1,
                        DELAY_MS,
                        DELAY_MS,
                        ClusterOptions.createUnreplicated(1).shardOptions()))) {
            cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            cluster.getShards()
                    .get(SLOW_SHARD_ID)
                    .getHosts()
                    .forEach(host -> host.setDiskSlowdown(SLOW_DISK_DELAY_MS / DELAY_MS));
            long shopId = findPartitionId(cluster, HOME_SHARD_ID);
            startClient(cluster, new Order(shopId, shopId));
            for (int index = 0; index < fastClientCount; index++) {
                startClient(cluster, new Order(shopId, findPartitionId(cluster, FAST_SHARD_ID)));
            }

            Order slowOrder = new Order(shopId, findPartitionId(cluster, SLOW_SHARD_ID));
            Requests requests = cluster.getRequests();
            for (int index = 0; index < SLOW_CALL_COUNT; index++) {
                CallOutcome<Order> outcome = requests.submitCall(APPEND, slowOrder, requests.createRequestId(APPEND))
                        .get();
                assertNull(outcome.error(), "index=" + index);
                long durationMs = (outcome.endNs() - outcome.startNs()) / EventQueue.MS;
                assertTrue(durationMs < MIN_LOCK_BACKOFF_MS, "index=" + index + " durationMs=" + durationMs);
            }
        }
    }

    /** Submits order again after each result. */
    private static void startClient(SimulatedCluster cluster, Order order) {
        AtomicBoolean hasResult = new AtomicBoolean();
        cluster.getRequests().submitRequest(APPEND, order, outcome -> {
            if (outcome.error() == null && !hasResult.getAndSet(true)) {
                startClient(cluster, order);
            }
        });
    }

    private static long findPartitionId(SimulatedCluster cluster, int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
