package io.hotshard.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** How a list of nodes, usually the replicas of one shard, is divided among zones. */
public final class ZoneSpread {
    /** With fewer zones, or fewer replicas, no placement survives the loss of every single zone. */
    public static final int MIN_ZONE_COUNT = 3;

    private final SortedMap<String, Integer> nodeCountsByZone = new TreeMap<>();
    private final int nodeCount;

    public ZoneSpread(ClusterState state, List<Integer> nodeIds) {
        this(nodeIds.stream().map(state::getNode).toList());
    }

    public ZoneSpread(List<NodeRecord> nodes) {
        nodeCount = nodes.size();
        nodes.forEach(node -> nodeCountsByZone.merge(node.zone(), 1, Integer::sum));
    }

    /** Returns whether shard could survive the loss of any zone on the active nodes that pass filter. */
    public static boolean canSurviveZoneLoss(ClusterState state, ShardRecord shard, Predicate<NodeRecord> filter) {
        return canSurviveZoneLoss(
                shard.getDataNodeIds().size(),
                state.getNodes().stream()
                        .filter(node -> node.acceptsShard(shard) && filter.test(node))
                        .toList());
    }

    /** Returns whether the machines of nodes can host replicaCount replicas without a critical zone. */
    public static boolean canSurviveZoneLoss(int replicaCount, List<NodeRecord> nodes) {
        Map<String, Set<String>> machinesByZone = nodes.stream()
                .collect(Collectors.groupingBy(
                        NodeRecord::zone, Collectors.mapping(NodeRecord::machine, Collectors.toSet())));
        return machinesByZone.values().stream()
                        .mapToInt(machines -> Math.min(machines.size(), getMaxCountPerZone(replicaCount)))
                        .sum()
                >= replicaCount;
    }

    /** Returns whether shard could survive the loss of any zone if the present zones had enough machines. */
    public static boolean hasEnoughZones(ClusterState state, ShardRecord shard) {
        int replicaCount = shard.getDataNodeIds().size();
        long zoneCount = state.getNodes().stream()
                .filter(node -> node.acceptsShard(shard))
                .map(NodeRecord::zone)
                .distinct()
                .count();
        return replicaCount >= MIN_ZONE_COUNT && zoneCount * getMaxCountPerZone(replicaCount) >= replicaCount;
    }

    private static int getMaxCountPerZone(int replicaCount) {
        return (replicaCount - 1) / 2;
    }

    public int getNodeCount(String zone) {
        return nodeCountsByZone.getOrDefault(zone, 0);
    }

    /** Returns a zone without which the nodes are no majority. */
    public Optional<String> findCriticalZone() {
        return nodeCountsByZone.keySet().stream()
                .filter(zone -> 2 * getNodeCount(zone) >= nodeCount)
                .findFirst();
    }
}
