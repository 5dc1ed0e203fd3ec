package io.hotshard.server.admin;

import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.recovery.DestroyedNodesPlan;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the commands that resume the shards which wait for missing nodes. */
public final class RecoveryAdvice {
    private RecoveryAdvice() {}

    /** Returns nothing unless a declaration of destroyed nodes would resume one of shards. */
    public static Optional<String> describeCommand(
            List<ShardSummary> shards, Map<Integer, NodeStatus> reportsByNodeId) {
        SortedSet<Integer> nodeIds = new TreeSet<>();
        for (ShardSummary shard : shards) {
            if (shard.health() != Health.UNAVAILABLE) {
                continue;
            }
            DestroyedNodesPlan plan = new DestroyedNodesPlan(
                    ClusterSurvey.surveyReplicas(shard, reportsByNodeId), reportsByNodeId.keySet());
            if (plan.hasRemainingMajority() && !plan.getMissingNodeIds().isEmpty()) {
                nodeIds.addAll(plan.getMissingNodeIds());
                if (shard.leaderNodeId() == null) {
                    // Its next leader can have to wait for these too.
                    nodeIds.addAll(listStoppedWitnessNodeIds(shard, reportsByNodeId));
                }
            }
        }
        return nodeIds.isEmpty()
                ? Optional.empty()
                : Optional.of("shards wait for nodes " + nodeIds + "; start them with their data, or if that data is"
                        + " permanently lost, run 'hotshard recover --destroyed-nodes "
                        + nodeIds.stream().map(String::valueOf).collect(Collectors.joining(",")) + "'");
    }

    /** Returns nothing unless the conversion of an earlier release's deployment can be waiting for stopped nodes. */
    static Optional<String> describeUpgrade(ClusterState state, Map<Integer, NodeStatus> reportsByNodeId) {
        List<Integer> nodeIds = state.getNodes().stream()
                .filter(NodeRecord::isActive)
                .map(NodeRecord::nodeId)
                .filter(nodeId -> !reportsByNodeId.containsKey(nodeId))
                .toList();
        if (nodeIds.isEmpty()
                || !reportsByNodeId.values().stream().allMatch(NodeStatus::lacksApplication)
                || reportsByNodeId.values().stream().anyMatch(RecoveryAdvice::excludesLegacyData)
                || Deployment.findInState(state) != null) {
            return Optional.empty();
        }
        return Optional.of(Verdict.UNFINISHED_UPGRADE + nodeIds
                + ", even if they are declared destroyed; start them, with an empty data directory if their data is"
                + " lost, or run 'hotshard remove-node' for each once the directory has a leader");
    }

    /** Earlier releases' data has version 1 until a finalization, which needs all nodes. */
    private static boolean excludesLegacyData(NodeStatus report) {
        ClusterVersions versions = report.clusterVersions();
        return versions != null && versions.active() > ClusterVersions.V1;
    }

    public static List<Integer> listStoppedWitnessNodeIds(
            ShardSummary shard, Map<Integer, NodeStatus> reportsByNodeId) {
        return shard.replicas().stream()
                .flatMap(replica -> Stream.ofNullable(reportsByNodeId.get(replica.nodeId())))
                .flatMap(report -> report.findShard(shard.shardId()).stream())
                .flatMap(status -> status.witnessNodeIds().stream())
                .filter(nodeId -> !reportsByNodeId.containsKey(nodeId))
                .distinct()
                .sorted()
                .toList();
    }
}
