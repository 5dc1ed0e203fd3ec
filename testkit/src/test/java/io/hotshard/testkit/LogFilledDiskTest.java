package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.callSetup;
import static io.hotshard.testkit.Preconditions.runSetup;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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
    @ExpectedToFail(
            value = "freeing the oldest segment needs space for its live rows",
            withExceptions = AssertionFailedError.class)
    void resumesWritesIfRowsOfOldestSegmentExceedFreeSpace() {
        runSetup(() -> {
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
            scenario.cluster.runFor(60_000);
        });

        DirectCall call = callSetup(this::overwriteRow);
        runSetup(() -> scenario.waitUntil(call::isAnswered));

        assertTrue(call.hasResult(), () -> call.awaitError().toString());
    }

    private DirectCall overwriteRow() {
        return scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 1), KIB);
    }
}
