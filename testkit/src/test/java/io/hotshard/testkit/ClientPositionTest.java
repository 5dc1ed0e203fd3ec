package io.hotshard.testkit;

import static io.hotshard.api.ErrorCode.COMMIT_LOST;
import static io.hotshard.api.ErrorCode.COMMIT_MISSING;
import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.FutureCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.client.core.LatestPositions;
import io.hotshard.client.core.SeenPositions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** All replicas of a shard lose a commit that only a client has seen. */
final class ClientPositionTest {
    private static final int SHARD_ID = 0;
    private static final int SETTLING_MS = 1_000;
    private static final long CLOCK_OFFSET_MS = Scenario.HOUR_MS;
    private static final Command COMMAND = new Command(1, List.of(new CounterId(1, 0)), "");
    private static final HistoryPosition FORGED_POSITION = new HistoryPosition(Long.MAX_VALUE, 1, Long.MAX_VALUE);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                            3,
                            1,
                            3,
                            1,
                            0.2,
                            0.2,
                            ClusterOptions.createUnreplicated(1).shardOptions())
                    .withRelayThreshold(1000));

    private final Caller client = new Caller(cluster);

    @Test
    void failsEveryCallOfOnlyThatClientAfterShardHasPassedItsPosition() {
        loseIncrement();
        Caller newClient = new Caller(cluster);
        assertEquals(2L, newClient.callFunction(INCREMENT));
        restoreDisks(copyDisks());
        assertEquals(2L, newClient.callFunction(READ));
        assertTrue(newClient.getPosition().isAfter(client.getPosition()));
        assertTrue(newClient.getPosition().lastId() > client.getPosition().lastId());
        assertFalse(hasWarning());

        assertEquals(COMMIT_MISSING, client.callFunction(READ));
        assertEquals(COMMIT_MISSING, client.callFunction(INCREMENT));

        assertTrue(hasWarning());
        assertEquals(3L, newClient.callFunction(INCREMENT));
    }

    @Test
    void failsOnceAfterRecovery() {
        loseIncrement();
        assertEquals(COMMIT_MISSING, client.callFunction(READ));

        getLeader().deliverInput(ShardReplica::acceptDataLoss);
        cluster.runFor(SETTLING_MS);

        assertEquals(COMMIT_LOST, client.callFunction(INCREMENT));
        assertEquals(2L, client.callFunction(INCREMENT));
        assertFalse(hasWarning());
    }

    @Test
    @ExpectedToFail(value = "only the clocks order the two recoveries", withExceptions = AssertionFailedError.class)
    void failsOnceAfterRecoveryWhoseClocksPrecedeLostRecovery() {
        runSetup(this::loseRecoveryAndSetClocksBack);

        recoverShard();

        assertEquals(COMMIT_LOST, client.callFunction(READ));
    }

    @Test
    void failsOnceAfterRepeatedRecoveryWhoseClocksFollowLostRecovery() {
        loseRecoveryAndSetClocksBack();
        recoverShard();

        setClockOffsetsMs(CLOCK_OFFSET_MS);
        recoverShard();

        assertEquals(COMMIT_LOST, client.callFunction(READ));
        assertEquals(1L, client.callFunction(READ));
    }

    /** The epoch of the second recovery must exceed that of the lost one, of which no node has a record. */
    @Test
    void reusesNoRecoveryEpochAfterForgedPosition() {
        assertEquals(1L, client.callFunction(INCREMENT));
        SeenPositions forgedPositions = new LatestPositions();
        forgedPositions.recordPosition(SHARD_ID, new HistoryPosition(1L << 52, 1, 1));
        assertEquals(COMMIT_MISSING, client.submitCall(READ, forgedPositions).get());
        recoverShard();
        List<DiskImage> copies = copyDisks();
        long lostEpoch = recoverShard();
        restoreDisks(copies);

        long epoch = recoverShard();

        assertTrue(epoch > lostEpoch, "epoch=" + epoch + " lostEpoch=" + lostEpoch);
    }

    @Test
    void failsNoCallAfterRecoveryWithoutLoss() {
        assertEquals(1L, client.callFunction(INCREMENT));

        getLeader().deliverInput(ShardReplica::acceptDataLoss);
        cluster.runFor(SETTLING_MS);

        assertEquals(2L, client.callFunction(INCREMENT));
    }

    @Test
    void resumesAfterRestoreOfLaterCopies() {
        List<DiskImage> laterCopies = loseIncrement();
        assertEquals(COMMIT_MISSING, client.callFunction(READ));

        restoreDisks(laterCopies);

        assertEquals(2L, client.callFunction(READ));
    }

    @Test
    void failsCallOfClientThatHasOnlyReadTheCommit() {
        List<DiskImage> copies = copyDisks();
        new Caller(cluster).callFunction(INCREMENT);
        assertEquals(1L, client.callFunction(READ));
        assertEquals(1, cluster.getRequests().exportTable(COUNTERS).size());

        restoreDisks(copies);

        assertEquals(COMMIT_MISSING, client.callFunction(READ));
        Throwable failure = assertThrows(
                CompletionException.class, () -> cluster.getRequests().exportTable(COUNTERS));
        assertEquals(COMMIT_MISSING, ((CallException) failure.getCause()).getErrorCode());
    }

    @Test
    void keepsPositionsThroughFollower() {
        assertEquals(1L, client.callFunction(INCREMENT));
        List<DiskImage> copies = copyDisks();
        client.cutLinkToLeader();
        assertEquals(2L, client.callFunction(INCREMENT));

        restoreDisks(copies);
        client.cutLinkToLeader();

        assertEquals(COMMIT_MISSING, client.callFunction(READ));
    }

    @ParameterizedTest(name = "usesFollower={0}")
    @ValueSource(booleans = {false, true})
    void failsOnlyCallerWithForgedPositionAmongThoseOfOneFrontEnd(boolean usesFollower) {
        assertEquals(1L, client.callFunction(INCREMENT));
        HistoryPosition position = client.getPosition();
        restoreDisks(copyDisks());
        if (usesFollower) {
            client.cutLinkToLeader();
        }
        assertEquals(1L, client.callFunction(READ));
        List<HistoryPosition> positions =
                List.of(position, FORGED_POSITION, HistoryPosition.NONE, position.withLastId(Long.MAX_VALUE));
        List<Object> expectedAnswers = List.of(1L, COMMIT_MISSING, 1L, COMMIT_MISSING);

        List<Supplier<Object>> answers = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            SeenPositions callerPositions = new LatestPositions();
            callerPositions.recordPosition(SHARD_ID, positions.get(index % positions.size()));
            answers.add(client.submitCall(READ, callerPositions));
        }

        for (int index = 0; index < answers.size(); index++) {
            assertEquals(
                    expectedAnswers.get(index % positions.size()),
                    answers.get(index).get());
        }
    }

    @Test
    void getsNoErrorFromDeposedLeader() {
        try (Scenario scenario = Scenario.startCluster()) {
            ReplicaHost deposedLeader = scenario.getLeader(Scenario.HOME);
            ScriptedNetwork.HeldFrames replication = scenario.isolateHomeLeader();
            scenario.waitForSuccessor(deposedLeader);
            DirectCall write = scenario.sendCall(INCREMENT, Scenario.HOME, scenario.getCounterId(Scenario.HOME, 0));
            write.awaitResult();

            DirectCall retry = write.sendWithPositionTo(deposedLeader);
            scenario.runForRoundTrip();

            assertTrue(deposedLeader.findStatus().serving());
            assertFalse(retry.isAnswered());
            assertFalse(deposedLeader.findStatus().history().lacksClientPosition());
            replication.dropFrames();
            assertEquals(ErrorCode.UNAVAILABLE, retry.awaitError().code());
        }
    }

    /** Returns copies that have the lost increment. */
    private List<DiskImage> loseIncrement() {
        assertEquals(1L, client.callFunction(INCREMENT));
        List<DiskImage> copies = copyDisks();
        assertEquals(2L, client.callFunction(INCREMENT));
        List<DiskImage> laterCopies = copyDisks();
        restoreDisks(copies);
        return laterCopies;
    }

    private void loseRecoveryAndSetClocksBack() {
        assertEquals(1L, client.callFunction(INCREMENT));
        List<DiskImage> copies = copyDisks();
        setClockOffsetsMs(CLOCK_OFFSET_MS);
        recoverShard();
        assertEquals(1L, client.callFunction(READ));
        setClockOffsetsMs(0);
        restoreDisks(copies);
        assertEquals(COMMIT_MISSING, client.callFunction(READ));
    }

    /** Returns the new recovery epoch. */
    private long recoverShard() {
        getLeader().deliverInput(ShardReplica::acceptDataLoss);
        cluster.runFor(Scenario.TIMEOUT_MS);
        return Terms.getRecoveryEpoch(getLeader().findStatus().replica().term());
    }

    private void setClockOffsetsMs(long offsetMs) {
        cluster.getNodes().forEach(node -> node.setWallOffsetMs(offsetMs));
    }

    private List<DiskImage> copyDisks() {
        cluster.runFor(SETTLING_MS);
        return cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    }

    private void restoreDisks(List<DiskImage> copies) {
        cluster.getNodes().forEach(node -> node.crashProcess(true));
        cluster.getNodes().forEach(node -> node.restoreDisk(copies.get(node.getNodeId())));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
    }

    private ReplicaHost getLeader() {
        return cluster.getShard(SHARD_ID).findLeader();
    }

    private boolean hasWarning() {
        return getLeader().findStatus().history().lacksClientPosition();
    }

    private static final class Caller {
        private final SimulatedCluster cluster;
        private final int endpoint;
        private final SimulatedClient client;
        private final SeenPositions positions = new LatestPositions();

        Caller(SimulatedCluster cluster) {
            this.cluster = cluster;
            endpoint = cluster.getNetwork().addEndpoint();
            client = new SimulatedClient(cluster, endpoint, ClientOptions.DEFAULT, new SplittableRandom(endpoint));
        }

        HistoryPosition getPosition() {
            return positions.getPosition(SHARD_ID);
        }

        void cutLinkToLeader() {
            int leaderEndpoint =
                    cluster.getShard(SHARD_ID).findLeader().getNode().getEndpoint();
            cluster.getNetwork().unblockAllLinks();
            cluster.getNetwork().blockLink(endpoint, leaderEndpoint);
            cluster.getNetwork().blockLink(leaderEndpoint, endpoint);
        }

        /** Returns the counter's value or the error code. */
        Object callFunction(TransactionFunction<Command, Counts> function) {
            return submitCall(function, positions).get();
        }

        Supplier<Object> submitCall(TransactionFunction<Command, Counts> function, SeenPositions callerPositions) {
            CompletableFuture<Result<Counts>> result = new CompletableFuture<>();
            var call = FunctionCall.createCall(
                    function, COMMAND, cluster.getRequests().createRequestId(function), new FutureCallback<>(result));
            call.bindPositions(callerPositions);
            client.submitCall(call, Scenario.TIMEOUT_MS * EventQueue.MS);
            return () -> {
                cluster.getEvents().runUntil(result::isDone, 2 * Scenario.TIMEOUT_MS, cluster::describeShards);
                if (!result.isCompletedExceptionally()) {
                    return result.resultNow().getValue().values().getFirst();
                }
                CallException error = (CallException) result.exceptionNow();
                assertEquals(Outcome.UNKNOWN, error.getOutcome(), error::toString);
                return error.getErrorCode();
            };
        }
    }
}
