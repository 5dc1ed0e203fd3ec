package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.TestCluster.Packet;
import io.hotshard.replication.TestNode.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArbiterTest {
    private static final List<Integer> DATA_NODE_IDS = List.of(0, 1, 2);
    private static final Members WITH_ARBITER = new Members(List.of(0, 1, 3), DATA_NODE_IDS);

    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode demoted = cluster.getNode(2);
    private final TestNode arbiter = cluster.addArbiter();

    @Test
    void refusesFewerVotersThanDataReplicasAndAMajorityOfArbiters() {
        assertThrows(IllegalArgumentException.class, () -> new Members(List.of(0, 1), DATA_NODE_IDS));
        assertThrows(IllegalArgumentException.class, () -> new Members(List.of(0, 3, 4), DATA_NODE_IDS));
    }

    @Test
    void joinsWithoutReceivingTheLog() {
        cluster.commitBatches(2_000);
        cluster.waitUntilConverged();
        List<Packet> packets = cluster.capturePackets(false, packet -> packet.receiverNodeId() == arbiter.nodeId);
        demoteFailedNode();

        assertTrue(packets.stream().mapToInt(packet -> packet.frame().length).sum() < 8_000);
        assertEquals(leader.log.getLastIndex(), arbiter.log.getDurableIndex());
    }

    @Test
    void keepsALeaderThatStallsWhileEveryCommitNeedsIt() {
        demoteFailedNode();
        long term = leader.replica.getTerm();
        leader.setPaused(true);
        cluster.runForMs(800);
        leader.setPaused(false);
        cluster.commitBatches(1);

        assertEquals(term, leader.replica.getTerm());
    }

    @Test
    void keepsCommitsWhenTheLeaderReturnsWithAnOldDisk() {
        demoteFailedNode();
        Backup backup = leader.createBackup();
        long index = cluster.commitBatches(5);
        leader.restartFrom(backup);

        assertSame(follower, cluster.waitForLeader());
        assertTrue(cluster.commitBatches(1) > index);
    }

    @Test
    void commitsNothingWithOneCopyAndElectsNoFurtherLeader() {
        demoteFailedNode();
        follower.losePower();
        long index = leader.appendBatch(100);
        long term = leader.replica.getTerm();
        cluster.waitUntil(1_000, () -> !leader.isServing());
        cluster.assertNoLeaderForMs(3_000);

        assertTrue(arbiter.log.getLastIndex() < index);
        assertEquals(term, leader.replica.getTerm());
    }

    @Test
    void resumesWithTheDemotedReplicaAsSecondCopy() {
        demoteFailedNode();
        cluster.commitBatches(50);
        leader.losePower();
        demoted.startProcess();
        long index = cluster.commitBatches(1);

        assertSame(follower, cluster.findLeader());
        assertTrue(demoted.log.getDurableIndex() >= index);
    }

    @Test
    void electsTheDemotedReplicaIfNoDataVoterHasItsCommits() {
        long index = commitWithoutFollower();
        leader.losePower();
        cluster.healNetwork();

        assertSame(demoted, cluster.waitForLeader());
        assertTrue(cluster.commitBatches(1) > index);
        cluster.changeMembership(2, DATA_NODE_IDS);
    }

    @Test
    void refusesACandidateThatLacksTheArbitersPosition() {
        commitWithoutFollower();
        leader.losePower();
        demoted.restartFrom(Backup.EMPTY);
        cluster.healNetwork();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void doesNotTrustARestoredArbiter() {
        cluster.changeMembership(1, WITH_ARBITER);
        cluster.waitUntilConverged();
        Backup backup = arbiter.createBackup();
        commitWithoutFollower();
        leader.losePower();
        arbiter.restartFrom(backup);
        cluster.healNetwork();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void stopsIfAVoterAndTheArbiterFailBeforeThePromotion() {
        cluster.changeMembership(1, WITH_ARBITER);
        cluster.waitUntilConverged();
        leader.losePower();
        arbiter.losePower();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void sendsADemotedReplicaOnlySyncedEntries() {
        commitWithoutFollower();
        leader.setLogStalled(true);
        long index = leader.appendBatch(100);
        cluster.runForMs(100);

        assertTrue(demoted.log.getLastIndex() < index);
    }

    @Test
    void sendsOnlyCommittedEntriesInFewFramesWhileTheDataVotersSuffice() {
        demoteFailedNode();
        List<Packet> packets = cluster.capturePackets(
                false,
                packet -> packet.receiverNodeId() == arbiter.nodeId
                        && packet.decodeMessage() instanceof Append append
                        && !append.entries().isEmpty());
        for (int count = 0; count < 200; count++) {
            cluster.commitBatches(1);
        }
        packets.clear();
        for (int count = 0; count < 200; count++) {
            cluster.commitBatches(1);
        }

        assertTrue(!packets.isEmpty() && packets.size() < 20, "frameCount=" + packets.size());
        for (Packet packet : packets) {
            Append append = (Append) packet.decodeMessage();
            assertTrue(append.entries().getLast().index() <= append.commitIndex());
        }
    }

    @Test
    void permitsNoDiscardOfTheSecondCopy() {
        demoteFailedNode();
        follower.writeCheckpoint();
        follower.runInput(() -> follower.replica.setDiscardRequested(true));
        cluster.runForMs(2_000);
        assertFalse(follower.store.isCheckpointDiscarded());

        demoted.startProcess();
        cluster.waitUntil(2_000, follower.store::isCheckpointDiscarded);
    }

    @Test
    void givesNoPositionsToADataReplicaThatIsTakenForAnArbiter() {
        TestNode learner = cluster.addLearner();
        cluster.commitBatches(5);
        leader.requestChange(1, new Members(List.of(0, 1, learner.nodeId), DATA_NODE_IDS));
        cluster.runForMs(1_000);

        assertEquals(0, learner.log.getLastIndex());
        assertFalse(leader.replica.getStatus().followers().getLast().reachable());
        assertEquals(0, leader.getMembership().committedVersion());
    }

    @Test
    void takesNoArbiterForADataReplica() {
        List<Packet> responses = cluster.capturePackets(
                true,
                packet -> packet.senderNodeId() == arbiter.nodeId && packet.decodeMessage() instanceof AppendResponse);
        leader.requestChange(1, List.of(0, 1, arbiter.nodeId));
        cluster.runForMs(1_000);

        assertEquals(List.of(), responses);
    }

    @Test
    void ignoresTheAnswersOfAnArbiterOnTheDemotedNode() {
        demoteFailedNode();
        leader.losePower();
        long term = follower.replica.getTerm();
        demoted.arbiter = true;
        demoted.restartFrom(Backup.EMPTY);
        cluster.runForMs(2_000);

        assertEquals(term, follower.replica.getTerm());
    }

    @Test
    void refusesToChangeTheRoleOfAMember() {
        demoteFailedNode();
        assertFalse(leader.requestChange(2, List.of(0, 1, arbiter.nodeId)));
    }

    @Test
    void neverElectsTheArbiter() {
        commitWithoutFollower();
        leader.losePower();
        demoted.replica.setElectable(false);
        cluster.healNetwork();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void needsAQuorumOfTheFormerVotersToAddTheArbiter() {
        demoted.losePower();
        follower.setLogStalled(true);
        leader.requestChange(1, WITH_ARBITER);
        cluster.runForMs(100);
        follower.setLogStalled(false);
        cluster.waitUntil(1_000, leader.replica::hasArbiter);

        assertEquals(
                List.of(WITH_ARBITER.voterNodeIds(), DATA_NODE_IDS),
                leader.getMembership().listVoterSets());
    }

    @Test
    void keepsTheDemotedReplica() {
        commitWithoutFollower();
        assertFalse(demoted.replica.checkRemoval(WITH_ARBITER.voterNodeIds()));
        cluster.runForMs(100);
        assertFalse(demoted.replica.checkRemoval(WITH_ARBITER.voterNodeIds()));
    }

    private void demoteFailedNode() {
        demoted.losePower();
        cluster.changeMembership(1, WITH_ARBITER);
        cluster.waitUntilConverged();
    }

    private long commitWithoutFollower() {
        cluster.changeMembership(1, WITH_ARBITER);
        cluster.waitUntilConverged();
        cluster.isolateNode(follower);
        return cluster.commitBatches(5);
    }
}
