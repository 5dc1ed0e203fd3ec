package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.controller.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A backup does not list a partition that was isolated on reserved nodes, as it lists no automatic isolation. */
final class UnlistedIsolationRestoreTest {
    private static final long ROW_MEMORY_BYTES = 16L << 20;
    private static final int ROWS_PER_PARTITION = 170;
    private static final long ISOLATED_PARTITION_ID = 1;
    private static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);

    @AutoClose
    private final ControlledCluster source = startCluster();

    @AutoClose
    private final ControlledCluster target = startCluster();

    @Test
    @ExpectedToFail(
            value = "a restore creates no shard for such a partition",
            withExceptions = AssertionFailedError.class)
    void restoresIntoClusterWithEqualOptions() throws IOException {
        runCommand(source, new Command.Isolate(RestorableCluster.getPartition(ISOLATED_PARTITION_ID)));
        source.waitForState(
                state -> state.getOwner(PARTITION.hashPartition(ISOLATED_PARTITION_ID))
                        .dedicated(),
                TIMEOUT_MS);
        joinMemoryBudgets(source);
        joinMemoryBudgets(target);
        fillPartition(ISOLATED_PARTITION_ID);
        fillPartition(ISOLATED_PARTITION_ID + 1);
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();

        try {
            new ScriptedCommand(target.cluster, Interceptor.NONE).restoreBackup(backup);
        } catch (IOException e) {
            assertFalse(e.getMessage().contains("does not fit"), e.getMessage());
            throw e;
        }

        assertEquals(
                2 * ROWS_PER_PARTITION,
                target.cluster.getRequests().exportTable(COUNTERS).size());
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

    private static ControlledCluster startCluster() {
        ControlledCluster test = new ControlledCluster(new CounterApplication(), 3, RESERVED_NODE_IDS.size());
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
