package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.controller.Command.EndIsolation;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Searches all files of all nodes for a deleted value, to check the bounds in docs/operate/import.md. */
final class ErasureScenarioTest {
    private static final String VALUE = "ana-to-be-erased";
    private static final int OWNER_SHARD_ID = 0;
    private static final int BORROWER_SHARD_ID = 1;
    private static final int KIB = 1024;
    private static final int MAX_LOG_AGE_MS = 60_000;
    private static final int CHANGE_RETENTION_MS = 30_000;
    private static final long MONTH_MS = 30 * 24 * Scenario.HOUR_MS;

    /** For the intervals at which replicas check the bounds, and for a checkpoint. */
    private static final int MARGIN_MS = 5_000;

    private static final int BOUND_MS = MAX_LOG_AGE_MS + CHANGE_RETENTION_MS + MARGIN_MS;

    private ControlledCluster test;
    private SimulatedCluster cluster;
    private ScriptedNetwork network;
    private long partitionId;

    @AfterEach
    void closeCluster() {
        test.close();
    }

    @Test
    void erasesValueAfterLoanAbortedMoveMoveRollbackAndRepair() {
        startCluster(4, 3, Scenario.HOUR_MS, CHANGE_RETENTION_MS);
        String partition = RestorableCluster.getPartition(partitionId);
        executeCall(INCREMENT, partitionId, 0, VALUE);

        // The move cannot finish while the row is lent.
        HeldFrames returns = network.holdMessages(Return.class);
        executeCall(INCREMENT, findPartitionId(BORROWER_SHARD_ID), 1, VALUE);
        returns.waitForFrames(1);
        requireState(hasValueOnShard(BORROWER_SHARD_ID), "the borrower lacks the value");
        assertNull(test.runCommand(0, new Isolate(partition)));
        test.waitForState(state -> state.getShard(OWNER_SHARD_ID).outgoingMove() != null, TIMEOUT_MS);
        int abortedShardId =
                test.getState().getShard(OWNER_SHARD_ID).outgoingMove().shardId();
        test.events.runUntil(() -> hasValueOnShard(abortedShardId), TIMEOUT_MS, cluster::describeShards);
        assertNull(test.runCommand(0, new EndIsolation(partition)));
        cluster.runFor(3000);
        returns.releaseFrames();
        test.waitUntilSettled();
        requireState(getOwnerShardId() == OWNER_SHARD_ID, "the move was not aborted");

        isolatePartition();
        rollBackWrite();

        int repairedNodeId =
                cluster.getShard(getOwnerShardId()).findLeader().getNode().getNodeId();
        test.getNode(repairedNodeId).crashProcess(true);
        test.waitForState(state -> state.getShardsOnNode(repairedNodeId).isEmpty(), TIMEOUT_MS);
        test.getNode(repairedNodeId).startProcess();
        cluster.waitUntilHealthy(TIMEOUT_MS);

        executeCall(DELETE, partitionId, 0, "");
        executeCall(DELETE, partitionId, 1, "");
        assertNotEquals(Set.of(), findFiles(VALUE));
        cluster.runFor(BOUND_MS);

        assertEquals(Set.of(), findFiles(VALUE));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, CHANGE_RETENTION_MS})
    void erasesValueFromReusedLogFiles(int changeRetentionMs) {
        startCluster(3, 3, Scenario.HOUR_MS, changeRetentionMs);
        for (int callCount = 0; callCount < 500; callCount++) {
            executeCall(INCREMENT, partitionId, 0, VALUE.repeat(100));
        }
        executeCall(DELETE, partitionId, 0, "");
        cluster.runFor(MAX_LOG_AGE_MS + changeRetentionMs + MARGIN_MS);

        assertEquals(Set.of(), findFiles(VALUE));
    }

    @Test
    void erasesValueOnFollowerThatRestartsOftenWhileAnotherNodeIsDown() {
        startCluster(5, 5, Scenario.HOUR_MS, CHANGE_RETENTION_MS);
        int leaderNodeId =
                cluster.getShard(OWNER_SHARD_ID).findLeader().getNode().getNodeId();
        SimulatedNode follower = test.getNode((leaderNodeId + 1) % 5);
        test.getNode((leaderNodeId + 2) % 5).crashProcess(false);
        executeCall(INCREMENT, partitionId, 0, VALUE);
        executeCall(DELETE, partitionId, 0, "");

        for (int elapsedMs = 0; elapsedMs < BOUND_MS; elapsedMs += 15_000) {
            follower.crashProcess(false);
            follower.startProcess();
            cluster.runFor(15_000);
        }

        // The leader keeps its log for the node that is down.
        assertEquals(
                List.of(),
                findFiles(VALUE).stream()
                        .filter(path -> path.startsWith(follower.getNodeId() + "/"))
                        .toList());
    }

    /** With three nodes, the shard has no leader after the first restart. */
    @ParameterizedTest(name = "nodeCount={0} offsetMs={1}")
    @CsvSource({"3, 0", "5, 0", "3, " + MONTH_MS})
    void keepsAndErasesRetainedLogOnTimeDespiteRestartsWhileAnotherNodeIsDown(int nodeCount, long offsetMs) {
        // Once the results have expired, the shard logs no batch.
        startCluster(nodeCount, nodeCount, 5_000, CHANGE_RETENTION_MS);
        retainValueOnNode2();
        cluster.runFor(MARGIN_MS);
        test.getNode(1).crashProcess(false);
        test.getNode(2).setWallOffsetMs(offsetMs);

        for (int elapsedMs = MARGIN_MS; elapsedMs < CHANGE_RETENTION_MS + 3 * MARGIN_MS; elapsedMs += 2 * MARGIN_MS) {
            assertTrue(elapsedMs > CHANGE_RETENTION_MS || hasRetainedValueOnNode2(), "elapsedMs=" + elapsedMs);
            test.getNode(2).crashProcess(false);
            test.getNode(2).startProcess();
            cluster.runFor(2 * MARGIN_MS);
        }

        assertFalse(hasRetainedValueOnNode2());
    }

    @Test
    void erasesValueWhileAllNodesRestartOften() {
        startCluster(3, 3, Scenario.HOUR_MS, CHANGE_RETENTION_MS);
        executeCall(INCREMENT, partitionId, 0, VALUE);
        isolatePartition();
        executeCall(DELETE, partitionId, 0, "");

        for (int elapsedMs = 0; elapsedMs < BOUND_MS; elapsedMs += 2 * MARGIN_MS) {
            cluster.restartAfterPowerLoss();
            cluster.runFor(2 * MARGIN_MS);
        }

        assertEquals(Set.of(), findFiles(VALUE));
    }

    @ParameterizedTest
    @ValueSource(longs = {-MONTH_MS, MONTH_MS})
    void keepsAndErasesRetainedLogOnTimeAfterCompactionWithWrongClock(long offsetMs) {
        startCluster(3, 3, Scenario.HOUR_MS, CHANGE_RETENTION_MS);
        test.getNode(2).setWallOffsetMs(offsetMs);

        assertRetentionAfterClockStep(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {-MONTH_MS, MONTH_MS})
    void keepsAndErasesRetainedLogOnTimeWithWrongClock(long offsetMs) {
        startCluster(3, 3, Scenario.HOUR_MS, CHANGE_RETENTION_MS);

        assertRetentionAfterClockStep(offsetMs);
    }

    @Test
    void keepsImageUntilMaxLogAgeWhileAllClocksAreAhead() {
        startCluster(3, 3, Scenario.HOUR_MS, 0);
        executeCall(INCREMENT, partitionId, 0, VALUE + "x".repeat(8 * KIB));
        isolatePartition();
        cluster.getNodes().forEach(node -> node.setWallOffsetMs(MONTH_MS));

        cluster.runFor(MAX_LOG_AGE_MS / 3);

        assertEquals(
                3,
                findFiles(VALUE).stream()
                        .filter(name -> name.contains("/0/results-"))
                        .count());
    }

    @Test
    void erasesExpiredResultFromFileWithUnexpiredOnes() {
        int retentionMs = 2 * MAX_LOG_AGE_MS;
        startCluster(3, 3, retentionMs, 0);
        // Later IDs are ahead of this one, so they share a generation.
        executeCall(INCREMENT, partitionId, 1, "");
        cluster.runFor(1000);
        String requestId = encodeRequestId(executeCall(INCREMENT, partitionId, 0, ""));
        cluster.runFor(retentionMs / 2);
        RequestId laterId = executeCall(INCREMENT, partitionId, 0, "");
        cluster.runFor(retentionMs / 2 - MARGIN_MS);
        assertEquals(
                3,
                findFiles(requestId).stream()
                        .filter(name -> name.contains("results-"))
                        .count());

        // An idle shard logs its expiry floor every 10 s.
        cluster.runFor(2 * MARGIN_MS + 10_000);
        assertEquals(Set.of(), findFiles(requestId));

        cluster.restartAfterPowerLoss();
        Result<Counts> retried = cluster.getRequests()
                .submitCall(INCREMENT, createCommand(partitionId, 0, ""), laterId)
                .get()
                .requireResult();
        assertEquals(Result.ok(new Counts(List.of(2L))), retried);
    }

    @Test
    @ExpectedToFail(
            value = "the erasure bound of the image takes precedence",
            withExceptions = AssertionFailedError.class)
    void keepsImageForResultRetentionBeyondMaxLogAge() {
        startCluster(3, 3, Scenario.HOUR_MS, 0);
        executeCall(INCREMENT, partitionId, 0, VALUE + "x".repeat(8 * KIB));
        isolatePartition();

        cluster.runFor(2 * MAX_LOG_AGE_MS);

        assertTrue(findFiles(VALUE).stream().anyMatch(name -> name.contains("/0/results-")));
    }

    @Test
    @ExpectedToFail(
            value = "a result is removed only after its expiry has committed",
            withExceptions = AssertionFailedError.class)
    void erasesResultAtTheEndOfItsRetention() {
        int retentionMs = 2 * MAX_LOG_AGE_MS + MARGIN_MS;
        startCluster(3, 3, retentionMs, 0);
        String requestId = encodeRequestId(executeCall(INCREMENT, partitionId, 0, ""));

        cluster.runFor(retentionMs);

        assertEquals(Set.of(), findFiles(requestId));
    }

    @Test
    @ExpectedToFail(value = "the feed retains the log of an overdue loan", withExceptions = AssertionFailedError.class)
    void erasesValueDuringTheOutageOfABorrower() {
        startCluster(3, 3, Scenario.HOUR_MS, CHANGE_RETENTION_MS);
        HeldFrames returns = network.holdMessages(Return.class);
        executeCall(INCREMENT, findPartitionId(BORROWER_SHARD_ID), 1, "");
        returns.waitForFrames(1);
        executeCall(INCREMENT, partitionId, 0, VALUE);
        executeCall(DELETE, partitionId, 0, "");

        cluster.runFor(BOUND_MS);

        assertEquals(Set.of(), findFiles(VALUE));
    }

    @Test
    @ExpectedToFail(
            value = "one replica cannot tell its downtime from a wrong clock",
            withExceptions = AssertionFailedError.class)
    void countsDowntimeTowardRetentionWithoutALeader() {
        startCluster(3, 3, 5_000, CHANGE_RETENTION_MS);
        retainValueOnNode2();
        cluster.getNodes().forEach(node -> node.crashProcess(false));
        cluster.runFor(CHANGE_RETENTION_MS);

        test.getNode(2).startProcess();
        cluster.runFor(MARGIN_MS);

        assertFalse(hasRetainedValueOnNode2());
    }

    private static String encodeRequestId(RequestId requestId) {
        ByteWriter encodedId = new ByteWriter();
        encodedId.writeLong(requestId.lowBits());
        return new String(encodedId.toByteArray(), StandardCharsets.ISO_8859_1);
    }

    /** Steps the clock of node 2 right after it has compacted the value, and restarts that node twice. */
    private void assertRetentionAfterClockStep(long offsetMs) {
        retainValueOnNode2();
        test.getNode(2).setWallOffsetMs(offsetMs);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.runFor((CHANGE_RETENTION_MS - MARGIN_MS) / 2);
            assertTrue(hasRetainedValueOnNode2(), "restartCount=" + restartCount);
            test.getNode(2).crashProcess(false);
            test.getNode(2).startProcess();
        }
        cluster.runFor(2 * MARGIN_MS);
        assertFalse(hasRetainedValueOnNode2());
    }

    private void retainValueOnNode2() {
        executeCall(INCREMENT, partitionId, 0, VALUE);
        executeCall(DELETE, partitionId, 0, "");
        for (int elapsedMs = 0; !hasRetainedValueOnNode2(); elapsedMs += 1000) {
            requireState(elapsedMs < BOUND_MS, "node 2 has retained no file");
            cluster.runFor(1000);
        }
    }

    private boolean hasRetainedValueOnNode2() {
        return findFiles(VALUE).stream().anyMatch(name -> name.startsWith("2/0/retained-"));
    }

    /** Makes a leader that is cut off from its followers log the value, and then lose that entry to a successor. */
    private void rollBackWrite() {
        int shardId = getOwnerShardId();
        ReplicaHost leader = cluster.getShard(shardId).findLeader();
        int nodeId = leader.getNode().getNodeId();
        HeldFrames frames = network.holdFrames(frame ->
                frame.isReplicationOf(shardId) && (frame.senderNodeId() == nodeId || frame.receiverNodeId() == nodeId));
        Command command = createCommand(partitionId, 2, VALUE + "-uncommitted");
        new DirectCall(cluster, INCREMENT, command, cluster.getRequests().createRequestId(INCREMENT)).sendTo(leader);
        cluster.runFor(3000);
        requireState(findFiles(command.padding()).size() == 1, "the value is not just in the former leader's log");
        frames.releaseFrames();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        assertEquals(
                Result.ok(new Counts(List.of(0L))),
                cluster.getRequests()
                        .executeRequest(CounterApplication.READ, createCommand(partitionId, 2, ""))
                        .requireResult());
    }

    private void isolatePartition() {
        assertNull(test.runCommand(0, new Isolate(RestorableCluster.getPartition(partitionId))));
        test.waitForState(_ -> getOwnerShardId() != OWNER_SHARD_ID, TIMEOUT_MS);
    }

    private RequestId executeCall(
            TransactionFunction<Command, Counts> function, long homeId, long key, String padding) {
        RequestId requestId = cluster.getRequests().createRequestId(function);
        cluster.getRequests()
                .submitCall(function, createCommand(homeId, key, padding), requestId)
                .get()
                .requireResult();
        return requestId;
    }

    private Command createCommand(long homeId, long key, String padding) {
        return new Command(homeId, List.of(new CounterId(partitionId, key)), padding);
    }

    private boolean hasValueOnShard(int shardId) {
        return findFiles(VALUE).stream().anyMatch(name -> name.contains("/" + shardId + "/"));
    }

    /** Returns nodeId/shardId/fileName for each replica's file with text, and nodeId/fileName for the nodes' other files. */
    private Set<String> findFiles(String text) {
        Set<String> paths = new TreeSet<>();
        for (SimulatedNode node : cluster.getNodes()) {
            DiskImage disk = node.copyDisk();
            Map<String, byte[]> contentsByPath = new HashMap<>(disk.agentFiles());
            disk.replicasByShardId()
                    .forEach((shardId, replica) ->
                            replica.files().forEach((name, bytes) -> contentsByPath.put(shardId + "/" + name, bytes)));
            contentsByPath.forEach((path, bytes) -> {
                if (new String(bytes, StandardCharsets.ISO_8859_1).contains(text)) {
                    paths.add(node.getNodeId() + "/" + path);
                }
            });
        }
        return paths;
    }

    private int getOwnerShardId() {
        return test.getState().getOwner(PARTITION.hashPartition(partitionId)).shardId();
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }

    private void startCluster(int nodeCount, int replicaCount, long resultRetentionMs, long changeRetentionMs) {
        ShardOptions shardOptions = new ShardOptions(
                        EventQueue.START_WALL_TIME_MS,
                        resultRetentionMs,
                        1L << 30,
                        64 * KIB,
                        KIB * KIB,
                        0,
                        16 * KIB,
                        64 * KIB,
                        200,
                        1_000)
                .withChangeRetention(new ChangeRetention(changeRetentionMs, Long.MAX_VALUE, MAX_LOG_AGE_MS));
        ClusterOptions options = new ClusterOptions(nodeCount, nodeCount, replicaCount, 1, 1, 1, shardOptions)
                .withControlPlane(ControlOptions.createDefault(1L << 32), 0, nodeCount);
        cluster = new SimulatedCluster(1, new CounterApplication(), options);
        test = new ControlledCluster(cluster);
        test.waitUntilSettled();
        network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        partitionId = findPartitionId(OWNER_SHARD_ID);
    }
}
