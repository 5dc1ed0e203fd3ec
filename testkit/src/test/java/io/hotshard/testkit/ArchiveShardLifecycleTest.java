package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveCut;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.archive.StalledWorkerException;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Shards are created, left spare, abandoned and lost while a worker archives them. */
final class ArchiveShardLifecycleTest extends SpareShardFixture {
    private static final int STANDBY_DETECTION_MS = 6_000;

    private SimulatedArchive archive = new SimulatedArchive(test.cluster, 1, new SplittableRandom(1));

    /** Unless it is null, a worker gets it from every poll. */
    private ClusterState outdatedState;

    /** Unless it is null, the directory's leader gives it to a worker. */
    private ClusterState restoredState;

    private int unreachableShardId = -1;
    private long retentionMs = Long.MAX_VALUE;

    /** The metric's value in a worker's last request to shard 0. */
    private long reportedTimeMs;

    @Test
    void keepsIsolationsWhenTheClusterIsCreatedAgain() throws IOException {
        isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
        }

        try (SimulatedCluster recreated =
                new SimulatedCluster(2, new CounterApplication(), test.cluster.getOptions())) {
            recreated.runFor(test.events.getWallTimeMs() - EventQueue.START_WALL_TIME_MS + 10_000);
            try (ArchiveWorker worker = archive.startWorker(
                    new ScriptedCommand(recreated, ScriptedCommand.Interceptor.NONE),
                    ArchiveOptions.createDefault(Slice.ALL, retentionMs),
                    () -> new ApplicationSource.ApplicationFiles(0, Map.of()))) {
                assertThrows(StalledWorkerException.class, () -> runWorkerRounds(worker, 10));
            }
        }

        try (ArchiveCut cut = Archive.openArchive(archive.store).openCut(null, SimulatedArchive.READER)) {
            assertEquals(1, cut.getIsolatedPartitions().size());
        }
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

    @ParameterizedTest(name = "isDirectoryChanged={0}")
    @ValueSource(booleans = {false, true})
    void continuesAfterARestartWhileTheNodesOfASpareShardAreStopped(boolean isDirectoryChanged) throws IOException {
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            incrementCounter();
            endIsolation(shardId);
            runWorkerRounds(worker, 6);
        }
        if (isDirectoryChanged) {
            endIsolation(isolatePartition());
        }
        RESERVED_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
        test.events.runFor(6_000);
        long downtimeMs = test.events.getWallTimeMs();

        try (ArchiveWorker worker = startWorker()) {
            assertArchivesUntilAfterAbandonment(worker);
        }

        assertEquals(!isDirectoryChanged, isListed(downtimeMs));
    }

    @Test
    @ExpectedToFail(
            value = "only the stopped nodes know that the shard ran no transaction",
            withExceptions = AssertionFailedError.class)
    void restoresDowntimeInWhichAStoppedSpareShardWasAssignedButIdle() throws IOException {
        archiveBesideUnreachableSpareShard();
        endIsolation(isolatePartition());
        test.events.runFor(3_000);
        long downtimeMs = test.events.getWallTimeMs();
        test.events.runFor(3_000);

        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 12);
        }

        assertTrue(isListed(downtimeMs));
    }

    @Test
    void startsAnArchiveWhileTheNodesOfASpareShardAreStopped() throws IOException {
        int shardId = isolateOnReservedNodes();
        incrementCounter();
        endIsolation(shardId);
        RESERVED_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).destroyMachine());

        try (ArchiveWorker worker = startWorker()) {
            assertArchivesUntilAfterAbandonment(worker);
        }
    }

    @ParameterizedTest(name = "isShardReused={0}")
    @ValueSource(booleans = {false, true})
    void continuesThePeriodOfASpareShardWithoutAChainAfterARestart(boolean isShardReused) throws IOException {
        archiveBesideUnreachableSpareShard();
        if (isShardReused) {
            endIsolation(isolatePartition());
        }
        test.events.runFor(3_000);
        long downtimeMs = test.events.getWallTimeMs();
        test.events.runFor(3_000);

        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 12);
        }

        assertEquals(!isShardReused, isListed(downtimeMs));
        assertRestoresCounter(isShardReused ? test.events.getWallTimeMs() - 3_000 : downtimeMs);
    }

    @Test
    void archivesNoTimeWithoutAShardThatIsTheDestinationOfAMove() throws IOException {
        archiveBesideUnreachableSpareShard();
        ShardRecord owner = test.getState().getOwner(HASH);
        ClusterState state = test.getState();
        restoredState = state.applyDelta(new StateDelta(
                state.getVersion(),
                state.getVersion() + 1,
                List.of(),
                List.of(owner.withOutgoingMove(new ShardRange(HASH, HASH, unreachableShardId))),
                List.of()));

        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 6);
            long timeMs = test.events.getWallTimeMs();
            runWorkerRounds(worker, 6);

            assertFalse(isListed(timeMs));
        }
    }

    @Test
    void deletesExpiredLogBesideAnUnreachableSpareShardAlthoughTheWorkerRestartsOften() throws IOException {
        retentionMs = 30_000;
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            incrementCounter();
            endIsolation(shardId);
            runWorkerRounds(worker, 6);
        }
        unreachableShardId = shardId;
        List<String> names = archive.store.objectsByName().keySet().stream()
                .filter(name -> name.startsWith("slice-0/log/"))
                .toList();

        for (long endMs = test.events.getWallTimeMs() + 4 * retentionMs; test.events.getWallTimeMs() < endMs; ) {
            try (ArchiveWorker worker = startWorker()) {
                for (long stopMs = test.events.getWallTimeMs() + retentionMs / 2;
                        test.events.getWallTimeMs() < stopMs; ) {
                    runWorkerRounds(worker, 1);
                }
                worker.deleteUnusedObjects();
            }
        }

        assertTrue(names.stream().noneMatch(archive.store.objectsByName()::containsKey));
        assertRestoresCounter(test.events.getWallTimeMs() - retentionMs);
    }

    @Test
    void archivesNoTimeWithoutASpareShardThatHasYetToReturnRows() throws IOException {
        stopSpareShardWithBorrowedRow();

        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 10);
            assertEquals(List.of(), archive.readStatus().restorableIntervals());
        }
    }

    @Test
    void listsNoTimeWithoutASpareShardThatHasRowsOfAnotherSlice() throws IOException {
        archive = new SimulatedArchive(test.cluster, 3, new SplittableRandom(1));
        ScriptedNetwork.HeldFrames returns = stopSpareShardWithBorrowedRow();
        requireState(unreachableShardId % 3 != 1, "the spare shard is in the owner's slice");

        runAllSlices(3);
        assertEquals(List.of(), archive.readStatus().restorableIntervals());

        long lentMs = test.events.getWallTimeMs();
        returns.releaseFrames();
        runAllSlices(3);
        assertFalse(isListed(lentMs));
        for (Interval interval : archive.readStatus().restorableIntervals()) {
            archive.takeCut(interval.startMs(), 0);
        }
        assertRestoresCounter(
                archive.readStatus().restorableIntervals().getLast().endMs());
    }

    @Test
    void listsTheTimesAfterRowsReturnedDuringAnOutageOfTheOwnersWorker() throws IOException {
        archive = new SimulatedArchive(test.cluster, 3, new SplittableRandom(1));
        int shardId = isolateOnReservedNodes();
        requireState(shardId % 3 != 1, "the spare shard is in the owner's slice");
        ScriptedNetwork.HeldFrames returns = borrowRow();
        runAllSlices(3);
        endIsolation(shardId);
        unreachableShardId = shardId;
        runSlices(3, List.of(0, 2));
        long lentMs = test.events.getWallTimeMs();
        runSlices(3, List.of(0, 2));
        returns.releaseFrames();
        runSlices(3, List.of(0, 2));
        long returnedMs = test.events.getWallTimeMs();
        runSlices(3, List.of(0, 2));
        test.cluster
                .getRequests()
                .executeRequest(INCREMENT, new CounterApplication.Command(findOwnerPartitionId(), List.of(), ""));

        runAllSlices(3);
        assertFalse(isListed(lentMs));
        assertRestoresCounter(returnedMs);
    }

    private void runAllSlices(int sliceCount) throws IOException {
        runSlices(sliceCount, IntStream.range(0, sliceCount).boxed().toList());
    }

    private void runSlices(int sliceCount, List<Integer> sliceIndexes) throws IOException {
        List<ArchiveWorker> workers = new ArrayList<>();
        try {
            for (int index : sliceIndexes) {
                workers.add(startWorker(new Slice(index, sliceCount)));
            }
            for (int round = 0; round < 12; round++) {
                for (ArchiveWorker worker : workers) {
                    runWorkerRounds(worker, 1);
                }
            }
        } finally {
            workers.forEach(ArchiveWorker::close);
        }
    }

    @Test
    void deletesExpiredLogWhileTheNodesOfASpareShardAreStopped() throws IOException {
        assertDeletesExpiredLogBesideStoppedSpareShard();
    }

    @Test
    @ExpectedToFail(
            value = "a worker with a wrong clock records no spare period",
            withExceptions = AssertionFailedError.class)
    void deletesExpiredLogBesideAStoppedSpareShardAlthoughTheWorkersClockIsWrong() throws IOException {
        archive.workerClockOffsetMs = Scenario.HOUR_MS;
        assertDeletesExpiredLogBesideStoppedSpareShard();
    }

    private void assertDeletesExpiredLogBesideStoppedSpareShard() throws IOException {
        retentionMs = 5_000;
        int shardId = isolateOnReservedNodes();
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 4);
            incrementCounter();
            endIsolation(shardId);
            runWorkerRounds(worker, 4);
            RESERVED_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
            runWorkerRounds(worker, 30);
            List<String> names = archive.store.objectsByName().keySet().stream()
                    .filter(name -> name.startsWith("slice-0/"))
                    .toList();

            runWorkerRounds(worker, 80);
            worker.deleteUnusedObjects();

            assertEquals(
                    List.of(),
                    names.stream()
                            .filter(archive.store.objectsByName()::containsKey)
                            .toList());
            assertRestoresCounter(test.events.getWallTimeMs() - retentionMs);
        }
    }

    @Test
    void keepsAnAbandonmentThatOnlyAnOutdatedDirectoryLacks() throws IOException {
        int shardId = isolateOnReservedNodes();
        ClusterState stateWithReplicas = test.getState();
        try (ArchiveWorker worker = startWorker()) {
            abandonShard(worker, shardId);

            outdatedState = stateWithReplicas;
            runWorkerRounds(worker, 4);
            long outdatedMs = test.events.getWallTimeMs();
            runWorkerRounds(worker, 4);
            outdatedState = null;
            runWorkerRounds(worker, 4);

            assertRestoresCounter(outdatedMs);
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
            abandonShard(worker, shardId);
            long abandonedMs = test.events.getWallTimeMs();
            runWorkerRounds(worker, 4);

            outdatedState = stateWithReplicas;
            restoredState = stateWithReplicas;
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
                ArchiveOptions.createDefault(slice, retentionMs),
                () -> new ApplicationSource.ApplicationFiles(0, Map.of()));
    }

    private ScriptedNetwork.HeldFrames stopSpareShardWithBorrowedRow() {
        int shardId = isolateOnReservedNodes();
        ScriptedNetwork.HeldFrames returns = borrowRow();
        endIsolation(shardId);
        unreachableShardId = shardId;
        return returns;
    }

    /** Returns a partition of shard 1. */
    private long findOwnerPartitionId() {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> test.getState()
                                .getOwner(CounterApplication.PARTITION.hashPartition(id))
                                .shardId()
                        == 1)
                .findFirst()
                .orElseThrow();
    }

    /** The isolated partition borrows a row of shard 1. */
    private ScriptedNetwork.HeldFrames borrowRow() {
        long ownerPartitionId = findOwnerPartitionId();
        ScriptedNetwork network = new ScriptedNetwork(test.cluster);
        test.cluster.getNetwork().setFrameFilter(network);
        ScriptedNetwork.HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        test.cluster
                .getRequests()
                .executeRequest(
                        INCREMENT,
                        new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(ownerPartitionId, 0)), ""));
        return returns;
    }

    private void archiveBesideUnreachableSpareShard() throws IOException {
        unreachableShardId = isolateOnReservedNodes();
        incrementCounter();
        endIsolation(unreachableShardId);
        try (ArchiveWorker worker = startWorker()) {
            runWorkerRounds(worker, 8);
        }
        requireState(!archive.readStatus().restorableIntervals().isEmpty(), "the archive has not started");
    }

    private void abandonShard(ArchiveWorker worker, int shardId) throws IOException {
        runWorkerRounds(worker, 4);
        incrementCounter();
        endIsolation(shardId);
        runWorkerRounds(worker, 4);
        removeStoppedNodes(RESERVED_NODE_IDS);
        requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");
        runWorkerRounds(worker, 2);
    }

    private void assertArchivesUntilAfterAbandonment(ArchiveWorker worker) throws IOException {
        runWorkerRounds(worker, 6);
        long startMs = test.events.getWallTimeMs();
        runWorkerRounds(worker, 6);
        assertRestoresCounter(startMs);
        assertTrue(reportedTimeMs > startMs, "reportedTimeMs=" + reportedTimeMs);

        RESERVED_NODE_IDS.forEach(nodeId -> runCommand(new Command.RemoveNode(nodeId)));
        runWorkerRounds(worker, 2 * TIMEOUT_MS / 1_000);
        requireState(listRemovedNodeIds().equals(RESERVED_NODE_IDS), "the spare shard was not abandoned");
        Interval interval = archive.readStatus().restorableIntervals().getLast();
        assertTrue(
                interval.containsTime(startMs) && interval.containsTime(test.events.getWallTimeMs() - 3_000),
                interval.toString());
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
}
