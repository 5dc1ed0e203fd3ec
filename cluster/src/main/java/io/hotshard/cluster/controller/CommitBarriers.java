package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import java.util.HashMap;
import java.util.Map;

/**
 * Confirms a condition that rests on the reports of leaders. One of release 0.4.0 also reports uncommitted state, so it is
 * ordered a membership change to its present members. If it completes that in the same term, all that it had reported
 * before has committed.
 */
final class CommitBarriers {
    private record Barrier(long term, long membershipVersion) {}

    /** For each condition, the barriers by the ID of the leader's shard. */
    private final Map<Integer, Map<Integer, Barrier>> barriersByConditionId = new HashMap<>();

    /** Records whether the reports show the condition now. Returns whether the committed state of all leaders does. */
    boolean observeCondition(ClusterView view, Plan plan, int conditionId, boolean holds) {
        if (!holds) {
            barriersByConditionId.remove(conditionId);
            return false;
        }
        Map<Integer, Barrier> barriersByShardId =
                barriersByConditionId.computeIfAbsent(conditionId, _ -> new HashMap<>());
        boolean isCommitted = true;
        for (ShardRecord shard : plan.getState().getDataShards()) {
            LeaderReport leader = view.findLeader(shard.shardId());
            if (leader == null
                    || leader.hasCommittedState()
                    || shard.getDataNodeIds().isEmpty()) {
                continue;
            }
            Barrier barrier = barriersByShardId.get(shard.shardId());
            if (barrier != null
                    && barrier.term() == leader.term()
                    && leader.membershipVersion() >= barrier.membershipVersion()) {
                continue;
            }
            isCommitted = false;
            // A change in progress can have been logged before the reported state.
            if (shard.replicas().isStable()) {
                ShardRecord changed = shard.withReplicas(shard.replicas().startChange(shard.getDataNodeIds()));
                plan.putShard(changed);
                long version = Math.max(changed.replicas().version(), leader.membershipVersion() + 1);
                barriersByShardId.put(shard.shardId(), new Barrier(leader.term(), version));
            }
        }
        return isCommitted;
    }
}
