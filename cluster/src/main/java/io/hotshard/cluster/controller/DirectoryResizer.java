package io.hotshard.cluster.controller;

import io.hotshard.cluster.Placement;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Adapts the number of the directory's replicas to the machines and zones of the cluster, one replica per change. */
final class DirectoryResizer {
    private DirectoryResizer() {}

    static int countReplicas(ClusterState state) {
        return Placement.limitDirectoryReplicas(
                Placement.countDirectoryReplicas(RepairPolicy.countMachines(state)),
                listGeneralNodes(state),
                NodeSelector.getReplicationFactor(state));
    }

    static void planChange(ClusterView view, Plan plan) {
        ClusterState state = plan.getState();
        ShardRecord shard = state.getShard(DirectoryShard.SHARD_ID);
        if (!shard.replicas().isStable() || !shard.replicas().arbiterNodeIds().isEmpty()) {
            return;
        }
        List<Integer> dataNodeIds = new ArrayList<>(shard.getDataNodeIds());
        int replicaCount = countReplicas(state);
        if (dataNodeIds.size() < replicaCount && canGrow(view, state, shard, replicaCount)) {
            new NodeSelector(view, state)
                    .selectNode(shard, dataNodeIds, _ -> true)
                    .ifPresent(dataNodeIds::add);
        } else if (dataNodeIds.size() > replicaCount && canShrink(view, state, shard, replicaCount)) {
            int surplusNodeId = selectSurplusNodeId(view, state, shard);
            dataNodeIds.removeIf(nodeId -> nodeId == surplusNodeId);
        }
        plan.putShard(shard.withDataNodes(dataNodeIds));
    }

    /** Only live nodes get replicas, so growth must not count on another to keep the directory independent of a zone. */
    private static boolean canGrow(ClusterView view, ClusterState state, ShardRecord shard, int replicaCount) {
        int survivingCount = Placement.limitDirectoryReplicas(
                replicaCount, listLiveNodes(view, state), NodeSelector.getReplicationFactor(state));
        return shard.getDataNodeIds().size() != survivingCount;
    }

    /** A copy is given up only while all are intact, and only to end the dependence on a zone. */
    private static boolean canShrink(ClusterView view, ClusterState state, ShardRecord shard, int replicaCount) {
        return view.isHealthy(shard.shardId())
                && shard.getDataNodeIds().stream().allMatch(view::isLive)
                && new ZoneSpread(state, shard.getDataNodeIds())
                        .findCriticalZone()
                        .isPresent()
                && ZoneSpread.canSurviveZoneLoss(replicaCount, listLiveNodes(view, state));
    }

    /** Returns the last follower of the zone with the most replicas. */
    private static int selectSurplusNodeId(ClusterView view, ClusterState state, ShardRecord shard) {
        ZoneSpread spread = new ZoneSpread(state, shard.getDataNodeIds());
        int leaderNodeId =
                Objects.requireNonNull(view.findLeader(shard.shardId())).nodeId();
        return Collections.max(
                shard.getDataNodeIds().reversed(),
                Comparator.<Integer>comparingInt(nodeId ->
                                spread.getNodeCount(state.getNode(nodeId).zone()))
                        .thenComparing(nodeId -> nodeId != leaderNodeId));
    }

    private static List<NodeRecord> listLiveNodes(ClusterView view, ClusterState state) {
        return listGeneralNodes(state).stream()
                .filter(node -> view.isLive(node.nodeId()))
                .toList();
    }

    private static List<NodeRecord> listGeneralNodes(ClusterState state) {
        return state.getNodes().stream()
                .filter(NodeRecord::acceptsGeneralShards)
                .toList();
    }
}
