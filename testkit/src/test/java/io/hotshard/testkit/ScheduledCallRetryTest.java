package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.engine.EngineStatistics;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scheduled calls that become due while their function is defective. */
final class ScheduledCallRetryTest {
    record Counter(@PartitionId long counterId, long count) {}

    record Target(long counterId) {}

    private static final int DELAY_MS = 500;
    private static final int CALL_COUNT = 100;
    private static final Target TARGET = new Target(1);
    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.define(1, "counters", KIND, Counter.class);

    private static final class Version implements Application {
        final TransactionFunction<Target, Empty> increment;
        final TransactionFunction<Target, ScheduledCall> schedule;
        final TransactionFunction<ScheduledCall, Empty> cancel = TransactionFunction.define(
                        "cancel", ScheduledCall.class, Empty.class)
                .homeIn(KIND, _ -> TARGET.counterId())
                .writes((context, call) -> {
                    context.cancel(call);
                    return Result.ok();
                });

        Version(boolean defective) {
            increment = TransactionFunction.define("increment", Target.class, Empty.class)
                    .homeIn(KIND, Target::counterId)
                    .writes((context, target) -> {
                        Counter counter = context.get(COUNTERS, target.counterId());
                        context.put(
                                COUNTERS, new Counter(target.counterId(), counter == null ? 1 : counter.count() + 1));
                        if (defective) {
                            throw new IllegalStateException("planted defect");
                        }
                        return Result.ok();
                    });
            schedule = TransactionFunction.define("schedule", Target.class, ScheduledCall.class)
                    .homeIn(KIND, Target::counterId)
                    .writes((context, target) ->
                            Result.ok(context.schedule(context.getTimeMs() + DELAY_MS, increment, target)));
        }

        @Override
        public List<Table<?>> getTables() {
            return List.of(COUNTERS);
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of(increment, schedule, cancel);
        }
    }

    private final Version defectiveVersion = new Version(true);

    @AutoClose
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, defectiveVersion, ClusterOptions.createUnreplicated(1));

    private final Requests requests = cluster.getRequests();
    private final SimulatedShard shard = cluster.getShards().getFirst();
    private ScheduledCall lastCall;

    @BeforeEach
    void scheduleFailingCalls() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        for (int callIndex = 0; callIndex < CALL_COUNT; callIndex++) {
            lastCall = requests.executeRequest(defectiveVersion.schedule, TARGET)
                    .requireResult()
                    .getValue();
        }
        cluster.runFor(DELAY_MS + 100);
    }

    @Test
    void retriesNewFailureSoonBesideOldOnes() {
        cluster.runFor(130_000);
        requests.executeRequest(defectiveVersion.schedule, TARGET);
        cluster.runFor(DELAY_MS + 100);
        long failureCount = getStatistics().failedScheduledCallCount();

        cluster.runFor(1_100);

        assertEquals(CALL_COUNT + 1, getStatistics().failedScheduledCallCount() - failureCount);
    }

    @Test
    void retriesWithBackoffAndDiscardsWrites() {
        assertEquals(CALL_COUNT, getStatistics().failedScheduledCallCount());
        cluster.runFor(20_000);
        // The retries follow after 1, 3, 7 and 15 s.
        assertEquals(5 * CALL_COUNT, getStatistics().failedScheduledCallCount());
        assertEquals(CALL_COUNT, getStatistics().failingScheduledCalls().callCount());
        assertTrue(getStatistics().failingScheduledCalls().lastError().contains("planted defect"));
        assertEquals(List.of(), requests.exportTable(COUNTERS));
    }

    @Test
    void namesTheFunctionThatARollbackHasRemoved() {
        Catalog catalog = new Catalog(
                        new RequestIdentityTest.Version(List.of(COUNTERS), List.of()), 1, FunctionMonitor.NONE)
                .withHistory(List.of(cluster.getCatalog().getSchema()), LegacyResults.NONE);
        shard.findLeader().deliverInput(replica -> replica.updateCatalog(catalog));
        cluster.runFor(5_000);

        String error = getStatistics().failingScheduledCalls().lastError();
        assertTrue(error.contains("lacks the scheduled function increment; deploy"), error);
    }

    @Test
    void runsEachCallOnceDirectlyAfterDeployOfFix() {
        cluster.restartAfterPowerLoss();
        cluster.runFor(20_000);
        assertEquals(CALL_COUNT, getStatistics().failingScheduledCalls().callCount());
        deployFix();
        assertCount(CALL_COUNT);
        assertEquals(0, getStatistics().failingScheduledCalls().callCount());
        cluster.restartAfterPowerLoss();
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        // A simulated node starts with the initial version.
        deployFix();
        cluster.runFor(5_000);
        assertCount(CALL_COUNT);
    }

    @Test
    void cancelsFailingCall() {
        requests.executeRequest(defectiveVersion.cancel, lastCall);
        deployFix();
        assertCount(CALL_COUNT - 1);
    }

    private void deployFix() {
        Catalog catalog = new Catalog(new Version(false), 1, FunctionMonitor.NONE);
        shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        cluster.runFor(100);
    }

    private void assertCount(long expectedCount) {
        assertEquals(List.of(new Counter(TARGET.counterId(), expectedCount)), requests.exportTable(COUNTERS));
    }

    private EngineStatistics getStatistics() {
        return shard.findLeader().findStatus().engine();
    }
}
