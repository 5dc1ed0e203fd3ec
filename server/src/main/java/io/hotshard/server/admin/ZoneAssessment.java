package io.hotshard.server.admin;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.NodeZones;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterStatus.ZoneSummary;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges what the loss of each zone would stop. */
final class ZoneAssessment {
    private final ClusterState state;

    ZoneAssessment(ClusterState state) {
        this.state = state;
    }

    /** Warns of a placement that depends on one zone, unless the cluster has too few zones for a better one. */
    ShardSummary addProblem(ShardSummary summary) {
        ShardRecord shard = state.getShard(summary.shardId());
        if (!ZoneSpread.hasEnoughZones(state, shard)) {
            return summary;
        }
        return Stream.concat(Stream.of(shard.getDataNodeIds()), summary.voterSets().stream())
                .filter(nodeIds -> nodeIds.stream().allMatch(nodeId -> state.findNode(nodeId) != null))
                .flatMap(nodeIds -> new ZoneSpread(state, nodeIds).findCriticalZone().stream())
                .findFirst()
                .filter(_ -> summary.healthy())
                .map(zone -> summary.withProblem(
                        Health.WARNING,
                        "the loss of zone " + zone
                                + " would stop it; if this lasts, the other zones need more nodes or memory"))
                .orElse(summary);
    }

    /** Returns the named zones. dependentShardFinder returns the shards that would stop without the given nodes. */
    List<ZoneSummary> summarizeZones(UnaryOperator<List<Integer>> dependentShardFinder) {
        return state.getNodes().stream()
                .filter(node -> !node.isRemoved() && !node.getNamedZone().equals(NodeZones.UNNAMED))
                .collect(Collectors.groupingBy(
                        NodeRecord::zone, TreeMap::new, Collectors.mapping(NodeRecord::nodeId, Collectors.toList())))
                .entrySet()
                .stream()
                .map(zone ->
                        new ZoneSummary(zone.getKey(), zone.getValue(), dependentShardFinder.apply(zone.getValue())))
                .toList();
    }
}
