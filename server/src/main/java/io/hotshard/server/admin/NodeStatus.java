package io.hotshard.server.admin;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.protocol.ClusterVersions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one node reports about itself.
 *
 * @param connectedNodeIds the nodes to which this one has a connection without an overdue probe
 * @param relayNodeIds the nodes through which clients reach this one's leaders; empty unless it is hot
 * @param partitionKinds the kinds that the application declares, such as event
 * @param shards the open replicas in the order of their IDs, so that a replica of the directory is last
 * @param closedShards the replicas that are loading, or waiting to reopen after a failure
 * @param quarantines describes each function that the node refuses to run
 * @param lastHotPartitions what the leaders of shards last told this node
 * @param httpErrorCounts by the name of the error code, which a node of a later release can have added
 * @param release null from a release that does not report it, as are clusterVersions and settings
 * @param settings the values that node.json or the cluster gives, by key
 * @param cachedDirectoryVersion that of the state on the node's disk, or null from a release that does not report it
 * @param clusterId null from a release that does not report it, as are rowMemoryBytes and diskStalled
 * @param diskStalled whether a small periodic write to the data directory has hung or failed for 10 s
 */
public record NodeStatus(
        int nodeId,
        long directoryVersion,
        long applicationVersion,
        boolean warmingUp,
        CpuStatus cpu,
        int clientConnectionCount,
        List<Integer> connectedNodeIds,
        List<Integer> relayNodeIds,
        List<String> partitionKinds,
        List<ShardStatus> shards,
        List<ClosedShard> closedShards,
        List<String> quarantines,
        List<HotPartitions> lastHotPartitions,
        Map<String, Long> httpErrorCounts,
        @Nullable String release,
        @Nullable ClusterVersions clusterVersions,
        @Nullable Map<String, Long> settings,
        @Nullable Long cachedDirectoryVersion,
        @Nullable UUID clusterId,
        @Nullable Long rowMemoryBytes,
        @Nullable Boolean diskStalled) {
    /** A replica that is not open, and why. */
    public record ClosedShard(int shardId, String reason) {}

    /** Returns whether the node has yet to get the application, without which it neither leads nor forwards calls. */
    public boolean lacksApplication() {
        return applicationVersion < 0;
    }

    public Optional<ShardStatus> findShard(int shardId) {
        return shards.stream().filter(shard -> shard.shardId() == shardId).findFirst();
    }

    /** Returns why the node's replica of shardId is not open, if it has one that is not. */
    public Optional<String> findClosedReason(int shardId) {
        return closedShards.stream()
                .filter(closed -> closed.shardId() == shardId)
                .map(ClosedShard::reason)
                .findFirst();
    }
}
