package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The disk of a shard's only replica is full of log, most of which consists of overwritten rows. */
final class UnreplicatedFullDiskTest {
    private static final int KIB = 1024;
    private static final long GIB = 1L << 30;
    /** Less than the rows of the first call, which are all in one segment. */
    private static final int USABLE_BYTES = 60 * KIB;

    /** Only a lack of space makes a checkpoint due. */
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                    1,
                    1,
                    1,
                    1,
                    0.2,
                    0.2,
                    new ShardOptions(
                            EventQueue.START_WALL_TIME_MS,
                            Scenario.HOUR_MS,
                            GIB,
                            16 * KIB,
                            64 * KIB * KIB,
                            32 * KIB,
                            16 * KIB,
                            GIB,
                            100,
                            1_000)));

    @Test
    @ExpectedToFail(
            value = "a single replica cannot discard its log before it has a checkpoint",
            withExceptions = AssertionFailedError.class)
    void resumesWritesIfRowsOfOldestSegmentExceedFreeSpace() {
        fillDiskWithLog();
        cluster.runFor(60_000);

        DirectCall call = writeRows(1, KIB);
        cluster.runFor(Scenario.TIMEOUT_MS);

        requireState(call.isAnswered(), "the write has no reply");
        assertTrue(call.hasResult(), () -> call.awaitError().message());
    }

    @Test
    void keepsRowsAtPowerLossOnFullDisk() {
        fillDiskWithLog();
        long usedBytes = getHost().getFiles().getUsedBytes();
        // The power fails as soon as the replica has deleted most of its log, if it does.
        for (int elapsedMs = 0;
                elapsedMs < 60_000 && getHost().getFiles().getUsedBytes() > usedBytes / 2;
                elapsedMs++) {
            cluster.runFor(1);
        }

        cluster.restartAfterPowerLoss();
        getHost().getFiles().setCapacityBytes(GIB);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);

        assertEquals(1002, writeRows(1, KIB).awaitCount());
    }

    private void fillDiskWithLog() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        runSetup(() -> writeRows(60, 4 * KIB).awaitResult());
        for (int callIndex = 0; callIndex < 1000; callIndex++) {
            runSetup(() -> writeRows(1, KIB).awaitResult());
        }
        cluster.runFor(1000);
        getHost().getFiles().setCapacityBytes(getHost().getFiles().getUsedBytes() + USABLE_BYTES);
        cluster.restartAfterPowerLoss();
    }

    private DirectCall writeRows(int rowCount, int paddingLength) {
        List<CounterId> counterIds = LongStream.range(0, rowCount)
                .mapToObj(key -> new CounterId(0, key))
                .toList();
        var command = new CounterApplication.Command(0, counterIds, "x".repeat(paddingLength));
        return new DirectCall(cluster, INCREMENT, command, cluster.getRequests().createRequestId(INCREMENT))
                .sendTo(getHost());
    }

    private ReplicaHost getHost() {
        return cluster.getShard(0).getHosts().getFirst();
    }
}
