package io.hotshard.server.config;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.hotshard.cluster.directory.ShardRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Spreads replicas over zones. A shard's replicas are at fixed offsets among the nodes, so their order matters. */
public final class Zones {
    private Zones() {}

    /** Takes one node from each zone in turn. A node without a zone has its host as the zone. */
    public static List<NodeAddress> interleaveZones(List<NodeAddress> nodes) {
        Map<String, Integer> nodeCountsByZone = new HashMap<>();
        Map<String, Integer> firstIndexesByZone = new HashMap<>();
        int[] rounds = new int[nodes.size()];
        int[] zoneIndexes = new int[nodes.size()];
        for (int index = 0; index < nodes.size(); index++) {
            String zone = getZone(nodes.get(index));
            rounds[index] = nodeCountsByZone.merge(zone, 1, Integer::sum);
            zoneIndexes[index] = firstIndexesByZone.merge(zone, index, Math::min);
        }
        return IntStream.range(0, nodes.size())
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(index -> rounds[index])
                        .thenComparingInt(index -> zoneIndexes[index]))
                .map(nodes::get)
                .toList();
    }

    /** Returns the shards, the directory included, that initially lose their majority if one zone fails. */
    public static List<Integer> findExposedShardIds(ClusterConfig cluster) {
        return cluster.createInitialState().getShards().stream()
                .filter(shard -> shard.getDataNodeIds().stream()
                        .collect(groupingBy(nodeId -> getZone(cluster.nodes().get(nodeId)), counting()))
                        .values()
                        .stream()
                        .anyMatch(replicaCount ->
                                2 * replicaCount >= shard.getDataNodeIds().size()))
                .map(ShardRecord::shardId)
                .toList();
    }

    private static String getZone(NodeAddress node) {
        return Objects.requireNonNullElse(node.zone(), node.host());
    }
}
