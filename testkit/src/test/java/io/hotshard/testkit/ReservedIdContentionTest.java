package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Calls of one home partition combine a key from a hash of their ID with other keys that change. Each client has one call in
 * flight. Latencies are in simulated time.
 */
final class ReservedIdContentionTest {
    enum Access {
        NONE,
        ID,
        HASHED_ID,
        ID_PARTITION,
        /** The row that the ID selects names another. */
        ID_CHAIN,
        CHAIN,
        COUNTER,
        TIME,
        TIME_PARTITION,
        SCHEDULED_CALL_ID,
        /** Updates a row of the previous bidder, and so needs the partition lock. */
        REFUND,
        /** Takes IDS_PER_LOCAL_CALL IDs, in place of as many calls. */
        MANY_IDS
    }

    record Book(
            @PartitionId long bookId,
            long commitCount,
            long lastTransactionId,
            long lastAccountId,
            int inversionCount) {}

    record Entry(
            @PartitionId long accountId,
            @Key long firstKey,
            @Key long secondKey) {}

    record Order(long bookId, long accountId, List<Access> accesses) {}

    record Receipt(long transactionId, long previousTransactionId) {}

    private record ClientGroup(int clientCount, List<Access> accesses) {}

    private static final int DURATION_MS = 6_000;
    private static final int IDS_PER_LOCAL_CALL = 25;
    private static final int SCHEDULED_CALL_COUNT = 400;
    private static final int ACCOUNT_COUNT = 1_000;

    private static final Table<Book> BOOKS = Table.define(1, "books", PARTITION, Book.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", PARTITION, Entry.class);

    private static final TransactionFunction<Order, Empty> REMIND = TransactionFunction.define(
                    "remind", Order.class, Empty.class)
            .homeIn(PARTITION, Order::bookId)
            .writes((_, _) -> Result.ok());

    private static final TransactionFunction<Order, Receipt> ORDER = defineOrderFunction("order");
    private static final TransactionFunction<Order, Receipt> OTHER_ORDER = defineOrderFunction("otherOrder");

    private static final TransactionFunction<Order, Empty> SCHEDULE_ORDER = TransactionFunction.define(
                    "scheduleOrder", Order.class, Empty.class)
            .homeIn(PARTITION, Order::bookId)
            .writes((context, order) -> {
                var _ = context.schedule(context.getTimeMs(), ORDER, order);
                return Result.ok();
            });

    private final SplittableRandom random = new SplittableRandom(1);

    private long bookId;
    private long[] accountIds = {};

    @AutoClose
    @SuppressWarnings("NullAway.Init")
    private SimulatedCluster cluster;

    @ParameterizedTest
    @CsvSource(textBlock = """
            HASHED_ID, COUNTER, 64, 20, 1000
            HASHED_ID, COUNTER, 64, 2, 1000
            HASHED_ID, TIME, 64, 20, 1000
            HASHED_ID, SCHEDULED_CALL_ID, 64, 20, 1000
            HASHED_ID, CHAIN, 64, 20, 1000
            HASHED_ID, TIME_PARTITION, 64, 20, 2000
            HASHED_ID, TIME_PARTITION, 64, 2, 1000
            HASHED_ID, REFUND, 16, 2, 1000
            HASHED_ID, REFUND, 16, 20, 3000
            ID_PARTITION, COUNTER, 64, 20, 1000
            ID_PARTITION, REFUND, 16, 2, 1000
            ID_CHAIN, NONE, 16, 20, 2000
            ID, COUNTER, 64, 20, 1000
            ID, TIME_PARTITION, 64, 20, 2000
            ID, REFUND, 16, 2, 1000
            ID, REFUND, 16, 20, 3000
            """)
    void starvesNoCallWithFurtherChangingKey(
            Access idAccess, Access otherAccess, int clientCount, int maxNetworkDelayMs, int maxLatencyMs) {
        runClients(maxNetworkDelayMs, maxLatencyMs, 0, new ClientGroup(clientCount, List.of(idAccess, otherAccess)));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            NONE, 1, NONE, 2, 1000
            NONE, 32, NONE, 2, 1000
            NONE, 32, NONE, 20, 3000
            NONE, 32, HASHED_ID, 2, 1000
            COUNTER, 32, NONE, 2, 1000
            COUNTER, 32, HASHED_ID, 2, 1000
            TIME_PARTITION, 32, NONE, 2, 1000
            TIME_PARTITION, 32, HASHED_ID, 2, 1000
            REFUND, 8, NONE, 2, 1000
            REFUND, 8, NONE, 20, 3000
            """)
    void starvesNoCallBesidePartitionLocks(
            Access otherAccess, int clientCount, Access bidAccess, int maxNetworkDelayMs, int maxLatencyMs) {
        runClients(
                maxNetworkDelayMs,
                maxLatencyMs,
                0,
                new ClientGroup(clientCount, List.of(Access.HASHED_ID, otherAccess)),
                new ClientGroup(16, List.of(bidAccess, Access.REFUND)));
    }

    @ParameterizedTest
    @CsvSource({
        "HASHED_ID, NONE, 1",
        "HASHED_ID, NONE, 256",
        "HASHED_ID, COUNTER, 32",
        "HASHED_ID, TIME, 256",
        "ID, NONE, 256",
        "ID, COUNTER, 32",
        "ID, TIME, 256"
    })
    void starvesNoCallBesideLocalCalls(Access idAccess, Access otherAccess, int clientCount) {
        runClients(40, 4_000, 6, new ClientGroup(clientCount, List.of(idAccess, otherAccess)));
    }

    @ParameterizedTest
    @CsvSource({"COUNTER, 20", "REFUND, 2"})
    void commitsScheduledCallsInIdOrder(Access otherAccess, int maxNetworkDelayMs) {
        startCluster(maxNetworkDelayMs);
        Requests requests = cluster.getRequests();
        for (int index = 0; index < SCHEDULED_CALL_COUNT; index++) {
            Order order = createOrder(List.of(Access.HASHED_ID, otherAccess));
            var _ = requests.submitCall(SCHEDULE_ORDER, order, requests.createRequestId(SCHEDULE_ORDER));
        }
        cluster.runFor(DURATION_MS);

        Book book = requests.exportTable(BOOKS).getFirst();
        assertEquals(SCHEDULED_CALL_COUNT, book.commitCount());
        assertEquals(0, book.inversionCount());
    }

    private void startCluster(int maxNetworkDelayMs) {
        cluster = new SimulatedCluster(
                1,
                new CatalogUpdateTest.Version(
                        List.of(BOOKS, ENTRIES), List.of(REMIND, ORDER, OTHER_ORDER, SCHEDULE_ORDER)),
                new ClusterOptions(
                        3,
                        3,
                        3,
                        1,
                        maxNetworkDelayMs,
                        2,
                        ClusterOptions.createUnreplicated(1).shardOptions()));
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        bookId = streamPartitionIds().filter(this::isHome).findFirst().orElseThrow();
        accountIds = streamPartitionIds()
                .filter(id -> !isHome(id))
                .limit(ACCOUNT_COUNT)
                .toArray();
    }

    private Order createOrder(List<Access> accesses) {
        return new Order(bookId, accountIds[random.nextInt(ACCOUNT_COUNT)], accesses);
    }

    private void runClients(int maxNetworkDelayMs, int maxLatencyMs, int localCallsPerMs, ClientGroup... groups) {
        startCluster(maxNetworkDelayMs);
        Requests requests = cluster.getRequests();
        long endNs = cluster.getEvents().getMonotonicNs() + DURATION_MS * EventQueue.MS;
        List<List<CallOutcome<Receipt>>> outcomesByGroup = new ArrayList<>();
        for (ClientGroup group : groups) {
            List<CallOutcome<Receipt>> outcomes = new ArrayList<>();
            TransactionFunction<Order, Receipt> function = outcomesByGroup.isEmpty() ? ORDER : OTHER_ORDER;
            outcomesByGroup.add(outcomes);
            for (int index = 0; index < group.clientCount(); index++) {
                repeatCall(function, group.accesses(), endNs, outcomes);
            }
        }
        while (cluster.getEvents().getMonotonicNs() < endNs + maxLatencyMs * EventQueue.MS) {
            for (int index = 0; index < localCallsPerMs && cluster.getEvents().getMonotonicNs() < endNs; index++) {
                var _ = requests.submitCall(
                        OTHER_ORDER,
                        new Order(bookId, bookId, List.of(Access.MANY_IDS)),
                        requests.createRequestId(OTHER_ORDER));
            }
            cluster.runFor(1);
        }

        for (int index = 0; index < groups.length; index++) {
            checkOutcomes(groups[index], outcomesByGroup.get(index), endNs, maxLatencyMs);
        }
    }

    private static void checkOutcomes(
            ClientGroup group, List<CallOutcome<Receipt>> outcomes, long endNs, int maxLatencyMs) {
        for (CallOutcome<Receipt> outcome : outcomes) {
            long latencyMs = (outcome.endNs() - outcome.startNs()) / EventQueue.MS;
            assertTrue(latencyMs < maxLatencyMs, () -> group + " has latencyMs=" + latencyMs);
            Receipt receipt = outcome.requireResult().getValue();
            assertTrue(receipt.transactionId() > receipt.previousTransactionId(), receipt::toString);
        }
        long lastCallCount =
                outcomes.stream().filter(outcome -> outcome.endNs() >= endNs).count();
        assertTrue(lastCallCount == group.clientCount(), () -> group + " has only lastCallCount=" + lastCallCount);
    }

    private void repeatCall(
            TransactionFunction<Order, Receipt> function,
            List<Access> accesses,
            long endNs,
            List<CallOutcome<Receipt>> outcomes) {
        Requests requests = cluster.getRequests();
        requests.startCall(
                function,
                createOrder(accesses),
                requests.createRequestId(function),
                false,
                10_000 * EventQueue.MS,
                outcome -> {
                    outcomes.add(outcome);
                    if (outcome.endNs() < endNs) {
                        repeatCall(function, accesses, endNs, outcomes);
                    }
                });
    }

    private static LongStream streamPartitionIds() {
        return LongStream.iterate(0, id -> id + 1);
    }

    private boolean isHome(long partitionId) {
        return cluster.getDirectory().findShardId(PARTITION.hashPartition(partitionId)) == Scenario.HOME;
    }

    private static TransactionFunction<Order, Receipt> defineOrderFunction(String name) {
        return TransactionFunction.define(name, Order.class, Receipt.class)
                .homeIn(PARTITION, Order::bookId)
                .writes(ReservedIdContentionTest::executeOrder);
    }

    private static Result<Receipt> executeOrder(TransactionContext context, Order order) {
        Book book =
                Objects.requireNonNullElse(context.get(BOOKS, order.bookId()), new Book(order.bookId(), 0, 0, 0, 0));
        long id = context.getTransactionId();
        long accountId = order.accountId();
        for (Access access : order.accesses()) {
            switch (access) {
                case NONE -> {}
                case ID -> context.put(ENTRIES, new Entry(accountId, id, 1));
                case HASHED_ID -> context.put(ENTRIES, new Entry(accountId, id * 0x9E3779B97F4A7C15L, 1));
                case ID_PARTITION -> context.put(ENTRIES, new Entry(id, 0, 1));
                case ID_CHAIN -> followChain(context, accountId + id % 1_009);
                case CHAIN -> followChain(context, accountId);
                case COUNTER -> context.put(ENTRIES, new Entry(accountId, book.commitCount(), 2));
                case TIME -> context.put(ENTRIES, new Entry(accountId, context.getTimeMs(), 2));
                case TIME_PARTITION -> context.put(ENTRIES, new Entry(context.getTimeMs(), accountId, 2));
                case SCHEDULED_CALL_ID -> {
                    long callId = context.schedule(context.getTimeMs() + 600_000, REMIND, order)
                            .callId();
                    context.put(ENTRIES, new Entry(accountId, callId, 2));
                }
                case MANY_IDS -> {
                    for (int count = 1; count < IDS_PER_LOCAL_CALL; count++) {
                        context.cancel(context.schedule(context.getTimeMs() + 600_000, REMIND, order));
                    }
                }
                case REFUND -> context.put(ENTRIES, new Entry(book.lastAccountId(), 0, 3));
            }
        }
        long lastAccountId = order.accesses().contains(Access.REFUND) ? accountId : book.lastAccountId();
        int inversionCount = book.inversionCount() + (id > book.lastTransactionId() ? 0 : 1);
        context.put(BOOKS, new Book(order.bookId(), book.commitCount() + 1, id, lastAccountId, inversionCount));
        return Result.ok(new Receipt(id, book.lastTransactionId()));
    }

    /** Accesses a second row only if the first one exists, which an execution without the first one cannot know. */
    private static void followChain(TransactionContext context, long accountId) {
        if (context.get(ENTRIES, accountId, 0, 4) != null) {
            context.put(ENTRIES, new Entry(accountId, 0, 5));
        }
        context.put(ENTRIES, new Entry(accountId, 0, 4));
    }
}
