package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Selects the nodes for one plan's arbiters. They need almost no memory or disk space, so full nodes qualify too. */
final class ArbiterSelector {
    private final ClusterView view;
    private final ClusterState state;
    private final int[] arbiterCounts;
    private final Set<Integer> isolationNodeIds;

    /** Leaders notice a failure seconds before the control tree does. */
    private final Set<Integer> suspectedNodeIds = new HashSet<>();

    private final Map<String, Integer> suspectedCountsByZone = new HashMap<>();

    ArbiterSelector(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
        arbiterCounts = new int[state.getNodes().size()];
        isolationNodeIds = state.collectNodeIds(ShardRecord::hasIsolation);
        for (ShardRecord shard : state.getShards()) {
            shard.replicas().arbiterNodeIds().forEach(nodeId -> arbiterCounts[nodeId]++);
            LeaderReport leader = view.findLeader(shard.shardId());
            if (leader != null) {
                shard.getDataNodeIds().stream()
                        .filter(nodeId -> !leader.reachableNodeIds().contains(nodeId))
                        .forEach(suspectedNodeIds::add);
            }
        }
        suspectedNodeIds.forEach(
                nodeId -> suspectedCountsByZone.merge(state.getNode(nodeId).zone(), 1, Integer::sum));
    }

    boolean isActive(int nodeId) {
        return state.getNode(nodeId).isActive();
    }

    /** Returns the best node for an arbiter of shard besides arbiterNodeIds, and counts that arbiter. */
    Optional<Integer> selectNode(
            ShardRecord shard, List<Integer> demotedNodeIds, List<Integer> arbiterNodeIds, IntPredicate filter) {
        List<NodeRecord> voters = Stream.concat(shard.getDataNodeIds().stream(), arbiterNodeIds.stream())
                .filter(nodeId -> !demotedNodeIds.contains(nodeId))
                .map(state::getNode)
                .toList();
        Optional<Integer> selectedNodeId = state.getNodes().stream()
                .filter(node -> canHost(node, shard) && filter.test(node.nodeId()))
                .filter(node ->
                        voters.stream().noneMatch(voter -> voter.machine().equals(node.machine())))
                .min(orderByPreference(voters))
                .map(NodeRecord::nodeId);
        selectedNodeId.ifPresent(nodeId -> arbiterCounts[nodeId]++);
        return selectedNodeId;
    }

    /** A node that has yet to delete a former replica or arbiter of shard must do that first. */
    private boolean canHost(NodeRecord node, ShardRecord shard) {
        int nodeId = node.nodeId();
        return node.isActive()
                && view.isLive(nodeId)
                && !shard.replicas().getNodeIds().contains(nodeId)
                && (shard.replicas().listArbiterHostIds().contains(nodeId)
                        || !view.getReport(nodeId).shardIds().contains(shard.shardId()));
    }

    /** Several suspected nodes in one zone suggest that its other nodes have failed too. */
    private Comparator<NodeRecord> orderByPreference(List<NodeRecord> voters) {
        return Comparator.<NodeRecord, Boolean>comparing(node -> suspectedNodeIds.contains(node.nodeId()))
                .thenComparing(node -> suspectedCountsByZone.getOrDefault(node.zone(), 0) > 1)
                .thenComparing(node -> view.getReport(node.nodeId()).usableDiskBytes() == 0)
                .thenComparingLong(node -> voters.stream()
                        .filter(voter -> voter.zone().equals(node.zone()))
                        .count())
                .thenComparing(node -> isolationNodeIds.contains(node.nodeId()))
                .thenComparing(NodeRecord::reserved)
                .thenComparingInt(node -> arbiterCounts[node.nodeId()]);
    }
}
