package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupEnvironment.NodeMemory;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reassigns ranges between general shards if a restore would overfill a node or a shard. The new cluster's replicas need not
 * be placed as the old one's were.
 */
final class RangeFitter {
    /** Measuring reads the whole backup. It is skipped unless the files exceed this fraction of some node's memory. */
    private static final double MIN_MEASURED_FRACTION = 0.2;

    private static final int PIECES_PER_SHARD = 8;

    private final ClusterState state;
    private final RangeMap planned;
    private final List<ShardRecord> generalShards;
    private final Map<Integer, Long> limitBytesByNodeId = new HashMap<>();
    private final Map<Integer, Long> limitBytesByShardId = new HashMap<>();

    /** nodes are those of the empty cluster, so a replica's spare memory is its share. */
    RangeFitter(ClusterState state, RangeMap planned, List<NodeMemory> nodes) {
        this.state = state;
        this.planned = planned;
        this.generalShards = state.getDataShards().stream()
                .filter(shard -> shard.isGeneral() && !shard.getDataNodeIds().isEmpty())
                .toList();
        for (NodeMemory node : nodes) {
            limitBytesByNodeId.put(node.nodeId(), node.rowMemoryBytes());
            node.replicas().stream()
                    .filter(replica -> replica.spareRowMemoryBytes() > 0)
                    .forEach(replica ->
                            limitBytesByShardId.merge(replica.shardId(), replica.spareRowMemoryBytes(), Math::min));
        }
    }

    /** Returns the ranges that must differ from the planned ones. */
    List<ShardRange> fitRanges(Backup backup, TaskRunner runner, Progress progress) throws IOException {
        boolean hasEqualPlacements = generalShards.stream()
                .allMatch(shard -> shard.getDataNodeIds()
                        .containsAll(generalShards.getFirst().getDataNodeIds()));
        if (hasEqualPlacements || !canOverfillNode(backup.getManifest())) {
            return List.of();
        }
        long[] firstHashes = divideHashes(backup.getManifest());
        RangeSizes sizes = new RangeSizes(firstHashes);
        sizes.measureBackup(backup, runner, progress);
        // A shard above its share loads, but then refuses growth. A node above its limit fails the restore.
        RangePacking packing = createPacking(firstHashes, sizes);
        packing.relieveLimits(true);
        packing.relieveLimits(false);
        if (packing.exceedsNodeLimit()) {
            packing = createPacking(firstHashes, sizes);
            packing.relieveLimits(false);
        }
        return packing.listMovedRanges();
    }

    /** Assumes that a node gets all of each backup shard of which it gets any range. */
    private boolean canOverfillNode(BackupManifest manifest) {
        RangeMap owners = new RangeMap(manifest.owners());
        Map<Integer, Long> fileBytesByNodeId = new HashMap<>();
        for (ShardFiles shard : manifest.shards()) {
            List<ShardRange> ownedRanges = owners.getRangesOfShard(shard.shardId());
            planned.getRanges().stream()
                    .filter(range -> range.overlapsAny(ownedRanges))
                    .flatMap(range -> state.getShard(range.shardId()).getDataNodeIds().stream())
                    .distinct()
                    .forEach(nodeId -> fileBytesByNodeId.merge(nodeId, manifest.getShardBytes(shard), Long::sum));
        }
        return limitBytesByNodeId.entrySet().stream()
                .anyMatch(limit ->
                        fileBytesByNodeId.getOrDefault(limit.getKey(), 0L) > MIN_MEASURED_FRACTION * limit.getValue());
    }

    /** Returns the first hashes of the pieces. Each is within one shard of the backup, so it has fit on a node before. */
    private long[] divideHashes(BackupManifest manifest) {
        int gridCount = PIECES_PER_SHARD * generalShards.size();
        long gridWidth = Long.divideUnsigned(-1, gridCount) + 1;
        return LongStream.concat(
                        LongStream.range(0, gridCount).map(index -> Long.MIN_VALUE + index * gridWidth),
                        Stream.concat(planned.getRanges().stream(), manifest.owners().stream())
                                .mapToLong(ShardRange::firstHash))
                .distinct()
                .sorted()
                .toArray();
    }

    private RangePacking createPacking(long[] firstHashes, RangeSizes sizes) {
        RangePacking packing = new RangePacking(state, generalShards, limitBytesByNodeId, limitBytesByShardId);
        for (int index = 0; index < firstHashes.length; index++) {
            long lastHash = index + 1 < firstHashes.length ? firstHashes[index + 1] - 1 : Long.MAX_VALUE;
            packing.addPiece(
                    new ShardRange(firstHashes[index], lastHash, planned.findShardId(lastHash)),
                    sizes.getSizeBytes(index));
        }
        return packing;
    }
}
