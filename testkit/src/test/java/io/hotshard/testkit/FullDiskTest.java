package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.engine.loan.LoanMessage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard whose own files have filled its disks frees them without an operator. */
final class FullDiskTest {
    private static final int KIB = 1024;
    private static final int RETENTION_MS = 60_000;
    private static final long SHORT_CHECKPOINT_INTERVAL_BYTES = 4 * KIB;
    private static final long LONG_CHECKPOINT_INTERVAL_BYTES = 1L << 30;
    private static final int MAX_CALL_COUNT = 20_000;

    @AutoClose
    private Scenario scenario;

    @Test
    void resumesWritesOnceResultsExpire() {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        DirectCall firstCall = sendIncrement();
        firstCall.awaitResult();
        limitDisks(150 * KIB);
        fillDisks();

        scenario.cluster.runFor(2 * RETENTION_MS);
        sendIncrement().awaitResult();
        scenario.cluster.restartAfterPowerLoss();
        assertEquals(
                ErrorCode.REQUEST_EXPIRED,
                firstCall.sendTo(scenario.getLeader(HOME)).awaitError().code());
        scenario.checkConvergence();
    }

    @Test
    void logsNoRecordsOfOpenLoansOnFullDisk() {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        scenario.network.holdMessages(LoanMessage.Return.class);
        scenario.sendCall(INCREMENT, Scenario.OWNER, scenario.getCounterId(HOME, 1))
                .awaitResult();
        limitDisks(150 * KIB);
        fillDisks();
        ReplicaHost leader = scenario.getLeader(HOME);
        long lastIndex = leader.findStatus().replica().lastIndex();

        scenario.cluster.runFor(3_000);

        assertTrue(isOutOfDiskSpace(leader));
        assertEquals(lastIndex, leader.findStatus().replica().lastIndex());
    }

    @Test
    void refusesWritesBeforeFollowersWithLessSpaceLoseQuorum() {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        limitDisks(150 * KIB);
        ReplicaHost leader = scenario.getLeader(HOME);
        leader.getFiles().setCapacityBytes(Long.MAX_VALUE);
        fillDisks();

        scenario.cluster.runFor(2 * RETENTION_MS);
        sendIncrement().awaitResult();
        scenario.checkConvergence();
    }

    /** With 40 rows, the leader's checkpoint fits only after the follower has deleted its own results. */
    @ParameterizedTest(name = "usableKib={0}, rowCount={1}")
    @CsvSource({"130, 0", "170, 0", "130, 40", "170, 40"})
    void followerWithFullDiskCatchesUpOnceResultsExpire(int usableKib, int rowCount) {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost follower = scenario.getHosts(HOME).stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        for (int key = 1; key <= rowCount; key++) {
            writeRow(key, KIB);
        }
        scenario.cluster.runFor(1_000);
        follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + (long) usableKib * KIB);
        for (int callCount = 0; callCount < 8_000; callCount++) {
            sendIncrement().awaitResult();
            scenario.cluster.runFor(5);
        }
        assertFalse(scenario.cluster.isHealthy());

        scenario.cluster.runFor(2 * RETENTION_MS);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertFalse(isOutOfDiskSpace(follower));
        scenario.checkConvergence();
    }

    /** The follower can store neither entries nor a checkpoint, so only its leader's notices tell it the expiry floor. */
    @Test
    void pausedFollowerDeletesExpiredResults() throws IOException {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost follower = scenario.getHosts(HOME).stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        for (int count = 0; count < 500; count++) {
            sendIncrement().awaitResult();
        }
        scenario.cluster.runFor(1_000);
        assertTrue(hasResultFiles(follower));

        // Other files take whatever the follower frees, so it stays paused.
        for (int elapsedMs = 0; elapsedMs < 2 * RETENTION_MS; elapsedMs += 10) {
            follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + 2 * KIB);
            scenario.cluster.runFor(10);
        }

        assertTrue(follower.findStatus().replica().lastIndex()
                < leader.findStatus().replica().lastIndex());
        assertFalse(hasResultFiles(follower));
    }

    @Test
    void resumesReplicationToExhaustedDiskThatQuorumNeeds() {
        scenario = Scenario.startCluster();
        ReplicaHost leader = scenario.getLeader(HOME);
        List<ReplicaHost> followers =
                scenario.getHosts(HOME).stream().filter(host -> host != leader).toList();
        ReplicaHost pausedFollower = followers.getFirst();
        pausedFollower.getFiles().setCapacityBytes(pausedFollower.getFiles().getUsedBytes() + KIB);
        scenario.cluster.runFor(1_000);
        sendIncrement().awaitResult();
        scenario.cluster.runFor(1_000);
        long lastIndex = leader.findStatus().replica().lastIndex();
        assertTrue(pausedFollower.findStatus().replica().lastIndex() < lastIndex);

        followers.getLast().closeReplica();
        scenario.cluster.runFor(1_000);

        assertEquals(lastIndex, pausedFollower.findStatus().replica().lastIndex());
    }

    @Test
    void keepsLeaderWhileAllDisksAreFull() {
        scenario = Scenario.startCluster();
        limitDisks(KIB);
        scenario.cluster.runFor(1_000);
        long term = getTerm();
        scenario.cluster.runFor(10_000);
        assertTrue(scenario.getHosts(HOME).stream().allMatch(FullDiskTest::isOutOfDiskSpace));
        assertEquals(term, getTerm());
    }

    /** Its results may be what fills the disk for the node's other shards. */
    @Test
    void idleShardKeepsResultsUntilTheyExpireAndThenStopsLogging() throws Exception {
        scenario = Scenario.startWithRetention(RETENTION_MS, SHORT_CHECKPOINT_INTERVAL_BYTES);
        DirectCall firstCall = sendIncrement();
        for (int count = 0; count < 500; count++) {
            sendIncrement().awaitResult();
        }
        scenario.cluster.runFor(RETENTION_MS - 5_000);
        scenario.cluster.restartAfterPowerLoss();
        assertEquals(1, firstCall.sendTo(scenario.getLeader(HOME)).awaitCount());

        scenario.cluster.runFor(RETENTION_MS / 2);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            List<String> fileNames = host.getFiles().listFiles();
            assertTrue(fileNames.stream().noneMatch(name -> name.startsWith("results-")), host + " has " + fileNames);
        }
        long batchCount = scenario.getStatistics(HOME).batchCount();
        scenario.cluster.runFor(RETENTION_MS / 2);
        assertEquals(batchCount, scenario.getStatistics(HOME).batchCount());
    }

    @Test
    void compactsLogThatFillsDiskBeforeCheckpointIsDue() {
        scenario = Scenario.startWithRetention(Scenario.HOUR_MS, LONG_CHECKPOINT_INTERVAL_BYTES);
        for (int count = 0; count < 100; count++) {
            writeRow(0, KIB);
        }
        scenario.runForRoundTrip();
        limitDisks(24 * KIB);
        scenario.cluster.runFor(2_000);
        assertEquals(101, sendIncrement().awaitCount());
    }

    /** The results fill the larger disk only if they are retained longer. */
    @ParameterizedTest(name = "usableKib={0}, retentionMs={1}")
    @CsvSource({"150, 60000", "300, 180000"})
    void refusesWritesWhileCheckpointDoesNotFit(int usableKib, int retentionMs) {
        scenario = Scenario.startWithRetention(retentionMs, SHORT_CHECKPOINT_INTERVAL_BYTES);
        for (int key = 1; key <= 100; key++) {
            writeRow(key, KIB);
        }
        scenario.cluster.runFor(1_000);
        limitDisks((long) usableKib * KIB);
        fillDisks();
        scenario.cluster.runFor(2L * retentionMs);
        sendIncrement().awaitResult();
        assertTrue(scenario.getHosts(HOME).stream().noneMatch(FullDiskTest::isOutOfDiskSpace));
        scenario.getHosts(HOME).forEach(host -> assertEquals(1, host.getOpenCount(), "openCount of " + host));
    }

    private void limitDisks(long usableBytes) {
        scenario.getHosts(HOME)
                .forEach(
                        host -> host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + usableBytes));
    }

    /** Stores results until the shard refuses writes even after a second without calls. */
    private void fillDisks() {
        for (int callCount = 0; callCount < MAX_CALL_COUNT; callCount++) {
            sendIncrement();
            scenario.cluster.runFor(5);
            if (isOutOfDiskSpace(scenario.getLeader(HOME))) {
                scenario.cluster.runFor(1_000);
                if (isOutOfDiskSpace(scenario.getLeader(HOME))) {
                    return;
                }
            }
        }
        throw new AssertionError("no write was refused:" + scenario.cluster.describeShards());
    }

    private static boolean hasResultFiles(ReplicaHost host) throws IOException {
        return host.getFiles().listFiles().stream().anyMatch(name -> name.startsWith("results-"));
    }

    private static boolean isOutOfDiskSpace(ReplicaHost host) {
        return host.findStatus() != null
                && String.valueOf(host.findStatus().writeRefusal()).contains("out of disk space");
    }

    private DirectCall sendIncrement() {
        return scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
    }

    private void writeRow(int key, int rowBytes) {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, key, 1), rowBytes)
                .awaitResult();
    }

    private long getTerm() {
        return scenario.getLeader(HOME).findStatus().replica().term();
    }
}
