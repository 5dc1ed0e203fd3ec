package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The archived objects that hold a backup's rows and results. */
public record ArchiveReference(ObjectStore.Location location, String clusterId, List<Shard> shards) {
    /**
     * A base, and a chain's entries after baseIndex through lastIndex.
     *
     * @param base null for a shard that was empty
     * @param checkpointSequence the log object that precedes those entries
     * @param logBytes the approximate size of the entries
     */
    public record Shard(
            int shardId,
            int sliceIndex,
            long chainId,
            @Nullable ShardFiles base,
            long baseIndex,
            long lastIndex,
            long checkpointSequence,
            long lastSequence,
            long logBytes) {
        public long getSizeBytes() {
            return logBytes + (base == null ? 0 : base.getSizeBytes());
        }
    }

    public Shard getShard(int shardId) {
        return shards.stream()
                .filter(shard -> shard.shardId() == shardId)
                .findFirst()
                .orElseThrow();
    }
}
