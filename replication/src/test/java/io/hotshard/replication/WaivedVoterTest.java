package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.replication.TestCluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator declares node 0, the first leader, destroyed. */
final class WaivedVoterTest {
    private TestCluster cluster = TestCluster.startCluster(1, 3);

    @Test
    void keepsCommitOfOneSurvivorAndStartsTimelineButNoRecoveryEpoch() {
        long timelineId = cluster.getNode(0).replica.getTimelineId();
        long index = commitWithoutNodeTwo();
        restartAllButNodeZero();
        cluster.assertNoLeaderForMs(3_000);

        waiveVoters(List.of(0), 1, 2);

        cluster.waitUntilConverged();
        assertEquals(1, cluster.getNode(2).log.getTerm(index));
        assertEquals(0, Terms.getRecoveryEpoch(cluster.findLeader().replica.getTerm()));
        assertNotEquals(timelineId, cluster.findLeader().replica.getTimelineId());
    }

    @Test
    void needsAnotherDeclarationAfterNextRestart() {
        restartAllButNodeZero();
        waiveVoters(List.of(0), 1, 2);
        cluster.waitUntilConverged();

        restartNode(3 - cluster.findLeader().nodeId);

        cluster.waitUntil(1_000, () -> cluster.findLeader() == null);
        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void endsWaiverOfFollower() {
        restartAllButNodeZero();
        waiveVoters(List.of(0), 1, 2);
        cluster.waitUntilConverged();
        List<Packet> votes = cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof VoteResponse);

        restartNode(cluster.findLeader().nodeId);
        cluster.runForMs(1_000);

        assertEquals(2, votes.stream().map(Packet::senderNodeId).distinct().count());
        votes.forEach(vote -> assertEquals(List.of(), ((VoteResponse) vote.decodeMessage()).waivedNodeIds()));
    }

    @Test
    void countsNoVoteOfProcessThatStartedAfterTheDeclaration() {
        TestNode.Backup backup = cluster.getNode(1).createBackup();
        commitWithoutNodeTwo();
        restartAllButNodeZero();
        waiveVoters(List.of(0), 1, 2);

        cluster.getNode(1).restartFrom(backup);

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void commitsNothingWithProcessThatStartedAfterTheElection() {
        restartAllButNodeZero();
        cluster.capturePackets(true, packet -> packet.decodeMessage() instanceof AppendResponse);
        waiveVoters(List.of(0), 1, 2);
        cluster.waitUntil(3_000, () -> cluster.getNode(1).getRole() == ReplicaStatus.Role.LEADER);

        restartNode(2);
        cluster.healNetwork();

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void waivesNoMajority() {
        commitWithoutNodeTwo();
        restartAllButNodeZero();
        cluster.getNode(1).losePower();

        waiveVoters(List.of(0, 1), 2);

        cluster.assertNoLeaderForMs(3_000);
    }

    @ParameterizedTest(name = "emptied={0}")
    @ValueSource(booleans = {false, true})
    void countsNoSurvivorWithoutItsRegisteredDirectory(boolean emptied) {
        TestNode.Backup backup =
                emptied ? TestNode.Backup.EMPTY : cluster.getNode(1).createBackup();
        restartNode(1);
        cluster.waitUntilConverged();
        commitWithoutNodeTwo();
        restartAllButNodeZero();
        cluster.getNode(1).restartFrom(backup);

        waiveVoters(List.of(0), 1, 2);

        cluster.assertNoLeaderForMs(3_000);
    }

    /** Nodes 2, 3 and 4 would be a majority without the commit. */
    @Test
    void needsAllSurvivorsOfFiveVoters() {
        cluster = TestCluster.startCluster(1, 5);
        TestNode.Backup backup = cluster.getNode(2).createBackup();
        cluster.dropFilter = packet -> packet.receiverNodeId() >= 3;
        long index = cluster.commitBatches(1);
        restartAllButNodeZero();
        cluster.getNode(2).restartFrom(backup);
        cluster.isolateNode(cluster.getNode(1));

        waiveVoters(List.of(0), 1, 2, 3, 4);

        cluster.assertNoLeaderForMs(3_000);
        cluster.healNetwork();
        cluster.waitUntilConverged();
        assertEquals(1, cluster.getNode(2).log.getTerm(index));
    }

    @Test
    void waivesNoVoterThatAnswersFromItsDirectory() {
        TestNode.Backup backup = cluster.getNode(1).createBackup();
        commitWithoutNodeTwo();
        restartAllButNodeZero();
        cluster.getNode(1).restartFrom(backup);
        cluster.getNode(0).startProcess();
        cluster.getNode(0).replica.setElectable(false);
        cluster.addedDelayMs = packet -> packet.involvesNode(cluster.getNode(0)) ? 0 : 1;

        waiveVoters(List.of(0), 1, 2);

        cluster.assertNoLeaderForMs(3_000);
    }

    @Test
    void waivesOutdatedVoterThatVotesFirst() {
        TestNode outdated = cluster.getNode(0);
        TestNode.Backup backup = outdated.createBackup();
        restartNode(0);
        cluster.waitUntilConverged();
        long index = cluster.commitBatches(1);
        cluster.waitUntilConverged();
        restartAllButNodeZero();
        outdated.restartFrom(backup);
        cluster.addedDelayMs = packet -> packet.involvesNode(outdated) ? 0 : 5;
        cluster.assertNoLeaderForMs(3_000);

        waiveVoters(List.of(0), 1, 2);

        cluster.waitUntilConverged();
        assertEquals(cluster.getNode(1).log.getTerm(index), outdated.log.getTerm(index));
    }

    @Test
    void waivesVoterThatAnsweredOnlyBeforeTheDeclaration() {
        restartAllButNodeZero();
        cluster.dropFilter = packet -> !packet.involvesNode(cluster.getNode(0));
        cluster.getNode(0).startProcess();
        cluster.getNode(0).replica.setElectable(false);
        cluster.assertNoLeaderForMs(3_000);
        cluster.getNode(0).losePower();
        cluster.healNetwork();
        cluster.assertNoLeaderForMs(100);

        waiveVoters(List.of(0), 1, 2);

        cluster.waitUntilConverged();
    }

    @Test
    void countsDeclaredNodeAgainOnceItHasReturnedAndCaughtUp() {
        restartAllButNodeZero();
        waiveVoters(List.of(0), 1, 2);
        cluster.commitBatches(1);

        cluster.getNode(0).startProcess();
        cluster.waitUntilConverged();
        cluster.findLeader().crashProcess();

        long index = cluster.commitBatches(1);
        assertEquals(index, cluster.getNode(0).log.getDurableIndex());
    }

    private long commitWithoutNodeTwo() {
        cluster.isolateNode(cluster.getNode(2));
        return cluster.commitBatches(1);
    }

    private void restartAllButNodeZero() {
        cluster.nodes.forEach(TestNode::losePower);
        cluster.runForMs(10);
        cluster.healNetwork();
        cluster.nodes.stream().skip(1).forEach(TestNode::startProcess);
    }

    private void restartNode(int nodeId) {
        cluster.getNode(nodeId).losePower();
        cluster.getNode(nodeId).startProcess();
    }

    private void waiveVoters(List<Integer> waivedNodeIds, int... receiverNodeIds) {
        for (int nodeId : receiverNodeIds) {
            TestNode node = cluster.getNode(nodeId);
            node.runInput(() -> node.replica.waiveVoters(waivedNodeIds));
        }
    }
}
