package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.log.LogPosition;
import java.util.List;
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
