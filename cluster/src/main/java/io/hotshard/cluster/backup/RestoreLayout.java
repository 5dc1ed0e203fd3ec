package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The shards and ranges of a backup's cluster, for a new cluster with as many general shards. The old cluster has balanced
 * them by size, so its rows may fit in no other way.
 */
final class RestoreLayout {
    private final RangeMap owners;
    private final Map<Integer, Long> sizesByShardId;
    private final List<Integer> generalShardIds;

    /** The shards that have only single hashes, the largest first. */
    private final List<Integer> dedicatedShardIds;

    RestoreLayout(BackupManifest manifest) {
        owners = new RangeMap(manifest.owners());
        sizesByShardId =
                manifest.shards().stream().collect(Collectors.toMap(ShardFiles::shardId, manifest::getShardBytes));
        generalShardIds = manifest.owners().stream()
                .filter(range -> range.firstHash() != range.lastHash())
                .map(ShardRange::shardId)
                .distinct()
                .sorted()
                .toList();
        dedicatedShardIds = manifest.owners().stream()
                .map(ShardRange::shardId)
                .distinct()
                .filter(shardId -> !generalShardIds.contains(shardId))
                .sorted(Comparator.comparingLong(this::getSizeBytes).reversed())
                .toList();
    }

    int getGeneralShardCount() {
        return generalShardIds.size();
    }

    /** Returns a negative count if state has more general shards than the backup. */
    int countMissingGeneralShards(ClusterState state) {
        return generalShardIds.size() - listGeneralShardIds(state).size();
    }

    /** Considers the backup's dedicated shards of at least minSizeBytes. */
    boolean lacksDedicatedShard(ClusterState state, long minSizeBytes) {
        Map<Integer, Integer> shardIdsByBackupShardId = mapShards(state);
        return dedicatedShardIds.stream()
                .anyMatch(shardId ->
                        getSizeBytes(shardId) >= minSizeBytes && !shardIdsByBackupShardId.containsKey(shardId));
    }

    /** Returns the size of the backup's shard that has partition. */
    long getOwnerSizeBytes(String partition) {
        return getSizeBytes(owners.findShardId(Isolation.hashPartition(partition)));
    }

    /** Returns, by node ID, the bytes of the backup for which the node has a replica. */
    Map<Integer, Long> computeBytesByNodeId(ClusterState state) {
        Map<Integer, Long> bytesByNodeId = new HashMap<>();
        mapShards(state)
                .forEach((backupShardId, shardId) -> state.getShard(shardId)
                        .getDataNodeIds()
                        .forEach(nodeId -> bytesByNodeId.merge(nodeId, getSizeBytes(backupShardId), Long::sum)));
        return bytesByNodeId;
    }

    /** Returns, by source shard ID, the next moves from ranges toward those of {@link #planOwners}. */
    Map<Integer, ShardRange> planMoves(ClusterState state, RangeMap ranges, List<ShardRange> fittedRanges) {
        Map<Integer, ShardRange> movesBySourceShardId = new HashMap<>();
        if (countMissingGeneralShards(state) != 0 && fittedRanges.isEmpty()) {
            return movesBySourceShardId;
        }
        List<ShardRange> plannedRanges = planOwners(state, ranges, fittedRanges).getRanges();
        for (ShardRange range : ranges.getRanges()) {
            plannedRanges.stream()
                    .filter(planned -> planned.shardId() != range.shardId() && planned.overlapsAny(List.of(range)))
                    .findFirst()
                    .ifPresent(planned -> movesBySourceShardId.putIfAbsent(
                            range.shardId(),
                            new ShardRange(
                                    Math.max(range.firstHash(), planned.firstHash()),
                                    Math.min(range.lastHash(), planned.lastHash()),
                                    planned.shardId())));
        }
        return movesBySourceShardId;
    }

    /**
     * Returns this layout, or presentRanges if it does not apply. The result of a {@link RangeFitter} takes precedence, and the
     * isolations of state over that.
     */
    RangeMap planOwners(ClusterState state, RangeMap presentRanges, List<ShardRange> fittedRanges) {
        RangeMap planned = countMissingGeneralShards(state) == 0 ? mapOwners(state) : presentRanges;
        for (ShardRange range : fittedRanges) {
            planned = planned.withRange(range);
        }
        for (ShardRecord shard : state.getDataShards()) {
            for (Isolation isolation : shard.isolations()) {
                long hash = isolation.getHash();
                planned = planned.withRange(new ShardRange(hash, hash, shard.shardId()));
            }
        }
        return planned;
    }

    /** A partition without a dedicated shard joins the preceding range. */
    private RangeMap mapOwners(ClusterState state) {
        Map<Integer, Integer> shardIdsByBackupShardId = mapShards(state);
        RangeMap planned = RangeMap.UNASSIGNED;
        int precedingShardId = listGeneralShardIds(state).getFirst();
        for (ShardRange range : owners.getRanges()) {
            int shardId = shardIdsByBackupShardId.getOrDefault(range.shardId(), precedingShardId);
            planned = planned.withRange(range.withShardId(shardId));
            if (generalShardIds.contains(range.shardId())) {
                precedingShardId = shardId;
            }
        }
        return planned;
    }

    /** Returns the shard IDs of state by those of the backup. They do not depend on ranges, so moves leave them as they are. */
    private Map<Integer, Integer> mapShards(ClusterState state) {
        Map<Integer, Integer> shardIdsByBackupShardId = new HashMap<>();
        List<Integer> presentShardIds = listGeneralShardIds(state);
        for (int index = 0; index < Math.min(generalShardIds.size(), presentShardIds.size()); index++) {
            shardIdsByBackupShardId.put(generalShardIds.get(index), presentShardIds.get(index));
        }
        Iterator<ShardRecord> spares = state.getDataShards().stream()
                .filter(shard -> shard.dedicated() && !shard.hasIsolation())
                .filter(shard -> !shard.getDataNodeIds().isEmpty())
                .iterator();
        for (int backupShardId : dedicatedShardIds) {
            owners.getRangesOfShard(backupShardId).stream()
                    .map(range -> state.findIsolatingShard(range.firstHash()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .or(() -> spares.hasNext() ? Optional.of(spares.next()) : Optional.empty())
                    .ifPresent(shard -> shardIdsByBackupShardId.put(backupShardId, shard.shardId()));
        }
        return shardIdsByBackupShardId;
    }

    private long getSizeBytes(int backupShardId) {
        return sizesByShardId.getOrDefault(backupShardId, 0L);
    }

    private static List<Integer> listGeneralShardIds(ClusterState state) {
        return state.getDataShards().stream()
                .filter(ShardRecord::isGeneral)
                .map(ShardRecord::shardId)
                .toList();
    }
}
