package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.CompleteSource;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.controller.Command;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dedicated shard is created during a restore, or abandoned during a backup. */
final class BackupShardChangeTest {
    private static final long PARTITION_ID = 1;
    private static final String PARTITION_NAME = RestorableCluster.getPartition(PARTITION_ID);
    private static final int DEDICATED_SHARD_ID = 3;
    private static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);
    private static final List<Counter> EXPECTED_ROWS = List.of(new Counter(PARTITION_ID, 0, 1, ""));

    @AutoClose
    private final ControlledCluster source = startCluster();

    @Test
    void resumesShardOnWhichOnlyALaterSliceHasBegun() throws IOException {
        insertRow();
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        try (ControlledCluster target = startCluster()) {
            AtomicBoolean hasRunSecondSlice = new AtomicBoolean();
            ScriptedCommand first = new ScriptedCommand(target.cluster, (_, _, request) -> {
                if (request instanceof CompleteSource && !hasRunSecondSlice.getAndSet(true)) {
                    runCommand(target, new Command.Isolate(PARTITION_NAME));
                    target.waitForState(state -> state.findShard(DEDICATED_SHARD_ID) != null, TIMEOUT_MS);
                    assertFalse(restoreSlice(new ScriptedCommand(target.cluster, Interceptor.NONE), backup, 1)
                            .isEmpty());
                }
            });

            assertEquals(List.of(), restoreSlice(first, backup, 0));

            waitForOwner(target, true);
            assertEquals(EXPECTED_ROWS, target.cluster.getRequests().exportTable(COUNTERS));
        }
    }

    @ParameterizedTest(name = "isCopied={0}")
    @ValueSource(booleans = {false, true})
    void backsUpWithoutShardThatIsAbandonedMeanwhile(boolean isCopied) throws IOException {
        runCommand(source, new Command.Isolate(PARTITION_NAME));
        waitForOwner(source, true);
        insertRow();
        runCommand(source, new Command.EndIsolation(PARTITION_NAME));
        waitForOwner(source, false);
        source.waitUntilSettled();
        AtomicBoolean hasRemovedNodes = new AtomicBoolean();
        ScriptedCommand command = new ScriptedCommand(source.cluster, (_, shardId, request) -> {
            if (shardId == DEDICATED_SHARD_ID
                    && (isCopied ? request instanceof GetBarrier : request instanceof OpenSession)
                    && !hasRemovedNodes.getAndSet(true)) {
                RESERVED_NODE_IDS.forEach(nodeId -> source.getNode(nodeId).destroyMachine());
                RESERVED_NODE_IDS.forEach(nodeId -> runCommand(source, new Command.RemoveNode(nodeId)));
                source.waitForState(
                        state -> state.getShard(DEDICATED_SHARD_ID)
                                .getDataNodeIds()
                                .isEmpty(),
                        TIMEOUT_MS);
            }
        });

        SimulatedBackup backup = SimulatedBackup.takeBackup(command, BackupOptions.DEFAULT, new SplittableRandom(1));

        requireState(hasRemovedNodes.get(), "the backup has not needed the shard");
        assertEquals(EXPECTED_ROWS, backup.exportTable(COUNTERS));
        assertFalse(
                backup.files().listFiles().stream().anyMatch(name -> name.startsWith("shard-" + DEDICATED_SHARD_ID)));
    }

    private void insertRow() {
        source.cluster
                .getRequests()
                .executeRequest(
                        INCREMENT,
                        new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), ""));
    }

    private static List<Integer> restoreSlice(BackupEnvironment command, SimulatedBackup backup, int sliceIndex)
            throws IOException {
        return new Restorer(command, backup.backup(), BackupOptions.DEFAULT)
                .restoreSlice(new Slice(sliceIndex, 2), _ -> {}, Progress.NONE);
    }

    private static void waitForOwner(ControlledCluster test, boolean isDedicated) {
        test.waitForState(
                state -> state.getOwner(PARTITION.hashPartition(PARTITION_ID)).dedicated() == isDedicated, TIMEOUT_MS);
    }

    private static ControlledCluster startCluster() {
        ControlledCluster test = new ControlledCluster(ControlledCluster.createCluster(
                1, new CounterApplication(), 3, RESERVED_NODE_IDS.size(), 3, ControlOptions.createDefault(1L << 30)));
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        for (int nodeId : RESERVED_NODE_IDS) {
            runCommand(test, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true)));
        }
        test.waitUntilSettled();
        return test;
    }

    private static void runCommand(ControlledCluster test, Command command) {
        requireState(test.runCommand(0, command) == null, command + " failed");
    }
}
