package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reserved nodes of an ended isolation keep a shard without ranges. */
final class SpareShardRemovalTest {
    private static final long PARTITION_ID = 1;
    private static final String PARTITION = RestorableCluster.getPartition(PARTITION_ID);
    private static final long HASH = Isolation.hashPartition(PARTITION);
    private static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);
    private static final int RECOVERY_DURATION_MS = 15_000;
    private static final int STANDBY_DETECTION_MS = 6_000;

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(new CounterApplication(), 3, RESERVED_NODE_IDS.size());

    private SimulatedArchive archive = new SimulatedArchive(test.cluster, 1, new SplittableRandom(1));

    /** Unless it is null, a worker gets it from every poll. */
    private ClusterState outdatedState;

    /** Unless it is null, the directory's leader gives it to a worker. */
    private ClusterState restoredState;

    private int unreachableShardId = -1;

    /** The metric's value in a worker's last request to shard 0. */
    private long reportedTimeMs;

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
    void archivesEveryTimeWhileTheNodesOfASpareShardAreStopped() throws IOException {
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            endIsolation(shardId);
            runWorkerRounds(worker, 4);

            RESERVED_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
            long stoppedMs = test.events.getWallTimeMs() + 1_000;
            runWorkerRounds(worker, 10);
            assertEquals(List.of(), archive.takeCut(stoppedMs, 0).exportTable(CounterApplication.COUNTERS));
            RESERVED_NODE_IDS.forEach(nodeId -> runCommand(new Command.RemoveNode(nodeId)));
            runWorkerRounds(worker, 2 * TIMEOUT_MS / 1_000);

            requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");
            assertEquals(1, archive.readStatus().restorableIntervals().size());
            assertEquals(List.of(), archive.takeCut(stoppedMs, 0).exportTable(CounterApplication.COUNTERS));
        }
    }

    @Test
    void archivesNoTimeWithoutTheWritesOfAShardThatAnOutdatedDirectoryLacks() throws IOException {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            outdatedState = test.getState();
            isolateOnReservedNodes();

            assertArchivesWriteOnlyWithCurrentState(worker);
        }
    }

    @Test
    void archivesNoTimeWithoutTheWritesOfAShardThatAnOutdatedDirectoryShowsAsSpare() throws IOException {
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            endIsolation(shardId);
            runWorkerRounds(worker, 6);
            outdatedState = test.getState();
            unreachableShardId = shardId;
            runWorkerRounds(worker, 4);
            requireState(isolatePartition() == shardId, "the spare shard was not used again");

            assertArchivesWriteOnlyWithCurrentState(worker);
        }
    }

    @Test
    void reportsNoTimeAfterTheFirstUseOfAShardThatItHasNeverRead() throws IOException {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            unreachableShardId = test.getState().getDataShards().size();
            isolateOnReservedNodes();
            long writtenMs = incrementCounter();

            runWorkerRounds(worker, 8);
            assertTrue(reportedTimeMs < writtenMs, "reportedTimeMs=" + reportedTimeMs);

            unreachableShardId = -1;
            runWorkerRounds(worker, 4);
            assertTrue(reportedTimeMs > writtenMs, "reportedTimeMs=" + reportedTimeMs);
        }
    }

    @ParameterizedTest(name = "hasBase={0}")
    @ValueSource(booleans = {false, true})
    void pausesLongEnoughForATakeoverIfANeededShardStaysUnreadable(boolean hasBase) throws IOException {
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, hasBase ? 4 : 0);
            unreachableShardId = shardId;
            long writtenMs = incrementCounter();

            assertTrue(measureLongestPauseMs(worker, 50_000) < STANDBY_DETECTION_MS);
            assertTrue(measureLongestPauseMs(worker, 30_000) > STANDBY_DETECTION_MS);

            unreachableShardId = -1;
            assertTrue(measureLongestPauseMs(worker, 70_000) < STANDBY_DETECTION_MS);
            assertRestoresCounter(hasBase ? writtenMs : test.events.getWallTimeMs() - 5_000);
        }
    }

    @Test
    void needsAnAbandonedShardAgainOnceItsIdHasReplicas() throws IOException {
        int shardId = isolateOnReservedNodes();
        ClusterState stateWithReplicas = test.getState();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            incrementCounter();
            endIsolation(shardId);
            runWorkerRounds(worker, 4);
            removeStoppedNodes(RESERVED_NODE_IDS);
            requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");
            runWorkerRounds(worker, 2);
            long abandonedMs = test.events.getWallTimeMs();
            runWorkerRounds(worker, 4);

            outdatedState = stateWithReplicas;
            long reusedMs = test.events.getWallTimeMs();
            runWorkerRounds(worker, 6);

            assertFalse(isListed(reusedMs + 500));
            assertRestoresCounter(abandonedMs);
        }
    }

    @Test
    void continuesAfterTheLossOfAShardWhoseUseOnlyOtherSlicesHaveRecorded() throws IOException {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        ClusterState copiedState = test.getState();
        archive = new SimulatedArchive(test.cluster, 4, new SplittableRandom(1));
        try (ArchiveWorker first = startWorker(new Slice(0, 4));
                ArchiveWorker second = startWorker(new Slice(1, 4));
                ArchiveWorker third = startWorker(new Slice(2, 4));
                ArchiveWorker idle = startWorker(new Slice(3, 4))) {
            List<ArchiveWorker> workers = List.of(first, second, third, idle);
            for (ArchiveWorker worker : workers) {
                runWorkerRounds(worker, 3);
            }
            endIsolation(isolateOnReservedNodes());
            outdatedState = copiedState;
            restoredState = copiedState;

            long timeMs = 0;
            for (int passCount = 0; passCount < 6; passCount++) {
                timeMs = test.events.getWallTimeMs() - 4_000;
                for (ArchiveWorker worker : workers) {
                    runWorkerRounds(worker, 2);
                }
            }

            assertTrue(isListed(timeMs), archive.readStatus().toString());
        }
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

    /** Returns the dedicated shard, which is on the reserved nodes. */
    private int isolateOnReservedNodes() {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        RESERVED_NODE_IDS.forEach(
                nodeId -> runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        test.waitUntilSettled();
        int shardId = isolatePartition();
        ShardRecord shard = test.getState().getShard(shardId);
        requireState(shard.getDataNodeIds().containsAll(RESERVED_NODE_IDS), shard + " is not on the reserved nodes");
        return shardId;
    }

    private ArchiveWorker startWorker() throws IOException {
        return startWorker(Slice.ALL);
    }

    private ArchiveWorker startWorker(Slice slice) throws IOException {
        BackupEnvironment environment = MethodWrapper.wrapMethod(
                BackupEnvironment.class,
                new ScriptedCommand(test.cluster, (_, shardId, request) -> {
                    if (shardId == 0 && request instanceof ReadArchive read) {
                        reportedTimeMs = read.archivedTimeMs();
                    }
                    if (shardId == unreachableShardId) {
                        throw new IOException("the connection was refused");
                    }
                }),
                "fetchState",
                (_, call) -> outdatedState != null ? outdatedState : call.call());
        return archive.startWorker(
                MethodWrapper.wrapMethod(
                        BackupEnvironment.class,
                        environment,
                        "fetchConfirmedState",
                        (_, call) -> restoredState != null ? restoredState : call.call()),
                ArchiveOptions.createDefault(slice, Long.MAX_VALUE),
                () -> new ApplicationSource.ApplicationFiles(0, Map.of()));
    }

    private void assertArchivesWriteOnlyWithCurrentState(ArchiveWorker worker) throws IOException {
        long writtenMs = incrementCounter();
        runWorkerRounds(worker, 8);
        assertFalse(isListed(writtenMs));

        outdatedState = null;
        unreachableShardId = -1;
        runWorkerRounds(worker, 6);
        assertEquals(1, archive.readStatus().restorableIntervals().size());
        assertRestoresCounter(writtenMs);
    }

    /** Runs worker for durationMs, and returns the longest time without a new log object. */
    private long measureLongestPauseMs(ArchiveWorker worker, long durationMs) throws IOException {
        long writeMs = test.events.getWallTimeMs();
        long longestMs = 0;
        for (long endMs = writeMs + durationMs; test.events.getWallTimeMs() < endMs; ) {
            long sequence = Archive.openArchive(archive.store).findLastSequence(0);
            runWorkerRounds(worker, 1);
            longestMs = Math.max(longestMs, test.events.getWallTimeMs() - writeMs);
            if (Archive.openArchive(archive.store).findLastSequence(0) > sequence) {
                writeMs = test.events.getWallTimeMs();
            }
        }
        return longestMs;
    }

    /** Returns a time after the acknowledgment. */
    private long incrementCounter() {
        test.cluster
                .getRequests()
                .executeRequest(
                        INCREMENT,
                        new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), ""));
        test.events.runFor(500);
        return test.events.getWallTimeMs();
    }

    private void assertRestoresCounter(long timeMs) throws IOException {
        assertEquals(
                1,
                archive.takeCut(timeMs, 0)
                        .exportTable(CounterApplication.COUNTERS)
                        .size());
    }

    private boolean isListed(long timeMs) throws IOException {
        return archive.readStatus().restorableIntervals().stream().anyMatch(interval -> interval.containsTime(timeMs));
    }

    private void runWorkerRounds(ArchiveWorker worker, int roundCount) throws IOException {
        for (int count = 0; count < roundCount; count++) {
            test.events.runFor(500);
            worker.refreshDirectory();
            worker.verifyObjects();
            worker.copyBases();
            worker.archiveLog();
        }
    }

    private int isolatePartition() {
        runCommand(new Command.Isolate(PARTITION));
        test.waitForState(state -> state.getOwner(HASH).dedicated(), TIMEOUT_MS);
        return test.getState().getOwner(HASH).shardId();
    }

    private void endIsolation(int shardId) {
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        test.waitUntilSettled();
    }

    private void removeStoppedNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
        nodeIds.forEach(nodeId -> runCommand(new Command.RemoveNode(nodeId)));
        test.events.runFor(TIMEOUT_MS);
    }

    private List<Integer> listRemovedNodeIds() {
        return RESERVED_NODE_IDS.stream()
                .filter(nodeId -> test.getState().getNode(nodeId).isRemoved())
                .toList();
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

    private void runCommand(Command command) {
        HotshardException error = test.runCommand(0, command);
        requireState(error == null, command + " failed: " + error);
    }
}
