package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.protocol.ShardRange;
import java.util.List;

/**
 * Withdraws the moves that were refused, and those whose isolation has ended. The source then aborts its copy. If it has
 * already handed the range off, the directory follows the reports as usual.
 */
final class MoveCancellationPolicy implements Policy {
    @Override
    public void planChanges(ClusterView view, Plan plan) {
        for (ShardRecord shard : plan.getState().getDataShards()) {
            ShardRange move = shard.outgoingMove();
            if (move != null) {
                cancelMoveIfNeeded(view, plan, shard.shardId(), move);
            }
        }
    }

    private static void cancelMoveIfNeeded(ClusterView view, Plan plan, int sourceShardId, ShardRange move) {
        ShardRecord destination = plan.getState().getShard(move.shardId());
        List<Isolation> isolations = destination.isolations().stream()
                .filter(isolation -> move.containsHash(isolation.getHash()))
                .toList();
        LeaderReport leader = view.findLeader(sourceShardId);
        boolean refused = leader != null && move.equals(leader.refusedMove());
        if (refused) {
            view.getMoveBackoff().recordRefusal(sourceShardId, view.getTimeMs());
            isolations.forEach(isolation -> plan.cancelIsolationMove(isolation, destination.nodeCallsPerSecond()));
        }
        if (refused || (destination.dedicated() && isolations.isEmpty())) {
            plan.putShard(plan.getState().getShard(sourceShardId).withOutgoingMove(null));
        }
    }
}
