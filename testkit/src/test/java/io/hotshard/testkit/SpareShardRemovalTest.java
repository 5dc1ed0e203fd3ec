package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reserved nodes of an ended isolation keep a shard without ranges. */
final class SpareShardRemovalTest extends SpareShardFixture {
    private static final int RECOVERY_DURATION_MS = 15_000;
    private static final CounterApplication.Command INCREMENT_ISOLATED_COUNTER =
            new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), "");

    @ParameterizedTest(name = "stoppedNodeCount={0}")
    @ValueSource(ints = {2, 3})
    void removesStoppedNodesOfSpareShard(int stoppedNodeCount) {
        int shardId = isolateOnReservedNodes();
        endIsolation(shardId);

        removeStoppedNodes(RESERVED_NODE_IDS.subList(0, stoppedNodeCount));

        assertEquals(RESERVED_NODE_IDS.subList(0, stoppedNodeCount), listRemovedNodeIds());
        test.waitUntilSettled();
        assertNotEquals(shardId, isolatePartition());
    }

    @Test
    void reportsNoConflictIfPartitionReturnedToAnotherShard() {
        int formerShardId = test.getState().getOwner(HASH).shardId();
        int shardId = isolateOnReservedNodes();
        // The partition has left before the controller could order its return.
        startMove(shardId, (formerShardId + 1) % 3);
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        requireState(test.getState().getOwner(HASH).shardId() != formerShardId, "the partition is on its former shard");
        test.waitUntilSettled();

        removeStoppedNodes(RESERVED_NODE_IDS);

        assertEquals(RESERVED_NODE_IDS, listRemovedNodeIds());
        assertEquals(List.of(), getLeaderStatus(formerShardId).ranges().conflictingShardIds());
    }

    @Test
    void recoversRangeWhoseArrivalFromAbandonedShardWasLost() {
        int ownerShardId = (test.getState().getOwner(HASH).shardId() + 1) % 3;
        int shardId = isolateOnReservedNodes();
        List<ReplicaHost> hosts = test.cluster.getShard(ownerShardId).getHosts();
        Map<ReplicaHost, ReplicaImage> imagesByHost =
                hosts.stream().collect(Collectors.toMap(host -> host, ReplicaHost::copyFiles));
        startMove(shardId, ownerShardId);
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        test.waitUntilSettled();
        removeStoppedNodes(RESERVED_NODE_IDS);
        requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");
        requireState(test.getState().getOwner(HASH).shardId() == ownerShardId, "the partition is on another shard");

        hosts.forEach(ReplicaHost::closeReplica);
        hosts.forEach(host -> host.restoreFiles(imagesByHost.get(host)));
        hosts.forEach(ReplicaHost::openReplica);
        test.events.runFor(RECOVERY_DURATION_MS);
        test.cluster.getShard(ownerShardId).findLeader().deliverInput(ShardReplica::acceptDataLoss);
        test.events.runFor(RECOVERY_DURATION_MS);

        RangeStatus ranges = getLeaderStatus(ownerShardId).ranges();
        assertFalse(ranges.recovering());
        assertEquals(test.getState().getShard(ownerShardId).ranges(), ranges.owned());
        assertEquals(ownerShardId, test.getState().getOwner(HASH).shardId());
        assertEquals(
                List.of(HASH),
                ranges.lostArrivals().stream().map(ShardRange::firstHash).toList());
    }

    @Test
    void keepsSpareShardThatHasReceivedAHandoff() {
        int shardId = isolateOnReservedNodes();
        endIsolation(shardId);
        HeldFrames activations = createNetwork().holdMessages(Activate.class);
        startMove(test.getState().getOwner(HASH).shardId(), shardId);
        activations.waitForFrames(1);

        removeStoppedNodes(RESERVED_NODE_IDS);

        requireState(test.getState().getShard(shardId).isSpare(), "the directory knows of the handoff");
        assertEquals(List.of(), listRemovedNodeIds());
    }

    @Test
    void keepsSpareShardThatHoldsABorrowedRow() {
        int shardId = isolateOnReservedNodes();
        HeldFrames returns = createNetwork().holdMessages(Return.class);
        long ownerId = findPartitionId(1);
        test.cluster
                .getRequests()
                .executeRequest(
                        INCREMENT,
                        new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(ownerId, 0)), ""));
        returns.waitForFrames(1);
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);

        removeStoppedNodes(RESERVED_NODE_IDS);

        assertEquals(List.of(), listRemovedNodeIds());
    }

    /** The request of the dedicated shard waits at the owner until another borrower returns the row. */
    @Test
    void endsLoanThatFollowsTheAbandonmentOfItsBorrower() {
        int shardId = isolateOnReservedNodes();
        List<CounterId> counterIds = List.of(new CounterId(findPartitionId(1), 0));
        CounterApplication.Command otherCommand = new CounterApplication.Command(findPartitionId(2), counterIds, "");
        ScriptedNetwork network = createNetwork();
        HeldFrames returns = network.holdMessages(Return.class);
        test.cluster.getRequests().executeRequest(INCREMENT, otherCommand);
        returns.waitForFrames(1);
        sendIncrement(shardId, new CounterApplication.Command(PARTITION_ID, counterIds, ""));
        test.events.runFor(500);
        requireState(
                network.findSentFrames(Acquire.class).stream().anyMatch(frame -> frame.senderShardId() == shardId),
                "the dedicated shard has requested no row");
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        removeStoppedNodes(RESERVED_NODE_IDS);
        requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");

        returns.releaseFrames();
        test.events.runFor(RECOVERY_DURATION_MS);

        int ownerShardId = test.getState()
                .getOwner(CounterApplication.PARTITION.hashPartition(findPartitionId(1)))
                .shardId();
        assertEquals(List.of(), getLeaderStatus(ownerShardId).engine().borrowerShardIds());
        assertEquals(
                2,
                sendIncrement(ownerShardId, new CounterApplication.Command(findPartitionId(1), counterIds, ""))
                        .awaitCount());
    }

    @Test
    void keepsSpareShardUntilItsLastReturnHasCommitted() {
        int shardId = isolateOnReservedNodes();
        long partitionId = findPartitionId(1);
        int ownerShardId = test.getState()
                .getOwner(CounterApplication.PARTITION.hashPartition(partitionId))
                .shardId();
        ScriptedNetwork network = createNetwork();
        HeldFrames returns = network.holdMessages(Return.class);
        sendIncrement(shardId, new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(partitionId, 0)), ""))
                .awaitCount();
        returns.waitForFrames(1);
        HeldFrames replication = network.holdReplication(ownerShardId);

        returns.releaseFrames();
        test.events.runFor(20);

        requireState(getLeaderStatus(ownerShardId).engine().lentRowCount() == 0, "the return was not applied");
        assertEquals(List.of(shardId), getLeaderStatus(ownerShardId).engine().borrowerShardIds());
        replication.releaseFrames();
        test.events.runFor(RECOVERY_DURATION_MS);
        assertEquals(List.of(), getLeaderStatus(ownerShardId).engine().borrowerShardIds());
    }

    @Test
    void keepsSourceUntilTheActivationHasCommitted() {
        int destinationShardId = test.getState().getOwner(HASH).shardId();
        int shardId = isolateOnReservedNodes();
        sendIncrement(shardId, INCREMENT_ISOLATED_COUNTER).awaitCount();
        HeldFrames activations = createNetwork().holdMessages(Activate.class);
        runCommand(new Command.EndIsolation(PARTITION));
        activations.waitForFrames(1);
        List<ReplicaHost> hosts = test.cluster.getShard(destinationShardId).getHosts();
        hosts.forEach(host -> host.setFsyncHung(true));
        activations.releaseFrames();
        test.events.runFor(3_000);
        requireState(
                getLeaderStatus(destinationShardId).ranges().owned().stream()
                        .anyMatch(range -> range.containsHash(HASH)),
                "the activation was not applied");

        assertEquals(shardId, test.getState().getOwner(HASH).shardId());
        List.of(4, 5).forEach(nodeId -> test.getNode(nodeId).crashProcess(false));
        runCommand(new Command.RemoveNode(5));
        test.events.runFor(TIMEOUT_MS);
        assertEquals(List.of(), listRemovedNodeIds());

        hosts.forEach(host -> host.getNode().crashProcess(true));
        hosts.forEach(host -> host.setFsyncHung(false));
        hosts.forEach(host -> host.getNode().startProcess());
        List.of(4, 5).forEach(nodeId -> test.getNode(nodeId).startProcess());
        test.waitForState(state -> state.getOwner(HASH).shardId() == destinationShardId, TIMEOUT_MS);
        assertEquals(
                2, sendIncrement(destinationShardId, INCREMENT_ISOLATED_COUNTER).awaitCount());
    }

    @Test
    void keepsSpareShardWhileAnOwnerCommitsNothing() {
        int shardId = isolateOnReservedNodes();
        endIsolation(shardId);
        long partitionId = findPartitionId(0);
        int ownerShardId = test.getState().getOwner(HASH).shardId();
        test.cluster.getShard(ownerShardId).getHosts().forEach(host -> host.setFsyncHung(true));
        sendIncrement(
                ownerShardId, new CounterApplication.Command(partitionId, List.of(new CounterId(partitionId, 0)), ""));

        removeStoppedNodes(RESERVED_NODE_IDS);

        requireState(getLeaderStatus(ownerShardId).progress().commitStalled(), "the owner commits");
        assertEquals(List.of(), listRemovedNodeIds());
    }

    @ParameterizedTest(name = "isCheckpointDamaged={0}")
    @ValueSource(booleans = {false, true})
    void keepsReplicaWhoseRangeArrivedAfterTheCopiesOfAllOtherNodes(boolean isCheckpointDamaged) throws IOException {
        int shardId = isolateOnReservedNodes();
        endIsolation(shardId);
        Map<Integer, DiskImage> imagesByNodeId = copyGeneralNodes();
        requireState(isolatePartition() == shardId, "the spare shard was not reused");
        sendIncrement(shardId, INCREMENT_ISOLATED_COUNTER).awaitCount();
        ReplicaHost keepingHost = test.getNode(4).getHost(shardId);
        if (isCheckpointDamaged) {
            compactLog(keepingHost);
        }
        test.waitUntilSettled();
        test.cluster.getNodes().forEach(node -> node.crashProcess(false));
        if (isCheckpointDamaged) {
            keepingHost.flipBits("checkpoint", 16);
        }
        abandonShardAfterRestore(shardId, imagesByNodeId);

        test.getNode(4).startProcess();
        test.events.runFor(RECOVERY_DURATION_MS);

        assertNotEquals(0, test.getNode(4).getHost(shardId).getFiles().getUsedBytes());
        assertNotNull(keepingHost.findReplica());
        assertEquals(isCheckpointDamaged, keepingHost.findReplica().lacksCheckpoint());
    }

    @Test
    void keepsReplicaWhoseLastUseIsMissingFromItsNodesCache() {
        int shardId = isolateOnReservedNodes();
        test.waitUntilSettled();
        SimulatedNode keepingNode = test.getNode(4);
        Map<String, byte[]> outdatedAgentFiles = keepingNode.copyDisk().agentFiles();
        endIsolation(shardId);
        Map<Integer, DiskImage> imagesByNodeId = copyGeneralNodes();
        requireState(isolatePartition() == shardId, "the spare shard was not reused");
        sendIncrement(shardId, INCREMENT_ISOLATED_COUNTER).awaitCount();
        test.waitUntilSettled();
        test.cluster.getNodes().forEach(node -> node.crashProcess(false));
        keepingNode.restoreDisk(new DiskImage(keepingNode.copyDisk().replicasByShardId(), outdatedAgentFiles));
        abandonShardAfterRestore(shardId, imagesByNodeId);

        keepingNode.startProcess();
        test.events.runFor(RECOVERY_DURATION_MS);

        assertNotEquals(0, keepingNode.getHost(shardId).getFiles().getUsedBytes());
    }

    /** The restored directory has every node's cache, so it takes its abandonment for proven. */
    @Test
    void keepsReplicaWithALaterUseThanThatOfAProvenAbandonment() {
        int shardId = isolateOnReservedNodes();
        endIsolation(shardId);
        SimulatedNode keepingNode = test.getNode(4);
        Map<String, byte[]> outdatedAgentFiles = keepingNode.copyDisk().agentFiles();
        Map<Integer, DiskImage> imagesByNodeId = copyGeneralNodes();
        requireState(isolatePartition() == shardId, "the spare shard was not reused");
        sendIncrement(shardId, INCREMENT_ISOLATED_COUNTER).awaitCount();
        test.waitUntilSettled();
        test.cluster.getNodes().forEach(node -> node.crashProcess(false));
        keepingNode.restoreDisk(new DiskImage(keepingNode.copyDisk().replicasByShardId(), outdatedAgentFiles));
        imagesByNodeId.forEach((nodeId, image) -> test.getNode(nodeId).restoreDisk(image));
        List.of(3, 5).forEach(nodeId -> test.getNode(nodeId).restoreDisk(DiskImage.EMPTY));
        test.cluster.getNodes().forEach(SimulatedNode::startProcess);
        test.events.runFor(RECOVERY_DURATION_MS);

        removeStoppedNodes(List.of(3, 5));

        requireState(test.getState().getShard(shardId).replicas().isAbandonedAsUnused(), "the abandonment is unproven");
        assertNotEquals(0, keepingNode.getHost(shardId).getFiles().getUsedBytes());
    }

    private Map<Integer, DiskImage> copyGeneralNodes() {
        Map<Integer, DiskImage> imagesByNodeId = new TreeMap<>();
        List.of(0, 1, 2)
                .forEach(nodeId ->
                        imagesByNodeId.put(nodeId, test.getNode(nodeId).copyDisk()));
        return imagesByNodeId;
    }

    /** Starts the general nodes from imagesByNodeId, and removes nodes 3 and 5. */
    private void abandonShardAfterRestore(int shardId, Map<Integer, DiskImage> imagesByNodeId) {
        imagesByNodeId.forEach((nodeId, image) -> test.getNode(nodeId).restoreDisk(image));
        imagesByNodeId.keySet().forEach(nodeId -> test.getNode(nodeId).startProcess());
        test.events.runFor(RECOVERY_DURATION_MS);
        // The stopped nodes are the only witnesses of the later commits.
        imagesByNodeId.keySet().stream()
                .flatMap(nodeId -> test.getNode(nodeId).getHosts().stream())
                .forEach(host -> host.deliverInput(replica -> replica.waiveWitnesses(RESERVED_NODE_IDS)));
        removeStoppedNodes(List.of(3, 5));
        requireState(test.getState().getShard(shardId).getDataNodeIds().isEmpty(), "the spare shard was not abandoned");
    }

    private void compactLog(ReplicaHost host) throws IOException {
        CounterApplication.Command command = new CounterApplication.Command(
                PARTITION_ID, INCREMENT_ISOLATED_COUNTER.counterIds(), "x".repeat(10_000));
        for (int callCount = 0; callCount < 500; callCount++) {
            sendIncrement(host.getShardId(), command).awaitCount();
        }
        requireState(host.getFiles().listFiles().contains("checkpoint"), "the replica has no checkpoint");
    }

    @ParameterizedTest(name = "canOpen={0}")
    @ValueSource(booleans = {true, false})
    void deletesReplicaThatMissedTheDepartureOfItsRange(boolean canOpen) {
        int shardId = isolateOnReservedNodes();
        test.waitUntilSettled();
        int leaderNodeId = getLeaderStatus(shardId).nodeId();
        List<Integer> followerNodeIds = RESERVED_NODE_IDS.stream()
                .filter(nodeId -> nodeId != leaderNodeId)
                .toList();
        SimulatedNode outdatedNode = test.getNode(followerNodeIds.getFirst());
        outdatedNode.crashProcess(false);
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        removeStoppedNodes(List.of(followerNodeIds.getLast()));
        requireState(test.getState().getShard(shardId).getDataNodeIds().isEmpty(), "the spare shard was not abandoned");
        ReplicaHost host = outdatedNode.getHost(shardId);
        if (!canOpen) {
            host.preventOpening();
        }

        outdatedNode.startProcess();
        test.events.runFor(RECOVERY_DURATION_MS);

        assertEquals(0, host.getFiles().getUsedBytes());
    }

    @Test
    void deletesOutdatedReplicaAfterRestartOfAllDirectoryVoters() {
        int shardId = isolateOnReservedNodes();
        test.waitUntilSettled();
        test.getNode(5).crashProcess(false);
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        List.of(0, 1, 2, 4).forEach(nodeId -> test.getNode(nodeId).crashProcess(false));
        List.of(0, 1, 2).forEach(nodeId -> test.getNode(nodeId).startProcess());
        test.events.runFor(RECOVERY_DURATION_MS);
        removeStoppedNodes(List.of(4));
        requireState(test.getState().getShard(shardId).getDataNodeIds().isEmpty(), "the spare shard was not abandoned");
        requireState(!test.getState().getShard(shardId).replicas().isAbandonedAsUnused(), "the abandonment is proven");
        ReplicaHost host = test.getNode(5).getHost(shardId);

        test.getNode(5).startProcess();
        test.events.runFor(RECOVERY_DURATION_MS);

        assertEquals(0, host.getFiles().getUsedBytes());
    }

    private DirectCall sendIncrement(int shardId, CounterApplication.Command command) {
        return new DirectCall(
                        test.cluster,
                        INCREMENT,
                        command,
                        test.cluster.getRequests().createRequestId(INCREMENT))
                .sendTo(test.cluster.getShard(shardId).findLeader());
    }

    /** Returns a partition of the general shard that follows the former owner of the isolated partition by shardOffset. */
    private long findPartitionId(int shardOffset) {
        int shardId = (test.getState().getOwner(HASH + 1).shardId() + shardOffset) % 3;
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> test.getState()
                                .getOwner(CounterApplication.PARTITION.hashPartition(id))
                                .shardId()
                        == shardId)
                .findFirst()
                .orElseThrow();
    }

    private void startMove(int sourceShardId, int destinationShardId) {
        test.cluster
                .getShard(sourceShardId)
                .findLeader()
                .deliverInput(replica -> replica.startMove(new ShardRange(HASH, HASH, destinationShardId)));
    }

    private ShardStatus getLeaderStatus(int shardId) {
        return test.cluster.getShard(shardId).findLeader().findStatus();
    }

    private ScriptedNetwork createNetwork() {
        ScriptedNetwork network = new ScriptedNetwork(test.cluster);
        test.cluster.getNetwork().setFrameFilter(network);
        return network;
    }
}
