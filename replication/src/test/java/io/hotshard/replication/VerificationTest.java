package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.replication.TestCluster.Packet;
import io.hotshard.storage.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that restart, with directories that are intact, restored or empty. */
final class VerificationTest {
    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode otherFollower = cluster.getNode(2);

    /** Commits a batch without otherFollower, isolates the leader, and rolls follower back to before the batch. */
    private long loseSecondCopyOfBatch(boolean emptied) {
        TestNode.Backup backup = emptied ? TestNode.Backup.EMPTY : follower.createBackup();
        cluster.isolateNode(otherFollower);
        long index = cluster.commitBatches(1);
        cluster.isolateNode(leader);
        follower.restartFrom(backup);
        cluster.waitUntil(500, () -> !leader.isServing());
        return index;
    }

    private void forceBothFollowers() {
        otherFollower.runInput(otherFollower.replica::forceVerification);
        follower.runInput(follower.replica::forceVerification);
    }

    @ParameterizedTest(name = "emptied={0}")
    @ValueSource(booleans = {false, true})
    void electsNoLeaderUntilTheOnlyCopyReturns(boolean emptied) {
        long index = loseSecondCopyOfBatch(emptied);
        cluster.assertNoLeaderForMs(3_000);
        cluster.healNetwork();
        cluster.waitUntilConverged();
        assertEquals(1, follower.log.getTerm(index));
    }

    @ParameterizedTest(name = "emptied={0}")
    @ValueSource(booleans = {false, true})
    void staysUnverifiedUntilItsOwnDiskHoldsTheEntries(boolean emptied) {
        TestNode.Backup backup = emptied ? TestNode.Backup.EMPTY : follower.createBackup();
        long index = cluster.commitBatches(3);
        follower.restartFrom(backup);
        follower.setLogStalled(true);
        cluster.runForMs(1_000);
        assertTrue(follower.replica.getCommitIndex() > index);
        assertFalse(follower.replica.getStatus().verified());
        follower.setLogStalled(false);
        cluster.waitUntil(1_000, () -> follower.replica.getStatus().verified());
    }

    @ParameterizedTest(name = "emptied={0}")
    @ValueSource(booleans = {false, true})
    void resumesAfterForcedVerification(boolean emptied) {
        long lostIndex = loseSecondCopyOfBatch(emptied);
        leader.losePower();
        cluster.checker.forgetCommitsAfter(lostIndex - 1);
        forceBothFollowers();
        cluster.commitBatches(1);
        assertEquals(1, cluster.findLeader().log.getTerm(lostIndex - 1));
        cluster.healNetwork();
        leader.restartFrom(TestNode.Backup.EMPTY);
        cluster.waitUntilConverged();
    }

    @Test
    void replacesUncommittedSuffixAfterForcedVerification() {
        cluster.isolateNode(leader);
        long index = leader.appendBatch(10);
        cluster.runForMs(10);
        cluster.nodes.forEach(TestNode::losePower);
        follower.startProcess();
        otherFollower.startProcess();
        forceBothFollowers();
        cluster.commitBatches(1);
        cluster.healNetwork();
        leader.startProcess();
        assertEquals(1, leader.log.getTerm(index));
        cluster.waitUntilConverged();
    }

    @ParameterizedTest(name = "hasCheckpoint={0}")
    @ValueSource(booleans = {false, true})
    void refusesReplicaWithCommitsThatRecoveryLost(boolean hasCheckpoint) {
        long lostIndex = loseSecondCopyOfBatch(false);
        if (hasCheckpoint) {
            leader.writeCheckpoint();
        }
        leader.losePower();
        cluster.checker.forgetCommitsAfter(lostIndex - 1);
        follower.runInput(follower.replica::forceVerification);
        cluster.commitBatches(1);
        cluster.healNetwork();
        cluster.checker.forgetCommitsAfter(lostIndex - 1);
        leader.startProcess();
        cluster.runForMs(500);
        assertEquals(List.of(0), cluster.findLeader().replica.getStatus().conflictingNodeIds());
        assertFalse(leader.replica.getStatus().conflictingNodeIds().isEmpty());
        assertEquals(new LogPosition(1, lostIndex), RaftLog.getLastPosition(leader.log));
        assertFalse(leader.isVerified());

        cluster.checker.forgetCommitsAfter(lostIndex - 1);
        long term = cluster.findLeader().replica.getTerm();
        leader.restartFrom(TestNode.Backup.EMPTY);
        cluster.waitUntilConverged();
        assertEquals(term, leader.log.getTerm(lostIndex));
        assertEquals(follower.store.getDigest(Long.MAX_VALUE), leader.store.getDigest(Long.MAX_VALUE));
    }

    @Test
    void resumesAfterFullPowerLossOnlyWithAllVoters() {
        long index = cluster.commitBatches(5);
        cluster.runForMs(5);
        cluster.nodes.forEach(TestNode::losePower);
        leader.startProcess();
        follower.startProcess();
        cluster.assertNoLeaderForMs(3_000);
        otherFollower.startProcess();
        cluster.waitUntilConverged();
        assertSame(leader, cluster.findLeader());
        assertEquals(1, leader.log.getTerm(index));
        assertEquals(2, leader.log.getTerm(index + 1));
    }

    @Test
    void countsRestartedFollowerOnceVerified() {
        follower.crashProcess();
        follower.startProcess();
        cluster.waitUntil(100, follower::isVerified);
        leader.crashProcess();
        cluster.waitUntil(20, () -> cluster.findLeader() != null);
    }

    @Test
    void neitherCommitsNorConfirmsWithUnverifiedFollower() {
        otherFollower.losePower();
        follower.losePower();
        follower.startProcess();
        long index = leader.appendBatch(10);
        long round = leader.requestRead();
        cluster.runForMs(1_000);
        assertTrue(follower.log.getDurableIndex() >= index);
        assertEquals(index - 1, leader.replica.getCommitIndex());
        assertTrue(leader.replica.getConfirmedRound() < round);
        assertFalse(follower.isVerified());
    }

    @Test
    void needsForcedVerificationAfterFullRestartWithOneEmptiedReplica() {
        cluster.isolateNode(otherFollower);
        long index = cluster.commitBatches(1);
        cluster.nodes.forEach(TestNode::losePower);
        cluster.healNetwork();
        leader.restartFrom(TestNode.Backup.EMPTY);
        otherFollower.startProcess();
        follower.startProcess();
        cluster.assertNoLeaderForMs(3_000);
        forceBothFollowers();
        cluster.waitUntilConverged();
        assertSame(follower, cluster.findLeader());
        assertEquals(1, leader.log.getTerm(index));
    }

    @Test
    void needsForcedVerificationAfterFullRestartWithOneDamagedReplica() {
        cluster.isolateNode(leader);
        leader.appendBatch(10);
        cluster.runForMs(5);
        cluster.nodes.forEach(TestNode::losePower);
        cluster.healNetwork();
        leader.storeDamaged = true;
        cluster.nodes.forEach(TestNode::startProcess);
        assertEquals(ReplicaStatus.Role.REJOINING, leader.getRole());
        cluster.assertNoLeaderForMs(3_000);
        forceBothFollowers();
        cluster.waitUntilConverged();
    }

    @Test
    void electsNoLeaderWithMajorityOfEmptiedReplicasAcrossRestarts() {
        cluster.nodes.forEach(TestNode::losePower);
        follower.restartFrom(TestNode.Backup.EMPTY);
        otherFollower.restartFrom(TestNode.Backup.EMPTY);
        cluster.runForMs(10);
        cluster.nodes.forEach(TestNode::losePower);
        cluster.nodes.forEach(TestNode::startProcess);
        cluster.assertNoLeaderForMs(3_000);
        assertEquals(ReplicaStatus.Role.REJOINING, follower.getRole());
    }

    @Test
    void electsNoLeaderThatLacksWhatRejoiningReplicaKnowsToBeCommitted() {
        TestNode.Backup backup = follower.createBackup();
        cluster.isolateNode(otherFollower);
        cluster.commitBatches(1);
        leader.writeCheckpoint();
        cluster.nodes.forEach(TestNode::losePower);
        cluster.healNetwork();
        leader.storeDamaged = true;
        leader.startProcess();
        follower.restartFrom(backup);
        otherFollower.startProcess();
        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void repairsFollowerWhoseLogShrankBelowItsAcknowledgements() {
        TestNode.Backup backup = follower.createBackup();
        List<Packet> oldResponses = cluster.capturePackets(false, packet -> packet.senderNodeId() == 1);
        cluster.commitBatches(20);
        cluster.waitUntilConverged();
        cluster.healNetwork();
        follower.restartFrom(backup);
        long restoredIndex = follower.log.getLastIndex();
        cluster.waitUntil(100, () -> follower.log.getLastIndex() > restoredIndex);
        assertEquals(
                leader.log.getLastIndex() - restoredIndex,
                leader.replica.getStatus().followers().getFirst().lagEntries());
        oldResponses.forEach(cluster::deliverPacket);
        cluster.waitUntilConverged();
        assertEquals(1, leader.replica.getTerm());
    }

    @Test
    void ignoresIncarnationEntryOfEarlierStart() {
        TestNode.Backup backup = follower.createBackup();
        List<Packet> oldAppends = cluster.capturePackets(false, packet -> packet.receiverNodeId() == 1);
        follower.restartFrom(backup);
        cluster.waitUntilConverged();
        long index = follower.replica.getCommitIndex();
        cluster.isolateNode(follower);
        follower.restartFrom(backup);
        oldAppends.forEach(cluster::deliverPacket);
        // Once the entries are durable, only the incarnation tells the repeated frames from a verification.
        cluster.waitUntil(100, () -> follower.log.getDurableIndex() >= index);
        oldAppends.forEach(cluster::deliverPacket);
        assertEquals(index, follower.replica.getCommitIndex());
        assertFalse(cluster.runUntil(100, () -> follower.isVerified() || follower.superseded));
    }

    @Test
    void ignoresVoteForEarlierIncarnationOfCandidate() {
        TestNode.Backup backup = follower.createBackup();
        otherFollower.replica.setElectable(false);
        List<Packet> votes = cluster.capturePackets(
                true, packet -> packet.decodeMessage() instanceof VoteResponse response && !response.preVote());
        leader.runInput(() -> leader.replica.transferLeadership(1));
        leader.replica.setElectable(false);
        cluster.waitUntil(20, () -> votes.size() == 2);
        List<Packet> oldVotes = List.copyOf(votes);

        // The restored candidate stands in term 2 again, which takes pre-votes that were granted in term 1.
        List<Packet> requests = new ArrayList<>();
        cluster.dropFilter = packet -> packet.senderNodeId() != 1 || requests.add(packet);
        follower.restartFrom(backup);
        cluster.waitUntil(500, () -> !requests.isEmpty());
        long incarnation = requests.getFirst().decodeMessage().header().incarnation();
        for (Packet vote : oldVotes) {
            Header header = new Header(1, vote.decodeMessage().header().identity(), CommitPoint.ORIGIN);
            VoteResponse preVote = new VoteResponse(header, incarnation, true, true, false, false, List.of());
            cluster.deliverPacket(new Packet(vote.senderNodeId(), 1, MessageCodec.encodeFrame(7, preVote)));
        }
        cluster.runForMs(5);
        assertEquals(2, follower.replica.getTerm());

        oldVotes.forEach(cluster::deliverPacket);
        assertEquals(ReplicaStatus.Role.CANDIDATE, follower.getRole());
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof VoteRequest request && request.preVote();
        requests.forEach(cluster::deliverPacket);
        cluster.runForMs(20);
        assertEquals(ReplicaStatus.Role.CANDIDATE, follower.getRole());
    }

    @Test
    void givesDeposedLeaderNoQuorumThroughVoterThatForgotItsTerm() {
        TestNode.Backup backup = otherFollower.createBackup();
        leader.setPaused(true);
        cluster.isolateNode(leader);
        cluster.commitBatches(1);
        cluster.isolateNode(follower);
        otherFollower.restartFrom(backup);
        leader.setPaused(false);
        long index = leader.appendBatch(10);
        leader.requestRead();
        cluster.runForMs(1_000);
        assertTrue(otherFollower.log.getDurableIndex() >= index);
        assertEquals(index - 1, leader.replica.getCommitIndex());
        assertEquals(0, cluster.checker.confirmedReadCount);
        cluster.healNetwork();
        cluster.waitUntilConverged();
    }
}
