package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.TestCluster.Packet;
import io.hotshard.storage.log.LogListing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first leader stops with two entries that no other replica has, and returns after the shard has continued. */
final class KeptSuffixTest {
    private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    private final TestNode returningNode = cluster.getNode(0);
    private final List<TestNode> survivors = List.of(cluster.getNode(1), cluster.getNode(2));
    private final TestNode.Backup copyWithoutSuffix = returningNode.createBackup();
    private String fileName;

    @BeforeEach
    void stopLeaderWithSuffix() {
        cluster.isolateNode(returningNode);
        fileName = "abandoned-log-1-" + returningNode.appendBatch(10) + "-" + returningNode.appendBatch(10);
        cluster.runForMs(10);
        returningNode.losePower();
        cluster.healNetwork();
    }

    @ParameterizedTest(name = "forced={0}, needsCheckpoint={1}")
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void keepsSuffixAfterRecovery(boolean forced, boolean needsCheckpoint) throws IOException {
        recoverSurvivors(forced);
        if (needsCheckpoint) {
            cluster.commitBatches(40);
            cluster.findLeader().writeCheckpoint();
            cluster.runForMs(500);
        }
        List<Packet> chunks =
                cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof CheckpointChunk);

        returningNode.startProcess();
        cluster.waitUntilConverged();
        returningNode.losePower();

        assertEquals(needsCheckpoint, !chunks.isEmpty());
        assertEquals(List.of(fileName), listKeptFiles());
    }

    @Test
    void keepsSuffixThatForcedLeaderTruncatesBeforeItsFirstCommit() throws IOException {
        survivors.forEach(node -> node.restartFrom(node.createBackup()));
        cluster.capturePackets(
                true, packet -> packet.senderNodeId() != 0 && packet.decodeMessage() instanceof Message.AppendResponse);
        survivors.forEach(node -> node.runInput(node.replica::forceVerification));
        cluster.waitUntil(
                3_000, () -> survivors.stream().anyMatch(node -> node.getRole() == ReplicaStatus.Role.LEADER));

        returningNode.startProcess();
        cluster.runForMs(100);

        assertEquals(List.of(fileName), listKeptFiles());
    }

    @Test
    void keepsSuffixBeforeItsRemovalIsConfirmed() throws IOException {
        recoverSurvivors(true);
        List<Integer> voterNodeIds = List.of(1, 2, cluster.addLearner().nodeId);
        cluster.changeMembership(1, voterNodeIds);
        returningNode.startProcess();

        for (int round = 0; round < 2; round++) {
            assertFalse(returningNode.replica.checkRemoval(voterNodeIds));
            cluster.runForMs(10);
        }

        assertTrue(returningNode.replica.checkRemoval(voterNodeIds));
        assertEquals(List.of(fileName), listKeptFiles());
    }

    @Test
    void keepsNothingAfterFailover() throws IOException {
        cluster.commitBatches(1);

        returningNode.startProcess();
        cluster.waitUntilConverged();

        assertEquals(List.of(), listKeptFiles());
    }

    @Test
    void keepsNothingAfterPowerLossOfAllVoters() throws IOException {
        cluster.commitBatches(1);
        cluster.nodes.forEach(TestNode::losePower);

        cluster.nodes.forEach(TestNode::startProcess);
        cluster.waitUntilConverged();

        assertEquals(List.of(), listKeptFiles());
    }

    /** Without its checkpoint, the replica has no configuration that lists the timeline. */
    @Test
    void keepsNothingIfLostCheckpointContainedTimeline() throws IOException {
        TestCluster resumed = TestCluster.startCluster(1, 3);
        resumed.nodes.forEach(TestNode::losePower);
        resumed.nodes.forEach(TestNode::startProcess);
        resumed.commitBatches(40);
        resumed.waitUntilConverged();
        TestNode leader = resumed.waitForLeader();
        leader.writeCheckpoint();
        resumed.runForMs(500);
        assertTrue(leader.log.getStartPosition().index() > 0);
        resumed.isolateNode(leader);
        leader.appendBatch(10);
        resumed.runForMs(10);
        leader.losePower();
        leader.durableCheckpoint = TestStore.Checkpoint.NONE;
        resumed.healNetwork();
        resumed.commitBatches(1);

        leader.startProcess();
        resumed.waitUntilConverged();

        assertEquals(List.of(), LogListing.readFrom(leader.files).listAbandonedSuffixNames());
    }

    /** The new leader starts the timeline because it has not heard from node 4, with which it then commits. */
    @Test
    void keepsNothingAfterTimelineThatVerifiedMajorityCommitted() throws IOException {
        TestCluster fiveVoters = TestCluster.startCluster(1, 5);
        TestNode firstLeader = fiveVoters.getNode(0);
        fiveVoters.isolateNode(firstLeader);
        firstLeader.appendBatch(10);
        fiveVoters.runForMs(10);
        firstLeader.losePower();
        fiveVoters.isolateNode(fiveVoters.getNode(4));
        TestNode leader = fiveVoters.waitForLeader();
        long timelineId = leader.replica.getTimelineId();
        fiveVoters.getNode(3).losePower();
        fiveVoters.getNode(3).startProcess();
        fiveVoters.waitUntil(200, () -> leader.replica.getTimelineId() != timelineId);
        fiveVoters.healNetwork();
        fiveVoters.waitUntilConverged();

        firstLeader.startProcess();
        fiveVoters.waitUntilConverged();

        assertEquals(List.of(), LogListing.readFrom(firstLeader.files).listAbandonedSuffixNames());
    }

    @Test
    void keepsSuffixOfOriginalDirectoryAfterAllVotersResumedFromCopies() throws IOException {
        TestNode.Backup original = returningNode.createBackup();
        returningNode.restartFrom(copyWithoutSuffix);
        survivors.forEach(node -> node.restartFrom(node.createBackup()));
        cluster.waitUntilConverged();

        returningNode.restartFrom(original);
        cluster.waitUntilConverged();

        assertEquals(List.of(fileName), listKeptFiles());
    }

    @ParameterizedTest(name = "isRemoved={0}")
    @ValueSource(booleans = {false, true})
    void keepsSuffixIfLaterTimelineHidesTheOneThatWaivedIt(boolean isRemoved) throws IOException {
        recoverSurvivors(false);
        List<Integer> voterNodeIds = List.of(1, 2, cluster.addLearner().nodeId);
        if (isRemoved) {
            cluster.changeMembership(1, voterNodeIds);
        } else {
            // The returning node's vote is demoted before the later timeline, which thus does not need it.
            TestNode arbiter = cluster.addArbiter();
            cluster.changeMembership(1, new Members(List.of(1, 2, arbiter.nodeId), List.of(1, 2, 0)));
        }
        cluster.nodes.stream().filter(TestNode::isRunning).forEach(node -> node.restartFrom(node.createBackup()));
        cluster.commitBatches(1);

        returningNode.startProcess();
        cluster.waitUntil(
                3_000, () -> isRemoved ? returningNode.replica.checkRemoval(voterNodeIds) : returningNode.isVerified());

        assertEquals(List.of(fileName), listKeptFiles());
    }

    @Test
    void namesNoHiddenTimelineBeforeClusterVersion3() {
        cluster.clusterVersion = ClusterVersions.V2;
        recoverSurvivors(false);
        recoverSurvivors(false);
        List<Packet> packets = cluster.capturePackets(
                false, packet -> packet.decodeMessage().header().recipient() == Message.Recipient.OUTDATED_REPLICA);

        returningNode.startProcess();
        cluster.waitUntilConverged();

        assertEquals(List.of(), packets);
    }

    @ParameterizedTest(name = "forced={0}")
    @ValueSource(booleans = {false, true})
    void confirmsNoRemovalOfClosedReplicaAfterRecovery(boolean forced) {
        CommitPoint point = readCommitPoint(returningNode);
        recoverSurvivors(forced);
        cluster.changeMembership(1, List.of(1, 2, cluster.addLearner().nodeId));

        assertFalse(cluster.waitForLeader().replica.confirmRemoval(returningNode.nodeId, point));
    }

    @Test
    void confirmsRemovalOfClosedReplicaAfterFailover() {
        cluster.changeMembership(1, List.of(1, 2, cluster.addLearner().nodeId));

        assertTrue(
                cluster.waitForLeader().replica.confirmRemoval(returningNode.nodeId, readCommitPoint(returningNode)));
    }

    @Test
    void keepsSuffixBeforeRemovalWithoutSuccessors() throws IOException {
        survivors.forEach(TestNode::losePower);
        returningNode.startProcess();

        cluster.waitUntil(3_000, () -> returningNode.replica.checkRemoval(List.of()));

        assertEquals(1, listKeptFiles().size());
    }

    @ParameterizedTest(name = "isShardAbandoned={0}")
    @ValueSource(booleans = {false, true})
    void keepsLogWithoutCheckpointBeforeItIsDestroyed(boolean isShardAbandoned) throws IOException {
        cluster.commitBatches(40);
        TestNode leader = cluster.waitForLeader();
        leader.writeCheckpoint();
        cluster.runForMs(500);
        cluster.commitBatches(2);
        survivors.forEach(TestNode::losePower);
        leader.durableCheckpoint = TestStore.Checkpoint.NONE;
        leader.startProcess();
        long startIndex = leader.log.getStartPosition().index();
        assertTrue(startIndex > 0);
        String expectedName = "abandoned-log-%d-%d-%d"
                .formatted(leader.log.getTerm(leader.log.getLastIndex()), startIndex + 1, leader.log.getLastIndex());

        if (isShardAbandoned) {
            cluster.waitUntil(3_000, () -> leader.replica.checkRemoval(List.of()));
        } else {
            leader.runInput(leader.replica::forceVerification);
            cluster.runForMs(100);
            assertEquals(0, leader.log.getLastIndex());
        }

        assertEquals(List.of(expectedName), LogListing.readFrom(leader.files).listAbandonedSuffixNames());
    }

    @Test
    void ignoresRemovalNoticeOfReplicaThatLacksItsCommits() {
        returningNode.startProcess();
        cluster.waitUntilConverged();
        cluster.isolateNode(returningNode);
        assertFalse(returningNode.replica.checkRemoval(List.of(1, 2)));
        Message.Header header = new Message.Header(1, Identity.UNKNOWN, CommitPoint.ORIGIN);

        returningNode.replica.receiveFrame(1, MessageCodec.encodeFrame(0, new Message.RemovalNotice(header, 1, 1)));

        assertFalse(returningNode.replica.checkRemoval(List.of(1, 2)));
    }

    private static CommitPoint readCommitPoint(TestNode node) {
        try {
            return CommitPoint.readStoredPoint(node.files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recoverSurvivors(boolean forced) {
        survivors.forEach(node -> node.restartFrom(node.createBackup()));
        survivors.forEach(node ->
                node.runInput(forced ? node.replica::forceVerification : () -> node.replica.waiveVoters(List.of(0))));
        cluster.commitBatches(1);
        cluster.waitUntilConverged();
    }

    private List<String> listKeptFiles() throws IOException {
        return LogListing.readFrom(returningNode.files).listAbandonedSuffixNames();
    }
}
