package io.hotshard.server.config;

import static org.junit.jupiter.api.Assertions.assertTrue;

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
}
