package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One call computes a borrowed row from its transaction ID, while a stream of local calls takes later IDs. */
final class IdDependentKeyTest {
    enum KeyFormula {
        ID,
        NEGATED,
        SCALED,
        WITH_SCHEDULED_CALL_ID,
        HASHED,
        REMAINDER,
        QUOTIENT,
        QUOTIENT_AND_ID,
        OVERFLOWING,
        VARYING_ORDER,
        RANDOM,
        RANDOM_AND_ID,
        TIME_REMAINDER,
        TIME_PARTITION,
        PARTITION,
        STRING
    }

    record Sequence(@PartitionId long shopId, long lastTransactionId) {}

    record Entry(
            @PartitionId long userId,
            @Key long firstKey,
            @Key long secondKey) {}

    record Label(@PartitionId long userId, @Key String text) {}

    record Order(long shopId, long userId, KeyFormula formula) {}

    record Receipt(long transactionId, long previousTransactionId, Entry entry) {}

    private static final int FOREIGN_ROW_COUNT = 20_000;
    private static final int ROWS_PER_FILL = 50;
    private static final int CALL_COUNT = 5;
    private static final Random RANDOM = new Random();

    private static final Table<Sequence> SEQUENCES = Table.define(1, "sequences", PARTITION, Sequence.class);
    private static final Table<Entry> ENTRIES = Table.defineLendable(2, "entries", PARTITION, Entry.class);
    private static final Table<Label> LABELS = Table.defineLendable(3, "labels", PARTITION, Label.class);

    private static final TransactionFunction<Order, Empty> REMIND = TransactionFunction.define(
                    "remind", Order.class, Empty.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((_, _) -> Result.ok());

    private static final TransactionFunction<Order, Receipt> APPEND = TransactionFunction.define(
                    "append", Order.class, Receipt.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                long id = context.getTransactionId();
                Entry entry = switch (order.formula()) {
                    case ID -> new Entry(order.userId(), id, 0);
                    case NEGATED -> new Entry(order.userId(), -id, 0);
                    case SCALED -> new Entry(order.userId(), 0, 1000 * id + 7);
                    case WITH_SCHEDULED_CALL_ID ->
                        new Entry(
                                order.userId(),
                                id,
                                context.schedule(0, REMIND, order).callId());
                    case HASHED -> new Entry(order.userId(), id * 0x9E3779B97F4A7C15L, 0);
                    case REMAINDER -> new Entry(order.userId(), id % 4096, 0);
                    case QUOTIENT -> new Entry(order.userId(), id / 1_000_000, 0);
                    case QUOTIENT_AND_ID -> new Entry(order.userId(), id / 1_000_000, id);
                    case OVERFLOWING -> new Entry(order.userId(), id * 1_000_000_007, 0);
                    case VARYING_ORDER -> {
                        long firstIndex = Long.bitCount(id) % 2;
                        context.put(ENTRIES, new Entry(order.userId(), 2 * id + firstIndex, 0));
                        yield new Entry(order.userId(), 2 * id + 1 - firstIndex, 0);
                    }
                    case RANDOM -> new Entry(order.userId(), RANDOM.nextInt(4), 0);
                    case RANDOM_AND_ID -> new Entry(order.userId(), RANDOM.nextInt(2), id);
                    case TIME_PARTITION ->
                        new Entry(Scenario.getNeighborId(order.userId(), context.getTimeMs()), id, 0);
                    case TIME_REMAINDER -> new Entry(order.userId(), context.getTimeMs() % FOREIGN_ROW_COUNT, 0);
                    case PARTITION -> new Entry(Scenario.getNeighborId(order.userId(), id), 0, 0);
                    case STRING -> {
                        context.put(LABELS, new Label(order.userId(), "order-" + id));
                        yield new Entry(order.shopId(), id, 0);
                    }
                };
                Sequence sequence = context.get(SEQUENCES, order.shopId());
                context.put(SEQUENCES, new Sequence(order.shopId(), id));
                context.put(ENTRIES, entry);
                return Result.ok(new Receipt(id, sequence == null ? 0 : sequence.lastTransactionId(), entry));
            });

    /** Writes rows with consecutive first keys, as the calls of another shop would. */
    private static final TransactionFunction<Entry, Empty> FILL = TransactionFunction.define(
                    "fill", Entry.class, Empty.class)
            .homeIn(PARTITION, Entry::userId)
            .writes((context, first) -> {
                for (int index = 0; index < ROWS_PER_FILL; index++) {
                    context.put(ENTRIES, new Entry(first.userId(), first.firstKey() + index, first.secondKey()));
                }
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(List.of(SEQUENCES, ENTRIES, LABELS), List.of(REMIND, APPEND, FILL)),
            new ClusterOptions(
                    3, 2, 3, 1, 2, 2, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();
    private final long shopId = findPartitionId(Scenario.HOME);
    private final long userId = findPartitionId(Scenario.OWNER);

    @BeforeEach
    void waitForCluster() {
        RANDOM.setSeed(1);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    @ParameterizedTest
    @EnumSource(names = {"ID", "NEGATED", "SCALED", "OVERFLOWING", "VARYING_ORDER", "WITH_SCHEDULED_CALL_ID"})
    void commitsInIdOrderIfKeyIsLinearInId(KeyFormula formula) {
        assertEquals(0, countInversions(formula));
    }

    @ParameterizedTest
    @EnumSource(names = {"HASHED", "REMAINDER", "PARTITION", "STRING"})
    void commitsInIdOrderIfKeyIsNotLinearInId(KeyFormula formula) {
        assertEquals(0, countInversions(formula));
    }

    @ParameterizedTest
    @EnumSource(names = {"ID", "NEGATED"})
    void commitsInIdOrderAmongRowsOfAnotherShop(KeyFormula formula) {
        long lastId = submitOrder(shopId, KeyFormula.ID)
                .get()
                .requireResult()
                .getValue()
                .transactionId();
        fillRows(formula == KeyFormula.ID ? lastId : -lastId - FOREIGN_ROW_COUNT, 1);

        assertEquals(0, countInversions(formula));
    }

    @Test
    void commitsInIdOrderIfKeysOfAllIdsHaveRows() {
        long lastId = submitOrder(shopId, KeyFormula.ID)
                .get()
                .requireResult()
                .getValue()
                .transactionId();
        fillRows(lastId, 0);

        assertEquals(0, countInversions(KeyFormula.ID));
    }

    @ParameterizedTest
    @EnumSource(names = {"QUOTIENT", "QUOTIENT_AND_ID"})
    void commitsInIdOrderIfNewIdSelectsBorrowedRow(KeyFormula formula) {
        assertEquals(0, countInversions(formula));
    }

    /** The same function's other calls do reserve their IDs. */
    @ParameterizedTest
    @EnumSource(names = {"RANDOM", "RANDOM_AND_ID"})
    void commitsInIdOrderIfKeyIsRandomAmongFewValues(KeyFormula formula) {
        List<Supplier<CallOutcome<Receipt>>> calls = new ArrayList<>();
        for (int ms = 0; ms < 3_000; ms++) {
            if (ms % 20 == 0) {
                var _ = submitOrder(userId, KeyFormula.HASHED);
                calls.add(submitOrder(Scenario.getNeighborId(userId, ms + 1), formula));
            }
            var _ = submitOrder(shopId, KeyFormula.ID);
            cluster.runFor(1);
        }

        assertCommittedInIdOrder(calls);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void commitsRandomKeyInIdOrderAfterManyCallsThatKeptTheirIds(long randomSeed) {
        for (int index = 0; index < 300; index++) {
            submitOrder(userId, KeyFormula.HASHED).get().requireResult();
        }
        RANDOM.setSeed(new SplittableRandom(randomSeed).nextLong());

        assertEquals(0, countInversions(KeyFormula.RANDOM_AND_ID) + countInversions(KeyFormula.RANDOM));
    }

    @ParameterizedTest
    @EnumSource(names = {"TIME_REMAINDER", "TIME_PARTITION"})
    void commitsIfTimeSelectsExistingRowOrPartition(KeyFormula formula) {
        fillRows(0, 0);

        assertNull(submitOrder(userId, formula).get().error());
        assertEquals(0, countInversions(formula));
    }

    @ParameterizedTest
    @EnumSource(names = {"HASHED", "REMAINDER", "PARTITION", "VARYING_ORDER"})
    void commitsConcurrentCallsInIdOrder(KeyFormula formula) {
        List<Supplier<CallOutcome<Receipt>>> calls = new ArrayList<>();
        for (int ms = 0; ms < 500; ms++) {
            for (int index = 0; index < 4; index++) {
                calls.add(submitOrder(Scenario.getNeighborId(userId, calls.size() % 97), formula));
            }
            for (int index = 0; index < 40; index++) {
                calls.add(submitOrder(shopId, KeyFormula.ID));
            }
            cluster.runFor(1);
        }

        assertCommittedInIdOrder(calls);
    }

    @Test
    void commitsInIdOrderIfFramesAreLostAndDelayed() {
        List<Supplier<CallOutcome<Receipt>>> calls = new ArrayList<>();
        cluster.getNetwork().setFrameFaults(new SimulatedNetwork.FrameFaults(0.02, 0, 0.05));
        for (int ms = 0; ms < 2_000; ms++) {
            calls.add(submitOrder(Scenario.getNeighborId(userId, ms), KeyFormula.HASHED));
            calls.add(submitOrder(shopId, KeyFormula.ID));
            cluster.runFor(1);
        }

        assertCommittedInIdOrder(calls);
    }

    private static void assertCommittedInIdOrder(List<Supplier<CallOutcome<Receipt>>> calls) {
        for (Supplier<CallOutcome<Receipt>> call : calls) {
            Receipt receipt = call.get().requireResult().getValue();
            assertTrue(receipt.transactionId() > receipt.previousTransactionId(), receipt::toString);
        }
    }

    private void fillRows(long minFirstKey, long secondKey) {
        for (int index = 0; index < FOREIGN_ROW_COUNT; index += ROWS_PER_FILL) {
            requests.executeRequest(FILL, new Entry(userId, minFirstKey + index, secondKey));
        }
    }

    /** Makes CALL_COUNT calls, checks that each has written its row, and returns how many followed a higher ID. */
    private int countInversions(KeyFormula formula) {
        int inversionCount = 0;
        for (int index = 0; index < CALL_COUNT; index++) {
            Supplier<CallOutcome<Receipt>> call = submitOrder(userId, formula);
            for (int ms = 0; ms < 500; ms++) {
                var _ = submitOrder(shopId, KeyFormula.ID);
                cluster.runFor(1);
            }
            long loadEndNs = cluster.getEvents().getMonotonicNs();
            Receipt receipt = call.get().requireResult().getValue();
            assertTrue(call.get().endNs() < loadEndNs, "the call committed only after the local calls");
            assertTrue(requests.exportTable(ENTRIES).contains(receipt.entry()), receipt::toString);
            inversionCount += receipt.transactionId() < receipt.previousTransactionId() ? 1 : 0;
        }
        return inversionCount;
    }

    private Supplier<CallOutcome<Receipt>> submitOrder(long recipientId, KeyFormula formula) {
        return requests.submitCall(APPEND, new Order(shopId, recipientId, formula), requests.createRequestId(APPEND));
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
