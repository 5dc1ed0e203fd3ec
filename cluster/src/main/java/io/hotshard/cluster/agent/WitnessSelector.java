package io.hotshard.cluster.agent;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Hashing;

/**
 * Selects a shard's witnesses by rendezvous hashing, so that a replica with an old cluster state asks mostly the same
 * nodes as the leader whose commits it has lost.
 */
final class WitnessSelector {
    private static final int MAX_WITNESS_COUNT = 8;

    private final ClusterState state;
    private final Map<Integer, List<Integer>> nodeIdsByShardId = new HashMap<>();

    WitnessSelector(ClusterState state) {
        this.state = state;
    }

    List<Integer> selectNodeIds(int shardId) {
        return nodeIdsByShardId.computeIfAbsent(
                shardId,
                _ -> state.getNodes().stream()
                        .filter(NodeRecord::isActive)
                        .map(NodeRecord::nodeId)
                        .sorted(Comparator.comparingInt(nodeId -> Hashing.hash(Hashing.compoundKey(shardId, nodeId))))
                        .limit(MAX_WITNESS_COUNT)
                        .toList());
    }
}
