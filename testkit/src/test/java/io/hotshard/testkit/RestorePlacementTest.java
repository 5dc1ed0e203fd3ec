package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.controller.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A backup is restored into a cluster with equal nodes. In the source, reserved nodes 3 to 5 held two isolated partitions, and
 * nodes 6 to 8 held one of twice the size.
 */
final class RestorePlacementTest {
    private static final long ROW_MEMORY_BYTES = 16L << 20;
    private static final int ROW_BYTES = 60_000;

    @AutoClose
    private final ControlledCluster source = startCluster();

    @AutoClose
    private final ControlledCluster target = startCluster();

    @Test
    void restoresBackupOfHalfFullNodes() throws IOException {
        assertBackupFits(130);
    }

    @Test
    void restoresBackupOfNearlyFullNodes() throws IOException {
        assertBackupFits(220);
    }

    private void assertBackupFits(int rowsPerNode) throws IOException {
        addReservedNodes(source, 3, 5);
        isolatePartition(1);
        isolatePartition(2);
        addReservedNodes(source, 6, 8);
        isolatePartition(3);

        fillPartition(1, rowsPerNode / 2);
        fillPartition(2, rowsPerNode / 2);
        fillPartition(3, rowsPerNode);
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        addReservedNodes(target, 3, 8);
        Restorer restorer = new Restorer(
                new ScriptedCommand(target.cluster, Interceptor.NONE), backup.backup(), BackupOptions.DEFAULT);
        restorer.createShards(
                LongStream.of(1, 2, 3).mapToObj(RestorableCluster::getPartition).toList(), _ -> {});

        assertDoesNotThrow(() -> restorer.restoreCluster(_ -> {}, Progress.NONE));

        int rowCount = target.cluster.getRequests().exportTable(COUNTERS).size();
        requireState(rowCount == 2 * rowsPerNode, "the target has rowCount=" + rowCount);
    }

    private void isolatePartition(long partitionId) {
        runCommand(source, new Command.Isolate(RestorableCluster.getPartition(partitionId)));
        source.waitForState(
                state -> state.getOwner(PARTITION.hashPartition(partitionId)).dedicated(), TIMEOUT_MS);
    }

    private void fillPartition(long partitionId, int rowCount) {
        for (int key = 0; key < rowCount; key++) {
            var command = new CounterApplication.Command(
                    partitionId, List.of(new CounterId(partitionId, key)), "x".repeat(ROW_BYTES));
            source.cluster.getRequests().executeRequest(INCREMENT, command);
        }
    }

    private static ControlledCluster startCluster() {
        ControlledCluster test = new ControlledCluster(ControlledCluster.createCluster(
                1, new CounterApplication(), 3, 6, 3, ControlOptions.createDefault(ROW_MEMORY_BYTES)));
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        return test;
    }

    private static void addReservedNodes(ControlledCluster test, int firstNodeId, int lastNodeId) {
        for (int nodeId = firstNodeId; nodeId <= lastNodeId; nodeId++) {
            runCommand(test, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true)));
        }
        test.waitUntilSettled();
    }

    private static void runCommand(ControlledCluster test, Command command) {
        requireState(test.runCommand(0, command) == null, command + " failed");
    }
}
