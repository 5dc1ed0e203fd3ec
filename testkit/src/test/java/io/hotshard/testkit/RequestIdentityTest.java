package io.hotshard.testkit;

import static io.hotshard.testkit.TallyApplication.ADD_RAW_ENTRY;
import static io.hotshard.testkit.TallyApplication.MAX_AMOUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.KeySelector;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaComparison;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.testkit.TallyApplication.Entry;
import io.hotshard.testkit.TallyApplication.RawEntry;
import io.hotshard.testkit.TallyApplication.Tally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The two fingerprints of a result, and the home records of a function with a computed home. */
final class RequestIdentityTest {
    record Seats(int[] numbers) {}

    record SortedSeats(int[] numbers) {
        SortedSeats {
            Arrays.sort(numbers);
        }
    }

    record Version(List<Table<?>> getTables, List<TransactionFunction<?, ?>> getFunctions) implements Application {}

    private static final Schema COMPUTED_SCHEMA =
            TallyApplication.createCatalog(0).getSchema();

    @AutoClose
    private final TallyCluster cluster = new TallyCluster(TallyApplication.createCatalog(0));

    private final RequestId requestId = cluster.createRequestId();

    @Test
    void followsHomeRecordUnderVersionThatComputesAnotherHome() {
        Result<Tally> expectedResult = cluster.addEntry(5, requestId).requireResult();

        cluster.deployCatalog(TallyApplication.createCatalog(1));

        assertEquals(expectedResult, cluster.addEntry(5, requestId).requireResult());
        assertEquals(
                expectedResult, cluster.submitCancellation(5, requestId).get().requireResult());
        assertEquals(List.of(expectedResult.getValue()), cluster.exportTallies());
    }

    /** Each entry's home is its own partition, so no loan makes one shard's copy depend on another's. */
    @Test
    void restoresHomeRecordsThatCommittedAfterTheCopyOfTheirShardEnded() throws IOException {
        cluster.deployCatalog(createCatalog(
                1, TallyApplication.withHome(entry -> Math.abs(entry.entryId())).function()));
        List<CallOutcome<Tally>> outcomes = new ArrayList<>();
        SimulatedBackup backup = new ScriptedCommand(cluster.cluster, (_, _, request) -> {
                    for (int count = 0; request instanceof BackupMessage.GetBarrier && count < 16; count++) {
                        outcomes.add(cluster.cluster
                                .getRequests()
                                .executeRequest(ADD_RAW_ENTRY, new RawEntry(outcomes.size(), 5)));
                    }
                })
                .takeBackup();

        try (TallyCluster restored = new TallyCluster(TallyApplication.createCatalog(1))) {
            new ScriptedCommand(restored.cluster, ScriptedCommand.Interceptor.NONE).restoreBackup(backup);

            List<Tally> tallies = restored.exportTallies();
            assertNotEquals(List.of(), tallies);
            for (Tally tally : tallies) {
                RequestId id = outcomes.get((int) tally.entryId()).requestId();
                CallOutcome<Tally> retry = restored.cluster
                        .getRequests()
                        .submitCall(ADD_RAW_ENTRY, new RawEntry(tally.entryId(), 5), id)
                        .get();
                assertEquals(tally, retry.requireResult().getValue());
            }
        }
    }

    @Test
    void refusesIdThatIsReusedForAnotherComputedHome() {
        cluster.addEntry(5, requestId).requireResult();

        RawEntry otherEntry = new RawEntry(TallyCluster.ENTRY_ID + 1, 5);
        assertError(
                ErrorCode.REQUEST_ID_CONFLICT,
                cluster.cluster
                        .getRequests()
                        .submitCall(ADD_RAW_ENTRY, otherEntry, requestId)
                        .get());
    }

    @Test
    void matchesSentAndConstructedArgumentsAfterTheConstructorIsGone() {
        cluster.deployCatalog(
                createCatalog(1, TallyApplication.withHome(Entry::entryId).function()));
        Result<Tally> expectedResult = cluster.addEntry(500, requestId).requireResult();
        assertEquals(expectedResult, cluster.addEntry(600, requestId).requireResult());

        cluster.deployCatalog(createCatalog(2, ADD_RAW_ENTRY));

        assertEquals(expectedResult, cluster.addEntry(500, requestId).requireResult());
        assertEquals(expectedResult, cluster.addEntry(MAX_AMOUNT, requestId).requireResult());
        assertError(ErrorCode.REQUEST_ID_CONFLICT, cluster.addEntry(600, requestId));
    }

    @Test
    void matchesArrayThatTheConstructorHasChangedInPlace() {
        TransactionFunction<Seats, Empty> unsorted = defineSeatFunction(Seats.class);
        Requests requests = cluster.cluster.getRequests();
        cluster.deployCatalog(createCatalog(1, defineSeatFunction(SortedSeats.class)));
        requests.submitCall(unsorted, new Seats(new int[] {2, 1}), requestId)
                .get()
                .requireResult();

        assertEquals(
                Result.ok(),
                requests.submitCall(unsorted, new Seats(new int[] {1, 2}), requestId)
                        .get()
                        .requireResult());
    }

    @Test
    void keepsCancellationOfRemovedFunctionAfterRollback() {
        cluster.deployCatalog(createCatalog(1).withHistory(List.of(COMPUTED_SCHEMA), LegacyResults.NONE));
        assertError(
                ErrorCode.REQUEST_CANCELLED,
                cluster.submitCancellation(5, requestId).get());

        cluster.deployCatalog(TallyApplication.createCatalog(2));

        assertError(ErrorCode.REQUEST_CANCELLED, cluster.addEntry(5, requestId));
        assertEquals(List.of(), cluster.exportTallies());
    }

    /** A rollback could give the function a home in which the cancellation is not stored. */
    @Test
    void cancelsNoRequestOfFunctionThatOnlyAReleasedSchemaDeclares() {
        cluster.deployCatalog(createCatalog(1).withHistory(List.of(COMPUTED_SCHEMA.removeHomes()), LegacyResults.NONE));

        assertError(
                ErrorCode.UNKNOWN_FUNCTION,
                cluster.submitCancellation(5, requestId).get());
    }

    @Test
    void refusesChangeBetweenDeclaredAndComputedHome() {
        Schema declared = createCatalog(1, ADD_RAW_ENTRY).getSchema();

        assertEquals(
                1,
                SchemaComparison.findProblems(List.of(declared), declared, COMPUTED_SCHEMA, true)
                        .size());
        assertEquals(
                1,
                SchemaComparison.findProblems(List.of(COMPUTED_SCHEMA), COMPUTED_SCHEMA, declared, true)
                        .size());
    }

    @Test
    void refusesAnotherConstantStringHome() {
        Schema first = describeKeyedFunction(_ -> "invoices");
        Schema second = describeKeyedFunction(_ -> "receipts");

        assertNotEquals(List.of(), SchemaComparison.findProblems(List.of(first), first, second, true));
    }

    private static Schema describeKeyedFunction(KeySelector<Seats> selector) {
        return createCatalog(
                        1,
                        TransactionFunction.define("takeSeats", Seats.class, Empty.class)
                                .homeInKey(TallyApplication.KIND, selector)
                                .writes((_, _) -> Result.ok()))
                .getSchema();
    }

    private static <A extends Record> TransactionFunction<A, Empty> defineSeatFunction(Class<A> argumentType) {
        return TransactionFunction.define("takeSeats", argumentType, Empty.class)
                .homeIn(TallyApplication.KIND, _ -> 1)
                .writes((_, _) -> Result.ok());
    }

    private static Catalog createCatalog(long version, TransactionFunction<?, ?>... functions) {
        return new Catalog(
                new Version(List.of(TallyApplication.TALLIES), List.of(functions)), version, FunctionMonitor.NONE);
    }

    static void assertError(ErrorCode expectedCode, CallOutcome<?> outcome) {
        assertEquals(
                expectedCode,
                outcome.error() == null ? outcome.result() : outcome.error().getErrorCode());
    }
}
