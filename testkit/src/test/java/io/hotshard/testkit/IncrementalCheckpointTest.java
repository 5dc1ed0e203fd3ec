package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose log has taken the space of its checkpoint frees that log in increments. */
final class IncrementalCheckpointTest {
    private static final int KIB = 1024;
    private static final int ROW_COUNT = 400;

    /** Only a lack of space makes a checkpoint due. */
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final long[] expectedCounts = new long[ROW_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "hasCheckpoint={0}, hotRowCount={1}")
    @CsvSource({"false, 1", "true, 1", "false, 400", "true, 400"})
    void resumesWritesWithAllRows(boolean hasCheckpoint, int hotRowCount) throws IOException {
        DirectCall firstCall = fillLog(hasCheckpoint, hotRowCount, 1_000);
        limitDisks(60 * KIB);
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(20_000);

        writeRow(0);
        scenario.getHosts(HOME).forEach(host -> assertEquals(2, host.getOpenCount(), "openCount of " + host));
        scenario.cluster.restartAfterPowerLoss();
        assertEquals(1, firstCall.sendTo(scenario.getLeader(HOME)).awaitCount());
        checkRows();
    }

    /** The log has too little garbage for a whole checkpoint ever to fit, so the increments stay. */
    @ParameterizedTest(name = "hasCheckpoint={0}")
    @ValueSource(booleans = {false, true})
    void loadsAndTransfersIncrements(boolean hasCheckpoint) throws IOException {
        fillLog(hasCheckpoint, ROW_COUNT, 40);
        limitDisks(60 * KIB);
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(20_000);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            assertTrue(
                    countRowsFiles(host) > 1, host + " has " + host.getFiles().listFiles());
        }
        scenario.cluster.restartAfterPowerLoss();
        checkRows();

        ReplicaHost follower = scenario.getHosts(HOME).stream()
                .filter(host -> host != scenario.getLeader(HOME))
                .findFirst()
                .orElseThrow();
        follower.closeReplica();
        follower.getFiles().restoreFiles(Map.of());
        follower.openReplica();
        checkRows();
        assertTrue(countRowsFiles(follower) > 1);
    }

    @ParameterizedTest(name = "intervalMs={0}")
    @ValueSource(ints = {330, 400, 550, 700})
    void survivesPowerLossesWhileFreeingLog(int intervalMs) throws IOException {
        fillLog(true, ROW_COUNT / 4, 600);
        limitDisks(60 * KIB);
        for (int lossCount = 0; lossCount < 10; lossCount++) {
            scenario.cluster.restartAfterPowerLoss();
            scenario.cluster.runFor(intervalMs);
        }
        scenario.cluster.runFor(20_000);
        writeRow(0);
        checkRows();
    }

    /** Logs new rows, deletions and overwrites, and returns the first call. */
    private DirectCall fillLog(boolean hasCheckpoint, int hotRowCount, int overwriteCount) throws IOException {
        DirectCall firstCall = writeRow(0);
        for (int key = 1; key < ROW_COUNT / 2; key++) {
            writeRow(key);
        }
        if (hasCheckpoint) {
            // Just too little for the reserve beside the checkpoint, once the rows are counted.
            limitDisks(225 * KIB);
            scenario.cluster.runFor(5_000);
            assertEquals(1, countRowsFiles(scenario.getLeader(HOME)));
            limitDisks(1L << 30);
            scenario.cluster.runFor(6_000);
        }
        for (int key = 10; key < ROW_COUNT / 2; key += 10) {
            scenario.sendCall(DELETE, HOME, scenario.getCounterId(HOME, key)).awaitResult();
            expectedCounts[key] = 0;
        }
        for (int key = ROW_COUNT / 2; key < ROW_COUNT; key++) {
            writeRow(key);
        }
        for (int callIndex = 0; callIndex < overwriteCount; callIndex++) {
            writeRow(random.nextInt(hotRowCount));
        }
        scenario.cluster.runFor(1_000);
        return firstCall;
    }

    private void checkRows() {
        scenario.checkConvergence();
        for (int key = 0; key < ROW_COUNT; key++) {
            assertEquals(
                    List.of(expectedCounts[key]),
                    scenario.sendCall(READ, HOME, scenario.getCounterId(HOME, key))
                            .awaitCounts(),
                    "key=" + key);
        }
    }

    private static long countRowsFiles(ReplicaHost host) throws IOException {
        return host.getFiles().listFiles().stream()
                .filter(name -> name.startsWith("rows-"))
                .count();
    }

    private void limitDisks(long usableBytes) {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + usableBytes);
        }
    }

    private DirectCall writeRow(int key) {
        DirectCall call = scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, key, 1), KIB);
        assertEquals(++expectedCounts[key], call.awaitCount());
        return call;
    }
}
