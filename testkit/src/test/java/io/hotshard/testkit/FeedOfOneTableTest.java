package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.Scenario.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change feed of COUNTERS, while a row of FLAGS in the same partition never returns. */
final class FeedOfOneTableTest {
    record Row(@PartitionId long partitionId, @Key long key, long count) {}

    record Increment(long homeId, long partitionId, boolean isFlag, long key) {}

    private static final Table<Row> COUNTERS = Table.defineLendable(1, "counters", PARTITION, Row.class);
    private static final Table<Row> FLAGS = Table.defineLendable(2, "flags", PARTITION, Row.class);
    private static final TransactionFunction<Increment, Row> INCREMENT = TransactionFunction.define(
                    "increment", Increment.class, Row.class)
            .homeIn(PARTITION, Increment::homeId)
            .writes((context, increment) -> {
                Table<Row> table = increment.isFlag() ? FLAGS : COUNTERS;
                Row previous = context.get(table, increment.partitionId(), increment.key());
                Row row =
                        new Row(increment.partitionId(), increment.key(), previous == null ? 1 : previous.count() + 1);
                context.put(table, row);
                return Result.ok(row);
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(List.of(COUNTERS, FLAGS), List.of(INCREMENT)),
            new ClusterOptions(
                    3, 3, 3, 1, 2, 2, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final ScriptedNetwork network = new ScriptedNetwork(cluster);
    private final SimulatedConsumer consumer = new SimulatedConsumer(cluster, new SplittableRandom(1), null, false);

    private HeldFrames flagReturns;

    @BeforeEach
    void lendFlag() {
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(TIMEOUT_MS);
        flagReturns = holdReturns(THIRD);
        submitIncrement(THIRD, true, 0);
        cluster.runFor(1_000);
        consumer.omitTable(FLAGS.getId());
    }

    @Test
    void startsOnceTheRowsOfItsTableHaveReturned() {
        HeldFrames returns = holdReturns(HOME);
        submitIncrement(HOME, false, 0);
        cluster.runFor(500);
        consumer.restartProcess(false, false, 1 << 20);
        cluster.runFor(3_000);
        assertFalse(consumer.storePage());

        returns.releaseFrames();
        cluster.runFor(3_000);

        assertTrue(consumer.storePage(), consumer::describeWait);
    }

    @Test
    void deliversChangesWhileTheLoansOfItsTableAlwaysOverlap() {
        consumer.restartProcess(false, false, 1 << 20);
        cluster.getEvents().runUntil(consumer::storePage, TIMEOUT_MS, consumer::describeWait);
        int nextKey = 0;
        for (int round = 0; round < 3; round++) {
            int changeCount = 0;
            for (int timeMs = 0; timeMs < 3_000; timeMs++) {
                changeCount = timeMs == 500 ? countChanges() : changeCount;
                submitIncrement(HOME, false, nextKey++);
                cluster.runFor(1);
                consumer.storePage();
            }
            assertTrue(countChanges() > changeCount, "round=" + round);
        }
    }

    /** With a buffer of 8 bytes, the replay discards what the loans of COUNTERS withhold, and reads it again. */
    @ParameterizedTest(name = "bufferBytes={0} restartIntervalMs={1}")
    @CsvSource({"1048576, 100000", "256, 40", "256, 70", "8, 100000", "8, 40"})
    void deliversEachChangeOnceAfterOmittingTheTableThatHasWithheldIt(int bufferBytes, int restartIntervalMs) {
        flagReturns.releaseFrames();
        SimulatedConsumer reference = new SimulatedConsumer(cluster, new SplittableRandom(2), null, false);
        SimulatedConsumer omitting = new SimulatedConsumer(cluster, new SplittableRandom(3), null, false);
        reference.omitTable(FLAGS.getId());
        for (SimulatedConsumer started : List.of(reference, omitting)) {
            started.restartProcess(false, false, 1 << 20);
            cluster.getEvents().runUntil(started::storePage, TIMEOUT_MS, started::describeWait);
        }
        HeldFrames returns = null;
        for (int round = 0; round < 4; round++) {
            if (round == 1) {
                holdReturns(THIRD);
                submitIncrement(THIRD, true, 0);
            }
            for (int key = 1; key <= 8; key++) {
                returns = key == 4 ? holdReturns(HOME) : returns;
                submitIncrement(key == 4 ? HOME : OWNER, false, key);
                cluster.runFor(100);
            }
            if (round < 3) {
                returns.releaseFrames();
            }
            cluster.runFor(500);
        }
        omitting.storePage();

        omitting.omitTable(FLAGS.getId());
        int nextRestartMs = 0;
        for (int timeMs = 0; timeMs < 10_000; timeMs += 10) {
            if (timeMs >= nextRestartMs) {
                // A replay makes progress only if it can outlast a loan of COUNTERS.
                nextRestartMs = timeMs + restartIntervalMs + timeMs / 10;
                omitting.restartProcess(false, false, bufferBytes);
            }
            if (timeMs == 5_000) {
                assertFalse(omitting.getCursor().loanTableIds().get(FLAGS.getId()));
                returns.releaseFrames();
            }
            cluster.runFor(10);
            omitting.storePage();
        }

        reference.storePage();
        long hash = PARTITION.hashPartition(findPartitionId(OWNER));
        assertEquals(32, reference.getChangesByHash().get(hash).size());
        assertEquals(reference.getChangesByHash(), omitting.getChangesByHash());
    }

    private int countChanges() {
        return consumer.getChangesByHash().values().stream()
                .mapToInt(List::size)
                .sum();
    }

    private HeldFrames holdReturns(int borrowerShardId) {
        return network.holdFrames(frame ->
                frame.isFromShardToShard(borrowerShardId, OWNER) && frame.hasMessage(LoanMessage.Return.class));
    }

    private void submitIncrement(int homeShardId, boolean isFlag, long key) {
        Requests requests = cluster.getRequests();
        var _ = requests.submitCall(
                INCREMENT,
                new Increment(findPartitionId(homeShardId), findPartitionId(OWNER), isFlag, key),
                requests.createRequestId(INCREMENT));
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
