package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup's rows are near the memory limits. */
final class RestoreCapacityTest {
    private static final long ROW_MEMORY_BYTES = 16L << 20;
    private static final int ROWS_PER_PARTITION = 170;
    private static final String PADDING = "x".repeat(60_000);

    @AutoClose
    private final Scenario source = Scenario.startWithRowMemory(ROW_MEMORY_BYTES);

    @AutoClose
    private final Scenario target = Scenario.startWithRowMemory(ROW_MEMORY_BYTES);

    private final long[] partitionIds = LongStream.iterate(0, id -> id + 1)
            .filter(id -> source.cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == HOME)
            .limit(2)
            .toArray();

    @Test
    void restoresIntoClusterWithEqualOptions() throws IOException {
        fillPartition(partitionIds[0], ROWS_PER_PARTITION);
        long hash = PARTITION.hashPartition(partitionIds[0]);
        source.getLeader(HOME).deliverInput(replica -> replica.startMove(new ShardRange(hash, hash, THIRD)));
        source.checkConvergence();
        fillPartition(partitionIds[1], ROWS_PER_PARTITION);

        restoreBackup();

        assertEquals(
                2 * ROWS_PER_PARTITION,
                target.cluster.getRequests().exportTable(COUNTERS).size());
        for (int shardId : List.of(HOME, OWNER, THIRD)) {
            assertEquals(listOwnedRanges(source, shardId), listOwnedRanges(target, shardId));
        }
        insertRow(target, partitionIds[1], ROWS_PER_PARTITION);
        assertEquals(
                2 * ROWS_PER_PARTITION + 1,
                target.cluster.getRequests().exportTable(COUNTERS).size());
    }

    @Test
    void restoresShardThatHasExceededItsLimit() throws IOException {
        // One call can exceed the limit by all its rows.
        fillPartition(partitionIds[0], 250);
        List<CounterId> counterIds = LongStream.range(250, 314)
                .mapToObj(key -> new CounterId(partitionIds[0], key))
                .toList();
        source.cluster.getRequests().executeRequest(INCREMENT, new Command(partitionIds[0], counterIds, PADDING));
        requireState(source.getLeader(HOME).findStatus().rowMemoryBytes() > ROW_MEMORY_BYTES, "the source is not full");

        restoreBackup();

        assertEquals(314, target.cluster.getRequests().exportTable(COUNTERS).size());
    }

    /** The first half of the rows is in the scan, and the second half is inserted after it. */
    @ParameterizedTest(name = "deletesRows={0}")
    @ValueSource(booleans = {true, false})
    void needsNoMemoryForValuesThatTheChangesRemove(boolean deletesRows) throws IOException {
        long partitionId = partitionIds[0];
        fillPartition(partitionId, ROWS_PER_PARTITION / 2);
        source.checkConvergence();
        SimulatedBackup backup = new ScriptedCommand(source.cluster, (_, shardId, request) -> {
                    if (request instanceof GetBarrier && shardId == HOME) {
                        fillPartition(partitionId, ROWS_PER_PARTITION);
                        for (int key = 1; key < ROWS_PER_PARTITION; key++) {
                            Command command = new Command(partitionId, List.of(new CounterId(partitionId, key)), "");
                            source.cluster.getRequests().executeRequest(deletesRows ? DELETE : INCREMENT, command);
                        }
                    }
                })
                .takeBackup();
        limitTargetMemory(ROW_MEMORY_BYTES / 8);

        new ScriptedCommand(target.cluster, Interceptor.NONE).restoreBackup(backup);

        Set<Counter> expectedRows = Set.copyOf(source.cluster.getRequests().exportTable(COUNTERS));
        assertEquals(deletesRows ? 1 : ROWS_PER_PARTITION, expectedRows.size());
        assertEquals(expectedRows, Set.copyOf(target.cluster.getRequests().exportTable(COUNTERS)));
        assertEquals(expectedRows, Set.of(backup.exportTable(COUNTERS).toArray()));
    }

    /** Rows with small and large values alternate, and the large ones change after the scan. */
    @ParameterizedTest(name = "finalLength={0}")
    @ValueSource(ints = {120, 200, 300})
    void needsNoMoreMemoryForLargeValuesThatChangeAfterTheScan(int finalLength) throws IOException {
        assertChangesNeedNoMemory(200, finalLength);
    }

    @Test
    void needsNoMoreMemoryForLargeValuesThatShrinkMuchAfterTheScan() throws IOException {
        assertChangesNeedNoMemory(400, 120);
    }

    private void assertChangesNeedNoMemory(int scannedLength, int finalLength) throws IOException {
        writeAlternateRows(1, 92);
        writeAlternateRows(0, scannedLength);
        source.checkConvergence();
        SimulatedBackup changedBackup = new ScriptedCommand(source.cluster, (_, shardId, request) -> {
                    if (request instanceof GetBarrier && shardId == HOME) {
                        writeAlternateRows(0, finalLength);
                    }
                })
                .takeBackup();
        source.checkConvergence();
        restoreBackup();

        try (Scenario changedTarget = Scenario.startWithRowMemory(ROW_MEMORY_BYTES)) {
            new ScriptedCommand(changedTarget.cluster, Interceptor.NONE).restoreBackup(changedBackup);

            assertEquals(
                    target.getLeader(HOME).findStatus().rowMemoryBytes(),
                    changedTarget.getLeader(HOME).findStatus().rowMemoryBytes());
            Set<Counter> expectedRows = Set.copyOf(source.cluster.getRequests().exportTable(COUNTERS));
            assertEquals(
                    expectedRows, Set.copyOf(changedTarget.cluster.getRequests().exportTable(COUNTERS)));
            assertEquals(
                    expectedRows, Set.of(changedBackup.exportTable(COUNTERS).toArray()));
        }
    }

    @Test
    void failsAtOnceIfNodesLackMemory() {
        fillPartition(partitionIds[0], ROWS_PER_PARTITION);
        limitTargetMemory(ROW_MEMORY_BYTES / 4);

        IOException error = assertThrows(IOException.class, this::restoreBackup);

        assertTrue(error.getMessage().startsWith("the backup does not fit in this cluster"), error.getMessage());
    }

    private void limitTargetMemory(long memoryBytes) {
        for (int shardId : List.of(HOME, OWNER, THIRD)) {
            target.getHosts(shardId)
                    .forEach(host ->
                            host.deliverInput(replica -> replica.joinMemoryBudget(new RowMemoryBudget(memoryBytes))));
        }
    }

    private void restoreBackup() throws IOException {
        SimulatedBackup backup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        new ScriptedCommand(target.cluster, Interceptor.NONE).restoreBackup(backup);
    }

    private static List<ShardRange> listOwnedRanges(Scenario scenario, int shardId) {
        return scenario.getLeader(shardId).findStatus().ranges().owned();
    }

    private void writeAlternateRows(int firstKey, int paddingLength) {
        for (int key = firstKey; key < 2048; key += 2) {
            Command command = new Command(
                    partitionIds[0], List.of(new CounterId(partitionIds[0], key)), "x".repeat(paddingLength));
            source.cluster.getRequests().executeRequest(INCREMENT, command);
        }
    }

    private void fillPartition(long partitionId, int rowCount) {
        for (int key = 0; key < rowCount; key++) {
            insertRow(source, partitionId, key);
        }
    }

    private static void insertRow(Scenario scenario, long partitionId, long key) {
        scenario.cluster
                .getRequests()
                .executeRequest(INCREMENT, new Command(partitionId, List.of(new CounterId(partitionId, key)), PADDING));
    }
}
