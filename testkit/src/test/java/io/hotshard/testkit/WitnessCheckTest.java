package io.hotshard.testkit;

import static io.hotshard.engine.history.WitnessCheckState.AWAITING_WITNESSES;
import static io.hotshard.engine.history.WitnessCheckState.CHECKED;
import static io.hotshard.testkit.CounterApplication.READ;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.tree.ControlMessage;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.history.WitnessReply;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.engine.history.WitnessStatus;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seven nodes are the witnesses of one shard, which has replicas on three of them. Times are simulated. */
final class WitnessCheckTest {
    private static final int SHARD_ID = 0;
    private static final long PARTITION_ID = 1;

    /** Exceeds an election, the timeout for a witness's reply, and the interval of its file's writes. */
    private static final int SETTLING_MS = 5_000;

    private static final int LONG_OUTAGE_MS = 120_000;

    /** Each call takes one ID, and its batch another. */
    private static final int UNREPORTED_CALL_COUNT = (int) ShardMetadata.RESERVED_ID_COUNT;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, 7, 0, 1, false);

    private final List<Integer> shardNodeIds =
            test.cluster.getInitialState().getShard(SHARD_ID).getDataNodeIds();
    private final List<Integer> otherNodeIds = test.cluster.getNodes().stream()
            .map(SimulatedNode::getNodeId)
            .filter(nodeId -> !shardNodeIds.contains(nodeId))
            .toList();

    @Test
    void servesNothingAfterLossUntilRecovery() {
        incrementCounter();
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();

        restoreShardNodes(copies);

        assertTrue(getStatus().conflictingNodeIds().containsAll(otherNodeIds), getStatus()::toString);
        assertEquals(List.of(), readCounter());
        test.recoverUntilSettled();
        assertEquals(WitnessStatus.NONE, getStatus());
        assertEquals(List.of(1L), readCounter());
    }

    @Test
    void servesNothingFromShardThatMarkersCreatedAgain() {
        incrementCounter();
        List<DiskImage> volumes = test.copyDisks();

        formatShardNodes();
        assertTrue(getStatus().conflictingNodeIds().containsAll(otherNodeIds), getStatus()::toString);
        assertEquals(List.of(), readCounter());

        restoreShardNodes(volumes);
        assertEquals(WitnessStatus.NONE, getStatus());
        assertEquals(List.of(1L), readCounter());
    }

    @Test
    void stopsShardThatMarkersCreatedAgainWhenWitnessStarts() {
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        crashNodes(otherNodeIds);
        formatShardNodes();

        startNodes(otherNodeIds.subList(0, 1));

        assertEquals(otherNodeIds.subList(0, 1), getStatus().conflictingNodeIds());
        assertEquals(List.of(), readCounter());
    }

    @Test
    void repeatsNoIdAfterRecoveryIfClocksOfLostTermWereAhead() {
        long lostId = recoverWithoutPositionReports();
        DirectCall earlyCall = sendIdCall();
        test.cluster.runFor(100);
        assertFalse(earlyCall.hasResult(), "a call was executed before the witnesses' replies");
        test.cluster.getNetwork().setFrameFilter((_, _, _) -> true);
        test.cluster.runFor(SETTLING_MS);

        assertTrue(sendIdCall().awaitCounts().getLast() > lostId);
    }

    @Test
    void allocatesNoLowerIdIfFirstLeaderOfRecoveryFails() {
        long lostId = recoverWithoutPositionReports();

        getLeader().getNode().crashProcess(false);
        test.waitUntil(() -> getLeader() != null);
        DirectCall earlyCall = sendIdCall();
        test.cluster.runFor(100);
        test.cluster.getNetwork().setFrameFilter((_, _, _) -> true);
        test.cluster.runFor(SETTLING_MS);

        long id =
                (earlyCall.hasResult() ? earlyCall : sendIdCall()).awaitCounts().getLast();
        assertTrue(id > lostId, "id=" + id + " does not exceed lostId=" + lostId);
    }

    @Test
    void repeatsNoIdThatWasAllocatedAfterTheLastReport() {
        long lostId = recoverWithoutPositionReports(UNREPORTED_CALL_COUNT);
        test.cluster.getNetwork().setFrameFilter((_, _, _) -> true);
        test.cluster.runFor(SETTLING_MS);

        long id = sendIdCall().awaitCounts().getLast();
        assertTrue(id > lostId, "id=" + id + " does not exceed lostId=" + lostId);
    }

    @Test
    void servesNothingIfFirstLeaderOfShardThatMarkersCreatedAgainFails() {
        incrementCounter();
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> !isPositionReport(frame));
        crashNodes(shardNodeIds);
        shardNodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).formatAsInitialVoter());
        shardNodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).startProcess());
        test.waitUntil(() -> getLeader() != null);
        test.cluster.runFor(500);

        getLeader().getNode().crashProcess(false);
        test.waitUntil(() -> getLeader() != null);

        assertEquals(List.of(), readCounter());
    }

    @Test
    void servesNoOldStateWhileAllWitnessesOfLossAreDown() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        crashNodes(otherNodeIds);

        restoreShardNodes(copies);
        test.cluster.runFor(LONG_OUTAGE_MS);

        assertEquals(List.of(), readCounter(), "the counter, whose acknowledged value is 1");
    }

    @Test
    void refusesBackupAfterLoss() {
        loseIncrement();
        List<BackupMessage> replies = new ArrayList<>();

        getLeader().deliverInput(replica -> replica.receiveBackupRequest(new BackupMessage.GetBarrier(), replies::add));
        test.waitUntil(() -> !replies.isEmpty());

        assertInstanceOf(BackupMessage.Refusal.class, replies.getFirst());
    }

    @Test
    void keepsConflictAfterFailoverWithoutWitnesses() {
        loseIncrement();
        crashNodes(otherNodeIds);

        getLeader().getNode().crashProcess(false);
        test.cluster.runFor(LONG_OUTAGE_MS + SETTLING_MS);

        assertEquals(List.of(), readCounter());
    }

    @Test
    void resumesFromLaterCopiesWithoutRecovery() {
        List<DiskImage> earlyCopies = test.copyDisks();
        incrementCounter();
        List<DiskImage> lateCopies = test.copyDisks();
        restoreShardNodes(earlyCopies);
        assertTrue(getStatus().suspended());

        restoreShardNodes(lateCopies);

        assertEquals(WitnessStatus.NONE, getStatus());
        assertEquals(List.of(1L), readCounter());
    }

    @Test
    void resumesFromLaterCopiesAlthoughAWitnessHadMissedTheLostCommit() {
        List<DiskImage> earlyCopies = test.copyDisks();
        crashNodes(otherNodeIds.subList(0, 1));
        incrementCounter();
        List<DiskImage> lateCopies = test.copyDisks();
        restoreShardNodes(earlyCopies);
        startNodes(otherNodeIds.subList(0, 1));
        assertTrue(getStatus().suspended());

        restoreShardNodes(lateCopies);

        assertEquals(WitnessStatus.NONE, getStatus());
        assertEquals(List.of(1L), readCounter());
    }

    @Test
    void detectsSecondLossAfterRecovery() {
        loseIncrement();
        test.recoverUntilSettled();

        loseIncrement();

        assertEquals(List.of(), readCounter());
    }

    @Test
    void stopsServingWhenWitnessWithLostPositionReturns() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        crashNodes(otherNodeIds);
        restoreShardNodes(copies);
        declareDestroyed(otherNodeIds);
        assertEquals(WitnessStatus.NONE, getStatus());

        startNodes(otherNodeIds.subList(0, 1));

        assertEquals(otherNodeIds.subList(0, 1), getStatus().conflictingNodeIds());
        assertEquals(List.of(), readCounter());
    }

    @Test
    void stopsServingWhenWitnessReturnsAfterWritesAndFailover() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        crashNodes(otherNodeIds);
        restoreShardNodes(copies);
        declareDestroyed(otherNodeIds);
        sendIdCall().awaitResult();
        getLeader().getNode().crashProcess(false);
        test.cluster.runFor(SETTLING_MS);
        sendIdCall().awaitResult();

        startNodes(otherNodeIds.subList(0, 1));

        assertEquals(otherNodeIds.subList(0, 1), getStatus().conflictingNodeIds());
        assertEquals(List.of(), readCounter());
    }

    @Test
    void reportsSecondHistoryOfCopiesAndKeepsServing() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        HistoryPosition forkedPosition = new HistoryPosition(7, 7, Long.MAX_VALUE / 2);
        int witnessNodeId = otherNodeIds.getFirst();
        byte[] report = new ControlMessage.PositionReport(
                        new WitnessReport(SHARD_ID, forkedPosition, HistoryPosition.NONE, true, false, false, 0, 0))
                .encodeFrame();
        test.restoreNode(witnessNodeId, DiskImage.EMPTY);
        test.cluster
                .getNodes()
                .get(witnessNodeId)
                .getAgent()
                .deliverInput(agent -> agent.receiveFrame(witnessNodeId, report));
        test.cluster.runFor(100);

        incrementCounter();
        test.cluster.runFor(SETTLING_MS);

        assertEquals(new WitnessStatus(CHECKED, List.of(), List.of(), List.of(witnessNodeId)), getStatus());
        assertEquals(List.of(2L), readCounter());
        test.restoreNode(witnessNodeId, copies.get(witnessNodeId));
        test.cluster.runFor(SETTLING_MS);
        assertEquals(WitnessStatus.NONE, getStatus());
    }

    @Test
    void servesNoRangeThatDirectoryAssignsToAnotherShard() {
        // As if an earlier release had made the move, no witness has a record.
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> !isPositionReport(frame));
        List<DiskImage> copies = test.copyDisks();
        assertEquals("", test.runCommand(new Command.Isolate(RestorableCluster.getPartition(PARTITION_ID))));
        test.waitUntil(() -> test.getState()
                .getOwner(CounterApplication.PARTITION.hashPartition(PARTITION_ID))
                .dedicated());
        incrementCounter();
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> Frames.getType(frame) != FrameType.LOANS);

        restoreShardNodes(copies);

        test.cluster.runFor(LONG_OUTAGE_MS);
        assertEquals(new WitnessStatus(AWAITING_WITNESSES, List.of(), List.of(1), List.of()), getStatus());
        assertEquals(List.of(), readCounter());
    }

    @Test
    void waitsOneRoundTripAfterPowerLoss() {
        incrementCounter();

        restartAllNodesBut(List.of());

        long waitMs = measureWaitMs();
        assertTrue(waitMs <= 100, "waitMs=" + waitMs);
        assertEquals(List.of(1L), readCounter());
    }

    @ParameterizedTest(name = "deadNodeCount={0}, declared={1}")
    @CsvSource({"1, false", "1, true", "2, false", "4, false", "4, true"})
    void waitsAfterPowerLossUntilWitnessesReturnOrAreDeclaredDestroyed(int deadNodeCount, boolean declared) {
        incrementCounter();
        List<Integer> deadNodeIds = otherNodeIds.subList(0, deadNodeCount);
        restartAllNodesBut(deadNodeIds);
        assertWaitsFor(deadNodeIds);

        if (declared) {
            declareDestroyed(deadNodeIds);
        } else {
            startNodes(deadNodeIds);
        }

        assertEquals(WitnessStatus.NONE, getStatus());
        assertEquals(List.of(1L), readCounter());
    }

    /** A limit of the guarantees. */
    @Test
    void servesOldStateUntilOtherWitnessReturnsIfContinuousOneWasCutOff() {
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        List<DiskImage> copies = test.copyDisks();
        List<SimulatedNode> nodes = test.cluster.getNodes();
        int cutOffEndpoint = nodes.get(otherNodeIds.getFirst()).getEndpoint();
        shardNodeIds.forEach(
                nodeId -> test.cluster.getNetwork().blockLink(nodes.get(nodeId).getEndpoint(), cutOffEndpoint));
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        crashNodes(otherNodeIds.subList(1, otherNodeIds.size()));
        test.cluster.getNetwork().unblockAllLinks();

        restoreShardNodes(copies);
        assertEquals(List.of(1L), readCounter());

        startNodes(otherNodeIds.subList(1, 2));
        assertEquals(otherNodeIds.subList(1, 2), getStatus().conflictingNodeIds());
        assertEquals(List.of(), readCounter());
    }

    /** A single restart could coincide with the periodic report. */
    @Test
    void resumesIdleShardThroughWitnessThatRestartedOneSecondEarlier() {
        incrementCounter();
        crashNodes(otherNodeIds.subList(1, otherNodeIds.size()));
        SimulatedNode witness = test.cluster.getNodes().get(otherNodeIds.getFirst());
        for (int round = 0; round < 2; round++) {
            witness.crashProcess(false);
            witness.startProcess();
            test.cluster.runFor(1000);

            crashNodes(shardNodeIds);
            startNodes(shardNodeIds);

            assertEquals(WitnessStatus.NONE, getStatus());
        }
    }

    @Test
    void keepsPartialDeclarationAcrossFailover() {
        incrementCounter();
        restartAllNodesBut(otherNodeIds);
        assertWaitsFor(otherNodeIds);

        declareDestroyed(otherNodeIds.subList(0, 3));
        getLeader().getNode().crashProcess(false);

        int crashedNodeId = shardNodeIds.stream()
                .filter(nodeId -> !test.cluster.getNodes().get(nodeId).isRunning())
                .findAny()
                .orElseThrow();
        List<Integer> awaitedNodeIds =
                Stream.of(crashedNodeId, otherNodeIds.getLast()).sorted().toList();
        assertWaitsFor(awaitedNodeIds);
        startNodes(awaitedNodeIds);
        assertEquals(List.of(1L), readCounter());
    }

    /** The copies contain the declaration. */
    @Test
    void waitsAgainForDeclaredWitnessThatHadReturned() {
        restartAllNodesBut(otherNodeIds);
        assertWaitsFor(otherNodeIds);
        List<Integer> declaredNodeIds = otherNodeIds.subList(0, 1);
        declareDestroyed(declaredNodeIds);
        List<DiskImage> copies = test.copyDisks();
        startNodes(otherNodeIds);
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);

        crashNodes(declaredNodeIds);
        otherNodeIds.stream().skip(1).forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        restoreShardNodes(copies);

        assertWaitsFor(declaredNodeIds);
    }

    @Test
    void resumesWithoutDestroyedReplicaAndWithoutDirectory() {
        incrementCounter();
        List<Integer> destroyedNodeIds = Stream.concat(shardNodeIds.stream().limit(1), otherNodeIds.stream())
                .toList();
        restartAllNodesBut(destroyedNodeIds);
        test.cluster.runFor(SETTLING_MS);

        declareDestroyed(destroyedNodeIds);

        assertNull(test.cluster.getShard(DirectoryShard.SHARD_ID).findLeader());
        assertEquals(List.of(1L), readCounter());
        assertEquals(0, Terms.getRecoveryEpoch(test.cluster.getShard(SHARD_ID).getTerm()));
    }

    @Test
    void detectsLossAfterDeclarationIfSurvivingReplicasAreCopies() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        crashNodes(shardNodeIds);
        shardNodeIds.stream().skip(1).forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        test.cluster.runFor(SETTLING_MS);

        declareDestroyed(shardNodeIds.subList(0, 1));

        assertTrue(getStatus().conflictingNodeIds().containsAll(otherNodeIds), getStatus()::toString);
        assertEquals(List.of(), readCounter());
    }

    @Test
    void waitsForNoRemovedNodeAfterPowerLoss() {
        incrementCounter();
        int removedNodeId = otherNodeIds.getFirst();
        assertEquals("", test.runCommand(new Command.RemoveNode(removedNodeId)));
        test.waitUntil(() -> test.getState().getNodes().get(removedNodeId).isRemoved());
        test.cluster.runFor(SETTLING_MS);

        restartAllNodesBut(List.of(removedNodeId));

        long waitMs = measureWaitMs();
        assertTrue(waitMs <= 100, "waitMs=" + waitMs);
    }

    /** The sender stands for a node that only an older directory lists as a witness. */
    @Test
    void ignoresContinuityOfNodeThatIsNoWitness() {
        incrementCounter();
        List<WitnessReport> reports = new ArrayList<>();
        test.cluster
                .getNetwork()
                .setFrameFilter((_, _, frame) -> !isPositionReport(frame)
                        || reports.add(((ControlMessage.PositionReport) ControlMessage.decodeFrame(frame)).report()));
        restartAllNodesBut(otherNodeIds);
        test.cluster.runFor(SETTLING_MS);

        WitnessReply reply = new WitnessReply(
                SHARD_ID, reports.getLast().position(), reports.getLast().position(), true, 0, 0);
        getLeader()
                .deliverInput(replica ->
                        replica.receiveWitnessReply(test.cluster.getNodes().size(), reply));

        assertWaitsFor(otherNodeIds);
    }

    @Test
    void waitsNoSecondTimeAfterFailover() {
        incrementCounter();
        crashNodes(otherNodeIds);
        crashNodes(shardNodeIds);
        startNodes(shardNodeIds);
        declareDestroyed(otherNodeIds);

        getLeader().getNode().crashProcess(false);

        assertEquals(0, measureWaitMs());
        assertEquals(WitnessStatus.NONE, getStatus());
    }

    @Test
    void closesCheckWithoutDeadNodesIfOneWitnessKeptRunning() {
        incrementCounter();
        crashNodes(otherNodeIds.subList(1, otherNodeIds.size()));
        crashNodes(shardNodeIds);

        startNodes(shardNodeIds);

        assertEquals(WitnessStatus.NONE, getStatus());
    }

    @Test
    void closesCheckAfterRecovery() {
        incrementCounter();
        crashNodes(otherNodeIds);
        crashNodes(shardNodeIds);
        startNodes(shardNodeIds);
        assertTrue(getStatus().suspended());

        getLeader().deliverInput(ShardReplica::acceptDataLoss);
        test.cluster.runFor(SETTLING_MS);

        assertEquals(WitnessStatus.NONE, getStatus());
    }

    @Test
    void reportsNoLossAfterCopiesOfAllNodesAreRestored() {
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        test.cluster.runFor(SETTLING_MS);

        Stream.concat(shardNodeIds.stream(), otherNodeIds.stream())
                .forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        test.cluster.runFor(SETTLING_MS);

        assertFalse(getStatus().suspended());
        assertEquals(List.of(1L), readCounter());
    }

    static boolean isPositionReport(byte[] frame) {
        return Frames.getType(frame) == FrameType.CONTROL
                && ControlMessage.decodeFrame(frame) instanceof ControlMessage.PositionReport;
    }

    private long recoverWithoutPositionReports() {
        return recoverWithoutPositionReports(0);
    }

    /**
     * Loses a term whose clocks were ahead, and returns its last ID. No witness knows the term's last unreportedCallCount
     * calls, or has answered the new leader yet.
     */
    private long recoverWithoutPositionReports(int unreportedCallCount) {
        List<DiskImage> copies = test.copyDisks();
        shardNodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).setWallOffsetMs(3_600_000));
        crashNodes(shardNodeIds);
        startNodes(shardNodeIds);
        long lostId = sendIdCall().awaitCounts().getLast();
        test.cluster.runFor(SETTLING_MS);
        test.cluster.getNetwork().setFrameFilter((_, _, frame) -> !isPositionReport(frame));
        for (int callCount = 0; callCount < unreportedCallCount; callCount++) {
            lostId = sendIdCall().awaitCounts().getLast();
        }
        shardNodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).setWallOffsetMs(0));
        shardNodeIds.forEach(nodeId -> test.restoreNode(
                nodeId, nodeId.equals(shardNodeIds.getFirst()) ? copies.get(nodeId) : DiskImage.EMPTY));
        test.cluster.runFor(SETTLING_MS);

        test.cluster.getShard(SHARD_ID).forceRecovery();
        test.waitUntil(() -> getLeader() != null);
        test.cluster.runFor(500);
        return lostId;
    }

    private void restartAllNodesBut(List<Integer> deadNodeIds) {
        test.cluster.getNodes().forEach(node -> node.crashProcess(true));
        test.cluster.getNodes().stream()
                .filter(node -> !deadNodeIds.contains(node.getNodeId()))
                .forEach(SimulatedNode::startProcess);
    }

    /** Runs the rounds for the voters and for the witnesses. */
    private void declareDestroyed(List<Integer> nodeIds) {
        for (int round = 0; round < 2; round++) {
            test.cluster.getShard(SHARD_ID).declareDestroyedNodes(nodeIds);
            test.cluster.runFor(SETTLING_MS);
        }
    }

    private void assertWaitsFor(List<Integer> nodeIds) {
        test.cluster.runFor(LONG_OUTAGE_MS);
        assertEquals(new WitnessStatus(AWAITING_WITNESSES, nodeIds, List.of(), List.of()), getStatus());
        assertEquals(List.of(), readCounter());
    }

    private void loseIncrement() {
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        restoreShardNodes(copies);
    }

    /** Returns the time from the next election until the shard serves. */
    private long measureWaitMs() {
        test.waitUntil(() -> getLeader() != null);
        long startNs = test.cluster.getEvents().getMonotonicNs();
        test.waitUntil(() -> getLeader() != null && !getStatus().suspended());
        return (test.cluster.getEvents().getMonotonicNs() - startNs) / EventQueue.MS;
    }

    private void incrementCounter() {
        test.incrementCounter(PARTITION_ID, PARTITION_ID);
    }

    /** Bypasses the clients. Returns no count if the shard gives no result. */
    private List<Long> readCounter() {
        var command = new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), "");
        DirectCall call = new DirectCall(
                        test.cluster,
                        READ,
                        command,
                        test.cluster.getRequests().createRequestId(CounterApplication.INCREMENT))
                .sendTo(getLeader());
        test.cluster.runFor(100);
        return call.hasResult() ? call.awaitCounts() : List.of();
    }

    private void restoreShardNodes(List<DiskImage> copies) {
        shardNodeIds.forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        test.cluster.runFor(SETTLING_MS);
    }

    /** The result ends with the transaction ID. */
    private DirectCall sendIdCall() {
        var command = new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), "");
        return new DirectCall(
                        test.cluster,
                        CounterApplication.INCREMENT_WITH_TIME,
                        command,
                        test.cluster.getRequests().createRequestId(CounterApplication.INCREMENT))
                .sendTo(getLeader());
    }

    private void formatShardNodes() {
        crashNodes(shardNodeIds);
        shardNodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).formatAsInitialVoter());
        startNodes(shardNodeIds);
    }

    private void crashNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).crashProcess(true));
    }

    private void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> test.cluster.getNodes().get(nodeId).startProcess());
        test.cluster.runFor(SETTLING_MS);
    }

    /** Returns null until a leader has committed an entry of its term. */
    private ReplicaHost getLeader() {
        ReplicaHost leader = test.cluster.getShard(SHARD_ID).findLeader();
        return leader != null && leader.findStatus().serving() ? leader : null;
    }

    private WitnessStatus getStatus() {
        return getLeader().findStatus().history().witnesses();
    }
}
