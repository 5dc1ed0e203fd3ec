package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A backup's rows fit the source's shards only because a partition has moved. */
final class RestoreCapacityTest {
    private static final long ROW_MEMORY_BYTES = 16L << 20;
    private static final int ROWS_PER_PARTITION = 170;
    private static final String PADDING = "x".repeat(60_000);

    @AutoClose
    private final Scenario source = Scenario.startWithRowMemory(ROW_MEMORY_BYTES);

    @AutoClose
    private final Scenario target = Scenario.startWithRowMemory(ROW_MEMORY_BYTES);

    @Test
    @ExpectedToFail(
            value = "a restore assigns rows by the initial hash ranges",
            withExceptions = AssertionFailedError.class)
    void restoresIntoClusterWithEqualOptions() throws IOException {
        long[] partitionIds = LongStream.iterate(0, id -> id + 1)
                .filter(id -> source.cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == HOME)
                .limit(2)
                .toArray();
        fillPartition(partitionIds[0]);
        long hash = PARTITION.hashPartition(partitionIds[0]);
        source.getLeader(HOME).deliverInput(replica -> replica.startMove(new ShardRange(hash, hash, THIRD)));
        source.checkConvergence();
        fillPartition(partitionIds[1]);
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();

        try {
            new ScriptedCommand(target.cluster, Interceptor.NONE).restoreBackup(backup);
        } catch (IOException e) {
            assertFalse(e.getMessage().contains("memory"), e.getMessage());
            throw e;
        }

        assertEquals(
                2 * ROWS_PER_PARTITION,
                target.cluster.getRequests().exportTable(COUNTERS).size());
    }

    private void fillPartition(long partitionId) {
        for (int key = 0; key < ROWS_PER_PARTITION; key++) {
            source.cluster
                    .getRequests()
                    .executeRequest(
                            INCREMENT, new Command(partitionId, List.of(new CounterId(partitionId, key)), PADDING));
        }
    }
}
