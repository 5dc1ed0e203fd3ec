package io.hotshard.testkit;

import static io.hotshard.api.SystemFunctions.DELETE_ROWS;
import static io.hotshard.api.SystemFunctions.IMPORT_ROWS;
import static io.hotshard.testkit.ObjectKeyApplication.ACCOUNTS;
import static io.hotshard.testkit.ObjectKeyApplication.BARCODES;
import static io.hotshard.testkit.ObjectKeyApplication.COLLIDING_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.EMAIL;
import static io.hotshard.testkit.ObjectKeyApplication.FIRST_TEXT;
import static io.hotshard.testkit.ObjectKeyApplication.LABELS;
import static io.hotshard.testkit.ObjectKeyApplication.RUN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.Conflict;
import io.hotshard.api.SystemFunctions.ConflictPolicy;
import io.hotshard.api.SystemFunctions.DeletionResult;
import io.hotshard.api.SystemFunctions.DeletionStep;
import io.hotshard.api.SystemFunctions.ImportResult;
import io.hotshard.api.SystemFunctions.RowBatch;
import io.hotshard.api.SystemFunctions.RowCounts;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.ObjectKeyApplication.Account;
import io.hotshard.testkit.ObjectKeyApplication.Label;
import io.hotshard.testkit.ObjectKeyApplication.Operation;
import io.hotshard.testkit.ObjectKeyApplication.Script;
import io.hotshard.testkit.ObjectKeyApplication.Step;
import io.hotshard.testkit.application.FaultTest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The functions behind import and delete-partition, beside loans, cached rows, scheduled calls and faults. */
final class SystemFunctionsTest {
    private static final int DELAY_MS = 5000;
    private static final long ARCHIVE_STEP_MS = 500;
    private static final List<String> EMAILS =
            IntStream.range(0, 12).mapToObj(index -> "fan" + index).toList();

    private static final TransactionFunction<Account, Empty> SCHEDULE = TransactionFunction.define(
                    "schedule", Account.class, Empty.class)
            .homeInKey(EMAIL, Account::email)
            .writes((context, account) -> {
                String email = account.email();
                for (int index = 0; index < account.value(); index++) {
                    Step step = new Step(Operation.INCREMENT_ACCOUNT, email, null, 0);
                    context.schedule(context.getTimeMs() + DELAY_MS, RUN, new Script(email, List.of(step)));
                }
                return Result.ok();
            });

    private static final TransactionFunction<Account, DeletionResult> CALL_HOST = TransactionFunction.define(
                    "callHost", Account.class, DeletionResult.class)
            .homeInKey(EMAIL, Account::email)
            .writes((context, account) -> DELETE_ROWS.getBody().execute(context, createFirstStep(account.email())));

    private static final TransactionFunction<Script, ScheduledCall> SCHEDULE_IN = TransactionFunction.define(
                    "scheduleIn", Script.class, ScheduledCall.class)
            .homeInKey(EMAIL, Script::home)
            .writes((context, _) -> Result.ok(
                    context.schedule(context.getTimeMs() + DELAY_MS, RUN, new Script(FIRST_TEXT, List.of()))));

    record Cancellation(String home, ScheduledCall call) {}

    private static final TransactionFunction<Cancellation, Empty> CANCEL = TransactionFunction.define(
                    "cancel", Cancellation.class, Empty.class)
            .homeInKey(EMAIL, Cancellation::home)
            .writes((context, cancellation) -> {
                context.cancel(cancellation.call());
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            0,
            new ObjectKeyApplication(SCHEDULE, CALL_HOST, SCHEDULE_IN, CANCEL),
            ClusterOptions.createUnreplicated(2));

    private final Requests requests = cluster.getRequests();

    @BeforeEach
    void waitForCluster() {
        cluster.waitUntilHealthy(60_000);
    }

    @Test
    void defersRowsAfterReadingManyStoredBytes() {
        List<Label> rows = IntStream.range(0, 750)
                .mapToObj(index -> new Label("a", "x".repeat(255), index, 0))
                .toList();
        importRows(LABELS, ConflictPolicy.FAIL, rows);

        ImportResult result = call(IMPORT_ROWS, createBatch(LABELS, ConflictPolicy.SKIP, rows));

        assertEquals(750, result.counts().identicalCount() + result.deferredIndexes().length);
        assertTrue(result.deferredIndexes().length > 0);
    }

    @Test
    void appliesEachPolicyToRepeatedKeysInOrder() {
        List<Account> rows = List.of(new Account("a", 1), new Account("a", 1), new Account("a", 2));

        ImportResult failure = call(IMPORT_ROWS, createBatch(ACCOUNTS, ConflictPolicy.FAIL, rows));
        assertEquals(new RowCounts(1, 0, 1, 0), failure.counts());
        assertEquals(new Conflict(2, false), failure.conflict());
        assertEquals(new RowCounts(0, 0, 2, 1), importRows(ACCOUNTS, ConflictPolicy.SKIP, rows));
        assertEquals(List.of(rows.getFirst()), requests.exportTable(ACCOUNTS));
        assertEquals(new RowCounts(0, 1, 2, 0), importRows(ACCOUNTS, ConflictPolicy.REPLACE, rows));
        assertEquals(List.of(rows.getLast()), requests.exportTable(ACCOUNTS));
    }

    @Test
    void ignoresAndKeepsTheFieldsOfALaterVersion() {
        record LaterAccount(@PartitionId String email, long value, long appended) {}
        Table<LaterAccount> laterTable = Table.defineLendable(1, "accounts", EMAIL, LaterAccount.class);
        importRows(laterTable, ConflictPolicy.FAIL, List.of(new LaterAccount("a", 1, 7)));

        assertEquals(
                new RowCounts(0, 1, 1, 0),
                importRows(ACCOUNTS, ConflictPolicy.REPLACE, List.of(new Account("a", 1), new Account("a", 2))));
        assertEquals(List.of(new LaterAccount("a", 2, 7)), requests.exportTable(laterTable));
        importRows(laterTable, ConflictPolicy.REPLACE, List.of(new LaterAccount("a", 2, 8)));
        assertEquals(List.of(new LaterAccount("a", 2, 8)), requests.exportTable(laterTable));
    }

    @Test
    void repeatsTheImportOfALaterVersion() {
        record LaterAccount(@PartitionId String email, long value, long appended) {}
        Table<LaterAccount> laterTable = Table.defineLendable(1, "accounts", EMAIL, LaterAccount.class);
        List<LaterAccount> rows =
                List.of(new LaterAccount("a", 1, 7), new LaterAccount("a", 1, 7), new LaterAccount("a", 1, 8));

        assertEquals(new RowCounts(1, 0, 1, 1), importRows(laterTable, ConflictPolicy.SKIP, rows));
        importRows(ACCOUNTS, ConflictPolicy.FAIL, List.of(new Account("b", 1)));
        assertEquals(
                new RowCounts(0, 0, 1, 1),
                importRows(
                        laterTable,
                        ConflictPolicy.SKIP,
                        List.of(new LaterAccount("b", 1, 0), new LaterAccount("b", 1, 7))));
    }

    @Test
    void repeatsTheImportOfAnEarlierVersion() {
        record EarlierAccount(@PartitionId String email) {}
        Table<EarlierAccount> earlierTable = Table.defineLendable(1, "accounts", EMAIL, EarlierAccount.class);
        List<EarlierAccount> rows = List.of(new EarlierAccount("a"), new EarlierAccount("a"));

        assertEquals(new RowCounts(1, 0, 1, 0), importRows(earlierTable, ConflictPolicy.FAIL, rows));
        assertEquals(List.of(new Account("a", 0)), requests.exportTable(ACCOUNTS));
    }

    @Test
    void comparesAndReplacesACachedRow() {
        Step get = new Step(Operation.GET_LABEL, "a", "name", 0);
        importRows(LABELS, ConflictPolicy.FAIL, List.of(new Label("a", "name", 0, 1)));
        call(RUN, new Script("a", Collections.nCopies(2000, get)));
        call(RUN, new Script("a", List.of(get, new Step(Operation.PUT_LABEL, "a", "name", 2))));

        assertEquals(
                new RowCounts(0, 1, 1, 0),
                importRows(
                        LABELS,
                        ConflictPolicy.REPLACE,
                        List.of(new Label("a", "name", 0, 2), new Label("a", "name", 0, 3))));
        assertEquals(List.of(3L), call(RUN, new Script("a", List.of(get))).values());
    }

    @Test
    void neitherReplacesNorDeletesARowWithTheSameDigest() {
        List<Account> rows = List.of(new Account(FIRST_TEXT, 1), new Account(COLLIDING_TEXT, 1));
        for (ConflictPolicy policy : ConflictPolicy.values()) {
            assertEquals(
                    new Conflict(1, true),
                    call(IMPORT_ROWS, createBatch(ACCOUNTS, policy, rows)).conflict());
        }

        assertEquals(
                0, deletePartition(createFirstStep(COLLIDING_TEXT)).getFirst().rowCount());
        assertEquals(List.of(rows.getFirst()), requests.exportTable(ACCOUNTS));
    }

    @Test
    void defersLentRowsInsteadOfWaitingForThem() {
        List<Account> rows = EMAILS.stream()
                .filter(email -> findShardId(email) == 0)
                .map(email -> new Account(email, 0))
                .toList();
        String remoteHome = EMAILS.stream()
                .filter(email -> findShardId(email) != 0)
                .findFirst()
                .orElseThrow();
        Step increment = new Step(Operation.INCREMENT_ACCOUNT, rows.getLast().email(), null, 0);
        int deferralCount = 0;
        for (int round = 0; round < 50; round++) {
            var pendingIncrement =
                    requests.submitCall(RUN, new Script(remoteHome, List.of(increment)), requests.createRequestId(RUN));
            cluster.runFor(round % 5);
            ImportResult result = call(IMPORT_ROWS, createBatch(ACCOUNTS, ConflictPolicy.SKIP, rows));
            assertEquals(rows.size(), result.counts().getTotalCount() + result.deferredIndexes().length);
            deferralCount += result.deferredIndexes().length;
            pendingIncrement.get().requireResult();
        }

        assertTrue(deferralCount > 0);
        assertTrue(requests.exportTable(ACCOUNTS)
                .contains(new Account(rows.getLast().email(), 50)));
    }

    @Test
    void deletesAllTablesAndScheduledCallsInBoundedSteps() {
        List<Label> labels = IntStream.range(0, 2500)
                .mapToObj(index -> new Label(index < 2400 ? "a" : "b", "name", index, 0))
                .toList();
        importRows(LABELS, ConflictPolicy.FAIL, labels);
        importRows(ACCOUNTS, ConflictPolicy.FAIL, List.of(new Account("a", 0)));
        String neighbor = EMAILS.stream()
                .filter(email -> findShardId(email) == findShardId("a"))
                .findFirst()
                .orElseThrow();
        call(SCHEDULE, new Account(neighbor, 1000));
        call(SCHEDULE, new Account("a", 100));

        List<DeletionResult> results = deletePartition(createFirstStep("a"));
        cluster.runFor(4 * DELAY_MS);

        assertEquals(
                List.of(0, 1024, 1024, 353),
                results.stream().map(DeletionResult::rowCount).toList());
        assertEquals(
                100,
                results.stream().mapToInt(DeletionResult::scheduledCallCount).sum());
        assertEquals(Set.copyOf(labels.subList(2400, 2500)), Set.copyOf(requests.exportTable(LABELS)));
        assertEquals(List.of(new Account(neighbor, 1000)), requests.exportTable(ACCOUNTS));
    }

    @Test
    void keepsTheScheduledCallsOfACollidingPartition() {
        call(SCHEDULE, new Account(FIRST_TEXT, 1));

        assertEquals(0, countDeletedCalls(createFirstStep(COLLIDING_TEXT)));
        assertEquals(1, countDeletedCalls(createFirstStep(FIRST_TEXT)));
    }

    @Test
    void keepsTheScheduledCallsOfAnotherKindWithTheSameHash() {
        call(SCHEDULE, new Account("a", 1));
        long emailId = PartitionKind.computePartitionId("a");
        PartitionKind gate = BARCODES.getPartitionKind();
        long gateId = gate.getPartitionId(EMAIL.hashPartition(emailId));

        assertEquals(0, countDeletedCalls(DeletionStep.createFirstStep(gate, gateId, null)));
        assertEquals(1, countDeletedCalls(DeletionStep.createFirstStep(EMAIL, emailId, null)));
    }

    @Test
    void neitherSchedulesNorCancelsACallOfACollidingPartition() {
        HotshardException error = requests.submitCall(
                        SCHEDULE_IN, new Script(COLLIDING_TEXT, List.of()), requests.createRequestId(SCHEDULE_IN))
                .get()
                .error();
        assertTrue(String.valueOf(error).contains("another home partition"), String.valueOf(error));
        ScheduledCall scheduled = call(SCHEDULE_IN, new Script(FIRST_TEXT, List.of()));
        ScheduledCall cancelled = call(SCHEDULE_IN, new Script(FIRST_TEXT, List.of()));

        call(CANCEL, new Cancellation(COLLIDING_TEXT, scheduled));
        call(CANCEL, new Cancellation(FIRST_TEXT, cancelled));

        assertEquals(1, countDeletedCalls(createFirstStep(FIRST_TEXT)));
    }

    private int countDeletedCalls(DeletionStep firstStep) {
        return deletePartition(firstStep).stream()
                .mapToInt(DeletionResult::scheduledCallCount)
                .sum();
    }

    /** The shard is idle, so only the cost of the empty log objects makes its next base due. */
    @Test
    void removesADeletedValueFromTheArchiveAfterTheNextBaseAndTheRetention() throws IOException {
        String email = "ana-to-be-erased";
        int retentionSteps = 40;
        int baseIntervalSteps = 20;
        int checkpointSteps = 3;
        long objectCostBytes = 16 << 10;
        SimulatedArchive archive = new SimulatedArchive(cluster, 1, new SplittableRandom(1));
        BooleanSupplier containsEmail = () -> archive.store.objectsByName().values().stream()
                .anyMatch(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains(email));
        importRows(ACCOUNTS, ConflictPolicy.FAIL, List.of(new Account(email, 1)));
        try (ArchiveWorker worker = archive.startWorker(
                new ScriptedCommand(cluster, ScriptedCommand.Interceptor.NONE),
                new ArchiveOptions(
                        Slice.ALL,
                        retentionSteps * ARCHIVE_STEP_MS,
                        BackupOptions.DEFAULT,
                        checkpointSteps,
                        1 << 20,
                        baseIntervalSteps * objectCostBytes,
                        objectCostBytes,
                        1 << 20),
                () -> new ApplicationSource.ApplicationFiles(0, Map.of("jar", () -> new byte[1])))) {
            runWorker(worker, 5);
            deletePartition(createFirstStep(email));

            runWorker(worker, retentionSteps - 5);
            assertTrue(containsEmail.getAsBoolean());
            runWorker(worker, 5 + baseIntervalSteps + 2 * checkpointSteps);
            assertFalse(containsEmail.getAsBoolean());
        }
    }

    private void runWorker(ArchiveWorker worker, int stepCount) throws IOException {
        for (int step = 0; step < stepCount; step++) {
            cluster.runFor(ARCHIVE_STEP_MS);
            worker.copyBases();
            worker.archiveLog();
            worker.deleteUnusedObjects();
        }
    }

    @Test
    void refusesToDeleteAPartitionWithRowsOfATableThatARollbackHasRemoved() {
        importRows(LABELS, ConflictPolicy.FAIL, List.of(new Label("a", "name", 0, 1)));
        Application earlierVersion = new Application() {
            @Override
            public List<Table<?>> getTables() {
                return List.of(ACCOUNTS);
            }

            @Override
            public List<TransactionFunction<?, ?>> getFunctions() {
                return List.of();
            }
        };
        Catalog catalog = new Catalog(earlierVersion, 1, FunctionMonitor.NONE)
                .withHistory(List.of(cluster.getCatalog().getSchema()), LegacyResults.NONE);
        for (SimulatedShard shard : cluster.getShards()) {
            shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        }
        cluster.runFor(100);

        CallOutcome<DeletionResult> outcome = requests.submitCall(
                        DELETE_ROWS, createFirstStep("a"), requests.createRequestId(DELETE_ROWS))
                .get();

        assertTrue(outcome.error().getMessage().contains("rows of table labels"), outcome.toString());
        assertTrue(call(DELETE_ROWS, createFirstStep("b")).isComplete());
    }

    @Test
    void refusesAnApplicationFunctionThatRunsASystemFunction() {
        CallOutcome<DeletionResult> outcome = requests.submitCall(
                        CALL_HOST, new Account("a", 0), requests.createRequestId(CALL_HOST))
                .get();

        assertEquals(ErrorCode.FUNCTION_FAILED, outcome.error().getErrorCode());
    }

    /** Each increment inserts a barcode. An import that took a lent account for absent would reset it. */
    @Test
    void losesNoIncrementAndCountsEachDeletedRowUnderFaults() {
        FaultTest.forApplication(new ObjectKeyApplication())
                .generateCalls(SystemFunctionsTest::generateCall)
                .checkInvariants((database, history) -> {
                    long deletedCount = history.getValues(DELETE_ROWS).stream()
                            .mapToLong(DeletionResult::rowCount)
                            .sum();
                    assertEquals(
                            database.readTable(ACCOUNTS).stream()
                                    .mapToLong(Account::value)
                                    .sum(),
                            deletedCount + database.readTable(BARCODES).size());
                })
                .runSeeds(Long.getLong("firstSeed", 0), Integer.getInteger("seedCount", 3));
    }

    private static Call<?, ?> generateCall(RandomGenerator random) {
        String email = EMAILS.get(random.nextInt(EMAILS.size()));
        return switch (random.nextInt(6)) {
            case 0 -> {
                List<Account> rows = new ArrayList<>(
                        EMAILS.stream().map(each -> new Account(each, 0)).toList());
                Collections.shuffle(rows, random);
                yield new Call<>(IMPORT_ROWS, createBatch(ACCOUNTS, ConflictPolicy.SKIP, rows));
            }
            case 1 ->
                new Call<>(
                        DELETE_ROWS,
                        DeletionStep.createFirstStep(BARCODES.getPartitionKind(), random.nextInt(3), null));
            default ->
                new Call<>(
                        RUN,
                        new Script(
                                "home" + random.nextInt(6),
                                List.of(
                                        new Step(Operation.INCREMENT_ACCOUNT, email, null, 0),
                                        new Step(
                                                Operation.ISSUE_BARCODE,
                                                Long.toString(random.nextLong()),
                                                null,
                                                random.nextInt(3)))));
        };
    }

    private int findShardId(String email) {
        return cluster.getDirectory().findShardId(EMAIL.hashPartition(PartitionKind.computePartitionId(email)));
    }

    private <A extends Record, V extends Record> V call(TransactionFunction<A, V> function, A arguments) {
        return requests.executeRequest(function, arguments).requireResult().getValue();
    }

    private <R extends Record> RowCounts importRows(Table<R> table, ConflictPolicy onConflict, List<R> rows) {
        RowCounts counts = RowCounts.ZERO;
        for (List<R> remainingRows = rows; !remainingRows.isEmpty(); ) {
            ImportResult result = call(IMPORT_ROWS, createBatch(table, onConflict, remainingRows));
            assertNull(result.conflict());
            counts = counts.addCounts(result.counts());
            remainingRows = IntStream.of(result.deferredIndexes())
                    .mapToObj(remainingRows::get)
                    .toList();
        }
        return counts;
    }

    private List<DeletionResult> deletePartition(DeletionStep firstStep) {
        List<DeletionResult> results = new ArrayList<>();
        for (DeletionStep step = firstStep; step != null; step = step.createNextStep(results.getLast())) {
            results.add(call(DELETE_ROWS, step));
        }
        return results;
    }

    private static DeletionStep createFirstStep(String email) {
        return DeletionStep.createFirstStep(EMAIL, PartitionKind.computePartitionId(email), email);
    }

    static <R extends Record> RowBatch createBatch(Table<R> table, ConflictPolicy onConflict, List<R> rows) {
        RowCodec<R> codec = table.getRowCodec();
        ByteWriter bytes = new ByteWriter();
        for (R row : rows) {
            ByteWriter value = new ByteWriter();
            codec.encodeValue(row, value);
            bytes.writeSignedVarLong(codec.getPartitionId(row));
            bytes.writeSignedVarLong(codec.getFirstKey(row));
            bytes.writeSignedVarLong(codec.getSecondKey(row));
            bytes.writeSizedBytes(value.toByteArray());
        }
        long homeHash = table.getPartitionKind().hashPartition(codec.getPartitionId(rows.getFirst()));
        return new RowBatch(
                SystemFunctions.HOME_KIND.getPartitionId(homeHash), table.getId(), onConflict, bytes.toByteArray());
    }
}
