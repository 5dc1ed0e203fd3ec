package io.hotshard.cluster.controller;

import io.hotshard.cluster.controller.ClusterView.ReplicaId;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives the vote of a replica that its leader cannot reach to an arbiter, so that the other replicas can restart, and
 * returns it once that replica has caught up. See journal/design/arbiters.md.
 */
final class ArbiterPlanner {
    private final Stopwatches<ReplicaId> unreachableTimes = new Stopwatches<>();

    /** Until when a node gets no further arbiter of a shard. */
    private final Map<ReplicaId, Long> exclusionDeadlinesMs = new HashMap<>();

    void planChanges(ClusterView view, Plan plan) {
        unreachableTimes.removeKeys(replica -> !isIntendedMember(plan.getState(), replica));
        exclusionDeadlinesMs.values().removeIf(deadlineMs -> deadlineMs <= view.getTimeMs());
        ArbiterSelector selector = new ArbiterSelector(view, plan.getState());
        for (ShardRecord shard : plan.getState().getShards()) {
            LeaderReport leader = view.findLeader(shard.shardId());
            if (leader == null || shard.replicas().phase() == ReplicaSet.Phase.INITIAL) {
                unreachableTimes.removeKeys(replica -> replica.shardId() == shard.shardId());
            } else {
                plan.putShard(planShard(view, selector, shard, leader));
            }
        }
    }

    /**
     * Withdraws the arbiter from arbiterNodeId, so that the data of lostNodeId can be rebuilt there. A lost node gets its vote back.
     * If it is a learner, its change could never complete, and so is undone.
     */
    void vacateNode(ClusterView view, Plan plan, ShardRecord shard, int lostNodeId, int arbiterNodeId) {
        ReplicaSet replicas = shard.replicas();
        if (exclusionDeadlinesMs.containsKey(new ReplicaId(shard.shardId(), arbiterNodeId))) {
            return;
        }
        if (!replicas.leavingNodeIds().isEmpty()) {
            excludeNode(view, shard, arbiterNodeId);
            int formerNodeId = replicas.leavingNodeIds().getLast();
            plan.putShard(shard.withDataNodes(shard.getDataNodeIds().stream()
                    .map(nodeId -> nodeId == lostNodeId ? formerNodeId : nodeId)
                    .toList()));
        } else if (replicas.demotedNodeIds().contains(lostNodeId)
                && replicas.arbiterNodeIds().contains(arbiterNodeId)) {
            excludeNode(view, shard, arbiterNodeId);
            plan.putShard(shard.withArbiters(
                    shard.replicas().demotedNodeIds().stream()
                            .filter(nodeId -> nodeId != lostNodeId)
                            .toList(),
                    shard.replicas().arbiterNodeIds().stream()
                            .filter(nodeId -> nodeId != arbiterNodeId)
                            .toList()));
        }
    }

    private ShardRecord planShard(ClusterView view, ArbiterSelector selector, ShardRecord shard, LeaderReport leader) {
        List<Integer> demotedNodeIds = selectDemotedNodeIds(view, shard, leader);
        List<Integer> arbiterNodeIds = new ArrayList<>();
        // A new arbiter must first learn of its role, and open.
        long timeoutMs =
                Math.max(view.getOptions().arbiterDelayMs(), view.getOptions().getChildTimeoutMs());
        for (int nodeId : shard.replicas().arbiterNodeIds()) {
            if (measureUnreachableMs(view, leader, nodeId) >= timeoutMs) {
                excludeNode(view, shard, nodeId);
            } else if (selector.isActive(nodeId)) {
                arbiterNodeIds.add(nodeId);
            }
        }
        while (arbiterNodeIds.size() < demotedNodeIds.size()) {
            Optional<Integer> newNodeId = selector.selectNode(
                    shard,
                    demotedNodeIds,
                    arbiterNodeIds,
                    nodeId -> !exclusionDeadlinesMs.containsKey(new ReplicaId(shard.shardId(), nodeId)));
            if (newNodeId.isEmpty()) {
                break;
            }
            arbiterNodeIds.add(newNodeId.get());
        }
        int arbiterCount = Math.min(demotedNodeIds.size(), arbiterNodeIds.size());
        return shard.withArbiters(demotedNodeIds.subList(0, arbiterCount), arbiterNodeIds.subList(0, arbiterCount));
    }

    private List<Integer> selectDemotedNodeIds(ClusterView view, ShardRecord shard, LeaderReport leader) {
        List<Integer> nodeIds = new ArrayList<>(shard.replicas().demotedNodeIds());
        nodeIds.removeAll(leader.readyNodeIds());
        for (int nodeId : shard.getDataNodeIds()) {
            if (measureUnreachableMs(view, leader, nodeId) >= view.getOptions().arbiterDelayMs()
                    && changesOnlyArbiters(shard.replicas())
                    && !nodeIds.contains(nodeId)
                    && nodeIds.size()
                            < ReplicaSet.getMaxDemotedCount(
                                    shard.getDataNodeIds().size())) {
                nodeIds.add(nodeId);
            }
        }
        return nodeIds;
    }

    /** Any other change can wait for a copy of the data, and its unreachable node can be a learner, which has no vote. */
    private static boolean changesOnlyArbiters(ReplicaSet replicas) {
        return replicas.isStable()
                || (replicas.leavingNodeIds().isEmpty()
                        && !replicas.listArbiterHostIds().isEmpty());
    }

    private long measureUnreachableMs(ClusterView view, LeaderReport leader, int nodeId) {
        return unreachableTimes.observeCondition(
                new ReplicaId(leader.shardId(), nodeId),
                !leader.reachableNodeIds().contains(nodeId),
                view.getTimeMs());
    }

    private void excludeNode(ClusterView view, ShardRecord shard, int nodeId) {
        exclusionDeadlinesMs.put(
                new ReplicaId(shard.shardId(), nodeId),
                view.getTimeMs() + view.getOptions().getArbiterRetryDelayMs());
    }

    private static boolean isIntendedMember(ClusterState state, ReplicaId replica) {
        ShardRecord shard = state.findShard(replica.shardId());
        return shard != null
                && (shard.getDataNodeIds().contains(replica.nodeId())
                        || shard.replicas().arbiterNodeIds().contains(replica.nodeId()));
    }
}
