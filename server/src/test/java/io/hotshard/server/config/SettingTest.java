package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.MemorySizes;
import io.hotshard.cluster.node.SocketPool;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingTest {
    private static final double GIB = 1L << 30;

    /** The row memory of one replica on a node that holds 4 GB of encoded rows in three. */
    private static final double REPLICA_BYTES = 1.46e9;

    /** The highest resident memory besides the rows that was measured on such a node. */
    private static final double OVERHEAD_BYTES = 1.4 * GIB;

    /** A full heap, the JVM itself, and unsent replies. */
    private static final double FULL_JVM_BYTES = 1.25 * GIB;

    /** The kernel reports less than the machine's 8 GiB. */
    @ParameterizedTest
    @ValueSource(doubles = {7.6, 8})
    void leavesRoomForAFourthReplicaOnAnEightGibMachine(double memoryGib) {
        long rowMemoryBytes = Setting.computeRowMemoryBytes((long) (memoryGib * GIB));
        assertTrue(4 * REPLICA_BYTES <= 0.9 * rowMemoryBytes, "rowMemoryBytes=" + rowMemoryBytes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3.8, 7.6, 16, 256})
    void keepsAFullNodeWithinTheMachine(double memoryGib) {
        long rowMemoryBytes = Setting.computeRowMemoryBytes((long) (memoryGib * GIB));
        assertTrue(rowMemoryBytes + OVERHEAD_BYTES < memoryGib * GIB, "rowMemoryBytes=" + rowMemoryBytes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3.8, 7.6, 8, 16, 256})
    void leavesRoomForAFullHeapAndTheResultsOfFourReplicas(double memoryGib) {
        long machineBytes = (long) (memoryGib * GIB);
        double totalBytes = Setting.computeRowMemoryBytes(machineBytes)
                + 4 * Setting.computeResultMemoryBytes(machineBytes)
                + FULL_JVM_BYTES;

        assertTrue(totalBytes <= machineBytes, "totalBytes=" + totalBytes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {3.8, 5, 6, 7, 7.5, 7.6, 7.9, 8, 10, 12, 16, 256})
    void fitsSocketBuffersBesideRowsOfAnySize(double memoryGib) {
        long machineBytes = (long) (memoryGib * GIB);
        long dataBytes =
                Setting.computeRowMemoryBytes(machineBytes) + 4 * Setting.computeResultMemoryBytes(machineBytes);
        MemoryBudget budget =
                MemoryBudget.deriveBudget(new MemorySizes(1 << 30, 768 << 20, 1L << 40, machineBytes), 4, dataBytes);

        for (long unusedRowBytes = 0; unusedRowBytes <= 400 << 20; unusedRowBytes += 50 << 20) {
            budget.setUnusedRowBytes(unusedRowBytes);
            long offHeapBytes = dataBytes
                    - unusedRowBytes
                    + sumSocketPools(budget)
                    + (MemoryBudget.MAX_LARGE_HTTP_BODY_COUNT << 20);
            assertTrue(
                    offHeapBytes + FULL_JVM_BYTES <= machineBytes,
                    "offHeapBytes=" + offHeapBytes + ", unusedRowBytes=" + unusedRowBytes);
        }
        assertEquals(sumSocketPools(MemoryBudget.createDefault()), sumSocketPools(budget));
    }

    private static long sumSocketPools(MemoryBudget budget) {
        return Arrays.stream(SocketPool.values())
                .mapToLong(budget::getLimitBytes)
                .sum();
    }
}
