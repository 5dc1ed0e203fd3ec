package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;

import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A simulated cluster of three shards whose faults a test scripts. Shard s has its replicas on the nodes from s to
 * s + 2, starts with its leader on node s, and owns lower keys than shard s + 1.
 */
final class Scenario implements AutoCloseable {
    static final int HOME = 0;
    static final int OWNER = 1;
    static final int THIRD = 2;
    static final int TIMEOUT_MS = 10_000;
    static final long HOUR_MS = 3_600_000;

    /** Long enough for a loan's round trip, and shorter than any of the engine's or replication's timeouts. */
    private static final int ROUND_TRIP_MS = 20;

    private static final int STALE_LEADER_SLOWDOWN = 30;
    private static final int KIB = 1024;
    private static final long MIB = KIB * KIB;

    final SimulatedCluster cluster;
    final ScriptedNetwork network;
    private final SplittableRandom random = new SplittableRandom(1);

    private Scenario(long resultRetentionMs, long maxRowMemoryBytes, long minCheckpointIntervalBytes) {
        this(createShardOptions(resultRetentionMs, maxRowMemoryBytes, minCheckpointIntervalBytes));
    }

    static ShardOptions createShardOptions(
            long resultRetentionMs, long maxRowMemoryBytes, long minCheckpointIntervalBytes) {
        return new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                resultRetentionMs,
                maxRowMemoryBytes,
                16 * KIB,
                64 * MIB,
                32 * KIB,
                16 * KIB,
                minCheckpointIntervalBytes,
                100,
                1_000);
    }

    private Scenario(ShardOptions shardOptions) {
        this(shardOptions, HeapBudget.DEFAULT_BYTES);
    }

    private Scenario(ShardOptions shardOptions, long heapBytes) {
        this(shardOptions, heapBytes, 0, true);
    }

    private Scenario(ShardOptions shardOptions, long heapBytes, long wallOffsetMs, boolean scripted) {
        cluster = new SimulatedCluster(
                1,
                new CounterApplication(),
                new ClusterOptions(5, 3, 3, 1, 0.2, 0.2, shardOptions)
                        .withHeapBytes(heapBytes)
                        .withScripted(scripted));
        setWallOffsetMs(wallOffsetMs);
        network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(TIMEOUT_MS);
        waitUntil(() -> IntStream.of(HOME, OWNER, THIRD)
                .allMatch(shardId -> getLeader(shardId).getNode().getNodeId() == shardId));
    }

    static Scenario startCluster() {
        return startWithRetention(HOUR_MS);
    }

    static Scenario startWithRetention(long resultRetentionMs) {
        return startWithRetention(resultRetentionMs, KIB * MIB);
    }

    static Scenario startWithRetention(long resultRetentionMs, long minCheckpointIntervalBytes) {
        return new Scenario(resultRetentionMs, KIB * MIB, minCheckpointIntervalBytes);
    }

    /** The nodes' clocks differ by wallOffsetMs from the one that created the cluster. */
    static Scenario startWithWallOffset(long resultRetentionMs, long wallOffsetMs) {
        return new Scenario(
                createShardOptions(resultRetentionMs, KIB * MIB, 4 * KIB),
                HeapBudget.DEFAULT_BYTES,
                wallOffsetMs,
                true);
    }

    /** Does the same with agents, which are the shards' witnesses. */
    static Scenario startWithWitnesses(long resultRetentionMs, long wallOffsetMs) {
        return new Scenario(
                createShardOptions(resultRetentionMs, KIB * MIB, 4 * KIB),
                HeapBudget.DEFAULT_BYTES,
                wallOffsetMs,
                false);
    }

    static Scenario startWithChangeRetention(ChangeRetention retention) {
        return new Scenario(createShardOptions(HOUR_MS, KIB * MIB, 64 * KIB).withChangeRetention(retention));
    }

    static Scenario startWithResultMemory(long resultMemoryBytes) {
        return new Scenario(new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                HOUR_MS,
                KIB * MIB,
                resultMemoryBytes,
                64 * MIB,
                32 * KIB,
                1 << 20,
                KIB * MIB,
                1_000,
                1_000));
    }

    static Scenario startWithRowMemory(long maxRowMemoryBytes) {
        return new Scenario(HOUR_MS, maxRowMemoryBytes, KIB * MIB);
    }

    static Scenario startWithHotBorrowerRate(int rowsPerSecond) {
        return new Scenario(createShardOptions(HOUR_MS, KIB * MIB, KIB * MIB).withHotBorrowerRate(rowsPerSecond));
    }

    static Scenario startWithHeap(long heapBytes) {
        return new Scenario(createShardOptions(HOUR_MS, KIB * MIB, KIB * MIB), heapBytes);
    }

    static Scenario startWithHotBorrowers(long heapBytes) {
        return new Scenario(createShardOptions(HOUR_MS, KIB * MIB, KIB * MIB).withHotBorrowerRate(0), heapBytes);
    }

    static Scenario startWithFrequentCheckpoints() {
        return new Scenario(HOUR_MS, KIB * MIB, 4 * KIB);
    }

    /** Returns the partition whose hash is distance above that of partitionId, and so on the same shard. */
    static long getNeighborId(long partitionId, long distance) {
        return PARTITION.getPartitionId(PARTITION.hashPartition(partitionId) + distance);
    }

    /** Returns a counter of the one partition that scenarios use on the shard. */
    CounterId getCounterId(int shardId, long key) {
        return new CounterId(getPartitionId(shardId), key);
    }

    List<CounterId> getCounterIds(int shardId, long firstKey, int counterCount) {
        return LongStream.range(firstKey, firstKey + counterCount)
                .mapToObj(key -> getCounterId(shardId, key))
                .toList();
    }

    Command createCommand(int homeShardId, List<CounterId> counterIds, int paddingLength) {
        return new Command(getPartitionId(homeShardId), counterIds, "x".repeat(paddingLength));
    }

    RequestId createRequestId(long offsetMs) {
        return RequestId.create(cluster.getEvents().getWallTimeMs() + offsetMs, random);
    }

    /** Returns a request that has not been sent. */
    DirectCall createCall(TransactionFunction<Command, Counts> function, int homeShardId, CounterId... counterIds) {
        return createPaddedCall(function, homeShardId, List.of(counterIds), 0);
    }

    DirectCall createPaddedCall(
            TransactionFunction<Command, Counts> function,
            int homeShardId,
            List<CounterId> counterIds,
            int paddingLength) {
        return new DirectCall(
                cluster, function, createCommand(homeShardId, counterIds, paddingLength), createRequestId(0));
    }

    /** Sends a new request to the leader of homeShardId. */
    DirectCall sendCall(TransactionFunction<Command, Counts> function, int homeShardId, CounterId... counterIds) {
        return createCall(function, homeShardId, counterIds).sendTo(getLeader(homeShardId));
    }

    DirectCall sendPaddedCall(
            TransactionFunction<Command, Counts> function,
            int homeShardId,
            List<CounterId> counterIds,
            int paddingLength) {
        return createPaddedCall(function, homeShardId, counterIds, paddingLength)
                .sendTo(getLeader(homeShardId));
    }

    boolean isServing(int shardId) {
        return findServingHosts(shardId).findAny().isPresent();
    }

    /** Returns the serving replica with the highest term, and waits if none serves. */
    ReplicaHost getLeader(int shardId) {
        waitUntil(() -> isServing(shardId));
        return findServingHosts(shardId)
                .max(Comparator.comparingLong(
                        host -> host.findStatus().replica().term()))
                .orElseThrow();
    }

    List<ReplicaHost> getHosts(int shardId) {
        return cluster.getShards().get(shardId).getHosts();
    }

    EngineStatistics getStatistics(int shardId) {
        return getLeader(shardId).findStatus().engine();
    }

    /** Stops the shard's leader, but not its node's other replicas, and lets the followers know. */
    ReplicaHost crashLeader(int shardId) {
        ReplicaHost leader = getLeader(shardId);
        leader.closeReplica();
        int leaderNodeId = leader.getNode().getNodeId();
        getHosts(shardId).forEach(host -> host.deliverInput(replica -> replica.handlePeerDisconnect(leaderNodeId)));
        return leader;
    }

    HeldFrames isolateHomeLeader() {
        return isolateLeader(HOME);
    }

    /** Cuts a leader off from its followers. Its clock slows down, so it serves for seconds beside a successor. */
    HeldFrames isolateLeader(int shardId) {
        SimulatedNode node = getLeader(shardId).getNode();
        node.setClockSlowdown(STALE_LEADER_SLOWDOWN);
        return network.holdFrames(frame -> frame.isReplicationOf(shardId)
                && (frame.senderNodeId() == node.getNodeId() || frame.receiverNodeId() == node.getNodeId()));
    }

    void waitForSuccessor(ReplicaHost leader) {
        waitUntil(() -> getLeader(leader.getShardId()) != leader);
    }

    void setWallOffsetMs(long offsetMs) {
        cluster.getNodes().forEach(node -> node.setWallOffsetMs(offsetMs));
    }

    void runForRoundTrip() {
        cluster.runFor(ROUND_TRIP_MS);
    }

    void waitUntil(BooleanSupplier condition) {
        cluster.getEvents().runUntil(condition, TIMEOUT_MS, () -> "the condition is false:" + cluster.describeShards());
    }

    /** Starts every replica, and checks that all work ends and that each shard's replicas have equal rows. */
    void checkConvergence() {
        cluster.getNodes().forEach(node -> node.getHosts().forEach(ReplicaHost::openReplica));
        cluster.waitUntilIdle(TIMEOUT_MS);
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private long getPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }

    private Stream<ReplicaHost> findServingHosts(int shardId) {
        return getHosts(shardId).stream()
                .filter(host -> host.findReplica() != null && host.findStatus().serving());
    }
}
