package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.log.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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

    @Test
    @ExpectedToFail(
            value = "the replica can neither stand without its checkpoint nor vote for a shorter log",
            withExceptions = AssertionFailedError.class)
    void resumesAfterFullPowerLossWithLongestLog() {
        cluster.commitBatches(200);
        compactFollowerLog();
        cluster.isolateNode(otherFollower);
        leader.setLogStalled(true);
        long index = leader.appendBatch(10);
        cluster.runForMs(20);
        cluster.nodes.forEach(TestNode::losePower);
        follower.durableCheckpoint = TestStore.Checkpoint.NONE;
        leader.setLogStalled(false);
        cluster.healNetwork();
        cluster.nodes.forEach(TestNode::startProcess);
        if (follower.log.getLastIndex() != index || leader.log.getLastIndex() >= index) {
            throw new IllegalStateException("the follower's log is not the longest: " + cluster.describeNodes());
        }

        cluster.waitUntilConverged();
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
