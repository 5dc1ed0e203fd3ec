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
import io.hotshard.api.SystemFunctions.Conflict;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.testkit.RequestIdentityTest.Version;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and exports the rows that versions 2 and 3 have written, while version 1 runs again. */
final class ImportAfterRollbackTest {
    enum FirstState {
        OPEN
    }

    enum State {
        OPEN,
        FROZEN
    }

    record FirstGuest(int age) {}

    record Guest(int age, @Since(2) String name) {}

    record FirstRoom(
            @PartitionId long id,
            @Key String code,
            FirstState state,
            String label,
            @Nullable FirstGuest guest) {
        FirstRoom {
            if (label.isEmpty()) {
                throw new IllegalArgumentException("label is empty");
            }
            if (label.equals("error")) {
                throw new AssertionError("label is reserved");
            }
            label = label.toLowerCase(Locale.ROOT);
        }
    }

    record SecondRoom(
            @PartitionId long id,
            @Key String code,
            State state,
            String label,
            @Nullable Guest guest) {}

    record ThirdRoom(
            @PartitionId long id,
            @Key String code,
            State state,
            String label,
            @Nullable Guest guest,
            @Since(3) long floor) {}

    record Coupon(@PartitionId long id, long cents) {}

    private static final PartitionKind KIND = PartitionKind.define("hotel");
    private static final Table<FirstRoom> FIRST_ROOMS = Table.define(1, "rooms", KIND, FirstRoom.class);
    private static final Table<SecondRoom> SECOND_ROOMS = Table.define(1, "rooms", KIND, SecondRoom.class);
    private static final Table<ThirdRoom> THIRD_ROOMS = Table.define(1, "rooms", KIND, ThirdRoom.class);
    private static final Table<Coupon> COUPONS = Table.define(2, "coupons", KIND, Coupon.class);
    private static final List<Version> VERSIONS = List.of(
            new Version(List.of(FIRST_ROOMS), List.of()),
            new Version(List.of(SECOND_ROOMS), List.of()),
            new Version(List.of(THIRD_ROOMS, COUPONS), List.of()));
    private static final List<Schema> HISTORY =
            VERSIONS.stream().map(version -> new Catalog(version).getSchema()).toList();

    private static final Guest ANA = new Guest(30, "Ana");
    private static final FirstRoom FIRST_ROOM = new FirstRoom(1, "a", FirstState.OPEN, "x", new FirstGuest(30));
    private static final RowCounts ONE_IDENTICAL = new RowCounts(0, 0, 1, 0);
    private static final RowCounts ONE_REPLACED = new RowCounts(0, 1, 0, 0);

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(createCatalog(VERSIONS.getLast(), 0));

    private final Requests requests = cluster.cluster.getRequests();

    @Test
    void acceptsTheExportOfARowThatLacksTheAppendedFields() {
        storeAndRollBack(FIRST_ROOMS, FIRST_ROOM);

        assertAcceptsExport(SECOND_ROOMS);
        assertAcceptsExport(THIRD_ROOMS);
    }

    @Test
    void acceptsTheExportOfEachVersion() {
        storeAndRollBack(THIRD_ROOMS, new ThirdRoom(1, "a", State.OPEN, "X", ANA, 7));

        assertAcceptsExport(FIRST_ROOMS);
        assertAcceptsExport(SECOND_ROOMS);
        assertAcceptsExport(THIRD_ROOMS);
    }

    @Test
    void keepsTheFieldsThatAnIntermediateVersionLacks() {
        storeAndRollBack(THIRD_ROOMS, new ThirdRoom(1, "a", State.OPEN, "x", ANA, 7));
        Guest bob = new Guest(30, "Bob");

        assertEquals(
                ONE_REPLACED,
                importRow(SECOND_ROOMS, ConflictPolicy.REPLACE, new SecondRoom(1, "a", State.FROZEN, "x", bob))
                        .counts());
        assertEquals(List.of(new ThirdRoom(1, "a", State.FROZEN, "x", bob, 7)), requests.exportTable(THIRD_ROOMS));
    }

    @Test
    void appliesEachPolicyToARowWithAWithdrawnConstant() {
        assertAppliesEachPolicy(new ThirdRoom(1, "a", State.FROZEN, "x", ANA, 7));
    }

    @Test
    void appliesEachPolicyToARowThatTheConstructorRefuses() {
        assertAppliesEachPolicy(new ThirdRoom(1, "a", State.OPEN, "", ANA, 7));
    }

    @Test
    void appliesEachPolicyToARowForWhichTheConstructorThrowsAnError() {
        assertAppliesEachPolicy(new ThirdRoom(1, "a", State.OPEN, "error", ANA, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ab", "ab"})
    void replacesARowThatOnlyTheRunningConstructorMakesEqual(String label) {
        storeAndRollBack(THIRD_ROOMS, new ThirdRoom(1, "a", State.OPEN, "AB", ANA, 7));
        ThirdRoom row = new ThirdRoom(1, "a", State.OPEN, label, ANA, 7);

        assertEquals(
                ONE_REPLACED,
                importRow(THIRD_ROOMS, ConflictPolicy.REPLACE, row).counts());
        assertEquals(List.of(row), requests.exportTable(THIRD_ROOMS));
    }

    @Test
    void defersRowsOnceManyWithNestedColumnsHaveDiffered() {
        List<ThirdRoom> storedRows = createLargeRooms(1);
        requests.executeRequest(
                        IMPORT_ROWS, SystemFunctionsTest.createBatch(THIRD_ROOMS, ConflictPolicy.FAIL, storedRows))
                .requireResult();

        ImportResult result = requests.executeRequest(
                        IMPORT_ROWS,
                        SystemFunctionsTest.createBatch(THIRD_ROOMS, ConflictPolicy.SKIP, createLargeRooms(2)))
                .requireResult()
                .getValue();

        assertEquals(new RowCounts(0, 0, 0, 4), result.counts());
        assertArrayEquals(new int[] {4}, result.deferredIndexes());
    }

    @Test
    void exportsARemovedTable() {
        storeAndRollBack(COUPONS, new Coupon(1, 500));

        assertEquals(List.of(new Coupon(1, 500)), requests.exportTable(COUPONS));
    }

    private static List<ThirdRoom> createLargeRooms(long floor) {
        return IntStream.range(0, 5)
                .mapToObj(index -> new ThirdRoom(1, "room" + index, State.OPEN, "x".repeat(10_000), ANA, floor))
                .toList();
    }

    private void assertAppliesEachPolicy(ThirdRoom unreadableRow) {
        storeAndRollBack(THIRD_ROOMS, unreadableRow);

        assertAcceptsExport(THIRD_ROOMS);
        assertEquals(
                new Conflict(0, false),
                importRow(FIRST_ROOMS, ConflictPolicy.FAIL, FIRST_ROOM).conflict());
        assertEquals(
                new RowCounts(0, 0, 0, 1),
                importRow(FIRST_ROOMS, ConflictPolicy.SKIP, FIRST_ROOM).counts());
        assertEquals(List.of(unreadableRow), requests.exportTable(THIRD_ROOMS));
        assertEquals(
                ONE_REPLACED,
                importRow(FIRST_ROOMS, ConflictPolicy.REPLACE, FIRST_ROOM).counts());
        assertEquals(List.of(new ThirdRoom(1, "a", State.OPEN, "x", ANA, 7)), requests.exportTable(THIRD_ROOMS));
    }

    private <R extends Record> void assertAcceptsExport(Table<R> table) {
        R row = requests.exportTable(table).getFirst();
        assertEquals(ONE_IDENTICAL, importRow(table, ConflictPolicy.FAIL, row).counts(), row::toString);
    }

    private <R extends Record> void storeAndRollBack(Table<R> table, R row) {
        assertEquals(1, importRow(table, ConflictPolicy.FAIL, row).counts().insertedCount());
        cluster.deployCatalog(createCatalog(VERSIONS.getFirst(), 1));
    }

    private <R extends Record> ImportResult importRow(Table<R> table, ConflictPolicy onConflict, R row) {
        return requests.executeRequest(IMPORT_ROWS, SystemFunctionsTest.createBatch(table, onConflict, List.of(row)))
                .requireResult()
                .getValue();
    }

    private static Catalog createCatalog(Version application, long version) {
        SchemaLineage lineage = new SchemaLineage(0, version, List.of(10L, 11L, 12L), List.of(1));
        return new Catalog(application, version, FunctionMonitor.NONE)
                .withRelease("version " + version, lineage, HISTORY, LegacyResults.NONE);
    }
}
