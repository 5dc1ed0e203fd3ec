package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each replica's disk is full of log, most of which consists of overwritten rows. */
final class LogFilledDiskTest {
    private static final int KIB = 1024;
    private static final int ROW_COUNT = 60;
    private static final int ROW_BYTES = 4 * KIB;
    private static final int OVERWRITE_COUNT = 1000;
    /** Less than the rows of the first call, which are all in one segment. */
    private static final int USABLE_BYTES = 60 * KIB;

    /** Only a lack of space makes a checkpoint due. */
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    @Test
    void resumesWritesIfRowsOfOldestSegmentExceedFreeSpace() {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 1, ROW_COUNT), ROW_BYTES)
                .awaitResult();
        for (int callIndex = 0; callIndex < OVERWRITE_COUNT; callIndex++) {
            overwriteRow().awaitResult();
        }
        scenario.cluster.runFor(1000);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + USABLE_BYTES);
        }
        scenario.cluster.restartAfterPowerLoss();
        for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs++) {
            scenario.cluster.runFor(1);
            long storingCount = scenario.getHosts(HOME).stream()
                    .filter(LogFilledDiskTest::storesRows)
                    .count();
            assertTrue(storingCount >= 2, () -> "storingCount=" + storingCount);
        }

        assertEquals(OVERWRITE_COUNT + 1, overwriteRow().awaitCount());
        scenario.cluster.restartAfterPowerLoss();
        assertEquals(OVERWRITE_COUNT + 2, overwriteRow().awaitCount());
        scenario.checkConvergence();
    }

    /** Returns whether host has a checkpoint or its whole log. */
    private static boolean storesRows(ReplicaHost host) {
        return host.getFiles().getUsedBytes() > (long) OVERWRITE_COUNT * KIB
                || assertDoesNotThrow(host.getFiles()::listFiles).contains("checkpoint");
    }

    private DirectCall overwriteRow() {
        return scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 1), KIB);
    }
}
