package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;

/**
 * Abandons a spare shard that has no leader, and so cannot give up a node that is being removed. The directory's record
 * does not prove that the shard holds nothing, so the other shards must confirm that throughout a repair delay.
 */
final class SpareShardPolicy implements Policy {
    private final Stopwatches<Integer> unusedTimes = new Stopwatches<>();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        for (ShardRecord shard : plan.getState().getDataShards()) {
            boolean canAbandon = blocksRemoval(view, plan.getState(), shard)
                    && !view.isRecovering()
                    && isUnusedByOtherShards(view, plan.getState(), shard.shardId());
            if (unusedTimes.observeCondition(shard.shardId(), canAbandon, view.getTimeMs())
                    >= view.getOptions().repairDelayMs()) {
                // Nodes that were restored from copies do not know of a later use of the shard.
                plan.putShard(shard.withReplicas(shard.replicas()
                        .abandonSpareShard(
                                !view.isPossiblyRestored(), plan.getState().getShardVersion(shard.shardId()))));
            }
        }
    }

    private static boolean blocksRemoval(ClusterView view, ClusterState state, ShardRecord shard) {
        return shard.isSpareOnLeavingNode(state) && view.findLeader(shard.shardId()) == null;
    }

    /** Returns whether other leaders have committed that they own all hashes, and none has a loan or a move with spareShardId. */
    static boolean isUnusedByOtherShards(ClusterView view, ClusterState state, int spareShardId) {
        if (!view.isVersionKnown(state.getShardVersion(spareShardId))) {
            return false;
        }
        RangeMap ownedRanges = RangeMap.UNASSIGNED;
        for (ShardRecord shard : state.getDataShards()) {
            LeaderReport leader = view.findLeader(shard.shardId());
            if (leader == null) {
                continue;
            }
            if (!leader.hasCommittedState() || leader.referencedSpareShardIds().contains(spareShardId)) {
                return false;
            }
            for (ShardRange range : leader.ownedRanges()) {
                ownedRanges = ownedRanges.withRange(range);
            }
        }
        return ownedRanges.getRangesOfShard(Frames.NO_SHARD).isEmpty();
    }
}
