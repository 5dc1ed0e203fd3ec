package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All three nodes of the only initial shard are restored from copies, and other nodes keep their disks. */
final class RestoredNodesTest {
    private static final int SHARD_ID = 0;
    private static final long PARTITION_ID = 1;
    private static final String PARTITION_NAME = RestorableCluster.getPartition(PARTITION_ID);
    private static final CounterApplication.Command COUNTER =
            new CounterApplication.Command(PARTITION_ID, List.of(new CounterId(PARTITION_ID, 0)), "");
    /** Exceeds an election and several reports to the controller. */
    private static final int DETECTION_MS = 10_000;

    @AutoClose
    private RestorableCluster test;

    @Test
    void servesNoMovedPartitionWhileItsNewOwnerIsStopped() {
        startWithReservedNodes();
        List<DiskImage> copies = test.copyDisks();
        isolatePartition();
        long firstCount = incrementCounter();

        test.cluster.getNodes().forEach(node -> node.crashProcess(false));
        restoreShardNodes(copies);

        assertNotEquals(List.of(firstCount), callShard(INCREMENT), "the former owner repeats the new owner's count");
    }

    @Test
    void recoversRowsThatMovedInAfterTheCopies() {
        startWithReservedNodes();
        isolatePartition();
        long count = incrementCounter();
        List<DiskImage> copies = test.copyDisks();
        runCommand(new Command.EndIsolation(PARTITION_NAME));
        test.waitUntil(() -> getOwner().shardId() == SHARD_ID);

        restoreShardNodes(copies);
        runSetup(test::recoverUntilSettled);

        assertEquals(List.of(count), callShard(READ), "the counter, which was last written before the copies");
    }

    @Test
    void reportsLostRangeWhoseImageExceedsDiskShareOfSource() {
        startWithReservedNodes();
        isolatePartition();
        incrementCounter();
        List<CounterId> counterIds = LongStream.rangeClosed(1, 20)
                .mapToObj(key -> new CounterId(PARTITION_ID, key))
                .toList();
        runSetup(() -> test.cluster
                .getRequests()
                .executeRequest(INCREMENT, new CounterApplication.Command(PARTITION_ID, counterIds, "x".repeat(60_000)))
                .requireResult());
        for (int nodeId : getOwner().getDataNodeIds()) {
            var files = test.cluster
                    .getNodes()
                    .get(nodeId)
                    .getHost(getOwner().shardId())
                    .getFiles();
            files.setCapacityBytes(files.getUsedBytes() + (10 << 20));
        }
        test.cluster.runFor(DETECTION_MS);
        List<DiskImage> copies = test.copyDisks();
        runCommand(new Command.EndIsolation(PARTITION_NAME));
        test.waitUntil(() -> getOwner().shardId() == SHARD_ID);

        restoreShardNodes(copies);
        runSetup(test::recoverUntilSettled);

        long hash = PARTITION.hashPartition(PARTITION_ID);
        assertEquals(
                List.of(new ShardRange(hash, hash, Frames.NO_SHARD)),
                test.cluster
                        .getShard(SHARD_ID)
                        .findLeader()
                        .findStatus()
                        .ranges()
                        .lostArrivals());
        assertEquals(List.of(0L), callShard(READ), "the counter, of which no copy is left");
    }

    @Test
    void reportsLossOfSingleShardTransaction() {
        test = new RestorableCluster(1, 7, 0, 1, false);
        long copiedCount = incrementCounter();
        List<DiskImage> copies = test.copyDisks();
        incrementCounter();
        test.cluster.runFor(DETECTION_MS);

        restoreShardNodes(copies);

        if (!reportsConflict()) {
            assertNotEquals(
                    List.of(copiedCount),
                    callShard(READ),
                    "the shard serves the copies' count, and reports no conflict");
        }
    }

    private void startWithReservedNodes() {
        test = new RestorableCluster(1, 3, 3, 1, false);
        for (int nodeId = 3; nodeId < 6; nodeId++) {
            runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true)));
        }
    }

    private void isolatePartition() {
        runCommand(new Command.Isolate(PARTITION_NAME));
        test.waitUntil(() -> getOwner().dedicated());
    }

    private void runCommand(Command command) {
        String error = test.runCommand(command);
        requireState(error.isEmpty(), command + " failed: " + error);
    }

    private long incrementCounter() {
        return test.cluster
                .getRequests()
                .executeRequest(INCREMENT, COUNTER)
                .requireResult()
                .getValue()
                .values()
                .getFirst();
    }

    private void restoreShardNodes(List<DiskImage> copies) {
        for (int nodeId : test.cluster.getInitialState().getShard(SHARD_ID).getDataNodeIds()) {
            test.restoreNode(nodeId, copies.get(nodeId));
        }
        test.cluster.runFor(DETECTION_MS);
    }

    /** Bypasses the clients, which have cached a later directory. Returns no count if the shard gives no result. */
    private List<Long> callShard(TransactionFunction<CounterApplication.Command, Counts> function) {
        ReplicaHost leader = test.cluster.getShard(SHARD_ID).findLeader();
        if (leader == null) {
            return List.of();
        }
        RequestId requestId = test.cluster.getRequests().createRequestId(INCREMENT);
        DirectCall call = new DirectCall(test.cluster, function, COUNTER, requestId).sendTo(leader);
        test.cluster.runFor(DETECTION_MS);
        return call.hasResult() ? call.awaitCounts() : List.of();
    }

    private boolean reportsConflict() {
        return test.cluster.getShard(SHARD_ID).getHosts().stream()
                .map(ReplicaHost::findStatus)
                .anyMatch(status -> !status.history().conflictingShardIds().isEmpty()
                        || !status.replica().conflictingNodeIds().isEmpty());
    }

    private ShardRecord getOwner() {
        return test.getState().getOwner(PARTITION.hashPartition(PARTITION_ID));
    }
}
