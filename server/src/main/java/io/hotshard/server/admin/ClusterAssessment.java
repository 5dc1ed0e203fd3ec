package io.hotshard.server.admin;

import io.hotshard.engine.EngineStatistics.HotPartition;
import io.hotshard.protocol.Directory;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Combines the reports of a cluster's nodes. */
final class ClusterAssessment {
    private static final int MAX_HOT_PARTITIONS = 10;

    private final Directory directory;
    private final Map<Integer, String> errorsByNodeId;
    private final List<ShardAssessment> shards;

    /** Every node has either a report or an error. */
    ClusterAssessment(
            Directory directory, Map<Integer, NodeStatus> reportsByNodeId, Map<Integer, String> errorsByNodeId) {
        this.directory = directory;
        this.errorsByNodeId = errorsByNodeId;
        this.shards = IntStream.range(0, directory.getShardCount())
                .mapToObj(
                        shardId -> new ShardAssessment(shardId, directory.getReplicaNodeIds(shardId), reportsByNodeId))
                .toList();
    }

    ClusterStatus createStatus() {
        List<ShardSummary> shardSummaries =
                shards.stream().map(ShardAssessment::createSummary).toList();
        List<HotPartition> hotPartitions = shards.stream()
                .flatMap(shard -> shard.findLeader().stream())
                .flatMap(leader -> leader.engine().hotPartitions().stream())
                .sorted(Comparator.comparingLong(HotPartition::callsPerSecond).reversed())
                .limit(MAX_HOT_PARTITIONS)
                .toList();
        return new ClusterStatus(
                shardSummaries.stream().allMatch(ShardSummary::healthy),
                IntStream.range(0, directory.getNodeCount())
                        .mapToObj(this::summarizeNode)
                        .toList(),
                shardSummaries,
                hotPartitions);
    }

    private NodeSummary summarizeNode(int nodeId) {
        List<Integer> dependentShardIds = IntStream.range(0, shards.size())
                .filter(shardId -> directory.getReplicaNodeIds(shardId).contains(nodeId))
                .filter(shardId -> !shards.get(shardId).survivesRestart(nodeId))
                .boxed()
                .toList();
        String error = errorsByNodeId.get(nodeId);
        return new NodeSummary(
                nodeId,
                directory.getNodeAddress(nodeId),
                error == null,
                error,
                dependentShardIds.isEmpty(),
                dependentShardIds);
    }
}
