package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.protocol.ShardRange;
import java.util.List;

/** Records what the shards and nodes have completed. */
final class ProgressPolicy implements Policy {
    private final Stopwatches<Integer> initialTimes = new Stopwatches<>();
    private final CommitBarriers barriers = new CommitBarriers();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        for (ShardRecord shard : plan.getState().getShards()) {
            finishMembershipChange(view, plan, plan.getState().getShard(shard.shardId()));
        }
        for (ShardRecord shard : plan.getState().getDataShards()) {
            adoptReportedRanges(view, plan, shard.shardId());
        }
        for (ShardRecord shard : plan.getState().getDataShards()) {
            finishMove(view, plan, shard);
        }
        for (NodeRecord node : plan.getState().getNodes()) {
            if (node.state() == NodeRecord.State.LEAVING
                    && plan.getState().getShardsWithMember(node.nodeId()).isEmpty()) {
                plan.putNode(node.withState(NodeRecord.State.REMOVED));
            }
        }
        for (SettingRecord setting : plan.getState().getSettings()) {
            if (!setting.applied()
                    && view.isSettingApplied(setting.name(), plan.getState().getSettingVersion(setting.name()))) {
                plan.putSetting(new SettingRecord(setting.name(), setting.version(), setting.value(), true));
            }
        }
    }

    private void finishMembershipChange(ClusterView view, Plan plan, ShardRecord shard) {
        ReplicaSet replicas = shard.replicas();
        LeaderReport leader = view.findLeader(shard.shardId());
        long initialMs = initialTimes.observeCondition(
                shard.shardId(), replicas.phase() == ReplicaSet.Phase.INITIAL, view.getTimeMs());
        boolean isEmpty = isKnownToBeEmpty(view, plan, shard, initialMs);
        if (!replicas.hasValidMembers()) {
            // No replica has acted on this set, so the same change starts again with fewer arbiters.
            plan.putShard(shard.withReplicas(replicas.startChange(replicas.dataNodeIds())));
        } else if (!replicas.isStable() && leader != null && leader.membershipVersion() >= replicas.version()) {
            plan.putShard(shard.withReplicas(replicas.finishChange()));
        } else if (isEmpty) {
            replaceIfBlocked(view, plan, shard, initialMs);
        }
    }

    /** A directory that has lost versions can show the phase INITIAL for a shard that has since received data. */
    private boolean isKnownToBeEmpty(ClusterView view, Plan plan, ShardRecord shard, long initialMs) {
        boolean needsProof = view.isRecovering() || view.isPossiblyRestored();
        boolean isReportedUnused = initialMs >= 0
                && needsProof
                && (initialMs >= view.getOptions().repairDelayMs() || hasLostNode(view, shard))
                && SpareShardPolicy.isUnusedByOtherShards(view, plan.getState(), shard.shardId());
        return barriers.observeCondition(view, plan, shard.shardId(), isReportedUnused)
                || (initialMs >= 0 && !needsProof);
    }

    private static void replaceIfBlocked(ClusterView view, Plan plan, ShardRecord shard, long initialMs) {
        if (initialMs >= view.getOptions().repairDelayMs()
                || (shard.isIsolatedAutomatically() && hasLostNode(view, shard))) {
            if (shard.getDataNodeIds().stream().allMatch(view::isLive)) {
                view.recordFailedCreation(shard.getDataNodeIds());
            }
            abandonShard(plan, shard);
        } else if (shard.isIsolatedByOperator()
                && hasLostNode(view, shard)
                && restartIsolation(view, new Plan(plan.getState()), shard)) {
            restartIsolation(view, plan, shard);
        }
    }

    /** The first election needs all initial voters. The shard holds nothing, so another one is created instead. */
    private static void abandonShard(Plan plan, ShardRecord shard) {
        plan.putShard(ShardRecord.createSpare(shard.shardId(), ReplicaSet.createStable(List.of())));
        shard.isolations().forEach(isolation -> plan.cancelIsolationMove(isolation, shard.nodeCallsPerSecond()));
    }

    /** An isolation can select a node that has just failed. Returns false if it finds no other nodes. */
    private static boolean restartIsolation(ClusterView view, Plan plan, ShardRecord shard) {
        abandonShard(plan, shard);
        return IsolationPolicy.startIsolation(
                view, plan, shard.isolations(), shard.nodeCallsPerSecond(), _ -> true, List.of());
    }

    private static boolean hasLostNode(ClusterView view, ShardRecord shard) {
        return shard.getDataNodeIds().stream()
                .anyMatch(nodeId -> view.getUnresponsiveDurationMs(nodeId)
                        > view.getOptions().getChildTimeoutMs());
    }

    /**
     * Shards are the authority on their ranges, so the directory follows their reports whoever started the move. An
     * outdated report can name a former owner, which redirects until a later report corrects the directory.
     */
    private static void adoptReportedRanges(ClusterView view, Plan plan, int shardId) {
        LeaderReport leader = view.findLeader(shardId);
        for (ShardRange range : leader == null ? List.<ShardRange>of() : leader.ownedRanges()) {
            if (!plan.getState().getDirectory().getRangeMap().isAssigned(range)
                    && !isClaimedByAnotherShard(view, plan.getState(), range)) {
                plan.assignRange(range);
            }
        }
    }

    private static boolean isClaimedByAnotherShard(ClusterView view, ClusterState state, ShardRange range) {
        return state.getDataShards().stream()
                .filter(shard -> shard.shardId() != range.shardId())
                .map(shard -> view.findLeader(shard.shardId()))
                .anyMatch(leader -> leader != null && range.overlapsAny(leader.ownedRanges()));
    }

    private static void finishMove(ClusterView view, Plan plan, ShardRecord shard) {
        ShardRange move = shard.outgoingMove();
        if (move != null
                && !plan.getState().getDirectory().getRangeMap().isAssigned(move.withShardId(shard.shardId()))) {
            plan.putShard(shard.withOutgoingMove(null));
            view.getMoveBackoff().clearRefusals(shard.shardId());
        }
    }
}
