package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.Empty;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CounterApplication.Counter;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scheduled calls whose home partition or row keys differ between executions. */
final class ScheduledCallKeyTest {
    record Transfer(long homeId, long otherId, boolean changesKey) {}

    private static final int DELAY_MS = 500;
    private static final double LATENCY_MS = 2;

    private static final class Version implements Application {
        final TransactionFunction<Transfer, Empty> insert;
        final TransactionFunction<Transfer, Empty> schedule;

        /** State outside the context, which no function may have, gives keys that cannot be predicted. */
        private long executionCount;

        Version(ToLongFunction<Transfer> homeSelector) {
            insert = TransactionFunction.define("insert", Transfer.class, Empty.class)
                    .homeIn(PARTITION, homeSelector)
                    .writes((context, transfer) -> {
                        long otherId = Scenario.getNeighborId(
                                transfer.otherId(), transfer.changesKey() ? ++executionCount : 0);
                        context.put(COUNTERS, new Counter(otherId, 0, 1, ""));
                        return Result.ok();
                    });
            schedule = TransactionFunction.define("schedule", Transfer.class, Empty.class)
                    .homeIn(PARTITION, homeSelector)
                    .writes((context, transfer) -> {
                        context.schedule(context.getTimeMs() + DELAY_MS, insert, transfer);
                        return Result.ok();
                    });
        }

        @Override
        public List<Table<?>> getTables() {
            return List.of(COUNTERS);
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return List.of(insert, schedule);
        }
    }

    private final Version version = new Version(Transfer::homeId);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            version,
            new ClusterOptions(
                    3,
                    2,
                    3,
                    1,
                    LATENCY_MS,
                    LATENCY_MS,
                    ClusterOptions.createUnreplicated(1).shardOptions()));

    @BeforeEach
    void waitUntilHealthy() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    @Test
    void runsInTheSchedulingPartitionAfterADeployChangesItsHome() {
        Transfer transfer = new Transfer(findPartitionId(0), findPartitionId(1), false);
        cluster.getRequests().executeRequest(version.schedule, transfer);

        Catalog catalog = new Catalog(new Version(Transfer::otherId), 1, FunctionMonitor.NONE);
        cluster.getShards()
                .forEach(shard ->
                        shard.getHosts().forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog))));
        cluster.runFor(4 * DELAY_MS);

        assertEquals(
                List.of(new Counter(transfer.otherId(), 0, 1, "")),
                cluster.getRequests().exportTable(COUNTERS));
    }

    @Test
    void reportsCallWhoseBorrowedKeyChangesInEachExecution() {
        cluster.getRequests()
                .executeRequest(version.schedule, new Transfer(findPartitionId(0), findPartitionId(1), true));

        cluster.runFor(60_000);

        var statistics = cluster.getShard(0).findLeader().findStatus().engine();
        assertTrue(statistics.failedScheduledCallCount() > 0, statistics::toString);
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
