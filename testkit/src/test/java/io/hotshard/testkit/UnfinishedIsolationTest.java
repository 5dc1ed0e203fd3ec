package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The range move of an isolation meets an obstacle. Three nodes host all shards. */
final class UnfinishedIsolationTest {
    private static final int SOURCE_SHARD_ID = 0;
    private static final int OTHER_SHARD_ID = 1;
    private static final int KIB = 1024;
    /** Each node holds the source and the destination of a move, and so a partition of 24 MB twice. */
    private static final long ROW_MEMORY_BYTES = 56L * KIB * KIB;

    private static final int LARGE_PADDING_LENGTH = 60_000;

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(createCluster());

    private final SimulatedCluster cluster = test.cluster;
    private final Requests requests = cluster.getRequests();
    private final long partitionId = findPartitionId(SOURCE_SHARD_ID);
    private final long otherPartitionId = findPartitionId(OTHER_SHARD_ID);

    @BeforeEach
    void waitUntilSettled() {
        test.waitUntilSettled();
    }

    @Test
    void refusesNoInsertForPartitionThatDoesNotFitTwice() {

        for (int key = 0; getRowMemoryBytes(SOURCE_SHARD_ID) < 0.6 * ROW_MEMORY_BYTES; key++) {
            submitIncrement(partitionId, key, LARGE_PADDING_LENGTH).get().requireResult();
        }
        submitIncrement(otherPartitionId, 0, 0).get().requireResult();
        // The controller must know the partition's size.
        test.waitUntilSettled();

        // The controller may refuse this command.
        test.runCommand(0, createIsolation());
        Set<String> refusals = new TreeSet<>();
        for (int key = 1; key <= 1000; key++) {

            var command =
                    new CounterApplication.Command(otherPartitionId, List.of(new CounterId(otherPartitionId, key)), "");
            DirectCall call = new DirectCall(cluster, INCREMENT, command, requests.createRequestId(INCREMENT))
                    .sendTo(cluster.getShard(OTHER_SHARD_ID).findLeader());
            cluster.runFor(10);
            test.events.runUntil(call::isAnswered, TIMEOUT_MS, cluster::describeShards);
            if (!call.hasResult()) {
                refusals.add(call.awaitError().message());
            }
        }

        assertEquals(Set.of(), refusals, "the refusals of inserts on another shard");
        test.waitUntilSettled();
        assertNull(test.getState().findIsolatingShard(PARTITION.hashPartition(partitionId)));
        assertEquals(SOURCE_SHARD_ID, getOwnerShardId());
        String reason = getSourceRanges().refusal().reason();
        assertTrue(reason.contains("rowMemoryBytes"), reason);
        assertDestinationIsEmpty(getSourceRanges().refusal().range().shardId());
    }

    @Test
    void cancelsMoveWhoseIsolationHasEnded() {
        for (int key = 0; key < 50; key++) {
            submitIncrement(partitionId, key, LARGE_PADDING_LENGTH).get().requireResult();
        }
        lendRowIndefinitely();
        int destinationShardId = startIsolation();
        cluster.runFor(2000);
        requireState(getRowMemoryBytes(destinationShardId) > KIB * KIB, "the destination has no copy");

        assertNull(test.runCommand(0, new Command.EndIsolation(RestorableCluster.getPartition(partitionId))));
        cluster.runFor(3000);

        assertNull(test.getState().getShard(SOURCE_SHARD_ID).outgoingMove());
        assertNull(getSourceRanges().outgoing());
        assertDestinationIsEmpty(destinationShardId);
    }

    @Test
    void pausesPartitionOnceWhileMoveWaitsForLentRow() {
        HeldFrames returns = lendRowIndefinitely();
        int destinationShardId = startIsolation();
        cluster.runFor(2000);

        for (int callCount = 0; callCount < 1000; callCount++) {
            var command = new CounterApplication.Command(partitionId, List.of(new CounterId(partitionId, 1)), "");
            new DirectCall(cluster, INCREMENT, command, requests.createRequestId(INCREMENT))
                    .sendTo(cluster.getShard(SOURCE_SHARD_ID).findLeader())
                    .awaitResult();
            cluster.runFor(10);
        }
        returns.releaseFrames();

        test.waitForState(_ -> getOwnerShardId() == destinationShardId, TIMEOUT_MS);
    }

    @Test
    void movesPartitionThatGrowsFasterThanTheScanWindow() {
        for (int key = 0; key < 100; key++) {
            submitIncrement(partitionId, key, LARGE_PADDING_LENGTH).get().requireResult();
        }
        // A chunk is acknowledged after 600 ms, in which 1.2 MB of rows are appended.
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 100, 10_000));

        assertMovesUnderLoad(10, 20_000, 15_000, callIndex -> 100 + callIndex);
    }

    @Test
    void movesPartitionWhoseChangesExceedTheThroughputOfTheLink() {
        for (int key = 0; key < 400; key++) {
            submitIncrement(partitionId, key, LARGE_PADDING_LENGTH).get().requireResult();
        }
        // The link carries at most 4 MiB in 200 ms, and 30 MB/s are written.
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 100, 10_000));

        List<Supplier<CallOutcome<Counts>>> calls =
                moveUnderLoad(2, LARGE_PADDING_LENGTH, 15_000, callIndex -> callIndex % 400);

        // The move slows the range to 70% of the offered rate, so the excess may be refused until its backlog has
        // drained.
        double maxRefusalCount = 0.3 * calls.size();
        long drainedNs = test.events.getMonotonicNs() + 5_000 * EventQueue.MS;
        cluster.runFor(16_000);
        long[] expectedCounts = new long[400];
        Arrays.fill(expectedCounts, 1);
        Map<Integer, CallOutcome<Counts>> refusalsByCallIndex = new TreeMap<>();
        for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
            CallOutcome<Counts> outcome = calls.get(callIndex).get();
            if (outcome.error() == null) {
                expectedCounts[callIndex % 400]++;
                continue;
            }
            assertEquals(ErrorCode.OVERLOADED, outcome.error().getErrorCode(), outcome::toString);
            assertEquals(Outcome.NOT_APPLIED, outcome.error().getOutcome(), outcome::toString);
            String message = outcome.error().getMessage();
            assertTrue(
                    message.matches(".*(queue|arrive faster).*")
                            || (message.contains("maxPendingBytes") && isClientFull(calls, outcome.startNs())),
                    outcome::toString);
            assertTrue(outcome.startNs() < drainedNs, outcome::toString);
            refusalsByCallIndex.put(callIndex, outcome);
        }
        assertTrue(refusalsByCallIndex.size() <= maxRefusalCount, "refusalCount=" + refusalsByCallIndex.size());
        assertArrayEquals(expectedCounts, exportCounts());

        refusalsByCallIndex.forEach((callIndex, refusal) -> {
            var command = new CounterApplication.Command(
                    partitionId,
                    List.of(new CounterId(partitionId, callIndex % 400)),
                    "x".repeat(LARGE_PADDING_LENGTH));
            requests.submitCall(INCREMENT, command, refusal.requestId()).get().requireResult();
            expectedCounts[callIndex % 400]++;
        });
        assertArrayEquals(expectedCounts, exportCounts());
    }

    /** Returns whether the large calls that were incomplete at timeNs leave less than two more below maxPendingBytes. */
    private static boolean isClientFull(List<Supplier<CallOutcome<Counts>>> calls, long timeNs) {
        long pendingCount = calls.stream()
                .map(Supplier::get)
                .filter(call -> call.startNs() < timeNs && timeNs <= call.endNs())
                .count();
        return (pendingCount + 2) * LARGE_PADDING_LENGTH > ClientOptions.DEFAULT.maxPendingBytes();
    }

    private long[] exportCounts() {
        return requests.exportTable(CounterApplication.COUNTERS).stream()
                .mapToLong(CounterApplication.Counter::count)
                .toArray();
    }

    @Test
    void movesPartitionWithHighWriteRate() {
        // With these rows, the scan lasts until the changes are in flight.
        for (int key = 0; key < 50; key++) {
            submitIncrement(partitionId, key, LARGE_PADDING_LENGTH).get().requireResult();
        }
        // A chunk is acknowledged after at least two commits of 20 ms, in which 400 KB are written.
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 10, 10_000));

        assertMovesUnderLoad(2, 20_000, 15_000, callIndex -> callIndex % 50);
    }

    @Test
    void movesPartitionWithSlowCommits() {
        // A commit takes 200 ms, and a freeze lasts for one commit of each shard.
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 100, 10_000));

        assertMovesUnderLoad(10, 0, TIMEOUT_MS, callIndex -> callIndex % 50);
    }

    @Test
    void keepsOneCopyOfResultsWhileMoveWaitsForLentRow() {
        for (int callCount = 0; callCount < 5000; callCount++) {
            submitIncrement(partitionId, 0, 0).get().requireResult();
        }
        long sourceBytes = countResultFileBytes(SOURCE_SHARD_ID);
        requireState(sourceBytes > 0, "the source has no result file");
        lendRowIndefinitely();

        int destinationShardId = startIsolation();
        cluster.runFor(TIMEOUT_MS);

        long destinationBytes = countResultFileBytes(destinationShardId);
        assertTrue(
                destinationBytes <= 2 * sourceBytes,
                "result files have destinationBytes=" + destinationBytes + " and sourceBytes=" + sourceBytes);
    }

    @Test
    void deletesCopiedResultsOfCancelledMove() {
        for (int callCount = 0; callCount < 5000; callCount++) {
            runSetup(() -> submitIncrement(partitionId, 0, 0).get().requireResult());
        }
        runSetup(this::lendRowIndefinitely);
        int destinationShardId = startIsolation();
        cluster.runFor(2000);
        long copiedBytes = countResultFileBytes(destinationShardId);
        requireState(copiedBytes > 0, "the destination has no result file");

        HotshardException error =
                test.runCommand(0, new Command.EndIsolation(RestorableCluster.getPartition(partitionId)));
        cluster.runFor(TIMEOUT_MS);
        requireState(error == null && getSourceRanges().outgoing() == null, "the move was not cancelled");

        long remainingBytes = countResultFileBytes(destinationShardId);
        assertTrue(
                remainingBytes < copiedBytes / 2,
                "result files have remainingBytes=" + remainingBytes + " of copiedBytes=" + copiedBytes);
    }

    /** Returns the frames that would return the row. */
    private HeldFrames lendRowIndefinitely() {
        ScriptedNetwork network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        HeldFrames returns = network.holdMessages(Return.class);
        requests.executeRequest(
                INCREMENT,
                new CounterApplication.Command(otherPartitionId, List.of(new CounterId(partitionId, 0)), ""));
        returns.waitForFrames(1);
        return returns;
    }

    private void assertDestinationIsEmpty(int shardId) {
        assertNull(cluster.getShard(shardId).findLeader().findStatus().ranges().incoming());
        assertTrue(getRowMemoryBytes(shardId) < KIB * KIB, "rowMemoryBytes=" + getRowMemoryBytes(shardId));
    }

    private RangeStatus getSourceRanges() {
        return cluster.getShard(SOURCE_SHARD_ID).findLeader().findStatus().ranges();
    }

    /** Writes a row of the partition every intervalMs, from before its isolation until after timeoutMs. */
    private void assertMovesUnderLoad(int intervalMs, int paddingLength, int timeoutMs, IntUnaryOperator keySelector) {
        List.copyOf(moveUnderLoad(intervalMs, paddingLength, timeoutMs, keySelector))
                .forEach(call -> call.get().requireResult());
    }

    /** Returns the calls, to which the load adds more until a second after timeoutMs. */
    private List<Supplier<CallOutcome<Counts>>> moveUnderLoad(
            int intervalMs, int paddingLength, int timeoutMs, IntUnaryOperator keySelector) {
        List<Supplier<CallOutcome<Counts>>> calls = new ArrayList<>();
        for (int delayMs = 0; delayMs < timeoutMs + 1000; delayMs += intervalMs) {
            test.events.schedule(
                    delayMs * EventQueue.MS,
                    () -> calls.add(submitIncrement(partitionId, keySelector.applyAsInt(calls.size()), paddingLength)));
        }
        long endNs = test.events.getMonotonicNs() + timeoutMs * EventQueue.MS;

        int destinationShardId = startIsolation();
        test.events.runUntil(
                () -> getOwnerShardId() == destinationShardId || test.events.getMonotonicNs() >= endNs,
                timeoutMs,
                cluster::describeShards);
        int ownerShardId = getOwnerShardId();
        RangeStatus ranges = getSourceRanges();

        assertEquals(
                destinationShardId,
                ownerShardId,
                "the owner after timeoutMs=" + timeoutMs + "; the source has " + ranges);
        return calls;
    }

    /** Returns the ID of the destination shard. */
    private int startIsolation() {
        HotshardException error = test.runCommand(0, createIsolation());
        requireState(error == null, "the isolation was refused: " + error);
        test.waitForState(state -> state.getShard(SOURCE_SHARD_ID).outgoingMove() != null, TIMEOUT_MS);
        return test.getState().getShard(SOURCE_SHARD_ID).outgoingMove().shardId();
    }

    private Command createIsolation() {
        return new Command.Isolate(RestorableCluster.getPartition(partitionId));
    }

    private Supplier<CallOutcome<Counts>> submitIncrement(long homeId, long key, int paddingLength) {
        var command =
                new CounterApplication.Command(homeId, List.of(new CounterId(homeId, key)), "x".repeat(paddingLength));
        return requests.submitCall(INCREMENT, command, requests.createRequestId(INCREMENT));
    }

    private long getRowMemoryBytes(int shardId) {
        return test.getNode(0).getHost(shardId).findStatus().rowMemoryBytes();
    }

    private long countResultFileBytes(int shardId) {
        return test.getNode(0).getHost(shardId).getFiles().copyFiles().entrySet().stream()
                .filter(file -> file.getKey().startsWith("results-"))
                .mapToLong(file -> file.getValue().length)
                .sum();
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

    private static SimulatedCluster createCluster() {
        long mib = (long) KIB * KIB;
        ShardOptions shardOptions = new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                Scenario.HOUR_MS,
                ROW_MEMORY_BYTES,
                64 * KIB,
                48 * mib,
                0,
                KIB * KIB,
                8 * mib,
                400,
                1_000);
        return new SimulatedCluster(
                1,
                new CounterApplication(),
                new ClusterOptions(3, 3, 3, 1, 0.2, 0.2, shardOptions)
                        .withControlPlane(ControlOptions.createDefault(ROW_MEMORY_BYTES), 0, 3));
    }
}
