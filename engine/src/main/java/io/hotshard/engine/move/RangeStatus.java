package io.hotshard.engine.move;

import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of its shard's ranges, uncommitted changes included. A destination that lists a moved range as owned
 * will keep it, because it learns of the range only after the source's handoff has committed.
 *
 * @param outgoing the range being given away, with its destination
 * @param incoming the range being received, with its source, until its activation has committed; it can be owned already
 * @param refusal the last outgoing move that was refused, unless one has succeeded since
 * @param cleaning whether rows of ranges that the shard does not own are still being deleted
 * @param recovering whether the shard serves nothing, because it has yet to determine its ranges after a recovery
 * @param restoring whether the shard serves nothing, because a restore from a backup has begun and not finished
 * @param awaitedShardIds the shards for whose answer the recovery waits
 * @param conflictingShardIds the shards that know of a move that this one has lost; only a recovery clears them
 * @param lostArrivals the ranges whose arrival the last recovery found to be lost, each with the shard from whose image it
 *     was loaded, or with NO_SHARD if it can lack rows
 */
public record RangeStatus(
        List<ShardRange> owned,
        @Nullable ShardRange outgoing,
        @Nullable ShardRange incoming,
        @Nullable MoveRefusal refusal,
        boolean cleaning,
        boolean recovering,
        boolean restoring,
        List<Integer> awaitedShardIds,
        List<Integer> conflictingShardIds,
        List<ShardRange> lostArrivals) {
    /** Returns the owned ranges without one whose activation has yet to commit. */
    public List<ShardRange> listConfirmedRanges() {
        if (incoming == null || !incoming.overlapsAny(owned)) {
            return owned;
        }
        RangeMap ranges = RangeMap.UNASSIGNED;
        for (ShardRange range : owned) {
            ranges = ranges.withRange(range);
        }
        return ranges.withRange(incoming.withShardId(Frames.NO_SHARD))
                .getRangesOfShard(owned.getFirst().shardId());
    }
}
