package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.Scenario.TIMEOUT_MS;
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

    @BeforeEach
    void lendFlag() {
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(TIMEOUT_MS);
        holdReturns(THIRD);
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
