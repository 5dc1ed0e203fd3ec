package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.APPEND_ENTRY;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Preconditions.callSetup;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Preconditions.runSetup;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.Application;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A call computes the key of a borrowed row from its transaction ID or its time. */
final class ComputedRowKeyTest implements Application {
    /** Makes each loan take several milliseconds, so the time differs in each execution. */
    private static final double DELAY_MS = 2;

    private static final TransactionFunction<Command, Counts> INSERT_AT_TIME = CounterApplication.defineFunction(
                    "insertAtTime")
            .writes((context, command) -> {
                context.put(COUNTERS, new Counter(command.buyerId(), context.getTimeMs(), 1, ""));
                return Result.ok(new Counts(List.of()));
            });

    @Override
    public List<Table<?>> getTables() {
        return List.of(COUNTERS);
    }

    @Override
    public List<TransactionFunction<?, ?>> getFunctions() {
        return List.of(INSERT_AT_TIME);
    }

    @Test
    @ExpectedToFail(
            value = "a call keeps its ID if a borrowed row's key depends on it",
            withExceptions = AssertionFailedError.class)
    void commitsInIdOrderIfBorrowedKeyDependsOnId() {
        try (Scenario scenario = Scenario.startCluster()) {
            Command command = new Command(
                    scenario.getCounterId(HOME, 0).partitionId(),
                    List.of(),
                    "copy",
                    scenario.getCounterId(OWNER, 0).partitionId());
            runSetup(() -> {
                HeldFrames grants = scenario.network.holdMessages(Grant.class);
                DirectCall parkedCall = new DirectCall(
                                scenario.cluster, APPEND_ENTRY, command, scenario.createRequestId(0))
                        .sendTo(scenario.getLeader(HOME));
                grants.waitForFrames(1);
                DirectCall localCall = scenario.sendCall(APPEND_ENTRY, HOME);
                scenario.runForRoundTrip();
                grants.releaseFrames();
                localCall.awaitResult();
                parkedCall.awaitResult();
            });

            List<Long> counts = callSetup(() -> scenario.sendCall(SCAN, HOME).awaitCounts());

            // The first row is the counter that numbers the entries.
            assertEquals(List.of(1L, 2L), counts.subList(1, counts.size()), "the commit numbers in ID order");
        }
    }

    @Test
    @ExpectedToFail(
            value = "each execution needs another row than the one that it has borrowed",
            withExceptions = AssertionFailedError.class)
    void commitsIfBorrowedKeyDependsOnTime() {
        ClusterOptions options = new ClusterOptions(
                3,
                2,
                3,
                1,
                DELAY_MS,
                DELAY_MS,
                ClusterOptions.createUnreplicated(1).shardOptions());
        try (SimulatedCluster cluster = new SimulatedCluster(1, this, options)) {
            runSetup(() -> cluster.waitUntilHealthy(Scenario.TIMEOUT_MS));
            requireState(insertRow(cluster, HOME).error() == null, "a call without a loan failed");

            assertNull(insertRow(cluster, OWNER).error());
        }
    }

    private static CallOutcome<Counts> insertRow(SimulatedCluster cluster, int ownerShardId) {
        Command command =
                new Command(findPartitionId(cluster, HOME), List.of(), "", findPartitionId(cluster, ownerShardId));
        Requests requests = cluster.getRequests();
        return callSetup(requests.submitCall(INSERT_AT_TIME, command, requests.createRequestId(INSERT_AT_TIME)));
    }

    private static long findPartitionId(SimulatedCluster cluster, int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
