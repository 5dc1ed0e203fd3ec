package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.Directory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The nodes that are kept for the partitions which an operator has isolated. No automatic isolation may use them. */
final class SaleNodes {
    private SaleNodes() {}

    /**
     * Returns the nodes of those partitions' replicas, and equal numbers of each zone's other reserved nodes: enough for
     * their relays, and for a spare in each zone of the replicas.
     */
    static Set<Integer> selectNodeIds(ClusterState state) {
        Set<Integer> replicaNodeIds = state.collectNodeIds(ShardRecord::isIsolatedByOperator);
        if (replicaNodeIds.isEmpty()) {
            return Set.of();
        }
        Set<Integer> occupiedNodeIds = state.collectNodeIds(ShardRecord::isIsolatedAutomatically);
        Set<Integer> nodeIds = new HashSet<>(replicaNodeIds);
        List<NodeRecord> candidates = state.getNodes().stream()
                .filter(node -> node.reserved() && node.isActive() && !replicaNodeIds.contains(node.nodeId()))
                .sorted(Comparator.comparing(node -> occupiedNodeIds.contains(node.nodeId())))
                .toList();
        List<Integer> candidateIds = candidates.stream().map(NodeRecord::nodeId).toList();
        ZoneSpread replicaSpread = new ZoneSpread(state, List.copyOf(replicaNodeIds));
        long spareCount = candidates.stream()
                .map(NodeRecord::getNamedZone)
                .distinct()
                .filter(zone -> replicaSpread.getNodeCount(zone) > 0)
                .count();
        Directory directory = state.getDirectory();
        directory.getZones().interleaveZones(candidateIds).stream()
                .limit((long) directory.getSaleShardIds().size() * directory.getMaxRelayCount() + spareCount)
                .forEach(nodeIds::add);
        return nodeIds;
    }
}
