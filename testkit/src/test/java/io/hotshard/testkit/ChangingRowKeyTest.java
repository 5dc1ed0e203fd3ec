package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls compute the key of a borrowed row from values that change while they wait for it. */
final class ChangingRowKeyTest {
    enum KeySource {
        TIME,
        HOME_COUNTER,
        TIME_AND_HOME_COUNTER,
        /** A lendable row, which calls of another home partition increment. */
        SHARED_COUNTER,
        // In these three, the counter selects the partition, so no interval contains the next key.
        HOME_COUNTER_AS_PARTITION,
        SHARED_COUNTER_AS_PARTITION,
        TIME_AND_HOME_COUNTER_AS_PARTITION,
        // In these two, the time selects the partition.
        TIME_AS_PARTITION,
        SUM_OF_TIME_AND_HOME_COUNTER_AS_PARTITION;

        boolean hasSharedCounter() {
            return this == SHARED_COUNTER || this == SHARED_COUNTER_AS_PARTITION;
        }

        long computePartitionOffset(long number, long timeMs) {
            return switch (this) {
                case TIME, HOME_COUNTER, TIME_AND_HOME_COUNTER, SHARED_COUNTER -> 0;
                case HOME_COUNTER_AS_PARTITION, SHARED_COUNTER_AS_PARTITION, TIME_AND_HOME_COUNTER_AS_PARTITION ->
                    number;
                case TIME_AS_PARTITION -> timeMs;
                case SUM_OF_TIME_AND_HOME_COUNTER_AS_PARTITION -> timeMs + 100_000 * number;
            };
        }
    }

    record Counter(@PartitionId long id, long count) {}

    record SharedCounter(@PartitionId long id, long count) {}

    record Entry(@PartitionId long userId, @Key long key, long number, long timeMs) {}

    record Order(long shopId, long userId, long counterId, KeySource keySource) {}

    /** Makes each loan take several milliseconds. */
    private static final double DELAY_MS = 5;

    private static final int REMOTE_CALL_COUNT = 20;
    private static final int STEP_COUNT = 300;
    private static final int LOAD_DURATION_MS = 3_000;

    private static final Table<Counter> COUNTERS = Table.define(1, "counters", PARTITION, Counter.class);
    private static final Table<SharedCounter> SHARED_COUNTERS =
            Table.defineLendable(2, "sharedCounters", PARTITION, SharedCounter.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(3, "entries", PARTITION, Entry.class);

    private static final TransactionFunction<Order, Entry> APPEND = TransactionFunction.define(
                    "append", Order.class, Entry.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                long number;
                if (order.keySource().hasSharedCounter()) {
                    SharedCounter counter = context.get(SHARED_COUNTERS, order.counterId());
                    number = counter == null ? 1 : counter.count() + 1;
                    context.put(SHARED_COUNTERS, new SharedCounter(order.counterId(), number));
                } else {
                    Counter counter = context.get(COUNTERS, order.shopId());
                    number = counter == null ? 1 : counter.count() + 1;
                    context.put(COUNTERS, new Counter(order.shopId(), number));
                }
                long timeMs = context.getTimeMs();
                long userId = Scenario.getNeighborId(
                        order.userId(), order.keySource().computePartitionOffset(number, timeMs));
                Entry entry = new Entry(userId, computeKey(order.keySource(), number, timeMs), number, timeMs);
                context.put(ENTRIES, entry);
                return Result.ok(entry);
            });
    private static final TransactionFunction<Order, Order> APPEND_LATER = TransactionFunction.define(
                    "appendLater", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                context.schedule(context.getTimeMs(), APPEND, order);
                return Result.ok(order);
            });

    private static final TransactionFunction<Order, Order> APPEND_EACH_MS = TransactionFunction.define(
                    "appendEachMs", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                for (int ms = 0; ms < LOAD_DURATION_MS; ms++) {
                    context.schedule(context.getTimeMs() + ms, APPEND, order);
                }
                return Result.ok(order);
            });

    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(
                    List.of(COUNTERS, SHARED_COUNTERS, ENTRIES), List.of(APPEND, APPEND_LATER, APPEND_EACH_MS)),
            new ClusterOptions(
                    3,
                    2,
                    3,
                    1,
                    DELAY_MS,
                    DELAY_MS,
                    ClusterOptions.createUnreplicated(1).shardOptions()));
    private final Requests requests = cluster.getRequests();
    private final long[] homeIds = findPartitionIds(Scenario.HOME);
    private final long[] remoteIds = findPartitionIds(Scenario.OWNER);

    @BeforeEach
    void waitForCluster() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void commitsInIdleClusterIfKeyDependsOnTime() {
        long startMs = cluster.getEvents().getWallTimeMs();
        CallOutcome<Entry> outcome =
                submitCall(APPEND, createRemoteOrder(0, KeySource.TIME)).get();

        assertNull(outcome.error());
        long timeMs = outcome.requireResult().getValue().timeMs();
        assertTrue(startMs <= timeMs && timeMs <= cluster.getEvents().getWallTimeMs(), "timeMs=" + timeMs);
    }

    @ParameterizedTest
    @EnumSource
    void commitsBesideLocalCalls(KeySource keySource) {
        List<Supplier<CallOutcome<Entry>>> calls = new ArrayList<>();
        for (int index = 0; index < REMOTE_CALL_COUNT; index++) {
            calls.add(submitCall(APPEND, createRemoteOrder(index, keySource)));
        }
        calls.addAll(runLocalLoad(keySource));

        List<Entry> entries = calls.stream()
                .map(call -> call.get().requireResult().getValue())
                .sorted(Comparator.comparingLong(Entry::number))
                .toList();
        for (int index = 0; index < entries.size(); index++) {
            assertEquals(index + 1, entries.get(index).number());
            assertTrue(index == 0
                    || entries.get(index - 1).timeMs() <= entries.get(index).timeMs());
        }
        assertEquals(REMOTE_CALL_COUNT, countRemoteEntriesBefore(entries.size() - LOAD_DURATION_MS / 10));
        cluster.waitUntilIdle(Scenario.TIMEOUT_MS);
    }

    @Test
    @ExpectedToFail("the partition lock ends before two loans of over 125 ms each")
    void commitsBesideLocalCallsIfLoansAreSlow() {
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 70, 10_000));

        var _ = submitCall(APPEND, createRemoteOrder(0, KeySource.HOME_COUNTER_AS_PARTITION));
        runSetup(() -> runLocalLoad(KeySource.HOME_COUNTER_AS_PARTITION)
                .forEach(call -> call.get().requireResult()));

        assertEquals(1, countRemoteEntriesBefore(LOAD_DURATION_MS - 100));
    }

    @ParameterizedTest
    @EnumSource
    void commitsScheduledCallBesideLocalCalls(KeySource keySource) {
        var _ = submitCall(APPEND_LATER, createRemoteOrder(0, keySource));
        runLocalLoad(keySource).forEach(call -> call.get().requireResult());

        assertEquals(1, countRemoteEntriesBefore(LOAD_DURATION_MS / 2));
    }

    @ParameterizedTest
    @EnumSource(names = {"TIME_AND_HOME_COUNTER", "SUM_OF_TIME_AND_HOME_COUNTER_AS_PARTITION"})
    void commitsManyConcurrentCallsIfKeyDependsOnTimeAndRow(KeySource keySource) {
        List<Supplier<CallOutcome<Entry>>> calls = new ArrayList<>();
        for (int index = 0; index < 250; index++) {
            calls.add(submitCall(APPEND, createRemoteOrder(index % REMOTE_CALL_COUNT, keySource)));
        }
        int callCount = calls.size();
        for (int ms = 0; ms < 10_000; ms++) {
            long offsetMs = 150L * Math.min(ms, STEP_COUNT);
            calls.add(submitCall(APPEND, createLocalOrder(keySource)));
            cluster.getNodes().forEach(node -> node.setWallOffsetMs(offsetMs));
            cluster.runFor(1);
        }
        calls.forEach(call -> call.get().requireResult());

        assertEquals(callCount, countRemoteEntriesBefore(10_000));
    }

    /** Each step of the clocks moves the call's key far ahead. */
    @ParameterizedTest
    @EnumSource(names = {"TIME_AND_HOME_COUNTER", "SUM_OF_TIME_AND_HOME_COUNTER_AS_PARTITION"})
    void commitsBesideLocalCallsAfterSeveralMisses(KeySource keySource) {
        var _ = submitCall(APPEND_LATER, createRemoteOrder(0, keySource));
        for (int ms = 0; ms < STEP_COUNT; ms++) {
            long offsetMs = 150L * ms;
            var _ = submitCall(APPEND, createLocalOrder(keySource));
            cluster.getNodes().forEach(node -> node.setWallOffsetMs(offsetMs));
            cluster.runFor(1);
        }
        runLocalLoad(keySource).forEach(call -> call.get().requireResult());

        assertEquals(1, countRemoteEntriesBefore(LOAD_DURATION_MS));
    }

    @Test
    void commitsBesideScheduledCalls() {
        assertCommitsBesideScheduledCalls(KeySource.HOME_COUNTER);
    }

    @Test
    void commitsBesideScheduledCallsThatChangeItsPartition() {
        assertCommitsBesideScheduledCalls(KeySource.HOME_COUNTER_AS_PARTITION);
    }

    /** A step of the clocks makes the scheduled calls late, while each remote call holds the lock in turn. */
    @Test
    void completesLateScheduledCallsBesideStreamOfLockHolders() {
        KeySource keySource = KeySource.HOME_COUNTER_AS_PARTITION;
        runSetup(() -> requests.executeRequest(APPEND_EACH_MS, createLocalOrder(keySource)));
        for (int index = 0; index < 100; index++) {
            var _ = submitCall(APPEND, createRemoteOrder(index % REMOTE_CALL_COUNT, keySource));
        }
        cluster.runFor(300);
        long endMs = cluster.getEvents().getWallTimeMs() + LOAD_DURATION_MS + 500;
        cluster.getNodes().forEach(node -> node.setWallOffsetMs(LOAD_DURATION_MS));
        cluster.runFor(3 * LOAD_DURATION_MS);

        List<Entry> entries = requests.exportTable(ENTRIES);
        assertTrue(entries.stream().anyMatch(entry -> entry.timeMs() > endMs), "the remote calls ended too early");
        assertEquals(
                LOAD_DURATION_MS,
                entries.stream()
                        .filter(entry -> entry.timeMs() <= endMs
                                && cluster.getDirectory().findShardId(PARTITION.hashPartition(entry.userId()))
                                        == Scenario.HOME)
                        .count());
    }

    private void assertCommitsBesideScheduledCalls(KeySource keySource) {
        runSetup(() -> requests.executeRequest(APPEND_EACH_MS, createLocalOrder(keySource)));

        var _ = submitCall(APPEND, createRemoteOrder(0, keySource));
        cluster.runFor(LOAD_DURATION_MS);

        assertEquals(1, countRemoteEntriesBefore(LOAD_DURATION_MS / 2));
    }

    /** The owner fails while starving calls are queued for the lock, which must time out once, not for each of them. */
    @Test
    void servesLocalCallsIfOwnerFails() {
        for (int index = 0; index < REMOTE_CALL_COUNT; index++) {
            var _ = submitCall(APPEND, createRemoteOrder(index, KeySource.HOME_COUNTER_AS_PARTITION));
        }
        int submittedCount = 0;
        for (; submittedCount < 100; submittedCount++) {
            var _ = submitCall(APPEND, createLocalOrder(KeySource.HOME_COUNTER_AS_PARTITION));
            cluster.runFor(1);
        }
        cluster.getShards().get(Scenario.OWNER).getHosts().forEach(ReplicaHost::closeReplica);
        cluster.runFor(20);

        long startMs = cluster.getEvents().getWallTimeMs();
        Entry entry = requests.executeRequest(APPEND, createLocalOrder(KeySource.HOME_COUNTER_AS_PARTITION))
                .requireResult()
                .getValue();

        assertTrue(entry.number() <= submittedCount + REMOTE_CALL_COUNT, "all remote calls had ended");
        long delayMs = entry.timeMs() - startMs;
        assertTrue(delayMs > 100 && delayMs < 300, "the lock should delay the call once, delayMs=" + delayMs);
    }

    private List<Supplier<CallOutcome<Entry>>> runLocalLoad(KeySource keySource) {
        List<Supplier<CallOutcome<Entry>>> calls = new ArrayList<>();
        for (int ms = 0; ms < LOAD_DURATION_MS; ms++) {
            calls.add(submitCall(APPEND, createLocalOrder(keySource)));
            cluster.runFor(1);
        }
        return calls;
    }

    /** A call that commits only once the load has ended has a higher number. */
    private long countRemoteEntriesBefore(long number) {
        return requests.exportTable(ENTRIES).stream()
                .filter(entry ->
                        cluster.getDirectory().findShardId(PARTITION.hashPartition(entry.userId())) == Scenario.OWNER
                                && entry.number() < number)
                .count();
    }

    private Order createRemoteOrder(int userIndex, KeySource keySource) {
        return new Order(homeIds[0], remoteIds[userIndex], homeIds[2], keySource);
    }

    private Order createLocalOrder(KeySource keySource) {
        return new Order(homeIds[keySource.hasSharedCounter() ? 3 : 0], homeIds[1], homeIds[2], keySource);
    }

    private <V extends Record> Supplier<CallOutcome<V>> submitCall(
            TransactionFunction<Order, V> function, Order order) {
        return requests.submitCall(function, order, requests.createRequestId(function));
    }

    private long[] findPartitionIds(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .limit(REMOTE_CALL_COUNT)
                .toArray();
    }

    private static long computeKey(KeySource keySource, long number, long timeMs) {
        return switch (keySource) {
            case TIME, TIME_AND_HOME_COUNTER_AS_PARTITION -> timeMs;
            case HOME_COUNTER, SHARED_COUNTER -> number;
            case HOME_COUNTER_AS_PARTITION,
                    SHARED_COUNTER_AS_PARTITION,
                    TIME_AS_PARTITION,
                    SUM_OF_TIME_AND_HOME_COUNTER_AS_PARTITION -> 0;
            case TIME_AND_HOME_COUNTER -> timeMs * 100_000 + number;
        };
    }
}
