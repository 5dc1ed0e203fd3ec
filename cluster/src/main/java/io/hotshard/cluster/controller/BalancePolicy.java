package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Balances replicas, leaders and ranges, one step per plan. Each kind of step has a threshold that a new cluster is
 * within, and a step lowers the imbalance that caused it, so a balanced cluster stays as it is.
 */
final class BalancePolicy implements Policy {
    private static final int NODES_PER_ADDITIONAL_OPERATION = 50;

    private final double shardsPerNode;

    /** A cluster that grows keeps the ratio of shards to nodes with which it was created. */
    BalancePolicy(ClusterState initialState) {
        shardsPerNode = (double) initialState.getDataShards().size()
                / initialState.getNodes().stream()
                        .filter(NodeRecord::acceptsGeneralShards)
                        .count();
    }

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        ClusterState state = plan.getState();
        if (!canBalance(view, state)) {
            relieveCriticalZone(view, plan);
            return;
        }
        NodeSelector selector = new NodeSelector(view, state);
        List<ShardRecord> idleShards = findIdleShards(view, state);
        List<ShardRecord> movableShards = idleShards.stream()
                .filter(shard -> shard.isGeneral() && !view.wasRecentlyHot(shard.shardId()))
                .toList();
        ReplicaBalancer replicas = new ReplicaBalancer(view, state, selector, movableShards);
        RangeBalancer ranges = new RangeBalancer(view, state, selector, movableShards);
        new ZoneBalancer(view, state, selector)
                .moveReplica(idleShards)
                .or(replicas::relieveFullNode)
                .or(() -> ranges.foundShard(shardsPerNode))
                .or(replicas::moveReplica)
                .or(replicas::moveLeader)
                .or(ranges::moveRange)
                .ifPresent(plan::putShard);
    }

    /**
     * The dependence on one zone is a lack of redundancy. Its end therefore waits only for copies that load the cluster,
     * and neither for the failures of other nodes nor for operations that can be stuck.
     */
    private static void relieveCriticalZone(ClusterView view, Plan plan) {
        ClusterState state = plan.getState();
        long copyCount = state.getShards().stream()
                .filter(shard -> RepairPolicy.isCopyingData(shard) && hasLeaderAndLiveNodes(view, shard))
                .count();
        if (copyCount > state.getNodes().size() / NODES_PER_ADDITIONAL_OPERATION) {
            return;
        }
        List<ShardRecord> dependentShards = state.getShards().stream()
                .filter(shard -> shard.replicas().isStable() && view.isHealthy(shard.shardId()))
                .filter(shard -> shard.getDataNodeIds().stream().allMatch(view::isLive))
                .filter(shard -> new ZoneSpread(state, shard.getDataNodeIds())
                        .findCriticalZone()
                        .isPresent())
                .toList();
        if (!dependentShards.isEmpty()) {
            new ZoneBalancer(view, state, new NodeSelector(view, state))
                    .moveReplica(dependentShards)
                    .ifPresent(plan::putShard);
        }
    }

    private static boolean hasLeaderAndLiveNodes(ClusterView view, ShardRecord shard) {
        return view.findLeader(shard.shardId()) != null
                && shard.getDataNodeIds().stream().allMatch(view::isLive);
    }

    private static boolean canBalance(ClusterView view, ClusterState state) {
        return view.getLiveSetAgeMs() >= view.getOptions().balanceDelayMs()
                && state.getShards().stream().filter(ShardRecord::hasOperation).count()
                        <= state.getNodes().size() / NODES_PER_ADDITIONAL_OPERATION;
    }

    /** Returns the healthy shards that take part in no operation. */
    private static List<ShardRecord> findIdleShards(ClusterView view, ClusterState state) {
        Set<Integer> destinationShardIds = state.getDataShards().stream()
                .map(ShardRecord::outgoingMove)
                .filter(Objects::nonNull)
                .map(ShardRange::shardId)
                .collect(Collectors.toSet());
        return state.getShards().stream()
                .filter(shard -> !shard.hasOperation())
                .filter(shard -> !destinationShardIds.contains(shard.shardId()))
                .filter(shard -> view.isHealthy(shard.shardId()))
                .toList();
    }
}
