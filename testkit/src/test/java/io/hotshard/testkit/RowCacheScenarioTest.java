package io.hotshard.testkit;

import static io.hotshard.testkit.Cells.EDIT_CELLS;
import static io.hotshard.testkit.Cells.Operation.GET;
import static io.hotshard.testkit.Cells.Operation.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Result;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.Cells.Operation;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.CounterApplication.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The leader's cache of decoded rows must not be observable. */
final class RowCacheScenarioTest {
    /** After this many reads, a row is cached. */
    private static final int HOT_READ_COUNT = 5;

    private static final int ROW_MEMORY_BYTES = 500_000;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final SplittableRandom random = new SplittableRandom(1);
    private TreeMap<Long, Long> modelCounts = new TreeMap<>();

    @Test
    void matchesModelOfRandomAccesses() {
        compareWithModel(300, this::createRandomStep);
    }

    @Test
    void findsEveryRowAmongCollidingKeys() {
        long[] keys = random.longs(3_500).toArray();
        CounterId[] steps = LongStream.of(keys).mapToObj(INCREMENT::onKey).toArray(CounterId[]::new);
        assertEquals(
                runOnModel(steps), scenario.sendCall(EDIT_CELLS, HOME, steps).awaitResult());
        Stream<CounterId> reads = LongStream.of(keys)
                .boxed()
                .flatMap(key -> Stream.generate(() -> GET.onKey(key)).limit(HOT_READ_COUNT));
        scenario.sendCall(EDIT_CELLS, HOME, reads.toArray(CounterId[]::new)).awaitResult();

        // The last keys entered a cache that was nearly full, so many of them are not in their first slot.
        compareWithModel(50, () -> (random.nextBoolean() ? INCREMENT : GET).onKey(keys[random.nextInt(3_400, 3_500)]));
    }

    private void compareWithModel(int roundCount, Supplier<CounterId> stepSource) {
        for (int round = 0; round < roundCount; round++) {
            // The stall puts the calls of a round in one time slice.
            scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(2));
            List<DirectCall> calls = new ArrayList<>();
            List<Result<Counts>> expectedResults = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                CounterId[] steps =
                        Stream.generate(stepSource).limit(random.nextInt(1, 25)).toArray(CounterId[]::new);
                calls.add(scenario.sendCall(EDIT_CELLS, HOME, steps));
                expectedResults.add(runOnModel(steps));
            }
            assertEquals(
                    expectedResults, calls.stream().map(DirectCall::awaitResult).toList(), "round=" + round);
        }
        scenario.checkConvergence();
    }

    @Test
    void replicatesCachedRowsWithTheirBatch() {
        createHotCell();
        scenario.crashLeader(HOME);

        assertEquals(
                HOT_READ_COUNT,
                scenario.sendCall(EDIT_CELLS, HOME, GET.onKey(0)).awaitCount());
    }

    @Test
    void readsRowThatChangedWhileItsPartitionWasElsewhere() {
        createHotCell();
        ShardRange range =
                scenario.getLeader(HOME).findStatus().ranges().owned().getFirst();
        moveRange(HOME, range.withShardId(THIRD));
        scenario.createCall(EDIT_CELLS, HOME, INCREMENT.onKey(0))
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        moveRange(THIRD, range);

        // The later reads find the row in the cache again.
        for (int readCount = 0; readCount < HOT_READ_COUNT; readCount++) {
            assertEquals(
                    HOT_READ_COUNT + 1,
                    scenario.sendCall(EDIT_CELLS, HOME, GET.onKey(0)).awaitCount());
        }
    }

    @Test
    void keepsUnflushedChangeWhenCacheOverflows() {
        createHotCell();
        List<Long> keys = LongStream.rangeClosed(1, 5000).boxed().toList();
        scenario.sendCall(EDIT_CELLS, HOME, keys.stream().map(INCREMENT::onKey).toArray(CounterId[]::new))
                .awaitResult();
        Stream<CounterId> reads = keys.stream()
                .flatMap(key -> Stream.generate(() -> GET.onKey(key)).limit(HOT_READ_COUNT));

        // The stall puts both calls in one batch.
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(20));
        scenario.sendCall(
                EDIT_CELLS,
                HOME,
                Stream.concat(Stream.of(INCREMENT.onKey(0)), reads).toArray(CounterId[]::new));
        scenario.cluster.runFor(5);

        assertEquals(
                HOT_READ_COUNT + 1,
                scenario.sendCall(EDIT_CELLS, HOME, GET.onKey(0)).awaitCount());
    }

    @Test
    void discardsChangesOfFunctionThatThrows() {
        createHotCell();
        DirectCall call = scenario.sendCall(EDIT_CELLS, HOME, INCREMENT.onKey(0), Operation.THROW.onKey(0));

        assertEquals(ErrorCode.FUNCTION_FAILED, call.awaitError().code());
        assertEquals(
                HOT_READ_COUNT,
                scenario.sendCall(EDIT_CELLS, HOME, GET.onKey(0)).awaitCount());
    }

    @Test
    void refusesCachedRowOfAnotherPartition() {
        createHotCell();
        long hotId = scenario.getCounterId(HOME, 0).partitionId();
        long otherId = LongStream.iterate(hotId + 1, id -> id + 1)
                .filter(id -> scenario.cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == HOME)
                .findFirst()
                .orElseThrow();
        Command command = new Command(otherId, List.of(Operation.GET_FROM_PARTITION.onKey(hotId)), "");
        DirectCall call = new DirectCall(scenario.cluster, EDIT_CELLS, command, scenario.createRequestId(0))
                .sendTo(scenario.getLeader(HOME));

        assertEquals(ErrorCode.FUNCTION_FAILED, call.awaitError().code());
    }

    @Test
    void refusesGrowthOfCachedRowWithoutMemory() {
        try (Scenario limited = Scenario.startWithRowMemory(ROW_MEMORY_BYTES)) {
            limited.sendCall(EDIT_CELLS, HOME, Operation.INCREMENT_SHORT.onKey(0))
                    .awaitResult();
            limited.sendPaddedCall(
                            CounterApplication.INCREMENT,
                            HOME,
                            limited.getCounterIds(HOME, 1, 20),
                            ROW_MEMORY_BYTES / 10)
                    .awaitResult();
            for (int count = 0; count < HOT_READ_COUNT; count++) {
                assertEquals(1, limited.sendCall(EDIT_CELLS, HOME, GET.onKey(0)).awaitCount());
            }

            assertEquals(
                    ErrorCode.OVERLOADED,
                    limited.sendCall(EDIT_CELLS, HOME, INCREMENT.onKey(0))
                            .awaitError()
                            .code());
        }
    }

    private void createHotCell() {
        for (int count = 0; count < HOT_READ_COUNT; count++) {
            scenario.sendCall(EDIT_CELLS, HOME, INCREMENT.onKey(0)).awaitResult();
        }
    }

    private void moveRange(int sourceShardId, ShardRange range) {
        scenario.getLeader(sourceShardId).deliverInput(replica -> replica.startMove(range));
        scenario.waitUntil(() -> scenario.getLeader(range.shardId())
                .findStatus()
                .ranges()
                .owned()
                .contains(range));
        // The source deletes its copy of the rows before it accepts them again.
        scenario.cluster.runFor(1000);
    }

    private CounterId createRandomStep() {
        Operation operation =
                random.nextBoolean() ? INCREMENT : Operation.values()[random.nextInt(Operation.REJECT.ordinal())];
        long key = random.nextInt(20);
        return (random.nextInt(100) == 0 ? Operation.REJECT : operation).onKey(key);
    }

    private Result<Counts> runOnModel(CounterId[] steps) {
        TreeMap<Long, Long> counts = new TreeMap<>(modelCounts);
        List<Long> output = new ArrayList<>();
        for (CounterId step : steps) {
            switch (Operation.values()[(int) step.partitionId()]) {
                case GET -> output.add(counts.getOrDefault(step.key(), 0L));
                case INCREMENT, INCREMENT_UNCACHEABLE -> counts.merge(step.key(), 1L, Long::sum);
                case DELETE -> counts.remove(step.key());
                case SCAN ->
                    counts.tailMap(step.key()).entrySet().stream()
                            .limit(Cells.SCAN_LIMIT)
                            .forEach(entry -> output.addAll(List.of(entry.getKey(), entry.getValue())));
                case REJECT -> {
                    return Result.reject(Rejection.ABSENT);
                }
                default -> throw new IllegalArgumentException("the model lacks step=" + step);
            }
        }
        modelCounts = counts;
        return Result.ok(new Counts(output));
    }
}
