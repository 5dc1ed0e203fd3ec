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
    private final CommitBarriers barriers = new CommitBarriers();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        for (int shardId = 0; shardId < plan.getNextShardId(); shardId++) {
            ShardRecord shard = plan.getState().getShard(shardId);
            boolean canAbandon = blocksRemoval(view, plan.getState(), shard)
                    && !view.isRecovering()
                    && isUnusedByOtherShards(view, plan.getState(), shard.shardId());
            long unusedMs = unusedTimes.observeCondition(shard.shardId(), canAbandon, view.getTimeMs());
            // Only a record that the directory had lost can name a removed node.
            long removedCount = shard.replicas().getNodeIds().stream()
                    .filter(nodeId -> plan.getState().getNode(nodeId).isRemoved())
                    .count();
            if (barriers.observeCondition(
                    view, plan, shard.shardId(), unusedMs >= view.getOptions().repairDelayMs())) {
                // Nodes that were restored from copies do not know of a later use of the shard.
                abandonShard(plan, shard, !view.isPossiblyRestored() && removedCount == 0);
            } else if (removedCount > 0
                    && removedCount == shard.replicas().getNodeIds().size()
                    && shard.dedicated()
                    && shard.ranges().isEmpty()) {
                // No recovery can give this shard a leader, and that of any other shard would wait for one.
                abandonShard(plan, shard, false);
            }
        }
    }

    private static void abandonShard(Plan plan, ShardRecord shard, boolean isProvenUnused) {
        long spareVersion = plan.getState().getShardVersion(shard.shardId());
        plan.putShard(ShardRecord.createSpare(
                shard.shardId(), shard.replicas().abandonSpareShard(isProvenUnused, spareVersion)));
    }

    private static boolean blocksRemoval(ClusterView view, ClusterState state, ShardRecord shard) {
        return shard.isSpareOnLeavingNode(state) && view.findLeader(shard.shardId()) == null;
    }

    /**
     * Returns whether other leaders report that they own all hashes, and none has a loan or a move with spareShardId. That is
     * proof only after {@link CommitBarriers}.
     */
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
            if (leader.referencedSpareShardIds().contains(spareShardId)) {
                return false;
            }
            for (ShardRange range : leader.ownedRanges()) {
                ownedRanges = ownedRanges.withRange(range);
            }
        }
        return ownedRanges.getRangesOfShard(Frames.NO_SHARD).isEmpty();
    }
}
