package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two nodes have memory for a backup's rows, but not with the ranges that its shards or their own have. */
final class RestoreFitTest {
    private static final long ROW_MEMORY_BYTES = 8L << 20;
    private static final int ROW_BYTES = 60_000;

    /** Each of the source's shards has one partition, whose size is a percentage of a node's memory. */
    @ParameterizedTest(name = "percentages={0}, targetShardCount={1}")
    @CsvSource({
        "84 42 42, 3, true",
        "84 28 28 28, 4, false",
        "60 25 60 25, 4, false",
        "42 84 42, 2, true",
        "42 42 84, 2, true"
    })
    void restoresRowsThatFitTheNodes(String percentages, int targetShardCount, boolean fitsShares) throws IOException {
        List<String> sizes = List.of(percentages.split(" ", -1));
        try (SimulatedCluster source = startCluster(createOptions(sizes.size(), sizes.size(), ROW_MEMORY_BYTES));
                SimulatedCluster target = startCluster(createOptions(2, targetShardCount, ROW_MEMORY_BYTES / 2)
                        .withControlPlane(ControlOptions.createDefault(ROW_MEMORY_BYTES), 0, 2))) {
            for (int shardId = 0; shardId < sizes.size(); shardId++) {
                fillShard(source, shardId, Long.parseLong(sizes.get(shardId)) * ROW_MEMORY_BYTES / 100);
            }
            SimulatedBackup backup = new ScriptedCommand(source, Interceptor.NONE).takeBackup();

            new ScriptedCommand(target, Interceptor.NONE).restoreBackup(backup);

            assertEquals(
                    Set.copyOf(source.getRequests().exportTable(COUNTERS)),
                    Set.copyOf(target.getRequests().exportTable(COUNTERS)));
            if (fitsShares) {
                for (int shardId = 0; shardId < sizes.size(); shardId++) {
                    insertRow(target, findPartitionId(source, shardId), -1);
                }
            }
        }
    }

    private static void fillShard(SimulatedCluster cluster, int shardId, long sizeBytes) {
        for (int key = 0; key < sizeBytes / ROW_BYTES; key++) {
            insertRow(cluster, findPartitionId(cluster, shardId), key);
        }
    }

    private static long findPartitionId(SimulatedCluster cluster, int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }

    private static void insertRow(SimulatedCluster cluster, long partitionId, long key) {
        cluster.getRequests()
                .executeRequest(
                        INCREMENT,
                        new Command(partitionId, List.of(new CounterId(partitionId, key)), "x".repeat(ROW_BYTES)));
    }

    private static ClusterOptions createOptions(int nodeCount, int shardCount, long shardBytes) {
        return new ClusterOptions(
                nodeCount, shardCount, 1, 1, 1, 1, Scenario.createShardOptions(Scenario.HOUR_MS, shardBytes, 1L << 30));
    }

    private static SimulatedCluster startCluster(ClusterOptions options) {
        SimulatedCluster cluster = new SimulatedCluster(1, new CounterApplication(), options);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        return cluster;
    }
}
