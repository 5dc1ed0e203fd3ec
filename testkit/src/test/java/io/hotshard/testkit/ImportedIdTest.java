package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The imported rows have the keys of the shard's next IDs, as those of a cluster whose clocks were ahead can. */
final class ImportedIdTest {
    enum KeyFormula {
        ID(id -> id),
        NEGATED(id -> -id),
        DESCENDING(id -> Long.MAX_VALUE - id),
        SCALED(id -> 10 * id + 7),
        OFFSET(id -> id + 1_000_000_000);

        @SuppressWarnings("ImmutableEnumChecker")
        private final LongUnaryOperator function;

        KeyFormula(LongUnaryOperator function) {
            this.function = function;
        }
    }

    record Payment(@PartitionId long userId, @Key long paymentKey, long cents) {}

    record Ticket(@PartitionId long userId, @Key String code, long cents) {}

    record Order(long shopId, long userId, KeyFormula formula) {}

    record Receipt(long transactionId, Payment payment) {}

    private static final int IMPORTED_ROW_COUNT = 20_000;
    private static final int ROWS_PER_CALL = 1_000;

    private static final Table<Payment> PAYMENTS = Table.defineLendable(1, "payments", PARTITION, Payment.class);

    private static final Table<Ticket> TICKETS = Table.defineLendable(2, "tickets", PARTITION, Ticket.class);

    private static final TransactionFunction<Order, Ticket> ISSUE = TransactionFunction.define(
                    "issue", Order.class, Ticket.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                Ticket ticket = new Ticket(order.userId(), "ticket-" + context.getTransactionId(), 1);
                context.put(TICKETS, ticket);
                return Result.ok(ticket);
            });

    private static final TransactionFunction<Order, Receipt> PAY = TransactionFunction.define(
                    "pay", Order.class, Receipt.class)
            .homeIn(PARTITION, Order::shopId)
            .writes((context, order) -> {
                long id = context.getTransactionId();
                Payment payment =
                        new Payment(order.userId(), order.formula().function.applyAsLong(id), 1);
                context.put(PAYMENTS, payment);
                return Result.ok(new Receipt(id, payment));
            });

    private static final TransactionFunction<Payment, Receipt> AMEND = TransactionFunction.define(
                    "amend", Payment.class, Receipt.class)
            .homeIn(PARTITION, Payment::userId)
            .writes((context, payment) -> {
                long id = context.getTransactionId();
                context.put(PAYMENTS, payment);
                return Result.ok(new Receipt(id, payment));
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(List.of(PAYMENTS, TICKETS), List.of(PAY, AMEND, ISSUE)),
            new ClusterOptions(
                    3, 2, 3, 1, 2, 2, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();
    private final long shopId = findPartitionId(Scenario.HOME);

    /** An import skips to the clock's counter, so the clocks must stand still for the next IDs to be known. */
    @BeforeEach
    void freezeClocks() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.freezeWallTime(cluster.getEvents().getWallTimeMs());
        cluster.runFor(500);
        importRows(PAYMENTS, List.of(new Payment(shopId, 0, 500)));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OFFSET")
    void keepsImportedRowsOfHomePartition(KeyFormula formula) {
        assertImportedRowsRemain(new Order(shopId, shopId, formula));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OFFSET")
    void keepsImportedRowsOfOtherShard(KeyFormula formula) {
        assertImportedRowsRemain(new Order(shopId, findPartitionId(Scenario.OWNER), formula));
    }

    @Test
    @ExpectedToFail(
            value = "a key with an offset is not recognized as the ID's",
            withExceptions = AssertionFailedError.class)
    void keepsImportedRowsWhoseKeysHaveOffset() {
        assertImportedRowsRemain(new Order(shopId, shopId, KeyFormula.OFFSET));
    }

    @ParameterizedTest
    @ValueSource(ints = {Scenario.HOME, Scenario.OWNER})
    void keepsImportedRowsWithIdInStringKey(int shardId) {
        Order order = new Order(shopId, findPartitionId(shardId), KeyFormula.ID);
        long firstId = callFunction(PAY, order).transactionId() + 1;
        // A call with a reserved ID skips up to 32,000 IDs.
        for (long id = firstId; id < firstId + 2 * IMPORTED_ROW_COUNT; id += ROWS_PER_CALL) {
            importRows(
                    TICKETS,
                    LongStream.range(id, id + ROWS_PER_CALL)
                            .mapToObj(key -> new Ticket(order.userId(), "ticket-" + key, 500))
                            .toList());
        }

        for (int index = 0; index < 20; index++) {
            callFunction(ISSUE, order);
        }

        assertEquals(2 * IMPORTED_ROW_COUNT + 20, requests.exportTable(TICKETS).size());
    }

    /** Each restore of the source has raised its IDs by 2^57. */
    @Test
    @ExpectedToFail(
            value = "an import cannot tell an ID from another number",
            withExceptions = AssertionFailedError.class)
    void continuesAboveIdsOfRestoredSource() {
        Order order = new Order(shopId, shopId, KeyFormula.ID);
        long importedId = callFunction(PAY, order).transactionId() + (1L << 57);

        importRows(PAYMENTS, List.of(new Payment(shopId, importedId, 500)));

        assertTrue(callFunction(PAY, order).transactionId() > importedId);
    }

    @Test
    void skipsNoIdForUpdateOfRowOfEarlierId() {
        Receipt receipt = callFunction(PAY, new Order(shopId, shopId, KeyFormula.ID));
        Payment payment = new Payment(shopId, receipt.transactionId(), 2);

        long id = callFunction(AMEND, payment).transactionId();

        // The first call's batch has taken an ID too.
        assertEquals(receipt.transactionId() + 2, id);
        assertTrue(requests.exportTable(PAYMENTS).contains(payment));
    }

    private void assertImportedRowsRemain(Order order) {
        long firstId = callFunction(PAY, order).transactionId() + 1;
        for (long id = firstId; id < firstId + IMPORTED_ROW_COUNT; id += ROWS_PER_CALL) {
            importRows(
                    PAYMENTS,
                    LongStream.range(id, id + ROWS_PER_CALL)
                            .map(order.formula().function)
                            .mapToObj(key -> new Payment(order.userId(), key, 500))
                            .toList());
        }
        Set<Payment> expectedRows = new HashSet<>(requests.exportTable(PAYMENTS));

        for (int index = 0; index < 20; index++) {
            expectedRows.add(callFunction(PAY, order).payment());
        }

        requests.exportTable(PAYMENTS).forEach(expectedRows::remove);
        assertEquals(Set.of(), expectedRows);
    }

    private <R extends Record> void importRows(Table<R> table, List<R> rows) {
        cluster.runFor(100);
        var batch = SystemFunctionsTest.createBatch(table, ConflictPolicy.FAIL, rows);
        assertEquals(
                rows.size(),
                callFunction(SystemFunctions.IMPORT_ROWS, batch).counts().insertedCount());
    }

    private <A extends Record, V extends Record> V callFunction(TransactionFunction<A, V> function, A arguments) {
        return requests.executeRequest(function, arguments).requireResult().getValue();
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
