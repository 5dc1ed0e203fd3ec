package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.TestCluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of a membership change. Nodes 0 to 2 are the initial voters, and nodes 3 to 5 are empty. */
final class MembershipTest {
    private static final List<Integer> INITIAL_VOTERS = List.of(0, 1, 2);
    private static final List<Integer> REPLACEMENTS = List.of(3, 4, 5);

    private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    private final TestNode leader = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode otherFollower = cluster.getNode(2);
    private final TestNode learner = cluster.addLearner();
    private final TestNode secondLearner = cluster.addLearner();
    private final TestNode thirdLearner = cluster.addLearner();

    private void waitUntilJoint(List<Integer> voterNodeIds) {
        assertTrue(leader.requestChange(1, voterNodeIds));
        cluster.waitUntil(
                100, () -> !leader.getMembership().outgoingVoterNodeIds().isEmpty());
    }

    private static boolean carriesJointEntry(Packet packet) {
        return packet.decodeMessage() instanceof Message.Append append
                && append.entries().stream()
                        .anyMatch(entry -> entry.type() == RaftLog.CONFIGURATION
                                && Configuration.decodeBytes(entry.payload()).isJoint());
    }

    @Test
    void replacesFailedVoterWithEmptyReplica() {
        otherFollower.losePower();
        cluster.commitBatches(10);
        cluster.changeMembership(1, List.of(0, 1, 3));
        cluster.waitUntilConverged();
        long index = leader.log.getLastIndex();
        assertEquals(
                new MembershipStatus(
                        List.of(0, 1, 3), List.of(), List.of(0, 1, 3), List.of(), List.of(), index, true, 1, false),
                learner.getMembership());
        leader.crashProcess();
        cluster.commitBatches(1);
    }

    @Test
    void removesLeaderUnderLoadWhileEveryFsyncExceedsElectionTimeout() {
        cluster.nodes.forEach(node -> node.diskStepNs = 300_000_000);
        assertTrue(leader.requestChange(1, List.of(1, 2, 3)));

        for (int step = 0; step < 3_000 && follower.getMembership().committedVersion() < 1; step++) {
            if (leader.isServing() && !leader.replica.isTransferringLeadership()) {
                leader.appendBatch(1);
            }
            cluster.runForMs(10);
        }

        assertEquals(1, follower.getMembership().committedVersion(), cluster::describeNodes);
    }

    @Test
    void sendsNothingWithoutConfiguration() {
        List<Packet> packets = cluster.capturePackets(false, packet -> packet.senderNodeId() >= 3);
        cluster.runForMs(2_000);
        assertEquals(List.of(), packets);
        assertEquals(
                new MembershipStatus(List.of(), List.of(), List.of(), List.of(), List.of(), 0, false, -1, false),
                learner.getMembership());
    }

    @Test
    void ordersRequestsByVersion() {
        cluster.changeMembership(2, List.of(0, 1, 3));
        long lastIndex = leader.log.getLastIndex();
        assertTrue(leader.requestChange(2, List.of(0, 1, 3)));
        assertFalse(leader.requestChange(2, INITIAL_VOTERS));
        assertFalse(leader.requestChange(1, INITIAL_VOTERS));
        assertFalse(follower.requestChange(3, INITIAL_VOTERS));
        for (List<Integer> invalidNodeIds :
                List.of(List.<Integer>of(), List.of(0, 0), List.of(-1), List.of(0, 1, 2, 3, 4, 5, 6, 7))) {
            assertThrows(IllegalArgumentException.class, () -> leader.requestChange(3, invalidNodeIds));
        }
        cluster.runForMs(500);
        assertEquals(lastIndex, leader.log.getLastIndex());
    }

    @Test
    void changesOrderAlone() {
        cluster.changeMembership(1, List.of(2, 1, 0));
        cluster.waitUntilConverged();
        assertEquals(2, follower.replica.getPreferredLeaderNodeId());
        leader.losePower();
        cluster.runForMs(1);
        // Both followers notice at the same time, so only their ranks decide.
        cluster.nodes.forEach(node -> node.runInput(() -> node.replica.handleDisconnect(0)));
        assertSame(otherFollower, cluster.waitForLeader());
    }

    @Test
    void replacesTargetWhoseLearnerNeverResponds() {
        learner.losePower();
        assertTrue(leader.requestChange(1, List.of(0, 1, 3)));
        cluster.runForMs(1_000);
        assertEquals(
                new MembershipStatus(
                        INITIAL_VOTERS, List.of(), INITIAL_VOTERS, List.of(), List.of(3), 1, true, 0, false),
                leader.getMembership());
        assertTrue(leader.requestChange(2, List.of(0, 1, 4)));
        assertEquals(List.of(4), leader.getMembership().learnerNodeIds());
        assertFalse(leader.requestChange(1, List.of(0, 1, 3)));
        cluster.waitUntil(100, () -> leader.getMembership().committedVersion() == 2);
    }

    @Test
    void refusesChangeDuringJointConfiguration() {
        waitUntilJoint(List.of(0, 1, 3));
        assertTrue(leader.requestChange(1, List.of(0, 1, 3)));
        assertFalse(leader.requestChange(2, List.of(0, 1, 4)));
    }

    @Test
    void refusesChangeBeforeCommitInTerm() {
        leader.crashProcess();
        cluster.waitUntil(20, () -> follower.getRole() == ReplicaStatus.Role.LEADER);
        assertFalse(follower.requestChange(1, List.of(1, 2)));
        cluster.waitUntil(20, follower::isServing);
        assertTrue(follower.requestChange(1, List.of(1, 2)));
    }

    @Test
    void waitsUntilNewVotersHaveReachableMajority() {
        otherFollower.losePower();
        cluster.runForMs(300);
        assertTrue(leader.requestChange(1, List.of(0, 2)));
        cluster.runForMs(1_000);
        assertEquals(INITIAL_VOTERS, leader.getMembership().voterNodeIds());
        cluster.commitBatches(1);
    }

    @Test
    void commitsNoChangeThroughIsolatedLeaderAndRevertsIt() {
        cluster.isolateNode(leader);
        waitUntilJoint(List.of(0));
        cluster.waitUntil(500, follower::isServing);
        cluster.commitBatches(1);
        assertFalse(leader.getMembership().committed());
        cluster.healNetwork();
        cluster.waitUntilConverged();
        assertEquals(follower.getMembership(), leader.getMembership());
        assertEquals(INITIAL_VOTERS, leader.getMembership().voterNodeIds());
    }

    @Test
    void countsNoLearnerInQuorum() {
        thirdLearner.losePower();
        leader.requestChange(1, REPLACEMENTS);
        cluster.waitUntil(100, () -> learner.isVerified() && secondLearner.isVerified());
        follower.losePower();
        otherFollower.losePower();
        long index = leader.appendBatch(10);
        long round = leader.requestRead();
        cluster.assertNoCommit(leader, index, round);
        cluster.assertNoLeaderForMs(2_000);
    }

    @ParameterizedTest(name = "firstStalledNodeId={0}")
    @ValueSource(ints = {1, 4})
    void needsQuorumOfEachHalf(int firstStalledNodeId) {
        waitUntilJoint(REPLACEMENTS);
        cluster.getNode(firstStalledNodeId).setPaused(true);
        cluster.getNode(firstStalledNodeId + 1).setPaused(true);
        long index = leader.appendBatch(10);
        cluster.assertNoCommit(leader, index, leader.requestRead());
        cluster.assertNoLeaderForMs(2_000);
    }

    @Test
    void needsAllVotersOfHalfWithoutVerifiedMajority() {
        waitUntilJoint(REPLACEMENTS);
        thirdLearner.losePower();
        secondLearner.losePower();
        secondLearner.startProcess();
        long index = leader.appendBatch(10);
        cluster.assertNoCommit(leader, index, leader.requestRead());
        thirdLearner.startProcess();
        cluster.changeMembership(1, REPLACEMENTS);
    }

    @Test
    void completesChangeAfterLeaderFailsWithJointEntryOnOneFollower() {
        cluster.dropFilter = packet -> packet.receiverNodeId() != 1 && carriesJointEntry(packet);
        waitUntilJoint(List.of(1, 3, 4));
        cluster.runForMs(2);
        leader.crashProcess();
        cluster.healNetwork();
        assertEquals(INITIAL_VOTERS, learner.getMembership().voterNodeIds());
        cluster.waitUntil(200, () -> follower.getMembership().committedVersion() == 1);
    }

    @Test
    void resumesAfterPowerLossAtAnyStepOfChange() {
        for (int stepCount = 0; stepCount < 150; stepCount++) {
            TestCluster stepCluster = TestCluster.startCluster(stepCount, 3);
            REPLACEMENTS.forEach(_ -> stepCluster.addLearner());
            stepCluster.getNode(0).requestChange(1, REPLACEMENTS);
            int[] remainingCount = {stepCount};
            stepCluster.runUntil(1_000, () -> remainingCount[0]-- == 0);
            stepCluster.nodes.forEach(TestNode::losePower);
            stepCluster.nodes.forEach(TestNode::startProcess);
            stepCluster.changeMembership(1, REPLACEMENTS);
        }
    }

    @Test
    void handsOverToPreferredVoterBeforeFinalEntry() {
        waitUntilJoint(List.of(4, 3, 5));
        cluster.waitUntil(100, leader.replica::isTransferringLeadership);
        long index = leader.log.getLastIndex();
        cluster.waitUntil(5, secondLearner::isServing);
        assertEquals(index, leader.replica.getCommitIndex());
        assertEquals(2, secondLearner.replica.getTerm());
        cluster.waitUntil(100, () -> secondLearner.getMembership().committedVersion() == 1);
    }

    @Test
    void keepsServingUntilNewVoterCanTakeOver() {
        follower.replica.setElectable(false);
        waitUntilJoint(List.of(1));
        cluster.runForMs(2_000);
        assertSame(leader, cluster.findLeader());
        cluster.commitBatches(1);
        follower.replica.setElectable(true);
        cluster.waitUntil(300, () -> follower.getMembership().committedVersion() == 1);
    }

    @Test
    void tellsRemovedReplicaAndAddsItAgain() {
        otherFollower.losePower();
        cluster.changeMembership(1, List.of(0, 1, 3));
        otherFollower.startProcess();
        cluster.waitUntil(500, () -> otherFollower.getMembership().removed());
        assertEquals(1, otherFollower.getMembership().committedVersion());
        cluster.runForMs(10);
        List<Packet> packets = cluster.capturePackets(false, packet -> packet.involvesNode(otherFollower));
        cluster.runForMs(2_000);
        assertEquals(List.of(), packets);

        otherFollower.restartFrom(TestNode.Backup.EMPTY);
        cluster.changeMembership(2, INITIAL_VOTERS);
        cluster.waitUntilConverged();
        assertEquals(leader.getMembership(), otherFollower.getMembership());
        assertEquals(1, leader.replica.getTerm());
    }

    @Test
    void promotesNoLearnerOnResponseOfItsDeletedPredecessor() {
        List<Packet> oldResponses = cluster.capturePackets(false, packet -> packet.senderNodeId() == 2);
        cluster.commitBatches(1);
        cluster.changeMembership(1, List.of(0, 1));
        cluster.healNetwork();
        otherFollower.restartFrom(TestNode.Backup.EMPTY);
        otherFollower.setLogStalled(true);
        leader.requestChange(2, INITIAL_VOTERS);
        cluster.runForMs(10);
        oldResponses.forEach(cluster::deliverPacket);
        assertEquals(List.of(2), leader.getMembership().learnerNodeIds());
    }

    @Test
    void reportsLearnerAsVerifiedOnlyOnceThatIsDurable() {
        leader.requestChange(1, List.of(0, 1, 3));
        cluster.waitUntil(100, learner::isVerified);
        learner.losePower();
        learner.startProcess();
        assertFalse(learner.isRejoining());
    }

    @Test
    void ignoresHigherTermOfRemovedReplica() {
        otherFollower.losePower();
        cluster.changeMembership(1, List.of(0, 1, 3));
        cluster.waitUntilConverged();
        List<Packet> requests = cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof VoteRequest);
        otherFollower.startProcess();
        otherFollower.runInput(otherFollower.replica::forceVerification);
        cluster.runForMs(2_000);
        assertTrue(requests.getFirst().decodeMessage().header().term() > 1);
        assertTrue(leader.isServing());
        assertEquals(1, leader.replica.getTerm());
    }

    @Test
    void releasesTransferOfAbandonedLearner() {
        cluster.commitBatches(50);
        cluster.waitUntilConverged();
        leader.writeCheckpoint();
        cluster.runForMs(200);
        leader.requestChange(1, List.of(0, 1, 3));
        cluster.waitUntil(100, learner.store::isSinkOpen);
        cluster.changeMembership(2, INITIAL_VOTERS);
        assertEquals(0, leader.store.openSourceCount);
        cluster.waitUntil(6_000, () -> !learner.store.isSinkOpen());
    }

    @Test
    void keepsConfigurationThroughCompactionTransferAndRestart() {
        cluster.changeMembership(1, List.of(0, 1, 3));
        MembershipStatus expectedMembership = leader.getMembership();
        cluster.commitBatches(50);
        cluster.waitUntilConverged();
        leader.writeCheckpoint();
        cluster.waitUntil(300, () -> leader.log.getPinnedEntries().isEmpty());
        learner.restartFrom(TestNode.Backup.EMPTY);
        cluster.waitUntilConverged();
        assertEquals(1, learner.store.installCount);
        assertEquals(expectedMembership, learner.getMembership());

        cluster.nodes.forEach(TestNode::losePower);
        for (TestNode node : List.of(leader, follower, learner)) {
            node.startProcess();
            assertEquals(List.of(0, 1, 3), node.getMembership().voterNodeIds());
        }
        cluster.waitUntilConverged();
    }

    @Test
    void grantsNoVotingRightThroughCheckpoint() {
        cluster.commitBatches(50);
        cluster.waitUntilConverged();
        leader.writeCheckpoint();
        cluster.runForMs(200);
        secondLearner.losePower();
        leader.requestChange(1, List.of(3, 4, 0));
        cluster.waitUntil(500, learner::isVerified);
        assertEquals(1, learner.store.installCount);
        assertFalse(learner.isMember(learner));
        assertFalse(leader.replica.transferLeadership(3));
        List.of(leader, follower, otherFollower).forEach(TestNode::losePower);
        List<Packet> packets = cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof VoteRequest);
        cluster.runForMs(2_000);
        assertEquals(List.of(), packets);
    }
}
