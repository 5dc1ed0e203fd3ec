package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The key of a borrowed row depends on neither the time nor a row, and would differ in each execution. */
final class UnstableRowKeyTest {
    record Entry(@PartitionId long userId, @Key long key) {}

    record Counter(@PartitionId long id, long count) {}

    record Order(long shopId, long userId) {}

    private static final Table<Entry> ENTRIES = Table.defineLendable(1, "entries", PARTITION, Entry.class);
    private static final Table<Counter> COUNTERS = Table.define(2, "counters", PARTITION, Counter.class);
    private static final int REMINDER_COUNT = 3;
    private static final int SLOT_COUNT = 4096;

    private static final TransactionFunction<Order, Order> APPEND_AT_HOME = TransactionFunction.define(
                    "appendAtHome", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                context.put(ENTRIES, new Entry(order.shopId(), context.getTransactionId()));
                return Result.ok(order);
            });
    private static final TransactionFunction<Order, Order> SCHEDULE_REMINDERS = TransactionFunction.define(
                    "scheduleReminders", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                for (int index = 0; index < REMINDER_COUNT; index++) {
                    long callId = context.schedule(context.getTimeMs(), APPEND_AT_HOME, order)
                            .callId();
                    context.put(ENTRIES, new Entry(order.userId(), callId));
                }
                return Result.ok(order);
            });
    /** Schedules its second call only once it has the row that the first one's ID selects. */
    private static final TransactionFunction<Order, Order> SCHEDULE_AFTER_READ = TransactionFunction.define(
                    "scheduleAfterRead", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                long callId = context.schedule(context.getTimeMs(), APPEND_AT_HOME, order)
                        .callId();
                Entry slot = context.get(ENTRIES, order.userId(), Math.floorMod(callId, SLOT_COUNT));
                if (slot != null) {
                    context.put(ENTRIES, slot);
                    long secondCallId = context.schedule(context.getTimeMs(), APPEND_AT_HOME, order)
                            .callId();
                    context.put(ENTRIES, new Entry(order.userId(), secondCallId));
                }
                return Result.ok(order);
            });

    private static final TransactionFunction<Entry, Entry> PUT_ENTRY = TransactionFunction.define(
                    "putEntry", Entry.class, Entry.class)
            .homeIn(PARTITION, Entry::userId)
            .writes((context, entry) -> {
                context.put(ENTRIES, entry);
                return Result.ok(entry);
            });
    private static final TransactionFunction<Order, Order> SCHEDULE_OVERDUE_CALL = TransactionFunction.define(
                    "scheduleOverdueCall", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                long dueTimeMs = context.schedule(0, APPEND_AT_HOME, order).timeMs();
                context.put(ENTRIES, new Entry(order.userId(), dueTimeMs));
                return Result.ok(order);
            });

    private final AtomicLong executionCount = new AtomicLong();
    private final TransactionFunction<Order, Order> appendWithNewKey = TransactionFunction.define(
                    "appendWithNewKey", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                context.put(
                        ENTRIES,
                        new Entry(Scenario.getNeighborId(order.userId(), executionCount.incrementAndGet()), 0));
                return Result.ok(order);
            });
    /** Only the key of its home row is nondeterministic. The home partition's counter selects its borrowed row's partition. */
    private final TransactionFunction<Order, Order> appendWithNewHomeKey = TransactionFunction.define(
                    "appendWithNewHomeKey", Order.class, Order.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                Counter counter = context.get(COUNTERS, order.shopId());
                long number = counter == null ? 1 : counter.count() + 1;
                context.put(COUNTERS, new Counter(order.shopId(), number));
                context.put(ENTRIES, new Entry(order.shopId(), -executionCount.incrementAndGet()));
                context.put(ENTRIES, new Entry(Scenario.getNeighborId(order.userId(), number), number));
                return Result.ok(order);
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(
                    List.of(ENTRIES, COUNTERS),
                    List.of(
                            APPEND_AT_HOME,
                            SCHEDULE_REMINDERS,
                            SCHEDULE_AFTER_READ,
                            PUT_ENTRY,
                            SCHEDULE_OVERDUE_CALL,
                            appendWithNewKey,
                            appendWithNewHomeKey)),
            new ClusterOptions(
                    3, 2, 3, 1, 1, 1, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();
    private final Order order = new Order(findPartitionId(Scenario.HOME), findPartitionId(Scenario.OWNER));

    @BeforeEach
    void waitForCluster() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    @Test
    void commitsIfKeysAreIdsOfScheduledCalls() {
        int callCount = 10;
        List<Supplier<CallOutcome<Order>>> calls = new ArrayList<>();
        for (int index = 0; index < callCount; index++) {
            calls.add(requests.submitCall(SCHEDULE_REMINDERS, order, requests.createRequestId(SCHEDULE_REMINDERS)));
        }
        calls.forEach(call -> call.get().requireResult());
        cluster.runFor(1_000);

        // Each scheduled call has a row with its unique ID, and writes another when it runs.
        assertEquals(
                2 * REMINDER_COUNT * callCount, requests.exportTable(ENTRIES).size());
    }

    @Test
    void commitsIfSecondCallIsScheduledAfterLoan() {
        for (int key = 0; key < SLOT_COUNT; key++) {
            requests.executeRequest(PUT_ENTRY, new Entry(order.userId(), key)).requireResult();
        }
        int callCount = 10;
        List<Supplier<CallOutcome<Order>>> calls = new ArrayList<>();
        for (int index = 0; index < callCount; index++) {
            calls.add(requests.submitCall(SCHEDULE_AFTER_READ, order, requests.createRequestId(SCHEDULE_AFTER_READ)));
        }
        calls.forEach(call -> call.get().requireResult());
        cluster.runFor(1_000);

        assertEquals(SLOT_COUNT + 3 * callCount, requests.exportTable(ENTRIES).size());
    }

    @Test
    void commitsIfKeyIsTimeOfOverdueScheduledCall() {
        requests.executeRequest(SCHEDULE_OVERDUE_CALL, order).requireResult();
        cluster.runFor(1_000);

        assertEquals(2, requests.exportTable(ENTRIES).size());
    }

    @Test
    void servesHomePartitionBesideCallThatCannotCommit() {
        int undisturbedCallCount = countSequentialCalls();
        var _ = requests.submitCall(appendWithNewKey, order, requests.createRequestId(appendWithNewKey));

        int callCount = countSequentialCalls();

        assertTrue(executionCount.get() > 100, "executionCount=" + executionCount);
        assertTrue(callCount > undisturbedCallCount * 3 / 4, "callCount=" + callCount + " of " + undisturbedCallCount);
    }

    @Test
    void servesHomePartitionBesideStreamOfCallsThatCannotCommit() {
        int undisturbedCallCount = countSequentialCalls();
        for (int delayMs = 0; delayMs < 5_000; delayMs += 100) {
            cluster.getEvents().schedule(delayMs * EventQueue.MS, () -> {
                var _ = requests.submitCall(appendWithNewKey, order, requests.createRequestId(appendWithNewKey));
            });
        }

        int callCount = countSequentialCalls();

        assertTrue(executionCount.get() > 100, "executionCount=" + executionCount);
        assertTrue(callCount > undisturbedCallCount * 3 / 4, "callCount=" + callCount + " of " + undisturbedCallCount);
    }

    @Test
    void commitsBesideLocalCallsIfOnlyHomeKeyIsNondeterministic() {
        Order localOrder = new Order(order.shopId(), order.shopId());
        var _ = requests.submitCall(appendWithNewHomeKey, order, requests.createRequestId(appendWithNewHomeKey));
        int localCallCount = 8_000;
        for (int index = 0; index < localCallCount; index++) {
            var _ = requests.submitCall(
                    appendWithNewHomeKey, localOrder, requests.createRequestId(appendWithNewHomeKey));
            if (index % 4 == 0) {
                cluster.runFor(1);
            }
        }

        assertTrue(requests.exportTable(ENTRIES).stream()
                .anyMatch(entry -> entry.userId() == Scenario.getNeighborId(order.userId(), entry.key())
                        && entry.key() < localCallCount / 2));
    }

    /** Returns how many local calls commit in 5 s of simulated time. */
    private int countSequentialCalls() {
        long endMs = cluster.getEvents().getWallTimeMs() + 5_000;
        int callCount = 0;
        for (; cluster.getEvents().getWallTimeMs() < endMs; callCount++) {
            requests.executeRequest(APPEND_AT_HOME, order).requireResult();
        }
        return callCount;
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
