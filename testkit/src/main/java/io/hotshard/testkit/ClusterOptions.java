package io.hotshard.testkit;

import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.NodeOptions;
import io.hotshard.engine.heap.HeapBudget;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The shape and settings of a simulated cluster.
 *
 * @param controlPlane null for a fixed placement, whose directory never runs
 * @param relayFramesPerSecond the threshold of the relay routers, or 0 if they never detect high fan-in
 * @param heapBytes the size of each node's {@link HeapBudget}
 * @param maxLatencyMs the longest one-way delay of a frame without faults
 * @param maxDiskDelayMs the longest delay before a disk task, and before its callback, without faults
 * @param scripted whether a test scripts single frames, which then reach their replicas inline. Without a control plane,
 *     such a cluster has no agents and so no witnesses. Without a relay threshold, its frames take no indirect routes.
 */
public record ClusterOptions(
        int nodeCount,
        int shardCount,
        int replicaCount,
        int clientCount,
        double maxLatencyMs,
        double maxDiskDelayMs,
        ShardOptions shardOptions,
        @Nullable ControlPlane controlPlane,
        int relayFramesPerSecond,
        long heapBytes,
        boolean scripted) {
    /**
     * The first initialNodeCount nodes form the cluster. The others run, and wait to be added. The former are in
     * zoneCount zones, and the last reservedNodeCount of them are reserved.
     */
    public record ControlPlane(int initialNodeCount, int reservedNodeCount, int zoneCount, ControlOptions options) {}

    private static final int KIB = 1024;
    /** About the ratio of the server's defaults. */
    private static final int HEAP_BYTES_PER_QUEUED_BYTE = 20;

    private static final long DAY_MS = 24 * 3_600_000L;

    /** Describes a scripted cluster with a fixed placement. */
    public ClusterOptions(
            int nodeCount,
            int shardCount,
            int replicaCount,
            int clientCount,
            double maxLatencyMs,
            double maxDiskDelayMs,
            ShardOptions shardOptions) {
        this(
                nodeCount,
                shardCount,
                replicaCount,
                clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                null,
                0,
                HeapBudget.DEFAULT_BYTES,
                true);
    }

    /** Returns one node with shardCount shards, whose limits a functional test does not reach. */
    public static ClusterOptions createUnreplicated(int shardCount) {
        long mib = (long) KIB * KIB;
        ShardOptions shardOptions = new ShardOptions(
                EventQueue.START_WALL_TIME_MS, DAY_MS, 1024 * mib, 4 * mib, 8 * mib, 0, 64 * KIB, 4 * mib, 100, 1_000);
        return new ClusterOptions(1, shardCount, 1, 2, 0.1, 1, shardOptions);
    }

    /** Draws settings so small that a few hundred requests cause rollovers, checkpoints, result files and refusals. */
    public static ClusterOptions drawOptions(RandomGenerator random, boolean allowsShortRetention) {
        return drawOptions(random, allowsShortRetention, EventQueue.START_WALL_TIME_MS);
    }

    static ClusterOptions drawOptions(RandomGenerator random, boolean allowsShortRetention, long creationTimeMs) {
        int replicaCount = random.nextInt(4) == 0 ? 5 : 3;
        ShardOptions shardOptions = new ShardOptions(
                        creationTimeMs,
                        allowsShortRetention && random.nextInt(5) == 0 ? random.nextLong(3000, 10_000) : DAY_MS,
                        1024L * KIB * KIB,
                        (4L * KIB) << random.nextInt(6),
                        (4L * KIB) << random.nextInt(8),
                        random.nextBoolean() ? 0 : 32 * KIB,
                        KIB << random.nextInt(5),
                        (long) KIB << random.nextInt(8),
                        100 << random.nextInt(2),
                        1_000)
                .withChangeRetention(ChangeRetention.DEFAULT);
        return new ClusterOptions(
                        replicaCount + random.nextInt(3),
                        random.nextInt(1, 5),
                        replicaCount,
                        random.nextInt(2, 5),
                        0.1 * (1 << random.nextInt(7)),
                        0.25 * (1 << random.nextInt(7)),
                        // At 0 every borrower is hot, and at the higher rates only during bursts.
                        random.nextInt(4) == 0
                                ? shardOptions
                                : shardOptions.withHotBorrowerRate(Math.max(0, random.nextInt(-60, 60))))
                .withHeapBytes(HEAP_BYTES_PER_QUEUED_BYTE * shardOptions.maxQueuedBytes())
                .withScripted(false);
    }

    public ClusterOptions withControlPlane(ControlOptions options, int spareNodeCount, int zoneCount) {
        return new ClusterOptions(
                nodeCount + spareNodeCount,
                shardCount,
                replicaCount,
                clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                new ControlPlane(nodeCount, 0, zoneCount, options),
                relayFramesPerSecond,
                heapBytes,
                scripted);
    }

    ClusterOptions withRelayThreshold(int framesPerSecond) {
        return new ClusterOptions(
                nodeCount,
                shardCount,
                replicaCount,
                clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                controlPlane,
                framesPerSecond,
                heapBytes,
                scripted);
    }

    public ClusterOptions withHeapBytes(long byteCount) {
        return new ClusterOptions(
                nodeCount,
                shardCount,
                replicaCount,
                clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                controlPlane,
                relayFramesPerSecond,
                byteCount,
                scripted);
    }

    ClusterOptions withScripted(boolean value) {
        return new ClusterOptions(
                nodeCount,
                shardCount,
                replicaCount,
                clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                controlPlane,
                relayFramesPerSecond,
                heapBytes,
                value);
    }

    boolean runsAgents() {
        return !scripted || controlPlane != null;
    }

    boolean allowsIndirectRoutes() {
        return !scripted || relayFramesPerSecond > 0;
    }

    /** With a fixed placement, a node has the row memory of which each replica's share is its own limit. */
    NodeOptions createNodeOptions(int nodeId, ClusterState initialState) {
        long hostedReplicaCount = initialState.getShardsOnNode(nodeId).stream()
                .filter(ShardRecord::isGeneral)
                .count();
        long shareCount = Math.max(hostedReplicaCount, replicaCount);
        long rowMemoryBytes = Math.min(shardOptions.maxRowMemoryBytes(), Long.MAX_VALUE / shareCount) * shareCount;
        return new NodeOptions(
                nodeId,
                initialState,
                shardOptions,
                controlPlane == null ? ControlOptions.createDefault(rowMemoryBytes) : controlPlane.options(),
                relayFramesPerSecond > 0 ? relayFramesPerSecond : Integer.MAX_VALUE,
                NodeOptions.DEFAULT_SLOW_LEADER_PERCENT);
    }

    /** Adds nodes that can serve as relays, and doubles the shards and the clients. */
    public ClusterOptions withRelays(int framesPerSecond, int addedNodeCount) {
        return new ClusterOptions(
                nodeCount + addedNodeCount,
                2 * shardCount,
                replicaCount,
                2 * clientCount,
                maxLatencyMs,
                maxDiskDelayMs,
                shardOptions,
                controlPlane,
                framesPerSecond,
                heapBytes,
                scripted);
    }
}
