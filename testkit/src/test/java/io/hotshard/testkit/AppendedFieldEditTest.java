package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Since;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.testkit.RequestIdentityTest.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier version edits lists and optional records to which a later one has appended fields. */
final class AppendedFieldEditTest {
    record OldLine(int status) {}

    record OldOrder(
            @PartitionId long id,
            @Key String code,
            List<OldLine> lines,
            @Nullable OldLine hold,
            OldLine payer) {}

    record Line(int status, @Since(2) String address) {}

    record Order(
            @PartitionId long id,
            @Key String code,
            List<Line> lines,
            @Nullable Line hold,
            Line payer,
            @Since(3) String note) {}

    enum EditType {
        INSERT,
        REMOVE,
        REPLACE,
        SWAP,
        SET_HOLD,
        CLEAR_HOLD
    }

    record Edit(EditType type, int index, int otherIndex, int status) {}

    /** With rereadsRow, the function puts and gets the row between its edits. */
    record Edits(long id, List<Edit> edits, boolean rereadsRow) {}

    record Rotation(long id, boolean hasNewPayer) {}

    record Content<L>(List<L> lines, @Nullable L hold) {
        Content<L> applyEdit(Edit edit, IntFunction<L> lineFactory) {
            List<L> edited = new ArrayList<>(lines);
            L line = lineFactory.apply(edit.status());
            int index = lines.isEmpty() ? 0 : edit.index() % lines.size();
            switch (edit.type()) {
                case INSERT -> edited.add(edit.index() % (lines.size() + 1), line);
                case SET_HOLD -> {
                    return new Content<>(lines, line);
                }
                case CLEAR_HOLD -> {
                    return new Content<>(lines, null);
                }
                case EditType _ when lines.isEmpty() -> {}
                case REMOVE -> edited.remove(index);
                case REPLACE -> edited.set(index, line);
                case SWAP -> Collections.swap(edited, index, edit.otherIndex() % lines.size());
            }
            return new Content<>(edited, hold);
        }
    }

    private static final String CODE = "first";
    private static final Line ANA = new Line(0, "Ana");
    private static final Line BOB = new Line(0, "Bob");
    private static final PartitionKind KIND = PartitionKind.define("order");
    private static final Table<OldOrder> OLD_ORDERS = Table.defineLendable(1, "orders", KIND, OldOrder.class);
    private static final Table<Order> ORDERS = Table.defineLendable(1, "orders", KIND, Order.class);

    private static final TransactionFunction<Order, Empty> PUT = TransactionFunction.define(
                    "put", Order.class, Empty.class)
            .homeIn(KIND, Order::id)
            .writes((context, order) -> {
                context.put(ORDERS, order);
                return Result.ok();
            });

    /** Its home is another partition, so it borrows most rows. */
    private static final TransactionFunction<Edits, Empty> EDIT = TransactionFunction.define(
                    "edit", Edits.class, Empty.class)
            .homeIn(KIND, _ -> 0)
            .writes((context, request) -> {
                OldOrder order = context.get(OLD_ORDERS, request.id(), CODE);
                for (Edit edit : request.edits()) {
                    Content<OldLine> content = new Content<>(order.lines(), order.hold()).applyEdit(edit, OldLine::new);
                    order = new OldOrder(order.id(), CODE, content.lines(), content.hold(), new OldLine(9));
                    if (request.rereadsRow()) {
                        context.put(OLD_ORDERS, order);
                        order = context.get(OLD_ORDERS, request.id(), CODE);
                    }
                }
                context.put(OLD_ORDERS, order);
                return Result.ok();
            });

    /** The first line becomes the hold, the hold the payer, and the payer a line. Or the payer is a new object. */
    private static final TransactionFunction<Rotation, Empty> ROTATE = TransactionFunction.define(
                    "rotate", Rotation.class, Empty.class)
            .homeIn(KIND, _ -> 0)
            .writes((context, request) -> {
                OldOrder order = context.get(OLD_ORDERS, request.id(), CODE);
                OldLine payer = request.hasNewPayer() ? new OldLine(0) : order.hold();
                context.put(
                        OLD_ORDERS,
                        new OldOrder(
                                order.id(),
                                CODE,
                                List.of(order.payer()),
                                order.lines().getFirst(),
                                payer));
                return Result.ok();
            });

    private static final Version OLD_VERSION = new Version(List.of(OLD_ORDERS), List.of(EDIT, ROTATE));
    private static final Version NEW_VERSION = new Version(List.of(ORDERS), List.of(PUT));
    private static final List<Schema> HISTORY =
            List.of(new Catalog(OLD_VERSION).getSchema(), new Catalog(NEW_VERSION).getSchema());

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(createCatalog(OLD_VERSION, 0, 1));

    private final Requests requests = cluster.cluster.getRequests();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsExactlyTheFieldsOfRecordsThatArePutBack(boolean rereadsRow) {
        SplittableRandom random = new SplittableRandom(rereadsRow ? 1 : 2);
        cluster.deployCatalog(createCatalog(NEW_VERSION, 1, 2));
        List<Order> orders =
                IntStream.range(0, 200).mapToObj(id -> drawOrder(id, random)).toList();
        orders.forEach(order -> requests.executeRequest(PUT, order).requireResult());

        cluster.deployCatalog(createCatalog(OLD_VERSION, 2, 2));
        List<Order> expectedOrders = new ArrayList<>();
        for (Order order : orders) {
            Content<Line> content = new Content<>(order.lines(), order.hold());
            for (int callCount = random.nextInt(1, 4); callCount > 0; callCount--) {
                List<Edit> edits = IntStream.range(0, random.nextInt(1, 4))
                        .mapToObj(_ -> drawEdit(random))
                        .toList();
                requests.executeRequest(EDIT, new Edits(order.id(), edits, rereadsRow))
                        .requireResult();
                for (Edit edit : edits) {
                    content = content.applyEdit(edit, status -> new Line(status, ""));
                }
            }
            expectedOrders.add(
                    new Order(order.id(), CODE, content.lines(), content.hold(), new Line(9, "payer"), "note"));
        }

        cluster.deployCatalog(createCatalog(NEW_VERSION, 3, 2));
        List<Order> storedOrders = requests.exportTable(ORDERS);
        assertEquals(orders.size(), storedOrders.size());
        storedOrders.forEach(order -> assertEquals(expectedOrders.get((int) order.id()), order));
    }

    @Test
    void replacesNoRecordDuringDeployBeforeItKnowsTheNewSchema() {
        long id = putOrderDuringDeploy(List.of(ANA), null, ANA);
        requests.executeRequest(EDIT, new Edits(id, List.of(new Edit(EditType.INSERT, 1, 0, 1)), false))
                .requireResult();

        Edits replacement = new Edits(id, List.of(new Edit(EditType.REPLACE, 0, 0, 0)), false);
        Supplier<CallOutcome<Empty>> outcome = requests.submitCall(EDIT, replacement, requests.createRequestId(EDIT));
        cluster.cluster.runFor(1_000);
        cluster.deployCatalog(createCatalog(OLD_VERSION, 2, 2));
        assertTrue(outcome.get().requireResult().isOk());

        cluster.deployCatalog(createCatalog(NEW_VERSION, 3, 2));
        assertEquals(
                List.of(new Line(0, ""), new Line(1, "")),
                requests.exportTable(ORDERS).getFirst().lines());
    }

    /** The old version gets the row while only its owner has the new schema. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesFieldsWithRecordsBetweenComponents(boolean hasNewPayer) {
        long id = putOrderDuringDeploy(List.of(ANA), BOB, new Line(0, "Cy"));

        Supplier<CallOutcome<Empty>> outcome =
                requests.submitCall(ROTATE, new Rotation(id, hasNewPayer), requests.createRequestId(ROTATE));
        cluster.cluster.runFor(1_000);
        cluster.deployCatalog(createCatalog(OLD_VERSION, 2, 2));
        outcome.get().requireResult();

        cluster.deployCatalog(createCatalog(NEW_VERSION, 3, 2));
        assertEquals(
                List.of(new Order(
                        id, CODE, List.of(new Line(0, "Cy")), ANA, hasNewPayer ? new Line(0, "") : BOB, "note")),
                requests.exportTable(ORDERS));
    }

    @Test
    void importsRowWithTheFieldsOfItsUnchangedRecords() {
        long id = putOrderDuringDeploy(List.of(ANA, BOB), BOB, ANA);
        cluster.deployCatalog(createCatalog(OLD_VERSION, 2, 2));
        OldLine line = new OldLine(0);
        OldOrder imported = new OldOrder(id, CODE, List.of(line, line), new OldLine(1), line);

        requests.executeRequest(
                        SystemFunctions.IMPORT_ROWS,
                        SystemFunctionsTest.createBatch(OLD_ORDERS, ConflictPolicy.REPLACE, List.of(imported)))
                .requireResult();

        cluster.deployCatalog(createCatalog(NEW_VERSION, 3, 2));
        assertEquals(
                List.of(new Order(id, CODE, List.of(ANA, BOB), new Line(1, ""), ANA, "note")),
                requests.exportTable(ORDERS));
    }

    /** Returns the order's ID, whose shard alone runs the new version. */
    private long putOrderDuringDeploy(List<Line> lines, @Nullable Line hold, Line payer) {
        long id = IntStream.range(1, 100)
                .filter(other -> getShard(other) != getShard(0))
                .findFirst()
                .orElseThrow();
        Catalog newCatalog = createCatalog(NEW_VERSION, 1, 2);
        getShard(id).findLeader().deliverInput(replica -> replica.updateCatalog(newCatalog));
        requests.executeRequest(PUT, new Order(id, CODE, lines, hold, payer, "note"))
                .requireResult();
        return id;
    }

    private SimulatedShard getShard(long id) {
        return cluster.cluster.getShard(cluster.cluster.getDirectory().findShardId(KIND.hashPartition(id)));
    }

    /** Most lines are equal to the earlier version. */
    private static Order drawOrder(long id, SplittableRandom random) {
        List<Line> lines = IntStream.range(0, random.nextInt(5))
                .mapToObj(index -> new Line(random.nextInt(2), "fan " + index))
                .toList();
        Line hold = random.nextInt(4) == 0 ? null : new Line(random.nextInt(2), "holder");
        return new Order(id, CODE, lines, hold, new Line(0, "payer"), "note");
    }

    private static Edit drawEdit(SplittableRandom random) {
        EditType type = EditType.values()[random.nextInt(EditType.values().length)];
        return new Edit(type, random.nextInt(60), random.nextInt(60), random.nextInt(2));
    }

    private static Catalog createCatalog(Version application, long version, int schemaCount) {
        SchemaLineage lineage = new SchemaLineage(0, version, List.of(10L, 11L).subList(0, schemaCount), List.of(1));
        return new Catalog(application, version, FunctionMonitor.NONE)
                .withRelease("version " + version, lineage, HISTORY.subList(0, schemaCount), LegacyResults.NONE);
    }
}
