package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.DELETE_LATER;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_ALL_LATER;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.SystemFunctions.DeletionStep;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.CloseSession;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.replication.ReplicaStatus.Role;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A replica keeps the disk space for its next checkpoint, so that its log can always be compacted. */
final class CheckpointSpaceTest {
    private static final int KIB = 1024;
    private static final int ROW_COUNT = 400;
    private static final long CHECKPOINT_INTERVAL_BYTES = 128 * KIB;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(Scenario.HOUR_MS, CHECKPOINT_INTERVAL_BYTES);

    /** With a slow disk, the checkpoint cannot keep pace, and only refusals protect its space. */
    @ParameterizedTest(name = "diskSlowdown={0}")
    @ValueSource(ints = {1, 20})
    void resumesWritesAfterBurstOfOverwrites(int diskSlowdown) {
        writeRows(0, ROW_COUNT);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.getFiles().setCapacityBytes(1_500 * KIB);
            host.setDiskSlowdown(diskSlowdown);
        }
        for (int callIndex = 0; callIndex < 2_000; callIndex++) {
            sendCall(INCREMENT, 2 * callIndex % ROW_COUNT, 2, KIB);
            scenario.cluster.runFor(1);
        }
        scenario.cluster.runFor(10_000);

        writeRows(0, 1);
        checkNoReplicaReopened();
        scenario.checkConvergence();
    }

    @Test
    void checkpointKeepsPaceWithLog() {
        writeRows(0, ROW_COUNT);
        long maxLogBytes = 0;
        for (int callIndex = 0; callIndex < 1_500; callIndex++) {
            sendCall(INCREMENT, 10 * callIndex % ROW_COUNT, 10, KIB).awaitResult();
            maxLogBytes =
                    Math.max(maxLogBytes, scenario.getLeader(HOME).findStatus().logBytes());
        }
        long rowBytes = scenario.getLeader(HOME).findStatus().rowMemoryBytes();
        assertTrue(maxLogBytes < 6 * rowBytes, "maxLogBytes=" + maxLogBytes + " rowBytes=" + rowBytes);
    }

    @Test
    void givesUpLogOfAbsentFollowerBeforeRefusingWrites() {
        ReplicaHost leader = scenario.getLeader(HOME);
        getFollower().closeReplica();
        leader.getFiles().setCapacityBytes(700 * KIB);
        for (int callIndex = 0; callIndex < 1_000; callIndex++) {
            writeRows(0, 1);
            scenario.cluster.runFor(10);
        }
        assertEquals(leader, scenario.getLeader(HOME));
        checkNoReplicaReopened();
    }

    @Test
    void releasesLogOfBackupSessionThatStepDownEnds() {
        ReplicaHost leader = scenario.getLeader(HOME);
        ScriptedNetwork.HeldFrames partition = scenario.isolateHomeLeader();
        sendCall(INCREMENT, 0, 1, KIB);
        scenario.cluster.runFor(200);
        leader.deliverInput(replica -> replica.receiveBackupRequest(new OpenSession(1), _ -> {}));
        scenario.waitForSuccessor(leader);
        leader.getNode().setClockSlowdown(1);
        partition.dropFrames();
        scenario.cluster.runFor(1_000);

        for (int callIndex = 0; callIndex < 800; callIndex++) {
            writeRows(0, 1);
        }
        scenario.cluster.runFor(1_000);
        long logBytes = leader.findStatus().logBytes();
        assertTrue(logBytes < 2 * CHECKPOINT_INTERVAL_BYTES, "logBytes=" + logBytes);
    }

    @Test
    void acceptsDeletionsWhileCheckpointDoesNotFit() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        fillDisks();
        assertEquals(
                ErrorCode.OVERLOADED,
                sendCall(INCREMENT, 0, 1, KIB).awaitError().code());
        assertEquals(
                ErrorCode.OVERLOADED,
                sendCall(DELETE, ROW_COUNT, 1, 0).awaitError().code());

        deleteRows(10, ROW_COUNT);
        scenario.cluster.runFor(5_000);

        writeRows(10, 80);
        assertEquals(1, sendCall(READ, 0, 1, 0).awaitCount());
        checkNoReplicaReopened();
        scenario.checkConvergence();
    }

    @Test
    void acceptsAStepOfAPartitionDeletionThatDeletesNothing() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        fillDisks();
        long emptyPartitionId =
                Scenario.getNeighborId(scenario.getCounterId(HOME, 0).partitionId(), 1);

        assertTrue(scenario.cluster
                .getRequests()
                .executeRequest(
                        SystemFunctions.DELETE_ROWS, DeletionStep.createFirstStep(PARTITION, emptyPartitionId, null))
                .requireResult()
                .isOk());
    }

    @Test
    void borrowsNoRowForRefusedCall() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        fillDisks();
        long lastIndex = scenario.getLeader(OWNER).findStatus().replica().lastIndex();

        DirectCall call = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0));

        assertEquals(ErrorCode.OVERLOADED, call.awaitError().code());
        scenario.cluster.runFor(1_000);
        assertEquals(lastIndex, scenario.getLeader(OWNER).findStatus().replica().lastIndex());
    }

    @Test
    void followerCatchesUpAfterShortPauseOnFullDisks() {
        assertFollowerCatchesUpAfterPause(0);
    }

    @Test
    void followerCatchesUpAfterLongPauseOnFullDisks() {
        assertFollowerCatchesUpAfterPause(20_000);
    }

    @Test
    void restartsAfterFollowerWithoutSpaceForTwoCheckpointsFellBehind() {
        ReplicaHost follower = compactLogWithoutFollower();

        scenario.cluster.restartAfterPowerLoss();
        reconnectFollower();
        scenario.cluster.runFor(10_000);

        assertEquals(2, sendCall(READ, 0, 1, 0).awaitCount());
        scenario.checkConvergence();
        assertTrue(hasCheckpoint(follower));
    }

    @Test
    void followerKeepsCheckpointWhileNoOtherMajorityIsReachable() {
        ReplicaHost follower = compactLogWithoutFollower();
        ReplicaHost leader = scenario.getLeader(HOME);
        getOtherHost(leader, follower).closeReplica();
        scenario.cluster.runFor(500);
        reconnectFollower();

        for (int stepCount = 0; stepCount < 300; stepCount++) {
            scenario.cluster.runFor(100);
            assertTrue(hasCheckpoint(follower));
        }
        String refusal = String.valueOf(follower.findStatus().writeRefusal());
        assertTrue(refusal.contains("too little to receive the leader's checkpoint"), refusal);
    }

    @Test
    void resumesAfterRestartWhileOtherFilesHoldTheSpaceOfDiscardedCheckpoint() {
        ReplicaHost follower = takeSpaceOfDiscardedCheckpoint();

        scenario.getHosts(HOME).forEach(ReplicaHost::closeReplica);
        follower.getFiles().setCapacityBytes(Long.MAX_VALUE);

        scenario.checkConvergence();
    }

    @Test
    void reportsDiscardedCheckpoint() {
        String refusal =
                String.valueOf(takeSpaceOfDiscardedCheckpoint().findStatus().writeRefusal());

        assertTrue(refusal.contains("has deleted its checkpoint"), refusal);
    }

    private ReplicaHost takeSpaceOfDiscardedCheckpoint() {
        ReplicaHost follower = compactLogWithoutFollower();
        reconnectFollower();
        scenario.waitUntil(() -> !hasCheckpoint(follower));
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs++) {
            follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + 1024);
            scenario.cluster.runFor(1);
        }
        return follower;
    }

    @Test
    void followerRewritesDiscardedCheckpointIfNoTransferFollows() {
        ReplicaHost follower = compactLogWithoutFollower();
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost otherFollower = getOtherHost(leader, follower);
        reconnectFollower();
        scenario.waitUntil(() -> !hasCheckpoint(follower));
        long rowCount = follower.findStatus().rowCount();
        leader.closeReplica();
        otherFollower.closeReplica();

        scenario.cluster.runFor(20_000);
        follower.closeReplica();
        follower.openReplica();
        scenario.cluster.runFor(1_000);

        assertEquals(rowCount, follower.findStatus().rowCount());
        leader.openReplica();
        otherFollower.openReplica();
        scenario.checkConvergence();
    }

    @Test
    void refusesBackupSessionWhileFollowerLoadsCheckpoint() {
        ReplicaHost follower = compactLogWithoutFollower();
        follower.getFiles().setCapacityBytes(Long.MAX_VALUE);
        follower.setReadDelayNs(5_000_000);
        int openCount = follower.getOpenCount();
        List<BackupMessage> replies = new ArrayList<>();
        reconnectFollower();

        for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 2) {
            follower.deliverInput(replica -> {
                replica.receiveBackupRequest(new OpenSession(1), replies::add);
                replica.receiveBackupRequest(new CloseSession(1), _ -> {});
            });
            scenario.cluster.runFor(2);
        }

        assertEquals(openCount, follower.getOpenCount());
        assertTrue(replies.stream()
                .dropWhile(BackupMessage.Refusal.class::isInstance)
                .anyMatch(BackupMessage.Refusal.class::isInstance));
        scenario.checkConvergence();
    }

    @Test
    void followerRejoinsAfterCrashWithDiscardedCheckpoint() {
        ReplicaHost follower = compactLogWithoutFollower();
        reconnectFollower();
        scenario.waitUntil(() -> !hasCheckpoint(follower));
        scenario.cluster.runFor(1_000);

        follower.closeReplica();
        follower.openReplica();
        scenario.cluster.runFor(10_000);

        scenario.checkConvergence();
    }

    @ParameterizedTest(name = "powerLossCount={0}")
    @ValueSource(ints = {1, 2})
    void resumesAfterPowerLossWithDiscardedCheckpoint(int powerLossCount) {
        ReplicaHost follower = compactLogWithoutFollower();
        reconnectFollower();
        scenario.waitUntil(() -> !hasCheckpoint(follower));
        // A disk without space for the transfer keeps the follower in this state.
        scenario.cluster.runFor(100);
        follower.getFiles().setCapacityBytes(200 * KIB);

        for (int lossCount = 0; lossCount < powerLossCount; lossCount++) {
            scenario.cluster.restartAfterPowerLoss();
            scenario.cluster.runFor(3_000);
            assertFalse(hasCheckpoint(follower));
        }
        follower.getFiles().setCapacityBytes(2_000 * KIB);
        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertEquals(2, sendCall(READ, 0, 1, 0).awaitCount());
        scenario.checkConvergence();
    }

    /** Two of the three replicas are rejoining, but the one without a checkpoint still votes. */
    @ParameterizedTest(name = "acceptsDataLoss={0}")
    @ValueSource(booleans = {false, true})
    void recoversWithOneDiscardedCheckpointAndOneEmptiedDisk(boolean acceptsDataLoss) {
        ReplicaHost follower = compactLogWithoutFollower();
        reconnectFollower();
        scenario.waitUntil(() -> !hasCheckpoint(follower));
        scenario.cluster.runFor(100);
        SimulatedShard shard = scenario.cluster.getShard(follower.getShardId());
        ReplicaHost emptiedHost = shard.findLeader();
        shard.getHosts().forEach(ReplicaHost::closeReplica);
        emptiedHost.restoreFiles(DiskImage.ReplicaImage.EMPTY);
        follower.getFiles().setCapacityBytes(2_000 * KIB);
        shard.getHosts().forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(3_000);
        assertEquals(Role.REJOINING, follower.findStatus().replica().role());

        if (acceptsDataLoss) {
            shard.forceRecovery();
        } else {
            shard.declareDestroyedNodes(List.of(emptiedHost.getNode().getNodeId()));
        }
        scenario.cluster.runFor(10_000);

        assertEquals(2, sendCall(READ, 0, 1, 0).awaitCount());
        scenario.checkConvergence();
    }

    @Test
    @ExpectedToFail(
            value = "the first commit after a restart of all voters needs the acknowledgement of each",
            withExceptions = AssertionFailedError.class)
    void servesAfterFullRestartWhileOneFollowerHasNoSpaceForTheCheckpoint() {
        ReplicaHost follower = compactLogWithoutFollower();
        List<ReplicaHost> hosts = scenario.getHosts(HOME);
        hosts.forEach(ReplicaHost::closeReplica);
        reconnectFollower();
        hosts.forEach(ReplicaHost::openReplica);
        follower.getFiles().setCapacityBytes(200 * KIB);

        scenario.cluster.runFor(30_000);

        assertTrue(scenario.isServing(HOME), scenario.cluster::describeShards);
    }

    /** The rows take about 410 KiB. The largest capacity leaves the space of a second checkpoint, but not the reserve. */
    @ParameterizedTest(name = "capacityKib={0}")
    @ValueSource(ints = {660, 840, 850, 860, 870, 880, 890, 900})
    void emptyReplicaCatchesUpWithoutSpaceForTwoCheckpoints(int capacityKib) {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        ReplicaHost follower = getFollower();
        follower.closeReplica();
        follower.getFiles().restoreFiles(Map.of());
        follower.getFiles().setCapacityBytes((long) capacityKib * KIB);
        follower.openReplica();
        scenario.cluster.runFor(30_000);
        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);

        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(30_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        scenario.checkConvergence();
    }

    @Test
    void freesCheckpointOfDeletedRows() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        deleteRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            long usedBytes = host.getFiles().getUsedBytes();
            assertTrue(usedBytes < 300 * KIB, host + " has usedBytes=" + usedBytes);
        }
    }

    @Test
    void runsScheduledDeletionsAndDefersScheduledGrowthOnFullDisk() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        sendCall(DELETE_LATER, 0, 1, 0).awaitResult();
        sendCall(INCREMENT_ALL_LATER, ROW_COUNT, 3, KIB).awaitResult();
        fillDisks();
        assertEquals(0, sendCall(READ, 0, 1, 0).awaitCount());
        assertEquals(0, sendCall(READ, ROW_COUNT, 1, 0).awaitCount());

        limitDisks(10_000 * KIB);
        scenario.cluster.runFor(1_000);
        assertEquals(1, sendCall(READ, ROW_COUNT, 1, 0).awaitCount());
    }

    @Test
    void keepsOrderOfScheduledCallsInOnePartitionOnFullDisk() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        long otherPartitionId = LongStream.iterate(
                        scenario.getCounterId(HOME, 0).partitionId() + 1, id -> id + 1)
                .filter(id -> scenario.cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == HOME)
                .findFirst()
                .orElseThrow();
        Command otherCommand = new Command(otherPartitionId, List.of(new CounterId(otherPartitionId, 0)), "");
        sendCommand(INCREMENT, otherCommand).awaitResult();
        sendCall(INCREMENT_ALL_LATER, ROW_COUNT, 3, KIB).awaitResult();
        sendCall(DELETE_LATER, ROW_COUNT, 1, 0).awaitResult();
        sendCommand(DELETE_LATER, otherCommand).awaitResult();
        fillDisks();
        assertEquals(0, sendCall(READ, ROW_COUNT + 1, 1, 0).awaitCount());
        assertEquals(0, sendCommand(READ, otherCommand).awaitCount());

        limitDisks(10_000 * KIB);
        scenario.cluster.runFor(1_000);
        assertEquals(List.of(0L, 1L, 1L), sendCall(READ, ROW_COUNT, 3, 0).awaitCounts());
    }

    @Test
    void followerRefusesTransferUntilItFits() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        ReplicaHost follower = getFollower();
        follower.closeReplica();
        follower.getFiles().restoreFiles(Map.of());
        follower.getFiles().setCapacityBytes(200 * KIB);
        follower.openReplica();
        scenario.cluster.runFor(30_000);
        assertEquals(2, follower.getOpenCount());
        String refusal = String.valueOf(follower.findStatus().writeRefusal());
        assertTrue(refusal.contains("too little to receive the leader's checkpoint"), refusal);

        follower.getFiles().setCapacityBytes(2_000 * KIB);
        scenario.checkConvergence();
    }

    @Test
    void followerWithSmallDiskCatchesUpOnceRowsAreDeleted() {
        ReplicaHost follower = getFollower();
        follower.getFiles().setCapacityBytes(500 * KIB);
        for (int key = 0; key < 2 * ROW_COUNT; key++) {
            writeRows(key, 1);
            scenario.cluster.runFor(5);
        }
        scenario.cluster.runFor(20_000);
        assertFalse(scenario.cluster.isHealthy());

        deleteRows(50, 2 * ROW_COUNT);
        scenario.cluster.runFor(20_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        checkNoReplicaReopened();
        scenario.checkConvergence();
    }

    /** The follower's disk is exhausted during calls that shrink a row, and for pauseMs after them. */
    private void assertFollowerCatchesUpAfterPause(int pauseMs) {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        fillDisks();
        ReplicaHost follower = getFollower();
        follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + 12 * KIB);
        scenario.cluster.runFor(1_000);
        for (int rowBytes = KIB - 1; rowBytes >= KIB - 30; rowBytes--) {
            sendCall(INCREMENT, 0, 1, rowBytes);
            scenario.cluster.runFor(100);
        }
        scenario.cluster.runFor(pauseMs);
        follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + 200 * KIB);
        scenario.cluster.runFor(30_000);

        assertEquals(
                scenario.getLeader(HOME).findStatus().replica().lastIndex(),
                follower.findStatus().replica().lastIndex());
    }

    /** Returns a follower that receives no frame, needs the leader's checkpoint, and has space for it only without its own. */
    private ReplicaHost compactLogWithoutFollower() {
        writeRows(0, ROW_COUNT);
        scenario.cluster.runFor(5_000);
        ReplicaHost follower = getFollower();
        int followerNodeId = follower.getNode().getNodeId();
        scenario.cluster.getNetwork().setFrameFilter((_, receiverNodeId, _) -> receiverNodeId != followerNodeId);
        writeRows(0, 1);
        for (int round = 0; round < 5; round++) {
            writeRows(1, ROW_COUNT - 1);
        }
        scenario.cluster.runFor(5_000);
        follower.getFiles().setCapacityBytes(follower.getFiles().getUsedBytes() + 100 * KIB);
        return follower;
    }

    private void reconnectFollower() {
        scenario.cluster.getNetwork().setFrameFilter((_, _, _) -> true);
    }

    private static boolean hasCheckpoint(ReplicaHost host) {
        return assertDoesNotThrow(host.getFiles()::listFiles).contains("checkpoint");
    }

    private ReplicaHost getOtherHost(ReplicaHost first, ReplicaHost second) {
        return scenario.getHosts(HOME).stream()
                .filter(host -> host != first && host != second)
                .findFirst()
                .orElseThrow();
    }

    private void checkNoReplicaReopened() {
        scenario.getHosts(HOME).forEach(host -> assertEquals(1, host.getOpenCount(), "openCount of " + host));
    }

    private ReplicaHost getFollower() {
        List<ReplicaHost> hosts = scenario.getHosts(HOME);
        return hosts.stream()
                .filter(host -> host != scenario.getLeader(HOME))
                .findFirst()
                .orElseThrow();
    }

    /** Leaves less than the reserve, also after the replicas have deleted their spare files. */
    private void fillDisks() {
        for (int round = 0; round < 2; round++) {
            limitDisks(24 * KIB);
            scenario.cluster.runFor(2_500);
        }
    }

    private void limitDisks(long usableBytes) {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + usableBytes);
        }
    }

    private void writeRows(int firstKey, int rowCount) {
        for (int key = firstKey; key < firstKey + rowCount; key++) {
            sendCall(INCREMENT, key, 1, KIB).awaitResult();
        }
    }

    private void deleteRows(int firstKey, int endKey) {
        for (int key = firstKey; key < endKey; key += 50) {
            sendCall(DELETE, key, 50, 0).awaitResult();
        }
    }

    private DirectCall sendCommand(TransactionFunction<Command, Counts> function, Command command) {
        return new DirectCall(scenario.cluster, function, command, scenario.createRequestId(0))
                .sendTo(scenario.getLeader(HOME));
    }

    private DirectCall sendCall(
            TransactionFunction<Command, Counts> function, int firstKey, int rowCount, int rowBytes) {
        return scenario.sendPaddedCall(function, HOME, scenario.getCounterIds(HOME, firstKey, rowCount), rowBytes);
    }
}
