package io.hotshard.server.admin;

import io.hotshard.cluster.recovery.ReplicaSurvey;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A cluster's status, and the reports of the reachable nodes from which it was derived. */
public record ClusterSurvey(
        ClusterStatus status, Map<Integer, NodeStatus> reportsByNodeId, List<Integer> removedNodeIds) {
    public ClusterSurvey(ClusterStatus status, Map<Integer, NodeStatus> reportsByNodeId) {
        this(status, reportsByNodeId, List.of());
    }

    public ReplicaSurvey surveyReplicas(ShardSummary shard) {
        return surveyReplicas(shard, reportsByNodeId);
    }

    static ReplicaSurvey surveyReplicas(ShardSummary shard, Map<Integer, NodeStatus> reportsByNodeId) {
        return ReplicaSurvey.createSurvey(
                shard.shardId(),
                shard.voterSets(),
                shard.selectNodeIds(ReplicaSummary::hasOpenState),
                nodeId -> Optional.ofNullable(reportsByNodeId.get(nodeId))
                        .flatMap(report -> report.findShard(shard.shardId())));
    }
}
