package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns without its checkpoint, which is damaged or discarded, and its log has committed entries. */
final class LogWithoutCheckpointTest {
    private static final List<Integer> SUCCESSOR_NODE_IDS = List.of(1, 2, 3);

    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode returningNode = cluster.getNode(0);
    private final TestNode emptiedNode = cluster.getNode(1);
    private final TestNode laggingNode = cluster.getNode(2);

    @ParameterizedTest(name = "damaged={0}")
    @ValueSource(booleans = {false, true})
    void keepsOnlyCopyOfCommitFromDeletion(boolean damaged) {
        recoverWithoutLastCommit();
        replaceReturningNode();
        restartWithoutCheckpoint(damaged);

        assertFalse(isDeletionPermitted(), cluster::describeNodes);
        assertEquals(List.of(0), cluster.findLeader().replica.getStatus().conflictingNodeIds());
    }

    @ParameterizedTest(name = "damaged={0}")
    @ValueSource(booleans = {false, true})
    void keepsOnlyCopyOfCommitFromRecoveredLeader(boolean damaged) {
        LogPosition lostPosition = recoverWithoutLastCommit();
        // The second start finds no damage, and must still know the timeline.
        for (int startCount = 0; startCount < 2; startCount++) {
            restartWithoutCheckpoint(damaged && startCount == 0);
            cluster.runForMs(1_000);

            assertEquals(lostPosition, RaftLog.getLastPosition(returningNode.log));
            assertEquals(List.of(0), cluster.findLeader().replica.getStatus().conflictingNodeIds());
            returningNode.losePower();
        }
    }

    /** The leader's header then names only a timeline that starts after the lost commit. */
    @ParameterizedTest(name = "damaged={0}")
    @ValueSource(booleans = {false, true})
    void keepsOnlyCopyOfCommitAfterSecondRecovery(boolean damaged) {
        LogPosition lostPosition = recoverWithoutLastCommit();
        List<TestNode> survivors = List.of(laggingNode, emptiedNode);
        survivors.forEach(TestNode::losePower);
        survivors.forEach(TestNode::startProcess);
        cluster.runForMs(1_000);
        survivors.forEach(node -> node.runInput(node.replica::forceVerification));
        cluster.commitBatches(5);
        cluster.runForMs(1_000);

        restartWithoutCheckpoint(damaged);
        cluster.runForMs(1_000);

        assertEquals(lostPosition, RaftLog.getLastPosition(returningNode.log));
        assertEquals(List.of(0), cluster.findLeader().replica.getStatus().conflictingNodeIds());
    }

    @ParameterizedTest(name = "compactsLeaderLog={0}")
    @ValueSource(booleans = {false, true})
    void rejoinsAfterRecoveryThatLostNothing(boolean compactsLeaderLog) {
        compactLog();
        if (compactsLeaderLog) {
            List.of(laggingNode, emptiedNode).forEach(TestNode::writeCheckpoint);
        }
        cluster.commitBatches(1);
        cluster.runForMs(200);
        cluster.nodes.forEach(TestNode::losePower);
        List<TestNode> survivors = List.of(laggingNode, emptiedNode);
        survivors.forEach(TestNode::startProcess);
        cluster.runForMs(1_000);
        survivors.forEach(node -> node.runInput(node.replica::forceVerification));
        cluster.commitBatches(5);
        cluster.runForMs(1_000);

        restartWithoutCheckpoint(true);

        cluster.waitUntilConverged();
        assertEquals(compactsLeaderLog ? 1 : 0, returningNode.store.installCount);
    }

    @ParameterizedTest(name = "damaged={0}")
    @ValueSource(booleans = {false, true})
    void permitsDeletionIfSuccessorsHaveItsCommits(boolean damaged) {
        compactLog();
        cluster.commitBatches(1);
        cluster.runForMs(200);
        returningNode.losePower();
        replaceReturningNode();
        restartWithoutCheckpoint(damaged);

        assertTrue(isDeletionPermitted(), cluster::describeNodes);
    }

    /** The replica stays verified while the two others restart, and then compacts the entry that starts the timeline. */
    @ParameterizedTest(name = "damaged={0}")
    @ValueSource(booleans = {false, true})
    void rejoinsAfterTimelineStartedWithoutItsRestart(boolean damaged) {
        long timelineId = returningNode.replica.getTimelineId();
        List.of(emptiedNode, laggingNode).forEach(TestNode::losePower);
        cluster.runForMs(1_000);
        List.of(emptiedNode, laggingNode).forEach(TestNode::startProcess);
        cluster.waitUntilConverged();
        assertTrue(returningNode.replica.getTimelineId() != timelineId);
        compactLog();
        cluster.commitBatches(1);
        cluster.runForMs(200);
        returningNode.losePower();

        restartWithoutCheckpoint(damaged);

        cluster.waitUntilConverged();
        assertEquals(List.of(), cluster.findLeader().replica.getStatus().conflictingNodeIds());
    }

    @ParameterizedTest(name = "batchCount={0}")
    @ValueSource(ints = {1, 3_000})
    void suppliesOnlyCopyOfCommitsToRecovery(int batchCount) {
        compactLog();
        cluster.isolateNode(laggingNode);
        cluster.commitBatches(batchCount);

        assertRecoveryKeepsLogOfReturningNode();
    }

    /** The divergent log is shorter or longer than the one with the commits. */
    @ParameterizedTest(name = "unreplicatedCount={0}")
    @ValueSource(ints = {1, 50})
    void replacesUnreplicatedEntriesOfDeposedLeader(int unreplicatedCount) {
        compactLog();
        TestNode leader = cluster.waitForLeader();
        leader.runInput(() -> leader.replica.transferLeadership(laggingNode.nodeId));
        cluster.runForMs(500);
        assertEquals(laggingNode, cluster.waitForLeader());
        cluster.isolateNode(laggingNode);
        for (int count = 0; count < unreplicatedCount; count++) {
            laggingNode.appendBatch(10);
        }
        cluster.runForMs(1_000);
        cluster.commitBatches(10);
        assertFalse(RaftLog.containsPosition(returningNode.log, RaftLog.getLastPosition(laggingNode.log)));

        assertRecoveryKeepsLogOfReturningNode();
    }

    private void assertRecoveryKeepsLogOfReturningNode() {
        cluster.runForMs(200);
        LogPosition lastPosition = RaftLog.getLastPosition(returningNode.log);
        restartWithEmptiedNodeAndDamagedCheckpoint();

        assertEquals(List.of(), selectUnusableNodeIds());
        List.of(laggingNode, emptiedNode).forEach(node -> node.runInput(node.replica::forceVerification));
        cluster.commitBatches(5);
        cluster.waitUntilConverged();
        assertTrue(cluster.nodes.stream().allMatch(node -> RaftLog.containsPosition(node.log, lastPosition)));
    }

    @ParameterizedTest(name = "hasOnlyCopy={0}")
    @ValueSource(booleans = {false, true})
    void isUnusableInRecoveryOnlyIfNoOtherLogHasItsCommits(boolean hasOnlyCopy) {
        TestNode.Backup backup = laggingNode.createBackup();
        compactLog();
        if (hasOnlyCopy) {
            // The returning replica has compacted the entries that follow the restored log.
            cluster.isolateNode(laggingNode);
            laggingNode.restartFrom(backup);
        }
        cluster.commitBatches(1);
        restartWithEmptiedNodeAndDamagedCheckpoint();

        assertEquals(hasOnlyCopy ? List.of(returningNode.nodeId) : List.of(), selectUnusableNodeIds());
    }

    @Test
    void sendsNoSuffixBeforeClusterVersion3() {
        cluster.clusterVersion = ClusterVersions.V2;
        compactLog();
        cluster.isolateNode(laggingNode);
        cluster.commitBatches(1);
        restartWithEmptiedNodeAndDamagedCheckpoint();

        assertEquals(List.of(returningNode.nodeId), selectUnusableNodeIds());
    }

    private void restartWithEmptiedNodeAndDamagedCheckpoint() {
        cluster.runForMs(200);
        cluster.nodes.forEach(TestNode::losePower);
        cluster.healNetwork();
        emptiedNode.restartFrom(TestNode.Backup.EMPTY);
        laggingNode.startProcess();
        restartWithoutCheckpoint(true);
        cluster.runForMs(1_000);
    }

    private List<Integer> selectUnusableNodeIds() {
        return Survivor.selectUnusableNodeIds(cluster.nodes.stream()
                .collect(Collectors.toMap(node -> node.nodeId, node -> node.replica.getStatus())));
    }

    /** Returns the position of a commit that only the stopped returningNode has. */
    private LogPosition recoverWithoutLastCommit() {
        compactLog();
        cluster.isolateNode(laggingNode);
        long lostIndex = cluster.commitBatches(1);
        cluster.runForMs(200);
        returningNode.losePower();
        cluster.checker.enabled = false;
        emptiedNode.restartFrom(TestNode.Backup.EMPTY);
        cluster.healNetwork();
        cluster.runForMs(1_000);
        List.of(laggingNode, emptiedNode).forEach(node -> node.runInput(node.replica::forceVerification));
        cluster.commitBatches(5);
        cluster.waitUntilConverged();
        return new LogPosition(1, lostIndex);
    }

    private void compactLog() {
        cluster.commitBatches(200);
        cluster.waitUntilConverged();
        returningNode.writeCheckpoint();
        cluster.runForMs(500);
        assertTrue(returningNode.log.getStartPosition().index() > 0);
        assertEquals(List.of(), returningNode.log.getPinnedEntries());
    }

    private void replaceReturningNode() {
        cluster.addLearner();
        cluster.changeMembership(1, SUCCESSOR_NODE_IDS);
    }

    private void restartWithoutCheckpoint(boolean damaged) {
        returningNode.durableCheckpoint = TestStore.Checkpoint.NONE;
        returningNode.storeDamaged = damaged;
        returningNode.startProcess();
    }

    /** Asks repeatedly, as an agent does. */
    private boolean isDeletionPermitted() {
        for (int attemptCount = 0; attemptCount < 10; attemptCount++) {
            if (returningNode.replica.checkRemoval(SUCCESSOR_NODE_IDS)) {
                return true;
            }
            cluster.runForMs(100);
        }
        return false;
    }
}
