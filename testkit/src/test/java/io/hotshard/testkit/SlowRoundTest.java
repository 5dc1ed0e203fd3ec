package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of slow calls causes no election, although the application has no monitor. Times are simulated. */
final class SlowRoundTest {
    record Counter(@PartitionId long id, long count) {}

    record Increment(long homeId, long counterId) {}

    private static final int CALL_COUNT = 64;
    private static final long CALL_NS = 8 * EventQueue.MS;
    private static final long STALL_INTERVAL_MS = 1_000_000_000;
    private static final PartitionKind KIND = PartitionKind.define("counter");
    private static final Table<Counter> COUNTERS = Table.defineLendable(1, "counters", KIND, Counter.class);

    private final TransactionFunction<Increment, Empty> increment = TransactionFunction.define(
                    "increment", Increment.class, Empty.class)
            .homeIn(KIND, Increment::homeId)
            .writes(this::incrementCounter);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(List.of(COUNTERS), List.of(increment)),
            new ClusterOptions(
                    3, 2, 3, 1, 0.1, 1, ClusterOptions.createUnreplicated(2).shardOptions()));

    /** With counterShardId=1, the calls are parked, and become slow when the loan arrives. */
    @ParameterizedTest(name = "counterShardId={0}")
    @ValueSource(ints = {0, 1})
    void keepsLeaderDuringBatchOfSlowCalls(int counterShardId) {
        Requests requests = cluster.getRequests();
        Increment arguments = new Increment(findPartitionId(0), findPartitionId(counterShardId));
        requests.executeRequest(increment, arguments);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(5000);
        CpuCosts costs = new CpuCosts(CALL_NS, 0, 0, 0, 0, STALL_INTERVAL_MS);
        cluster.getNodes().forEach(node -> node.getCpu().setCosts(costs, new SplittableRandom(1)));
        long term = cluster.getShard(0).getTerm();

        var calls = IntStream.range(0, CALL_COUNT)
                .mapToObj(_ -> requests.submitCall(increment, arguments, requests.createRequestId(increment)))
                .toList();
        cluster.runFor(2000);

        assertEquals(0, cluster.getShard(0).getTerm() - term, "electionCount");
        calls.forEach(call -> call.get().requireResult());
        assertEquals(List.of(new Counter(arguments.counterId(), CALL_COUNT + 1)), requests.exportTable(COUNTERS));
    }

    private Result<Empty> incrementCounter(TransactionContext context, Increment arguments) {
        Counter counter = context.get(COUNTERS, arguments.counterId());
        if (counter != null) {
            cluster.chargeCall();
        }
        context.put(COUNTERS, new Counter(arguments.counterId(), counter == null ? 1 : counter.count() + 1));
        return Result.ok();
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(KIND.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
