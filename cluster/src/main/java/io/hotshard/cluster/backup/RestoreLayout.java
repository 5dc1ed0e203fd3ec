package io.hotshard.cluster.backup;

import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The ranges of a backup's cluster, for a new cluster with the same general shards. The old cluster has balanced them by
 * size, so its rows may fit in no other way.
 */
final class RestoreLayout {
    private final Set<Integer> generalShardIds;
    private final RangeMap generalOwners;

    RestoreLayout(List<ShardRange> backupRanges) {
        generalShardIds = collectGeneralShardIds(backupRanges);
        RangeMap owners = new RangeMap(backupRanges);
        int precedingShardId = generalShardIds.stream().min(Integer::compare).orElseThrow();
        for (ShardRange range : backupRanges) {
            if (generalShardIds.contains(range.shardId())) {
                precedingShardId = range.shardId();
            } else {
                owners = owners.withRange(range.withShardId(precedingShardId));
            }
        }
        generalOwners = owners;
    }

    /**
     * Returns whether a cluster with shardIds and ranges has the same general shards. One of them can be without ranges,
     * as it can between two moves.
     */
    boolean matchesCluster(Collection<Integer> shardIds, List<ShardRange> ranges) {
        Set<Integer> presentShardIds = collectGeneralShardIds(ranges);
        return shardIds.containsAll(generalShardIds)
                && generalShardIds.containsAll(presentShardIds)
                && ranges.stream()
                        .map(ShardRange::shardId)
                        .allMatch(shardId -> presentShardIds.contains(shardId) || !generalShardIds.contains(shardId));
    }

    /** Returns, by source shard ID, the next moves from ranges toward this layout. Isolated partitions stay. */
    Map<Integer, ShardRange> planMoves(List<ShardRange> ranges) {
        Map<Integer, ShardRange> movesBySourceShardId = new HashMap<>();
        for (ShardRange range : ranges) {
            if (generalShardIds.contains(range.shardId())) {
                generalOwners.getRanges().stream()
                        .filter(planned -> planned.shardId() != range.shardId() && planned.overlapsAny(List.of(range)))
                        .findFirst()
                        .ifPresent(planned -> movesBySourceShardId.putIfAbsent(
                                range.shardId(),
                                new ShardRange(
                                        Math.max(range.firstHash(), planned.firstHash()),
                                        Math.min(range.lastHash(), planned.lastHash()),
                                        planned.shardId())));
            }
        }
        return movesBySourceShardId;
    }

    /** A shard that has only single hashes serves an isolated partition. */
    private static Set<Integer> collectGeneralShardIds(List<ShardRange> ranges) {
        return ranges.stream()
                .filter(range -> range.firstHash() != range.lastHash())
                .map(ShardRange::shardId)
                .collect(Collectors.toSet());
    }
}
