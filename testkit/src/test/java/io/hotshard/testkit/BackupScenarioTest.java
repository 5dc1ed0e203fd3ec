package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.GetLoad;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupMessage.ReadLog;
import io.hotshard.cluster.backup.BackupMessage.ReadScan;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Takes backups in the states that a cut must handle. */
final class BackupScenarioTest {
    @AutoClose
    private final Scenario scenario = Scenario.startWithFrequentCheckpoints();

    private final CounterId homeCounter = scenario.getCounterId(HOME, 0);
    private final CounterId ownerCounter = scenario.getCounterId(OWNER, 0);

    @Test
    void includesReturnThatTheOwnerLacks() throws IOException {
        scenario.network.holdMessages(LoanMessage.Return.class);
        incrementBothCounters();
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), backUpCounts(Interceptor.NONE));
    }

    @Test
    void ignoresReturnThatTheOwnerHasApplied() throws IOException {
        scenario.network.holdMessages(LoanMessage.ReturnAck.class);
        incrementBothCounters();
        assertEquals(2, scenario.sendCall(INCREMENT, OWNER, ownerCounter).awaitCount());
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 2L), backUpCounts(Interceptor.NONE));
    }

    @Test
    void includesWholeTransactionThatCommitsBetweenTwoBarriers() throws IOException {
        Map<CounterId, Long> counts = backUpCounts(runOnceBefore(OWNER, GetBarrier.class, _ -> {
            incrementBothCounters();
            scenario.runForRoundTrip();
        }));
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), counts);
    }

    /** The uncommitted entries of a deposed leader can give its copy a higher index than its successor's barrier. */
    @Test
    void includesTheTermOfABarrierWhoseIndexTheCopyHasPassed() throws IOException {
        AtomicBoolean hasElected = new AtomicBoolean();
        BackupEnvironment environment = MethodWrapper.wrapMethod(
                BackupEnvironment.class,
                new ScriptedCommand(scenario.cluster, Interceptor.NONE),
                "sendRequest",
                (arguments, call) -> {
                    if ((int) arguments[1] != HOME || !(arguments[2] instanceof GetBarrier)) {
                        return call.call();
                    }
                    if (!hasElected.getAndSet(true)) {
                        SimulatedNode node = scenario.getLeader(HOME).getNode();
                        node.crashProcess(false);
                        node.startProcess();
                        scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
                        scenario.sendCall(INCREMENT, HOME, homeCounter).awaitResult();
                    }
                    Object reply = call.call();
                    return reply instanceof Barrier barrier
                            ? new Barrier(
                                    0, barrier.claims(), barrier.idOriginMs(), barrier.position(), barrier.timeMs())
                            : reply;
                });

        SimulatedBackup backup =
                SimulatedBackup.takeBackup(environment, ScriptedCommand.OPTIONS, new SplittableRandom(1));

        assertEquals(
                List.of(1L),
                backup.exportTable(CounterApplication.COUNTERS).stream()
                        .map(Counter::count)
                        .toList());
    }

    @Test
    void takesCopiedRangeFromItsSource() throws IOException {
        scenario.sendCall(INCREMENT, OWNER, ownerCounter).awaitResult();
        scenario.network.holdMessages(LoanMessage.Return.class);
        incrementBothCounters();
        startMoveToThird(OWNER);
        scenario.waitUntil(
                () -> !scenario.network.findSentFrames(MoveMessage.Chunk.class).isEmpty());
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 2L), backUpCounts(Interceptor.NONE));
    }

    @Test
    void takesHandedOffRangeFromItsInactiveDestination() throws IOException {
        incrementBothCounters();
        HeldFrames activations = scenario.network.holdMessages(MoveMessage.Activate.class);
        startMoveToThird(HOME);
        activations.waitForFrames(1);
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), backUpCounts(Interceptor.NONE));
    }

    @Test
    void copiesFromFollowersAndRepeatsOnlyTheFailedCopy() throws IOException {
        incrementBothCounters();
        List<Integer> copiedShardIds = new ArrayList<>();
        Interceptor crash = runOnceBefore(OWNER, ReadLog.class, ReplicaHost::closeReplica);
        Map<CounterId, Long> counts = backUpCounts((nodeId, shardId, request) -> {
            crash.interceptRequest(nodeId, shardId, request);
            if (request instanceof OpenSession) {
                assertNotEquals(scenario.getLeader(shardId).getNode().getNodeId(), nodeId);
                copiedShardIds.add(shardId);
            }
        });
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), counts);
        assertEquals(List.of(HOME, OWNER, THIRD, OWNER), copiedShardIds);
    }

    @Test
    void retainsTheLogOfACopyAcrossCheckpoints() throws IOException {
        List<Integer> copiedShardIds = new ArrayList<>();
        Interceptor writes = runOnceBefore(HOME, ReadLog.class, _ -> {
            for (int callIndex = 0; callIndex < 7; callIndex++) {
                scenario.sendPaddedCall(INCREMENT, HOME, List.of(homeCounter), 3500)
                        .awaitResult();
                scenario.cluster.runFor(100);
            }
        });
        Map<CounterId, Long> counts = backUpCounts((nodeId, shardId, request) -> {
            writes.interceptRequest(nodeId, shardId, request);
            if (request instanceof OpenSession) {
                copiedShardIds.add(shardId);
            }
        });
        assertEquals(Map.of(homeCounter, 7L), counts);
        assertEquals(List.of(HOME, OWNER, THIRD), copiedShardIds);
    }

    @Test
    void restartsNoReplicaThatCannotReadItsLogForACopy() throws IOException {
        List<Integer> openCounts =
                scenario.getHosts(HOME).stream().map(ReplicaHost::getOpenCount).toList();
        AtomicInteger sessionCount = new AtomicInteger();
        Interceptor readFault = runOnceBefore(HOME, ReadLog.class, host -> {
            incrementBothCounters();
            scenario.cluster.runFor(1_000);
            assertDoesNotThrow(() -> host.failReads("log-"));
        });
        backUpCounts((nodeId, shardId, request) -> {
            readFault.interceptRequest(nodeId, shardId, request);
            if (request instanceof OpenSession && shardId == HOME && sessionCount.incrementAndGet() > 1) {
                scenario.getHosts(HOME).forEach(host -> host.getFiles().cancelReadFailures());
            }
        });
        scenario.cluster.runFor(5_000);

        assertEquals(2, sessionCount.get());
        assertEquals(
                openCounts,
                scenario.getHosts(HOME).stream().map(ReplicaHost::getOpenCount).toList());
    }

    @Test
    void omitsScannedRowThatADeposedLeaderUndoes() throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        List<HeldFrames> partitions = new ArrayList<>();
        Interceptor uncommittedWrite = runOnceBefore(HOME, ReadScan.class, _ -> {
            partitions.add(scenario.isolateHomeLeader());
            scenario.sendCall(INCREMENT, HOME, homeCounter);
            scenario.cluster.runFor(100);
        });
        Interceptor failover = runOnceBefore(HOME, ReadLog.class, _ -> {
            scenario.waitForSuccessor(leader);
            leader.getNode().setClockSlowdown(1);
            partitions.getFirst().dropFrames();
        });
        Map<CounterId, Long> counts = backUpCounts((nodeId, shardId, request) -> {
            if (request instanceof GetLoad
                    && shardId == HOME
                    && nodeId != leader.getNode().getNodeId()) {
                throw new IOException("only the leader is reachable");
            }
            uncommittedWrite.interceptRequest(nodeId, shardId, request);
            failover.interceptRequest(nodeId, shardId, request);
        });
        assertEquals(Map.of(), counts);
    }

    @Test
    void outlastsSeriesOfFailedCopies() throws IOException {
        incrementBothCounters();
        AtomicInteger failureCount = new AtomicInteger();
        Map<CounterId, Long> counts = backUpCounts((_, shardId, request) -> {
            if (shardId == OWNER && request instanceof ReadScan && failureCount.incrementAndGet() <= 15) {
                throw new IOException("the source does not reply");
            }
        });
        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), counts);
    }

    @Test
    void failsIfCopiesKeepFailing() {
        IOException failure = assertThrows(
                IOException.class,
                () -> backUpCounts((_, shardId, request) -> {
                    if (shardId == OWNER && request instanceof ReadScan) {
                        throw new IOException("the source does not reply");
                    }
                }));
        assertTrue(failure.getMessage().contains("copies of shardId=1 "), failure.getMessage());
    }

    @Test
    void omitsImageOfMovedRange() throws IOException {
        int paddingLength = 3000;
        scenario.sendPaddedCall(INCREMENT, HOME, List.of(homeCounter), paddingLength)
                .awaitResult();
        startMoveToThird(HOME);
        scenario.checkConvergence();

        SimulatedBackup backup = new ScriptedCommand(scenario.cluster, Interceptor.NONE).takeBackup();

        assertEquals(1, backup.exportTable(COUNTERS).size());
        long sizeBytes = backup.backup().getManifest().getSizeBytes();
        assertTrue(sizeBytes > paddingLength && sizeBytes < 2L * paddingLength, "sizeBytes=" + sizeBytes);
    }

    @Test
    void namesUnavailableShard() {
        scenario.getHosts(THIRD).forEach(ReplicaHost::closeReplica);
        IOException failure = assertThrows(IOException.class, () -> backUpCounts(Interceptor.NONE));
        assertTrue(failure.getMessage().startsWith("shardId=2 is unavailable"), failure.getMessage());
    }

    private void incrementBothCounters() {
        scenario.sendCall(INCREMENT, HOME, homeCounter, ownerCounter).awaitResult();
    }

    private void startMoveToThird(int shardId) {
        ReplicaHost leader = scenario.getLeader(shardId);
        ShardRange range = leader.findStatus().ranges().owned().getFirst().withShardId(THIRD);
        leader.deliverInput(replica -> assertTrue(replica.startMove(range)));
    }

    /** Passes action the receiver of the first request of type to targetShardId. */
    private Interceptor runOnceBefore(
            int targetShardId, Class<? extends BackupMessage> type, Consumer<ReplicaHost> action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return (nodeId, shardId, request) -> {
            if (shardId == targetShardId && type.isInstance(request) && !hasRun.getAndSet(true)) {
                action.accept(scenario.cluster.getNodes().get(nodeId).getHost(shardId));
            }
        };
    }

    /** Throws IllegalStateException if the backup has a row twice. */
    private Map<CounterId, Long> backUpCounts(Interceptor interceptor) throws IOException {
        return new ScriptedCommand(scenario.cluster, interceptor)
                .takeBackup().exportTable(COUNTERS).stream()
                        .collect(Collectors.toMap(row -> new CounterId(row.partitionId(), row.key()), Counter::count));
    }
}
