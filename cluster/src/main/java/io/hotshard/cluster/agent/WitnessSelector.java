package io.hotshard.cluster.agent;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.engine.history.WitnessSelection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Hashing;

/**
 * Selects a shard's witnesses by rendezvous hashing, so that a replica with an old cluster state asks mostly the same
 * nodes as the leader whose commits it has lost.
 */
final class WitnessSelector {
    private static final int MAX_WITNESS_COUNT = 8;

    private final ClusterState state;
    private final Map<Integer, WitnessSelection> selectionsByShardId = new HashMap<>();

    WitnessSelector(ClusterState state) {
        this.state = state;
    }

    WitnessSelection selectWitnesses(int shardId) {
        return selectionsByShardId.computeIfAbsent(shardId, this::computeSelection);
    }

    /** Nodes are added in the order of their IDs, so one was never a witness if enough earlier active nodes outrank it. */
    private WitnessSelection computeSelection(int shardId) {
        NavigableSet<Integer> nodeIds = new TreeSet<>(
                Comparator.<Integer>comparingInt(nodeId -> Hashing.hash(Hashing.compoundKey(shardId, nodeId)))
                        .thenComparing(Comparator.naturalOrder()));
        List<Integer> formerNodeIds = new ArrayList<>();
        for (NodeRecord node : state.getNodes()) {
            if (node.isRemoved() || nodeIds.headSet(node.nodeId()).size() == MAX_WITNESS_COUNT) {
                continue;
            }
            if (node.isActive()) {
                nodeIds.add(node.nodeId());
            } else {
                formerNodeIds.add(node.nodeId());
            }
            if (nodeIds.size() > MAX_WITNESS_COUNT) {
                formerNodeIds.add(nodeIds.removeLast());
            }
        }
        return new WitnessSelection(List.copyOf(nodeIds), List.copyOf(formerNodeIds));
    }
}
