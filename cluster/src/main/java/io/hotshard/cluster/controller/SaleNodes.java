package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/** The nodes that are kept for the partitions which an operator has isolated. No automatic isolation may use them. */
final class SaleNodes {
    private SaleNodes() {}

    /** Returns the nodes of those partitions' replicas, and as many other reserved nodes as their shards have relays. */
    static Set<Integer> selectNodeIds(ClusterState state) {
        Set<Integer> replicaNodeIds = state.collectNodeIds(ShardRecord::isIsolatedByOperator);
        if (replicaNodeIds.isEmpty()) {
            return Set.of();
        }
        Set<Integer> occupiedNodeIds = state.collectNodeIds(ShardRecord::isIsolatedAutomatically);
        Set<Integer> nodeIds = new HashSet<>(replicaNodeIds);
        state.getNodes().stream()
                .filter(node -> node.reserved() && node.isActive() && !replicaNodeIds.contains(node.nodeId()))
                .map(NodeRecord::nodeId)
                .sorted(Comparator.comparing(occupiedNodeIds::contains))
                .limit((long) state.getDirectory().getSaleShardIds().size()
                        * state.getDirectory().getMaxRelayCount())
                .forEach(nodeIds::add);
        return nodeIds;
    }
}
