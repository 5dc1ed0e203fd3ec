package io.hotshard.testkit;

import static io.hotshard.api.SystemFunctions.IMPORT_ROWS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Since;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.testkit.RequestIdentityTest.Version;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Imports beside the rows that version 1 has written, while version 2 runs. */
final class ImportAfterDeployTest {
    record FirstSeat(int number) {}

    record Seat(
            int number,
            @Since(2) int price,
            @Since(2) int discount,
            @Since(2) int fee,
            @Since(2) int tax) {}

    record FirstOrder(@PartitionId long id, @Key long number, String name, List<FirstSeat> seats) {}

    record Order(@PartitionId long id, @Key long number, String name, List<Seat> seats) {
        Order {
            name = name.toLowerCase(Locale.ROOT);
        }
    }

    private static final PartitionKind KIND = PartitionKind.define("event");
    private static final Table<FirstOrder> FIRST_ORDERS = Table.define(1, "orders", KIND, FirstOrder.class);
    private static final Table<Order> ORDERS = Table.define(1, "orders", KIND, Order.class);
    private static final List<Version> VERSIONS =
            List.of(new Version(List.of(FIRST_ORDERS), List.of()), new Version(List.of(ORDERS), List.of()));

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(createCatalog(0));

    private final Requests requests = cluster.cluster.getRequests();

    @Test
    void defersRowsByTheNumberOfColumnsThatTheyLack() {
        importRows(ConflictPolicy.FAIL, createOrders("a", 5_000));
        cluster.deployCatalog(createCatalog(1));

        ImportResult result = importRows(ConflictPolicy.SKIP, createOrders("b", 5_000));

        assertEquals(new RowCounts(0, 0, 0, 2), result.counts());
        assertArrayEquals(new int[] {2, 3, 4}, result.deferredIndexes());
    }

    @Test
    void replacesRowsThatOnlyTheRunningConstructorMakesEqual() {
        importRows(ConflictPolicy.FAIL, createOrders("ALICE", 1));
        cluster.deployCatalog(createCatalog(1));

        ImportResult result = importRows(ConflictPolicy.REPLACE, createOrders("Alice", 1));

        assertEquals(new RowCounts(0, 5, 0, 0), result.counts());
        assertEquals(createOrders("Alice", 1), requests.exportTable(FIRST_ORDERS));
    }

    private static List<FirstOrder> createOrders(String name, int seatCount) {
        return IntStream.range(0, 5)
                .mapToObj(index -> new FirstOrder(1, index, name, Collections.nCopies(seatCount, new FirstSeat(1))))
                .toList();
    }

    private ImportResult importRows(ConflictPolicy onConflict, List<FirstOrder> rows) {
        return requests.executeRequest(IMPORT_ROWS, SystemFunctionsTest.createBatch(FIRST_ORDERS, onConflict, rows))
                .requireResult()
                .getValue();
    }

    private static Catalog createCatalog(int version) {
        List<Schema> history = VERSIONS.subList(0, version + 1).stream()
                .map(application -> new Catalog(application).getSchema())
                .toList();
        SchemaLineage lineage = new SchemaLineage(0, version, List.of(10L, 11L).subList(0, version + 1), List.of());
        return new Catalog(VERSIONS.get(version), version, FunctionMonitor.NONE)
                .withRelease("version " + version, lineage, history, LegacyResults.NONE);
    }
}
