package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.REQUIRE_COUNTER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.BeginRestore;
import io.hotshard.cluster.backup.BackupMessage.FinishRestore;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.LoadChunk;
import io.hotshard.cluster.backup.BackupMessage.MoveRange;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a backup with two counters, a stored result, and a scheduled call that borrows a counter. */
final class RestoreScenarioTest {
    private static final int RETENTION_MS = 5000;
    private static final Slice FIRST_SLICE = new Slice(0, 2);
    private static final Slice SECOND_SLICE = new Slice(1, 2);

    @AutoClose
    private final Scenario source = Scenario.startWithRetention(RETENTION_MS);

    @AutoClose
    private final Scenario target = Scenario.startCluster();

    private final CounterId homeCounter = source.getCounterId(HOME, 0);
    private final CounterId ownerCounter = source.getCounterId(OWNER, 0);
    private final DirectCall expiredCall = source.createCall(INCREMENT, HOME, homeCounter);
    private DirectCall storedCall;
    private SimulatedBackup backup;

    @BeforeEach
    void takeBackup() throws IOException {
        source.cluster.runFor(RETENTION_MS + 1);
        storedCall = source.sendCall(INCREMENT, HOME, homeCounter, ownerCounter);
        storedCall.awaitResult();
        // The scan has the result only if the follower has applied it.
        source.checkConvergence();
        backup = new ScriptedCommand(source.cluster, (_, shardId, request) -> {
                    if (request instanceof GetBarrier && shardId == HOME) {
                        source.sendCall(INCREMENT_LATER, HOME, ownerCounter).awaitResult();
                    }
                })
                .takeBackup();
        assertEquals(
                List.of(1L, 1L),
                backup.exportTable(COUNTERS).stream().map(Counter::count).toList());
    }

    @Test
    void restoresRowsResultsScheduledCallsAndExpiryFloor() throws IOException {
        restoreInto(target);
        assertRestored(target);
        assertEquals(
                ErrorCode.REQUEST_EXPIRED,
                sendAgain(expiredCall, target).awaitError().code());
        assertRefused("already has the data of this backup", () -> restoreInto(target));
    }

    @Test
    void refusesEverySliceOnceTheClusterHasServed() throws IOException {
        restoreInto(target);
        assertRestored(target);

        for (Slice slice : List.of(FIRST_SLICE, SECOND_SLICE)) {
            assertRefused("already has the data of this backup", () -> restoreSlice(target, slice, Interceptor.NONE));
        }
    }

    @Test
    void repeatedSliceFinishesRestoreAfterBeingKilledAtAnyRequest() throws IOException {
        int killedCount = 0;
        for (boolean wasKilled = true; wasKilled; killedCount++) {
            try (Scenario scenario = Scenario.startCluster()) {
                assertEquals(List.of(OWNER), restoreSlice(scenario, FIRST_SLICE, Interceptor.NONE));
                AtomicInteger remainingCount = new AtomicInteger(killedCount);
                try {
                    assertEquals(List.of(), restoreSlice(scenario, SECOND_SLICE, (_, _, _) -> {
                        if (remainingCount.getAndDecrement() == 0) {
                            throw new CancellationException();
                        }
                    }));
                    wasKilled = false;
                } catch (CancellationException _) {
                    assertEquals(List.of(), restoreSlice(scenario, SECOND_SLICE, Interceptor.NONE));
                }
                assertRestored(scenario);
            }
        }
        assertTrue(killedCount > 1);
    }

    @Test
    void repeatedFirstSliceFinishesRestoreThatTheOtherHasLeftPending() throws IOException {
        assertThrows(
                CancellationException.class,
                () -> restoreSlice(target, FIRST_SLICE, (_, _, request) -> {
                    if (request instanceof LoadChunk chunk && chunk.sequence() == 1) {
                        throw new CancellationException();
                    }
                }));
        assertEquals(List.of(HOME, THIRD), restoreSlice(target, SECOND_SLICE, Interceptor.NONE));
        assertUnavailable();

        assertEquals(List.of(), restoreSlice(target, FIRST_SLICE, Interceptor.NONE));

        assertRestored(target);
    }

    /** The second slice runs whole before each request in turn, from the first slice's first chunk on. */
    @Test
    void concurrentSlicesFinishRestoreInAnyOrder() throws IOException {
        Set<Boolean> finishedInSecondSlice = new HashSet<>();
        for (int sentCount = 0; ; sentCount++) {
            try (Scenario scenario = Scenario.startCluster()) {
                AtomicInteger remainingCount = new AtomicInteger(sentCount);
                AtomicBoolean isLoading = new AtomicBoolean();
                AtomicReference<List<Integer>> secondPendingIds = new AtomicReference<>();
                List<Integer> firstPendingIds = restoreSlice(scenario, FIRST_SLICE, (_, _, request) -> {
                    isLoading.compareAndSet(false, request instanceof LoadChunk);
                    if (isLoading.get() && remainingCount.getAndDecrement() == 0) {
                        secondPendingIds.set(restoreSlice(scenario, SECOND_SLICE, Interceptor.NONE));
                    }
                });
                if (secondPendingIds.get() == null) {
                    break;
                }
                assertTrue(firstPendingIds.isEmpty() || secondPendingIds.get().isEmpty(), "sentCount=" + sentCount);
                finishedInSecondSlice.add(secondPendingIds.get().isEmpty());
                assertRestored(scenario);
            }
        }
        assertEquals(Set.of(false, true), finishedInSecondSlice);
    }

    @Test
    void loadsShardAgainThatHasLostItsChunksBetweenAttempts() throws IOException {
        target.checkConvergence();
        List<DataLossCluster.Backup> emptyCopies = target.getHosts(OWNER).stream()
                .map(DataLossCluster.Backup::copyReplica)
                .toList();
        restoreUntil(target, FinishRestore.class::isInstance);
        for (DataLossCluster.Backup copy : emptyCopies) {
            copy.host().closeReplica();
            copy.host().getFiles().restoreFiles(copy.files());
        }
        emptyCopies.forEach(copy -> copy.host().openReplica());

        restoreInto(target);

        assertRestored(target);
    }

    /** Release 0.4.0 uses the backup's own ID, and sends the unmerged changes. */
    @Test
    void continuesRestoreOfEarlierReleaseUnderItsId() throws IOException {
        long backupId = backup.backup().getManifest().backupId();
        new ScriptedCommand(target.cluster, Interceptor.NONE)
                .sendRequest(target.getLeader(HOME).findStatus().nodeId(), HOME, new BeginRestore(backupId));

        new ScriptedCommand(target.cluster, (_, _, request) -> {
                    if (request instanceof LoadChunk chunk) {
                        assertEquals(backupId, chunk.backupId());
                    }
                })
                .restoreBackup(backup);

        assertRestored(target);
    }

    @ParameterizedTest(name = "movesRangeFirst={0}")
    @ValueSource(booleans = {false, true})
    void keepsResultsAfterTheRetentionOfTheEmptyClusterWasRaised(boolean movesRangeFirst) throws IOException {
        try (Scenario later = Scenario.startWithRetention(RETENTION_MS)) {
            later.cluster.runFor(10 * RETENTION_MS);
            if (movesRangeFirst) {
                ShardRange range =
                        later.getLeader(HOME).findStatus().ranges().owned().getFirst();
                later.getLeader(HOME).deliverInput(replica -> assertTrue(replica.startMove(range.withShardId(THIRD))));
                later.checkConvergence();
            }
            for (int shardId : List.of(HOME, OWNER, THIRD)) {
                later.getHosts(shardId)
                        .forEach(host -> host.deliverInput(replica -> replica.updateOptions(
                                Scenario.createShardOptions(100 * RETENTION_MS, 1L << 30, 1L << 30))));
            }

            restoreInto(later);

            assertEquals(List.of(1L, 1L), sendAgain(storedCall, later).awaitCounts());
            later.cluster.restartAfterPowerLoss();
            later.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            assertEquals(List.of(1L, 1L), sendAgain(storedCall, later).awaitCounts());
            assertEquals(
                    ErrorCode.REQUEST_EXPIRED,
                    sendAgain(expiredCall, later).awaitError().code());
        }
    }

    @Test
    void completesRestoreThatWasKilledAtAnyRequest() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        new ScriptedCommand(target.cluster, (_, _, _) -> requestCount.incrementAndGet()).restoreBackup(backup);
        for (int sentCount = 1; sentCount < requestCount.get(); sentCount++) {
            try (Scenario interrupted = Scenario.startCluster()) {
                AtomicInteger remainingCount = new AtomicInteger(sentCount);
                restoreUntil(interrupted, _ -> remainingCount.getAndDecrement() == 0);
                makeScheduledCallDue(interrupted);
                restoreInto(interrupted);
                assertRestored(interrupted);
            }
        }
    }

    @Test
    void servesMovesAndBacksUpNothingUntilTheRestoreFinishes() throws IOException {
        restoreUntil(target, request -> request instanceof LoadChunk chunk && chunk.sourceShardId() == OWNER);
        assertUnavailable();
        target.cluster.restartAfterPowerLoss();
        target.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        assertUnavailable();
        ShardRange range = target.getLeader(HOME).findStatus().ranges().owned().getFirst();
        target.getLeader(HOME).deliverInput(replica -> assertFalse(replica.startMove(range.withShardId(THIRD))));
        ScriptedCommand command = new ScriptedCommand(target.cluster, Interceptor.NONE);
        assertRefused("restore has not finished", command::takeBackup);
        SimulatedBackup otherBackup = new ScriptedCommand(source.cluster, Interceptor.NONE).takeBackup();
        assertRefused("unfinished restore of another backup", () -> command.restoreBackup(otherBackup));
        restoreInto(target);
        assertRestored(target);
    }

    @Test
    void abortsMoveInProgressAtItsDestinationToo() throws IOException {
        var progress = target.network.holdMessages(MoveMessage.Progress.class);
        ShardRange range = target.getLeader(HOME).findStatus().ranges().owned().getFirst();
        target.getLeader(HOME).deliverInput(replica -> assertTrue(replica.startMove(range.withShardId(THIRD))));
        progress.waitForFrames(1);
        new ScriptedCommand(target.cluster, (_, _, _) -> {
                    if (target.getLeader(HOME).findStatus().ranges().restoring()) {
                        progress.releaseFrames();
                    }
                })
                .restoreBackup(backup);
        assertRestored(target);
    }

    @Test
    void refusesClusterThatStoresAResultAfterTheFirstCheckAndResumesIt() {
        ScriptedCommand command = new ScriptedCommand(target.cluster, (_, shardId, request) -> {
            if (request instanceof BeginRestore && shardId == OWNER) {
                assertFalse(target.sendCall(REQUIRE_COUNTER, OWNER, ownerCounter)
                        .awaitResult()
                        .isOk());
            }
        });
        assertRefused("shardIds=[1] have data", () -> command.restoreBackup(backup));
        assertEquals(
                List.of(0L, 0L),
                target.sendCall(READ, HOME, homeCounter, ownerCounter).awaitCounts());
    }

    /** THIRD gets no chunk, so a cancellation would let it serve without the backup's counters and time bounds. */
    @Test
    void finishesConcurrentRestoreThatHasResumedSomeShards() throws IOException {
        AtomicBoolean hasRunOtherRestore = new AtomicBoolean();
        ScriptedCommand other = new ScriptedCommand(target.cluster, (_, shardId, request) -> {
            if (request instanceof FinishRestore && shardId == THIRD) {
                throw new CancellationException();
            }
        });

        new ScriptedCommand(target.cluster, (_, _, request) -> {
                    if (request instanceof BeginRestore && !hasRunOtherRestore.getAndSet(true)) {
                        assertThrows(CancellationException.class, () -> other.restoreBackup(backup));
                    }
                })
                .restoreBackup(backup);

        assertRestored(target);
        assertRefused("already has the data of this backup", () -> restoreInto(target));
    }

    @Test
    void succeedsIfAConcurrentRestoreFinishesBeforeItsChunks() throws IOException {
        AtomicBoolean hasRunOtherRestore = new AtomicBoolean();

        new ScriptedCommand(target.cluster, (_, _, request) -> {
                    if (request instanceof LoadChunk && !hasRunOtherRestore.getAndSet(true)) {
                        assertDoesNotThrow(() -> restoreInto(target));
                    }
                })
                .restoreBackup(backup);

        assertRestored(target);
    }

    /** A concurrent command plans other ranges if the cluster has got another shard. */
    @ParameterizedTest(name = "pauseMs={0}")
    @ValueSource(ints = {0, 1000})
    void losesNoRowIfAnotherRestoreMovesARangeBeforeAnyRequest(int pauseMs) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        AtomicLong backupId = new AtomicLong();
        new ScriptedCommand(target.cluster, (_, _, request) -> {
                    requestCount.incrementAndGet();
                    if (request instanceof BeginRestore begin) {
                        backupId.set(begin.backupId());
                    }
                })
                .restoreBackup(backup);
        for (int sentCount = 1; sentCount < requestCount.get(); sentCount++) {
            try (Scenario scenario = Scenario.startCluster()) {
                AtomicInteger remainingCount = new AtomicInteger(sentCount);
                ShardRange range =
                        scenario.getLeader(HOME).findStatus().ranges().owned().getFirst();
                ScriptedCommand other = new ScriptedCommand(scenario.cluster, Interceptor.NONE);
                new ScriptedCommand(scenario.cluster, (_, _, _) -> {
                            if (remainingCount.getAndDecrement() == 0) {
                                for (int nodeId :
                                        scenario.cluster.getDirectory().getReplicaNodeIds(HOME)) {
                                    other.sendRequest(
                                            nodeId, HOME, new MoveRange(backupId.get(), range.withShardId(THIRD)));
                                }
                                scenario.cluster.runFor(pauseMs);
                            }
                        })
                        .restoreBackup(backup);
                assertEquals(
                        2, scenario.cluster.getRequests().exportTable(COUNTERS).size(), "sentCount=" + sentCount);
            }
        }
    }

    @Test
    void refusesEveryFlippedByteTruncationAndMissingFile() {
        Map<String, byte[]> intactFiles = backup.files().copyFiles();
        intactFiles.forEach((name, content) -> {
            Map<String, byte[]> files = new TreeMap<>(intactFiles);
            files.remove(name);
            assertRefused("lacks file=" + name, () -> openFiles(files));
            for (int offset = 0; offset < content.length; offset++) {
                files.put(name, Arrays.copyOf(content, offset));
                assertRefused("file=" + name + " is damaged", () -> openFiles(files));
                files.put(name, content.clone());
                files.get(name)[offset] ^= 1;
                assertRefused("file=" + name + " is damaged", () -> openFiles(files));
            }
        });
    }

    private void openFiles(Map<String, byte[]> files) throws IOException {
        backup.files().restoreFiles(files);
        Backup.openBackup(backup.files(), new ScriptedCommand(target.cluster, Interceptor.NONE), Progress.NONE);
    }

    private void restoreInto(Scenario scenario) throws IOException {
        new ScriptedCommand(scenario.cluster, Interceptor.NONE).restoreBackup(backup);
    }

    private List<Integer> restoreSlice(Scenario scenario, Slice slice, Interceptor interceptor) throws IOException {
        return new Restorer(
                        new ScriptedCommand(scenario.cluster, interceptor), backup.backup(), ScriptedCommand.OPTIONS)
                .restoreSlice(slice, _ -> {}, Progress.NONE);
    }

    /** Kills the command before it sends the first request that meets condition. */
    private void restoreUntil(Scenario scenario, Predicate<BackupMessage> condition) {
        ScriptedCommand command = new ScriptedCommand(scenario.cluster, (_, _, request) -> {
            if (condition.test(request)) {
                throw new CancellationException();
            }
        });
        assertThrows(CancellationException.class, () -> command.restoreBackup(backup));
    }

    private void assertUnavailable() {
        assertEquals(
                "the cluster is being restored from a backup",
                target.sendCall(READ, HOME, homeCounter).awaitError().message());
    }

    private void assertRestored(Scenario scenario) {
        makeScheduledCallDue(scenario);
        assertEquals(List.of(1L, 1L), sendAgain(storedCall, scenario).awaitCounts());
        assertEquals(
                List.of(1L, 2L),
                scenario.sendCall(READ, HOME, homeCounter, ownerCounter).awaitCounts());
        scenario.checkConvergence();
    }

    private static void makeScheduledCallDue(Scenario scenario) {
        scenario.setWallOffsetMs(2 * RETENTION_MS + DELAY_MS);
        scenario.cluster.runFor(DELAY_MS);
    }

    private static DirectCall sendAgain(DirectCall call, Scenario scenario) {
        return call.copyTo(scenario.cluster).sendTo(scenario.getLeader(HOME));
    }

    private static void assertRefused(String expectedText, Executable command) {
        String message = assertThrows(IOException.class, command).getMessage();
        assertTrue(message.contains(expectedText), message);
    }
}
