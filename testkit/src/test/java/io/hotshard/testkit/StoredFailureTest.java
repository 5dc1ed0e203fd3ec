package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Key;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CatalogUpdateTest.Version;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a call fails depends only on the call and the data: not on the cache, the heap or a deploy in progress. */
final class StoredFailureTest {
    record Target(long id) {}

    record Text(@PartitionId long id, @Key long key, String content) {}

    enum OldChannel {
        WEB
    }

    enum NewChannel {
        WEB,
        APP
    }

    record OldWallet(@PartitionId long id, OldChannel channel) {}

    record NewWallet(@PartitionId long id, NewChannel channel) {}

    /** Has the heap exhausted in one phase, and stops an execution after maxStepCount steps. */
    private static final class ScriptedMonitor implements FunctionMonitor {
        Phase currentPhase;
        Phase exhaustedPhase;
        int stepCount;
        int maxStepCount = Integer.MAX_VALUE;

        @Override
        public void beginExecution(TransactionFunction<?, ?> function, Phase phase) {
            currentPhase = phase;
        }

        @Override
        public boolean endExecution() {
            currentPhase = null;
            return false;
        }

        @Override
        public boolean isHeapExhaustedByOthers(Throwable thrown) {
            return thrown instanceof OutOfMemoryError;
        }

        @Override
        public void recordStep() {
            if (++stepCount > maxStepCount) {
                throw new IllegalStateException("stepCount=" + stepCount);
            }
        }

        void allocateMemory() {
            if (currentPhase != null && currentPhase == exhaustedPhase) {
                throw new OutOfMemoryError("Java heap space");
            }
        }
    }

    private static final Target TARGET = new Target(1);
    private static final PartitionKind KIND = PartitionKind.define("account");
    private static final Table<Text> TEXTS = Table.define(1, "texts", KIND, Text.class);
    private static final Table<OldWallet> OLD_WALLETS = Table.defineLendable(2, "wallets", KIND, OldWallet.class);
    private static final Table<NewWallet> NEW_WALLETS = Table.defineLendable(2, "wallets", KIND, NewWallet.class);

    private final ScriptedMonitor monitor = new ScriptedMonitor();
    private Consumer<TransactionContext> body = _ -> {};
    private final TransactionFunction<Target, Empty> run = TransactionFunction.define("run", Target.class, Empty.class)
            .homeIn(KIND, target -> {
                monitor.allocateMemory();
                return target.id();
            })
            .writes((context, _) -> {
                monitor.allocateMemory();
                body.accept(context);
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, createCatalog(OLD_WALLETS, 0), ClusterOptions.createUnreplicated(1));

    private final Requests requests = cluster.getRequests();

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(10_000);
    }

    @Test
    void countsOnlyLatestValueOfRewrittenRows() {
        assertEquals("OK", runBody(context -> {
            for (int length = 1; length <= 6_000; length++) {
                context.put(TEXTS, createText(length % 3, length));
                context.put(TEXTS, createText(10 + length, 5));
            }
        }));
        List<Text> rows = requests.exportTable(TEXTS);
        assertEquals(List.of(createText(0, 6_000), createText(1, 5_998), createText(2, 5_999)), rows.subList(0, 3));
        assertEquals(6_003, rows.size());
        rows.stream().skip(3).forEach(row -> assertEquals(createText(row.key(), 5), row));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsCachedRowsTowardWriteLimits(boolean isCached) {
        int hotRowCount = 10;
        assertEquals("OK", runBody(context -> putTexts(context, 0, hotRowCount, 1)));
        Consumer<TransactionContext> putHotRows = context -> {
            for (int count = 0; isCached && count < 10 * hotRowCount; count++) {
                context.get(TEXTS, TARGET.id(), count % hotRowCount);
            }
            putTexts(context, 0, hotRowCount, 20_000);
        };
        int otherRowCount = Limits.MAX_WRITE_SET_BYTES / 20_010 - hotRowCount;
        assertEquals(
                "TOO_LARGE", runBody(putHotRows.andThen(context -> putTexts(context, 100, otherRowCount + 1, 20_000))));
        assertEquals(
                "TOO_LARGE",
                runBody(putHotRows.andThen(
                        context -> putTexts(context, 100, Limits.MAX_WRITE_SET_ROWS - hotRowCount + 1, 0))));
        assertEquals(createText(0, 1), requests.exportTable(TEXTS).getFirst());

        assertEquals("OK", runBody(putHotRows.andThen(context -> putTexts(context, 100, otherRowCount, 20_000))));
        List<Text> rows = requests.exportTable(TEXTS);
        assertEquals(hotRowCount + otherRowCount, rows.size());
        rows.forEach(row -> assertEquals(createText(row.key(), 20_000), row));
    }

    @ParameterizedTest
    @EnumSource(FunctionMonitor.Phase.class)
    void storesNoFailureWhileOtherWorkFillsHeap(FunctionMonitor.Phase phase) {
        monitor.exhaustedPhase = phase;
        body = context -> putTexts(context, 0, 1, 1);
        assertSucceedsAfterRepair(() -> monitor.exhaustedPhase = null);
        assertEquals(List.of(createText(0, 1)), requests.exportTable(TEXTS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesNoResultForRowOfNewerVersion(boolean catchesFailure) {
        updateCatalog(NEW_WALLETS, 1);
        assertEquals("OK", runBody(context -> context.put(NEW_WALLETS, new NewWallet(2, NewChannel.APP))));
        // A borrower that has yet to switch is in the same state.
        updateCatalog(OLD_WALLETS, 2);
        body = context -> {
            try {
                context.get(OLD_WALLETS, 2);
            } catch (RuntimeException e) {
                if (!catchesFailure) {
                    throw e;
                }
            }
        };
        assertSucceedsAfterRepair(() -> {
            updateCatalog(NEW_WALLETS, 3);
            body = context -> context.put(
                    TEXTS, createText(context.get(NEW_WALLETS, 2).channel().ordinal(), 1));
        });
        assertEquals(List.of(createText(1, 1)), requests.exportTable(TEXTS));
    }

    @Test
    void checksLimitsAtEachScannedRow() {
        assertEquals("OK", runBody(context -> putTexts(context, 0, 1_000, 1)));
        monitor.maxStepCount = 100;
        assertEquals("FUNCTION_FAILED", runBody(context -> context.scan(TEXTS, TARGET.id(), 0, 1_000)));
        assertEquals(101, monitor.stepCount);
    }

    /** Without steps, the sorting of a large write set looks like a call that cannot be interrupted. */
    @Test
    void checksLimitsWhileScanSortsWrites() {
        monitor.maxStepCount = 100;
        assertEquals("FUNCTION_FAILED", runBody(context -> {
            putTexts(context, 0, 10_000, 1);
            var _ = context.scan(TEXTS, TARGET.id(), 0, 1);
        }));
        assertEquals(101, monitor.stepCount);
    }

    private void assertSucceedsAfterRepair(Runnable repair) {
        RequestId requestId = requests.createRequestId(run);
        Supplier<CallOutcome<Empty>> refused = requests.submitCall(run, TARGET, requestId);
        assertEquals("OVERLOADED", describeOutcome(refused.get()));
        repair.run();
        assertEquals(
                "OK",
                describeOutcome(requests.submitCall(run, TARGET, requestId).get()));
    }

    private String runBody(Consumer<TransactionContext> newBody) {
        body = newBody;
        return describeOutcome(
                requests.submitCall(run, TARGET, requests.createRequestId(run)).get());
    }

    private static String describeOutcome(CallOutcome<Empty> outcome) {
        return outcome.error() == null ? "OK" : outcome.error().getErrorCode().name();
    }

    private static void putTexts(TransactionContext context, long firstKey, int rowCount, int length) {
        for (long key = firstKey; key < firstKey + rowCount; key++) {
            context.put(TEXTS, createText(key, length));
        }
    }

    private static Text createText(long key, int length) {
        return new Text(
                TARGET.id(),
                key,
                Character.toString('a' + (int) ((key + length) % 26)).repeat(length));
    }

    private void updateCatalog(Table<?> wallets, long version) {
        cluster.getShards()
                .getFirst()
                .findLeader()
                .deliverInput(replica -> replica.updateCatalog(createCatalog(wallets, version)));
    }

    private Catalog createCatalog(Table<?> wallets, long version) {
        return new Catalog(new Version(List.of(TEXTS, wallets), List.of(run)), version, monitor);
    }
}
