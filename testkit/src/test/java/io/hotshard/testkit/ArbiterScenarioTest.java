package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.cluster.tree.ControlMessage.Update;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SourceCost;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.testkit.PaddedListApplication.Padding;
import io.hotshard.testkit.listappend.ListAppendApplication;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes in three zones, with the default timing. Each test starts after the first zone has failed. */
final class ArbiterScenarioTest {
    private static final List<Integer> LOST_NODE_IDS = List.of(0, 3);
    private static final List<Integer> SURVIVING_NODE_IDS = List.of(1, 2, 4, 5);
    private static final int ROWS_PER_STEP = 40;

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(1, 6, 0, 3, ControlOptions.createDefault(1L << 32));

    private final SimulatedShard shard = test.cluster.getShard(0);
    private final Set<Padding> writtenRows = new HashSet<>();

    @BeforeEach
    void loseZone() {
        test.waitUntilSettled();
        writeRows();
        LOST_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).crashProcess(true));
        test.waitForState(
                state -> state.getDataShards().stream()
                        .map(ShardRecord::replicas)
                        .allMatch(replicas -> replicas.isStable()
                                && Collections.disjoint(replicas.listVoterNodeIds(), LOST_NODE_IDS)),
                8_000);
        writeRows();
    }

    @Test
    void survivesARestartOfEachNodeAndPromotesTheReturningZone() {
        test.events.runFor(30_000);
        for (int nodeId : SURVIVING_NODE_IDS) {
            restartNodes(List.of(nodeId));
            assertServesAllRows();
        }
        restartNodes(LOST_NODE_IDS);
        test.waitUntilSettled();

        assertServesAllRows();
        for (ShardRecord initial : test.cluster.getInitialState().getDataShards()) {
            assertEquals(
                    initial.getDataNodeIds(),
                    test.getState().getShard(initial.shardId()).replicas().listMemberNodeIds());
            for (SimulatedNode node : test.cluster.getNodes()) {
                assertNotEquals(
                        initial.getDataNodeIds().contains(node.getNodeId()),
                        node.getHost(initial.shardId()).getFiles().copyFiles().isEmpty());
            }
        }
    }

    @Test
    void servesWithoutANodeWhoseStopWasPreparedAndSpreadsTheReplicasAgain() {
        int nodeId = listSurvivorNodeIds().getFirst();
        List<ShardRecord> otherShards = test.getState().getDataShards().stream()
                .filter(other -> !other.getDataNodeIds().contains(nodeId))
                .toList();
        assertNull(test.runCommand(nodeId, new Command.PrepareStop(nodeId)));
        assertNull(test.runCommand(nodeId, new Command.PrepareStop(nodeId)));
        test.waitForState(
                state -> state.getShards().stream()
                        .allMatch(each -> each.replicas().isStable()),
                30_000);
        otherShards.forEach(other -> assertEquals(other, test.getState().getShard(other.shardId())));

        test.getNode(nodeId).crashProcess(true);
        assertServesAllRows();

        restartNodes(List.of(nodeId));
        restartNodes(LOST_NODE_IDS);
        test.waitForState(
                state -> state.getShards().stream()
                        .allMatch(each -> new ZoneSpread(state, each.getDataNodeIds())
                                .findCriticalZone()
                                .isEmpty()),
                120_000);
        assertServesAllRows();
    }

    @Test
    void resumesWhenASurvivorReturnsWithAnOldDiskAndThenAnEmptyOne() {
        SimulatedNode node = shard.findLeader().getNode();
        for (DiskImage image : List.of(node.copyDisk(), DiskImage.EMPTY)) {
            writeRows();
            node.crashProcess(true);
            node.restoreDisk(image);
            node.startProcess();
            assertServesAllRows();
        }
    }

    @Test
    void resumesWhenBothSurvivorsRestart() {
        restartNodes(listSurvivorNodeIds());
        waitUntilServing();
        restartNodes(LOST_NODE_IDS);
        assertServesAllRows();
    }

    @Test
    void resumesWithAnArbiterThatOpenedOnAFullDiskAndNeedsACheckpoint() {
        SimulatedNode node = test.getNode(getReplicas().arbiterNodeIds().getFirst());
        node.crashProcess(true);
        LongStream.iterate(0, id -> id + 1)
                .filter(id -> test.getState()
                                .getOwner(ListAppendApplication.GROUP.hashPartition(id))
                                .shardId()
                        == 0)
                .limit(100)
                .forEach(id -> writeRow(new Padding(id, "x".repeat(20_000))));
        listSurvivorNodeIds().forEach(nodeId -> test.getNode(nodeId).crashProcess(true));
        MemoryFileSystem files = node.getHost(0).getFiles();
        // The first two openings free the prewritten space of segments.
        for (int startCount = 0; startCount < 3; startCount++) {
            files.setCapacityBytes(files.getUsedBytes() + 190);
            restartNodes(List.of(node.getNodeId()));
            test.events.runFor(1_000);
        }
        files.setCapacityBytes(Long.MAX_VALUE);
        restartNodes(listSurvivorNodeIds());

        waitUntilServing();
    }

    @Test
    void replacesAnArbiterWhoseDiskStaysFull() {
        int nodeId = getReplicas().arbiterNodeIds().getFirst();
        test.getNode(nodeId).getHost(0).getFiles().setCapacityBytes(0);
        restartNodes(List.of(nodeId));
        test.waitForState(
                _ -> getReplicas().isStable()
                        && getReplicas().arbiterNodeIds().stream().anyMatch(otherId -> otherId != nodeId),
                15_000);

        restartNodes(listSurvivorNodeIds().subList(0, 1));
        waitUntilServing();
    }

    @Test
    void resumesAfterAPowerLossOnceTheLostWitnessesAreDeclaredDestroyed() {
        restartNodes(SURVIVING_NODE_IDS);
        test.events.runFor(10_000);
        assertFalse(isServing());

        test.cluster.getShards().forEach(each -> each.declareDestroyedNodes(LOST_NODE_IDS));
        assertServesAllRows();
    }

    @Test
    void resumesWhenTheDemotedNodeRestartsAsASurvivorFails() {
        test.getNode(listSurvivorNodeIds().getFirst()).crashProcess(true);
        restartNodes(getReplicas().demotedNodeIds());
        waitUntilServing();
    }

    @Test
    void resumesWithoutADestroyedSurvivorOnlyWithTheDemotedReplica() {
        List<Integer> destroyedNodeIds = listSurvivorNodeIds().subList(0, 1);
        test.getNode(destroyedNodeIds.getFirst()).destroyMachine();
        restartNodes(SURVIVING_NODE_IDS);
        test.events.runFor(2_000);
        assertFalse(shard.createDestroyedNodesPlan().canResumeWithout(destroyedNodeIds));

        restartNodes(LOST_NODE_IDS);
        test.cluster.startDeclaringLostDisks();
        assertServesAllRows();
    }

    @Test
    void forcesAnElectionAmongTheDataReplicasAlone() {
        List<Integer> survivorNodeIds = listSurvivorNodeIds();
        List<Integer> demotedNodeIds = getReplicas().demotedNodeIds();

        for (int nodeId : survivorNodeIds) {
            test.getNode(nodeId).crashProcess(true);
            test.getNode(nodeId).getHost(0).restoreFiles(DiskImage.ReplicaImage.EMPTY);
        }
        restartNodes(survivorNodeIds);
        restartNodes(LOST_NODE_IDS);
        test.events.runFor(5_000);
        assertNull(shard.findLeader());

        long rowCount =
                test.getNode(demotedNodeIds.getFirst()).getHost(0).findStatus().rowCount();
        shard.forceRecovery();
        test.events.runFor(2_000);
        ShardStatus leader = shard.findLeader().findStatus();
        assertEquals(demotedNodeIds, List.of(leader.nodeId()));
        assertTrue(leader.serving() && rowCount > 0 && leader.rowCount() >= rowCount, shard::describeReplicas);
    }

    @Test
    void routesNoClientAndNoBackupToAnArbiter() {
        int nodeId = getReplicas().arbiterNodeIds().getFirst();
        List<BackupMessage> replies = new ArrayList<>();
        ReplicaHost arbiter = test.getNode(nodeId).getHost(0);
        arbiter.deliverInput(replica -> replica.receiveBackupRequest(new BackupMessage.GetLoad(), replies::add));

        assertInstanceOf(BackupMessage.Refusal.class, replies.getFirst());
        assertFalse(test.getState().getDirectory().getReplicaNodeIds(0).contains(nodeId));
        assertEquals(0, arbiter.findStatus().rowCount());
    }

    @Test
    void opensTheFilesOfAnArbiterAsAnEmptyDataReplica() {
        SimulatedNode node = test.getNode(getReplicas().demotedNodeIds().getFirst());
        node.getHost(0)
                .restoreFiles(test.getNode(getReplicas().arbiterNodeIds().getFirst())
                        .getHost(0)
                        .copyFiles());
        SURVIVING_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).crashProcess(true));
        node.startProcess();
        test.events.runFor(1_000);

        assertTrue(node.getHost(0).findStatus().replica().directoryLost());
    }

    /** A node that was down misses the versions in between, and a directory without a leader publishes no further one. */
    @Test
    void changesTheRoleOfANodeWithinOneVersionOfTheDirectory() {
        int nodeId = getReplicas().arbiterNodeIds().getFirst();
        List<Integer> survivorNodeIds = listSurvivorNodeIds();
        survivorNodeIds.forEach(survivorId -> test.getNode(survivorId).crashProcess(true));
        test.events.runFor(5_000);
        ClusterState state = test.getState();
        ShardRecord changed = state.getShard(0)
                .withReplicas(ReplicaSet.createStable(
                        List.of(survivorNodeIds.getFirst(), survivorNodeIds.getLast(), nodeId)));
        ClusterState nextState = state.applyDelta(
                new StateDelta(state.getVersion(), state.getVersion() + 1, List.of(), List.of(changed), List.of()));
        byte[] frame = Update.createUpdate(nextState, state.getVersion()).encodeFrame();

        test.getNode(nodeId).getAgent().deliverInput(agent -> agent.receiveFrame(survivorNodeIds.getFirst(), frame));
        test.events.runFor(5_000);

        ShardReplica replica = test.getNode(nodeId).getHost(0).findReplica();
        assertTrue(replica != null && !replica.isArbiter(), shard::describeReplicas);
    }

    @Test
    void keepsTheFilesOfAReplicaThatIsAssignedBeforeTheFirstPollAfterARestart() {
        int nodeId = getReplicas().arbiterNodeIds().getFirst();
        SimulatedNode node = test.getNode(nodeId);
        List<Integer> survivorNodeIds = listSurvivorNodeIds();
        survivorNodeIds.forEach(survivorId -> test.getNode(survivorId).crashProcess(true));
        test.events.runFor(5_000);
        ClusterState state = test.getState();

        for (int lastNodeId : List.of(LOST_NODE_IDS.getFirst(), nodeId)) {
            ShardRecord changed = state.getShard(0)
                    .withReplicas(ReplicaSet.createStable(
                            List.of(survivorNodeIds.getFirst(), survivorNodeIds.getLast(), lastNodeId)));
            long version = state.getVersion();
            state = state.applyDelta(new StateDelta(version, version + 1, List.of(), List.of(changed), List.of()));
            byte[] frame = Update.createUpdate(state, version).encodeFrame();
            restartNodes(List.of(nodeId));
            node.getAgent().deliverInput(agent -> agent.receiveFrame(survivorNodeIds.getFirst(), frame));
            test.events.runFor(2_000);
        }

        assertFalse(node.getHost(0).getFiles().copyFiles().isEmpty());
    }

    @Test
    void refusesTheChangeFeedAndTheArchive() {
        ReplicaHost arbiter =
                test.getNode(getReplicas().arbiterNodeIds().getFirst()).getHost(0);
        ShardRange range = shard.findLeader().findStatus().ranges().owned().getFirst();
        RangeCursor cursor = RangeCursor.createUnlocated(range, true).withPosition(0, HistoryPosition.NONE);
        List<BackupMessage> archiveReplies = new ArrayList<>();

        List<ChangeMessage> feedReplies = ChangeFeedScenarioTest.sendRequest(
                arbiter, new ChangeMessage.Read(0, new BitSet(), List.of(cursor), 1024, 0, SourceCost.UNLIMITED));
        for (BackupMessage request : List.of(
                new ReadArchive(0, HistoryPosition.NONE, 1024, SourceCost.UNLIMITED, 0),
                new BackupMessage.OpenSession(1))) {
            arbiter.deliverInput(replica -> replica.receiveBackupRequest(request, archiveReplies::add));
        }
        test.events.runFor(1_000);

        // An expiry or a lost history would end the feed, whereas this makes the consumer ask another replica.
        CallError error = assertInstanceOf(ChangeMessage.Failure.class, feedReplies.getFirst())
                .error();
        assertTrue(error.code().isRetryable() && error.redirect() == null, error.toString());
        assertEquals(
                List.of(BackupMessage.Refusal.class, BackupMessage.Refusal.class),
                archiveReplies.stream().map(Object::getClass).toList());
    }

    private ReplicaSet getReplicas() {
        return test.getState().getShard(0).replicas();
    }

    private List<Integer> listSurvivorNodeIds() {
        return getReplicas().dataNodeIds().stream()
                .filter(SURVIVING_NODE_IDS::contains)
                .toList();
    }

    private void restartNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> test.getNode(nodeId).crashProcess(true));
        nodeIds.forEach(nodeId -> test.getNode(nodeId).startProcess());
    }

    private boolean isServing() {
        ReplicaHost leader = shard.findLeader();
        return leader != null
                && leader.findStatus().serving()
                && !leader.findStatus().history().witnesses().suspended();
    }

    /** A leader that has lost its quorum steps down within the first second. */
    private void waitUntilServing() {
        test.events.runFor(1_000);
        test.events.runUntil(this::isServing, 10_000, shard::describeReplicas);
    }

    private void writeRows() {
        for (int count = 0; count < ROWS_PER_STEP; count++) {
            writeRow(new Padding(writtenRows.size(), "text"));
        }
    }

    private void writeRow(Padding row) {
        assertNull(test.cluster
                .getRequests()
                .executeRequest(PaddedListApplication.PUT_PADDING, row)
                .error());
        writtenRows.add(row);
    }

    private void assertServesAllRows() {
        writeRows();
        assertEquals(writtenRows, Set.copyOf(test.cluster.getRequests().exportTable(PaddedListApplication.PADDING)));
    }
}
