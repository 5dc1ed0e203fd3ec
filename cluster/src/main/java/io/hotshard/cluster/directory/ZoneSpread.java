package io.hotshard.cluster.directory;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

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
        return shard.getDataNodeIds().size() >= MIN_ZONE_COUNT
                && state.getNodes().stream()
                                .filter(node -> node.acceptsShard(shard) && filter.test(node))
                                .map(NodeRecord::zone)
                                .distinct()
                                .limit(MIN_ZONE_COUNT)
                                .count()
                        == MIN_ZONE_COUNT;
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
