package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Limits;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CatalogUpdateTest.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A scheduled call with the largest arguments keeps rescheduling itself after a deploy has appended arguments. */
final class ScheduledArgumentLimitTest {
    record Counter(@PartitionId long id, long count) {}

    record OldJob(long id, String text) {}

    record NewJob(
            long id,
            String text,
            @Nullable String note,
            @Nullable Long fee) {}

    record JobWithDefault(long id, String text, @Nullable String note) {
        JobWithDefault {
            note = note == null ? "none" : note;
        }
    }

    private static final int INTERVAL_MS = 2_000;
    private static final int EXECUTION_COUNT = 3;
    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.define(1, "counters", KIND, Counter.class);

    private final TransactionFunction<OldJob, Empty> oldFunction = TransactionFunction.define(
                    "runJob", OldJob.class, Empty.class)
            .homeIn(KIND, OldJob::id)
            .writes((context, job) -> runJob(context, this.oldFunction, job));
    private final TransactionFunction<NewJob, Empty> newFunction = TransactionFunction.define(
                    "runJob", NewJob.class, Empty.class)
            .homeIn(KIND, NewJob::id)
            .writes((context, job) -> runJob(context, this.newFunction, job));

    private final TransactionFunction<JobWithDefault, Empty> functionWithDefault = TransactionFunction.define(
                    "runJob", JobWithDefault.class, Empty.class)
            .homeIn(KIND, JobWithDefault::id)
            .writes((context, job) -> runJob(context, this.functionWithDefault, job));

    @Test
    void reschedulesLargestCallAfterArgumentsAreAppended() {
        try (SimulatedCluster cluster =
                new SimulatedCluster(1, createCatalog(oldFunction, 0), ClusterOptions.createUnreplicated(1))) {
            // The ID takes one byte, and the text's length takes three.
            cluster.getRequests().executeRequest(oldFunction, new OldJob(1, "x".repeat(Limits.MAX_ARGUMENT_BYTES - 4)));

            cluster.getShards()
                    .getFirst()
                    .findLeader()
                    .deliverInput(replica -> replica.updateCatalog(createCatalog(newFunction, 1)));
            cluster.runFor(EXECUTION_COUNT * INTERVAL_MS);

            assertEquals(
                    List.of(new Counter(1, EXECUTION_COUNT)),
                    cluster.getRequests().exportTable(COUNTERS));
        }
    }

    @Test
    void keepsCallPendingWhileDefaultValueExceedsLimit() {
        try (SimulatedCluster cluster =
                new SimulatedCluster(1, createCatalog(oldFunction, 0), ClusterOptions.createUnreplicated(1))) {
            cluster.getRequests().executeRequest(oldFunction, new OldJob(1, "x".repeat(Limits.MAX_ARGUMENT_BYTES - 4)));
            ReplicaHost leader = cluster.getShards().getFirst().findLeader();

            leader.deliverInput(replica -> replica.updateCatalog(createCatalog(functionWithDefault, 1)));
            cluster.runFor(EXECUTION_COUNT * INTERVAL_MS);

            assertEquals(List.of(new Counter(1, 1)), cluster.getRequests().exportTable(COUNTERS));
            assertEquals(1, leader.findStatus().engine().failingScheduledCalls().callCount());

            leader.deliverInput(replica -> replica.updateCatalog(createCatalog(newFunction, 2)));
            cluster.runFor(EXECUTION_COUNT * INTERVAL_MS);

            assertEquals(
                    List.of(new Counter(1, EXECUTION_COUNT)),
                    cluster.getRequests().exportTable(COUNTERS));
        }
    }

    private static <A extends Record> Result<Empty> runJob(
            TransactionContext context, TransactionFunction<A, Empty> function, A job) {
        Counter previous = context.get(COUNTERS, 1);
        long count = previous == null ? 1 : previous.count() + 1;
        context.put(COUNTERS, new Counter(1, count));
        if (count < EXECUTION_COUNT) {
            context.schedule(context.getTimeMs() + INTERVAL_MS, function, job);
        }
        return Result.ok();
    }

    private static Catalog createCatalog(TransactionFunction<?, ?> function, long version) {
        return new Catalog(new Version(List.of(COUNTERS), List.of(function)), version, FunctionMonitor.NONE);
    }
}
