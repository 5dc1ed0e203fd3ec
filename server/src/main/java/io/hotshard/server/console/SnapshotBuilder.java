package io.hotshard.server.console;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.console.Snapshot.Health;
import io.hotshard.server.console.Snapshot.NodeCell;
import io.hotshard.server.console.Snapshot.ShardCell;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Turns consecutive surveys into snapshots. Not thread-safe. */
final class SnapshotBuilder {
    static final int MAX_WORST_SHARDS = 8;
    private static final int MAX_OTHER_NODE_URLS = 3;
    private static final long MIN_INTERVAL_MS = 1_000;
    /** Limits a large cluster's serving node to 200 status requests a second. */
    private static final long INTERVAL_MS_PER_NODE = 5;
    /** An older survey would give an average over a time in which nobody was watching. */
    private static final int MAX_BASELINE_AGE_INTERVALS = 5;

    private static final Comparator<ShardCell> WORST_FIRST = Comparator.comparing(ShardCell::health)
            // Some queueing and lag are normal under load. Ordering by them would reshuffle the rows every second.
            .thenComparingInt(shard -> shard.queuedCallCount() / 1_000)
            .thenComparingLong(shard -> shard.lagEntries() / 100)
            .thenComparingInt(shard -> Long.SIZE - Long.numberOfLeadingZeros(shard.repliesPerSecond()))
            .reversed();

    private final ClusterFile cluster;
    private final int servingNodeId;
    private Map<Integer, NodeStatus> baselineReports = Map.of();
    private long baselineTimeNs;

    SnapshotBuilder(ClusterFile cluster, int servingNodeId) {
        this.cluster = cluster;
        this.servingNodeId = servingNodeId;
    }

    long getIntervalMs() {
        return Math.max(MIN_INTERVAL_MS, INTERVAL_MS_PER_NODE * cluster.nodes().size());
    }

    /** timeNs (monotonic) and timeMs (since the epoch) are both the time at which survey started. */
    Snapshot buildSnapshot(ClusterSurvey survey, long timeNs, long timeMs) {
        long elapsedNs = timeNs - baselineTimeNs;
        boolean hasBaseline = !baselineReports.isEmpty()
                && TimeUnit.NANOSECONDS.toMillis(elapsedNs) <= MAX_BASELINE_AGE_INTERVALS * getIntervalMs();
        IntervalCounts counts =
                new IntervalCounts(hasBaseline ? baselineReports : Map.of(), survey.reportsByNodeId(), elapsedNs / 1e9);
        baselineReports = survey.reportsByNodeId();
        baselineTimeNs = timeNs;

        ClusterStatus status = survey.status();
        List<ShardCell> shards = status.shards().stream()
                .map(shard -> createShardCell(shard, counts))
                .toList();
        return new Snapshot(
                Snapshot.VERSION,
                timeMs,
                getIntervalMs(),
                servingNodeId,
                selectOtherNodeUrls(survey),
                hasBaseline ? counts.createTraffic() : null,
                status.hotPartitions(),
                createNodeCells(status, counts),
                shards,
                shards.stream()
                        .sorted(WORST_FIRST)
                        .limit(MAX_WORST_SHARDS)
                        .map(shard -> status.shards().get(shard.shardId()))
                        .toList());
    }

    private List<String> selectOtherNodeUrls(ClusterSurvey survey) {
        return cluster.nodes().stream()
                .filter(node ->
                        node.id() != servingNodeId && survey.reportsByNodeId().containsKey(node.id()))
                .limit(MAX_OTHER_NODE_URLS)
                .map(ClusterFile.Node::httpUrl)
                .toList();
    }

    private static ShardCell createShardCell(ShardSummary shard, IntervalCounts counts) {
        Health healthWithLeader = shard.problem() == null ? Health.HEALTHY : Health.DEGRADED;
        return new ShardCell(
                shard.shardId(),
                shard.leaderNodeId() == null ? Health.UNAVAILABLE : healthWithLeader,
                shard.leaderNodeId(),
                counts.getShardRate(shard.shardId()),
                shard.queuedCallCount(),
                shard.replicas().stream()
                        .mapToLong(ReplicaSummary::lagEntries)
                        .max()
                        .orElse(0));
    }

    private static List<NodeCell> createNodeCells(ClusterStatus status, IntervalCounts counts) {
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        Set<Integer> degradedNodeIds = new HashSet<>();
        for (ShardSummary shard : status.shards()) {
            Integer leaderNodeId = shard.leaderNodeId();
            if (leaderNodeId != null) {
                leaderCounts.merge(leaderNodeId, 1, Integer::sum);
            }
            for (ReplicaSummary replica : shard.replicas()) {
                // Without a leader, no replica is known to be caught up.
                if (!replica.verified() || (leaderNodeId != null && !replica.caughtUp())) {
                    degradedNodeIds.add(replica.nodeId());
                }
            }
        }
        return status.nodes().stream()
                .map(node -> new NodeCell(
                        node.nodeId(),
                        node.address(),
                        getNodeHealth(node, degradedNodeIds),
                        leaderCounts.getOrDefault(node.nodeId(), 0),
                        counts.getNodeRate(node.nodeId())))
                .toList();
    }

    private static Health getNodeHealth(NodeSummary node, Set<Integer> degradedNodeIds) {
        if (!node.reachable()) {
            return Health.UNAVAILABLE;
        }
        return degradedNodeIds.contains(node.nodeId()) ? Health.DEGRADED : Health.HEALTHY;
    }
}
