package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.TestCluster.Packet;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.log.LogPosition;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica restarts with an intact, compacted log, but without its checkpoint. */
final class VoteFloorTest {
    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode otherFollower = cluster.getNode(2);

    @Test
    void resumesAfterFullPowerLoss() {
        long index = cluster.commitBatches(200);
        stopAllAndDeleteFollowerCheckpoint();
        cluster.nodes.forEach(TestNode::startProcess);

        cluster.waitUntilConverged();
        assertEquals(1, leader.log.getTerm(index));
    }

    @ParameterizedTest(name = "powerLossCount={0}")
    @ValueSource(ints = {1, 2})
    void resumesAfterFullPowerLossWithLongestLog(int powerLossCount) {
        long committedIndex = cluster.commitBatches(200);
        discardFollowerCheckpoint();
        cluster.isolateNode(otherFollower);
        leader.setLogStalled(true);
        long index = leader.appendBatch(10);
        cluster.runForMs(20);
        for (int lossCount = 0; lossCount < powerLossCount; lossCount++) {
            cluster.runForMs(20);
            cluster.nodes.forEach(TestNode::losePower);
            leader.setLogStalled(false);
            cluster.nodes.forEach(TestNode::startProcess);
        }
        assertEquals(index, follower.log.getLastIndex());
        assertEquals(index - 1, leader.log.getLastIndex());
        cluster.healNetwork();

        cluster.waitUntilConverged();
        assertEquals(1, leader.log.getTerm(committedIndex));
    }

    @Test
    void resumesAfterFullPowerLossIfDiskIsUnwritableAtDiscard() {
        long committedIndex = deliverPermitAndEntry(DiskState.UNWRITABLE);
        cluster.runForMs(20);

        assertResumesAfterPowerLoss(committedIndex);
    }

    @ParameterizedTest(name = "operationCount={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void resumesAfterFullPowerLossWhileFollowerStoresFloor(int operationCount) {
        long committedIndex = deliverPermitAndEntry(DiskState.EXHAUSTED);
        follower.files.crashAfterOperations(operationCount);
        try {
            cluster.runForMs(20);
        } catch (UncheckedIOException e) {
            assertInstanceOf(MemoryFileSystem.CrashException.class, e.getCause());
        }

        assertResumesAfterPowerLoss(committedIndex);
    }

    @Test
    void refusesCandidateThatLacksEntriesFromBeforeDiscard() {
        TestNode.Backup leaderBackup = leader.createBackup();
        TestNode.Backup otherBackup = otherFollower.createBackup();
        cluster.commitBatches(200);
        discardFollowerCheckpoint();
        follower.losePower();
        leader.restartFrom(leaderBackup);
        otherFollower.restartFrom(otherBackup);
        follower.startProcess();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void refusesCandidateThatLacksEntriesFromAfterNextCheckpoint() {
        cluster.commitBatches(200);
        discardFollowerCheckpoint();
        follower.writeCheckpoint();
        loseOtherCopiesOfEntries();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void acknowledgesNoEntryUntilEndOfDiscardIsDurable() {
        cluster.commitBatches(200);
        discardFollowerCheckpoint();
        cluster.isolateNode(otherFollower);
        long index = leader.appendBatch(10);
        cluster.runForMs(20);
        follower.setLogStalled(true);
        follower.writeCheckpoint();
        cluster.runForMs(100);
        assertEquals(index - 1, leader.replica.getCommitIndex());

        follower.setLogStalled(false);
        cluster.waitUntil(100, () -> leader.replica.getCommitIndex() == index);
    }

    @Test
    void refusesCandidateThatLacksItsEntries() {
        loseOtherCopiesOfEntries();

        cluster.assertNoLeaderForMs(3_000);
        assertTrue(follower.isRejoining());
    }

    @Test
    void refusesCandidateThatLacksItsEntriesAfterLogWasReset() {
        loseOtherCopiesOfEntries();
        cluster.runForMs(100);
        // The first frame of a leader does this.
        follower.runInput(() -> {
            follower.log.reset(LogPosition.ORIGIN);
            follower.log.flush();
        });
        cluster.runForMs(100);
        follower.losePower();
        follower.startProcess();
        assertEquals(0, follower.log.getLastIndex());

        cluster.assertNoLeaderForMs(3_000);
        assertTrue(follower.isRejoining());
    }

    @Test
    void votesForShorterLogIfForced() {
        long keptIndex = loseOtherCopiesOfEntries();
        leader.losePower();
        cluster.checker.forgetCommitsAfter(keptIndex);

        List.of(otherFollower, follower).forEach(node -> node.runInput(node.replica::forceVerification));

        cluster.commitBatches(1);
        leader.startProcess();
        cluster.waitUntilConverged();
    }

    /** Returns the last index of the two other logs. */
    private long loseOtherCopiesOfEntries() {
        cluster.waitUntilConverged();
        long keptIndex = leader.log.getLastIndex();
        TestNode.Backup backup = leader.createBackup();
        cluster.isolateNode(otherFollower);
        cluster.commitBatches(200);
        stopAllAndDeleteFollowerCheckpoint();
        cluster.healNetwork();
        leader.restartFrom(backup);
        follower.startProcess();
        otherFollower.startProcess();
        return keptIndex;
    }

    /** The follower receives both between two polls, and no other replica stores the entry. Returns a committed index. */
    private long deliverPermitAndEntry(DiskState diskState) {
        long committedIndex = cluster.commitBatches(200);
        compactFollowerLog();
        cluster.waitUntilConverged();
        follower.replica.setDiscardRequested(true);
        List<Packet> permits = cluster.capturePackets(true, packet -> packet.decodeMessage() instanceof DiscardPermit);
        cluster.waitUntil(1_000, () -> !permits.isEmpty());
        List<Packet> appends = cluster.capturePackets(true, _ -> true);
        leader.setLogStalled(true);
        leader.appendBatch(10);
        cluster.runForMs(20);
        follower.replica.setDiskState(diskState);
        follower.runInput(() -> Stream.concat(permits.stream(), appends.stream())
                .filter(packet -> packet.receiverNodeId() == follower.nodeId)
                .forEach(packet -> follower.replica.receiveFrame(packet.senderNodeId(), packet.frame())));
        assertTrue(follower.store.isCheckpointDiscarded());
        return committedIndex;
    }

    /** From cluster version 3 on, a SuffixTransfer would also resume the shard. */
    private void assertResumesAfterPowerLoss(long committedIndex) {
        cluster.clusterVersion = ClusterVersions.V2;
        cluster.nodes.forEach(TestNode::losePower);
        leader.setLogStalled(false);
        cluster.healNetwork();
        cluster.nodes.forEach(TestNode::startProcess);

        cluster.waitUntilConverged();
        assertEquals(1, leader.log.getTerm(committedIndex));
    }

    private void discardFollowerCheckpoint() {
        cluster.waitUntilConverged();
        follower.replica.setDiscardRequested(true);
        cluster.waitUntil(1_000, follower.store::isCheckpointDiscarded);
        follower.replica.setDiscardRequested(false);
        cluster.runForMs(500);
        assertTrue(follower.log.getStartPosition().index() > 0);
    }

    private void stopAllAndDeleteFollowerCheckpoint() {
        compactFollowerLog();
        cluster.nodes.forEach(TestNode::losePower);
        follower.durableCheckpoint = TestStore.Checkpoint.NONE;
    }

    private void compactFollowerLog() {
        cluster.runForMs(100);
        follower.writeCheckpoint();
        cluster.runForMs(500);
        cluster.commitBatches(1);
        cluster.runForMs(100);
        assertTrue(follower.log.getStartPosition().index() > 0);
    }
}
