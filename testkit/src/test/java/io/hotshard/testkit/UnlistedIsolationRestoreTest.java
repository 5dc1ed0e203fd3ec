package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rows of a backup fit only on shards that the old cluster had added. A node reports its enforced row memory, or 8 times
 * that, so that the controller also plans moves that the destination must refuse.
 */
@ParameterizedClass(name = "reportedMemoryFactor={0}")
@ValueSource(ints = {1, 8})
final class UnlistedIsolationRestoreTest {
    private static final long ROW_MEMORY_BYTES = 16L << 20;
    private static final int ROWS_PER_PARTITION = 170;
    private static final long ISOLATED_PARTITION_ID = 1;
    private static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);

    @AutoClose
    private final ControlledCluster source;

    @AutoClose
    private final ControlledCluster target;

    private final List<String> messages = new ArrayList<>();

    UnlistedIsolationRestoreTest(int reportedMemoryFactor) {
        source = startCluster(reportedMemoryFactor * ROW_MEMORY_BYTES);
        target = startCluster(reportedMemoryFactor * ROW_MEMORY_BYTES);
    }

    @Test
    void restoresIntoClusterWithEqualOptions() throws IOException {
        isolatePartition();
        joinMemoryBudgets(source);
        fillPartition(ISOLATED_PARTITION_ID);
        fillPartition(ISOLATED_PARTITION_ID + 1);

        restoreBackup(List.of());

        assertEquals(List.of(), messages);
        assertEquals(2 * ROWS_PER_PARTITION, countRestoredRows());
        // The controller tries to return the partition, for which no general shard has memory.
        target.cluster.runFor(TIMEOUT_MS);
        assertEquals(
                Set.copyOf(RESERVED_NODE_IDS), Set.copyOf(getIsolatedOwner().getDataNodeIds()));
        assertEquals(2 * ROWS_PER_PARTITION, countRestoredRows());
    }

    @Test
    void addsNoShardForSmallBackup() throws IOException {
        isolatePartition();

        restoreBackup(List.of());

        assertEquals(3, target.getState().getDataShards().size());
    }

    @Test
    void addsGeneralShardsOfBackup() throws IOException {
        // The isolated shard precedes the added one, so the shard IDs of the two clusters differ.
        isolatePartition();
        for (ControlledCluster test : List.of(source, target)) {
            runCommand(test, new Command.AddNode(SimulatedCluster.createNodeRecord(6, 6, false)));
        }
        source.waitUntilSettled();
        requireState(
                source.getState().getShard(4).isGeneral()
                        && !source.getState().getShard(4).ranges().isEmpty(),
                "the balancer has added no shard");
        requireState(countGeneralShards(target) == 3, "the target has added a shard");
        fillPartition(ISOLATED_PARTITION_ID + 1);

        restoreBackup(List.of());

        target.cluster.runFor(3000);
        assertEquals(4, countGeneralShards(target));
        for (ShardRange range : source.getState().getShard(4).ranges()) {
            assertTrue(
                    target.getState().getDirectory().getRangeMap().isAssigned(range.withShardId(3)), range::toString);
        }
        assertEquals(ROWS_PER_PARTITION, countRestoredRows());
    }

    @Test
    void repeatsIsolationThatNodeFailureHasCancelled() throws IOException {
        isolatePartition();
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        // The controller still selects this node for the first attempt.
        target.getNode(RESERVED_NODE_IDS.getFirst()).destroyMachine();

        restoreBackup(backup, List.of(RestorableCluster.getPartition(ISOLATED_PARTITION_ID)));

        requireState(target.getState().getShard(3).getDataNodeIds().isEmpty(), "no shard was abandoned");
        assertTrue(getIsolatedOwner().isIsolatedByOperator());
    }

    @Test
    void skipsShardOfInterruptedRestoreOnceItIsAbandoned() throws IOException {
        isolatePartition();
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        String partition = RestorableCluster.getPartition(ISOLATED_PARTITION_ID);
        target.getNode(RESERVED_NODE_IDS.getFirst()).destroyMachine();
        runCommand(target, new Command.Isolate(partition));
        target.waitForState(state -> state.findShard(3) != null, TIMEOUT_MS);
        requireState(!target.getState().getShard(3).getDataNodeIds().isEmpty(), "the shard is abandoned already");

        restoreBackup(backup, List.of(partition));

        requireState(target.getState().getShard(3).getDataNodeIds().isEmpty(), "no shard was abandoned");
        assertTrue(getIsolatedOwner().isIsolatedByOperator());
    }

    private void isolatePartition() {
        runCommand(source, new Command.Isolate(RestorableCluster.getPartition(ISOLATED_PARTITION_ID)));
        source.waitForState(
                state -> state.getOwner(PARTITION.hashPartition(ISOLATED_PARTITION_ID))
                        .dedicated(),
                TIMEOUT_MS);
    }

    private void restoreBackup(List<String> partitions) throws IOException {
        restoreBackup(new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup(), partitions);
    }

    private void restoreBackup(SimulatedBackup backup, List<String> partitions) throws IOException {
        ScriptedCommand command = new ScriptedCommand(target.cluster, Interceptor.NONE);
        Restorer restorer = new Restorer(command, backup.backup(), BackupOptions.DEFAULT);
        restorer.createShards(partitions, messages::add);
        joinMemoryBudgets(target);
        restorer.restoreCluster(_ -> {}, Progress.NONE);
    }

    private ShardRecord getIsolatedOwner() {
        return target.getState().getOwner(PARTITION.hashPartition(ISOLATED_PARTITION_ID));
    }

    private int countRestoredRows() {
        return target.cluster.getRequests().exportTable(COUNTERS).size();
    }

    private static long countGeneralShards(ControlledCluster test) {
        return test.getState().getDataShards().stream()
                .filter(ShardRecord::isGeneral)
                .count();
    }

    private void fillPartition(long partitionId) {
        for (int key = 0; key < ROWS_PER_PARTITION; key++) {
            var command = new CounterApplication.Command(
                    partitionId, List.of(new CounterId(partitionId, key)), "x".repeat(60_000));
            source.cluster.getRequests().executeRequest(INCREMENT, command);
        }
    }

    private static void joinMemoryBudgets(ControlledCluster test) {
        for (SimulatedNode node : test.cluster.getNodes()) {
            RowMemoryBudget budget = new RowMemoryBudget(ROW_MEMORY_BYTES);
            node.getHosts().forEach(host -> host.deliverInput(replica -> replica.joinMemoryBudget(budget)));
        }
    }

    private static ControlledCluster startCluster(long reportedMemoryBytes) {
        ControlledCluster test = new ControlledCluster(ControlledCluster.createCluster(
                1,
                new CounterApplication(),
                3,
                RESERVED_NODE_IDS.size() + 1,
                3,
                ControlOptions.createDefault(reportedMemoryBytes)));
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        RESERVED_NODE_IDS.forEach(nodeId ->
                runCommand(test, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        test.waitUntilSettled();
        return test;
    }

    private static void runCommand(ControlledCluster test, Command command) {
        requireState(test.runCommand(0, command) == null, command + " failed");
    }
}
