package io.hotshard.cluster.relay;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;

/**
 * What one node's {@link RelayRouter} needs of the cached directory. A stale copy serves, since pings decide.
 *
 * @param nodeIdLimit above every node ID
 * @param peerNodeIds all other nodes
 * @param candidateNodeIds the peers that this node may use as relays
 * @param expectsFanIn whether the node keeps its relays ready regardless of its load
 */
public record RelayTopology(
        int nodeIdLimit, List<Integer> peerNodeIds, List<Integer> candidateNodeIds, boolean expectsFanIn) {
    static final RelayTopology EMPTY = new RelayTopology(0, List.of(), List.of(), false);

    /** Every replica of an isolated partition expects fan-in, so that a new leader has its relays at once. */
    public static RelayTopology fromState(ClusterState state, int nodeId) {
        List<ShardRecord> localShards = state.getShardsOnNode(nodeId);
        List<NodeRecord> peers = state.getNodes().stream()
                .filter(node -> !node.isRemoved() && node.nodeId() != nodeId)
                .toList();
        // Relayed bytes must not queue ahead of replication on a shared link.
        List<Integer> replicaNodeIds = localShards.stream()
                .flatMap(shard -> shard.replicas().getNodeIds().stream())
                .toList();
        return new RelayTopology(
                state.getDirectory().getNodeCount(),
                peers.stream().map(NodeRecord::nodeId).toList(),
                peers.stream()
                        .filter(node -> !node.reserved() && !replicaNodeIds.contains(node.nodeId()))
                        .map(NodeRecord::nodeId)
                        .toList(),
                localShards.stream().anyMatch(shard -> shard.isolation() != null));
    }
}
