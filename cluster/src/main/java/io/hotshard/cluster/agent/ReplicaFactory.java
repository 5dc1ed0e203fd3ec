package io.hotshard.cluster.agent;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.DiskBudget;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.io.IOException;
import java.util.List;

/** Opens the replicas of one node: those of data shards with the application, and the directory's with its own. */
public record ReplicaFactory(int nodeId, ClusterState initialState, Catalog catalog, ShardOptions options) {
    private static final int MAX_DIRECTORY_BUFFER_BYTES = 1024 * 1024;
    private static final int MAX_ARBITER_BUFFER_BYTES = 128 * 1024;

    /** Blocks, and can run on any thread. state is the node's current one. */
    public ShardReplica openReplica(int shardId, ClusterState state, ShardEnvironment environment) throws IOException {
        if (shardId == DirectoryShard.SHARD_ID) {
            RangeMap allHashes = RangeMap.UNASSIGNED.withRange(new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, shardId));
            Directory routes = new Directory(ClusterState.INITIAL_VERSION, List.of(), List.of(), allHashes);
            return ShardReplica.open(
                    nodeId,
                    shardId,
                    routes,
                    new Catalog(new DirectoryShard()),
                    createSmallOptions(MAX_DIRECTORY_BUFFER_BYTES),
                    environment.withDiskBudget(new DiskBudget()));
        }
        ShardReplica replica =
                ShardReplica.open(nodeId, shardId, initialState.getDirectory(), catalog, options, environment);
        replica.updateDirectory(state.getDirectory());
        replica.setWitnesses(new WitnessSelector(state).selectWitnesses(shardId));
        return replica;
    }

    /** Blocks, and can run on any thread. */
    public ShardReplica openArbiter(int shardId, ShardEnvironment environment) throws IOException {
        return ShardReplica.openArbiter(
                nodeId,
                shardId,
                initialState.getDirectory(),
                catalog,
                createSmallOptions(MAX_ARBITER_BUFFER_BYTES),
                environment.withDiskBudget(new DiskBudget()));
    }

    /** The directory and arbiters are small, and must accept writes when data shards have filled the memory or the disk. */
    private ShardOptions createSmallOptions(int maxBufferBytes) {
        return new ShardOptions(
                options.clusterCreationTimeMs(),
                options.resultRetentionMs(),
                Long.MAX_VALUE,
                Math.min(options.resultMemoryBytes(), maxBufferBytes),
                options.maxQueuedBytes(),
                Math.min(options.minUsableDiskBytes(), maxBufferBytes),
                Math.min(options.logSegmentBytes(), maxBufferBytes),
                Math.min(options.minCheckpointIntervalBytes(), maxBufferBytes),
                options.electionTimeoutMs(),
                options.batchIntervalUs());
    }
}
