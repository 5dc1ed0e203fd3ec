package io.hotshard.server.admin;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the hashes that no shard owns, by the reports of the leaders of all shards. */
final class OwnershipAssessment {
    private final ClusterState state;
    private final List<ShardRange> unownedRanges;

    /** The reports are not simultaneous, so a range that is moving, or that state orders to move, counts as owned. */
    OwnershipAssessment(ClusterState state, List<ShardStatus> leaders) {
        this.state = state;
        List<ShardRange> ownedRanges = Stream.concat(
                        state.getDataShards().stream().map(ShardRecord::outgoingMove),
                        leaders.stream()
                                .filter(leader -> leader.shardId() != DirectoryShard.SHARD_ID)
                                .flatMap(leader -> Stream.ofNullable(leader.ranges()))
                                .flatMap(OwnershipAssessment::streamRanges))
                .filter(Objects::nonNull)
                .toList();
        RangeMap owners = RangeMap.UNASSIGNED;
        for (ShardRange range : ownedRanges) {
            owners = owners.withRange(range);
        }
        unownedRanges = owners.getRangesOfShard(Frames.NO_SHARD);
    }

    /** Returns shard, marked as unavailable if the directory routes calls for an unowned hash to it. */
    ShardSummary addProblem(ShardSummary shard) {
        return unownedRanges.stream()
                .filter(range ->
                        range.overlapsAny(state.getShard(shard.shardId()).ranges()))
                .findFirst()
                .map(range -> shard.withProblem(
                        Health.UNAVAILABLE,
                        "no shard owns the hashes from " + range.firstHash() + " to " + range.lastHash()
                                + ", so their calls and all backups fail"))
                .orElse(shard);
    }

    private static Stream<ShardRange> streamRanges(RangeStatus ranges) {
        return Stream.concat(
                ranges.owned().stream(),
                Stream.concat(Stream.ofNullable(ranges.outgoing()), Stream.ofNullable(ranges.incoming())));
    }
}
