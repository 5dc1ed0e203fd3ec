package io.hotshard.server.console;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.Verdict;
import io.hotshard.server.console.Snapshot.Maintenance;
import io.hotshard.server.console.Snapshot.NodeCell;
import io.hotshard.server.console.Snapshot.ShardCell;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns consecutive surveys into snapshots. Not thread-safe. */
final class SnapshotBuilder {
    static final int MAX_WORST_SHARDS = 8;
    private static final int MAX_OTHER_NODE_URLS = 12;
    private static final int MAX_PROBLEMS = 4;
    private static final long MIN_INTERVAL_MS = 1_000;
    /** Limits a large cluster's serving node to 200 status requests a second. */
    private static final long INTERVAL_MS_PER_NODE = 5;
    /** An older survey would give an average over a time in which nobody was watching. */
    private static final int MAX_BASELINE_AGE_INTERVALS = 5;

    private static final Comparator<ShardCell> WORST_FIRST = Comparator.comparing(ShardCell::health)
            // Some queueing and lag are normal under load. Ordering by them would reshuffle the rows every second.
            .thenComparingInt(shard -> shard.queuedCallCount() / 1_000)
            .thenComparingLong(shard -> Objects.requireNonNullElse(shard.lagEntries(), 0L) / 100)
            .thenComparingInt(shard -> Long.SIZE - Long.numberOfLeadingZeros(shard.repliesPerSecond()))
            .reversed();

    private final int servingNodeId;
    private int nodeCount;
    private Map<Integer, NodeStatus> baselineReports = Map.of();
    private long baselineTimeNs;

    SnapshotBuilder(int servingNodeId) {
        this.servingNodeId = servingNodeId;
    }

    long getIntervalMs() {
        return Math.max(MIN_INTERVAL_MS, INTERVAL_MS_PER_NODE * nodeCount);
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
        nodeCount = status.nodes().size();
        ShardSummary directory = status.directory();
        List<ShardCell> shards = status.shards().stream()
                .map(shard -> createShardCell(shard, counts))
                .toList();
        return new Snapshot(
                Snapshot.VERSION,
                timeMs,
                getIntervalMs(),
                servingNodeId,
                selectOtherNodeUrls(status),
                hasBaseline ? counts.createTraffic() : null,
                abridgeVerdict(status.verdict().omitApplicationErrors()),
                summarizeMaintenance(status),
                status.hotPartitions(),
                createNodeCells(status, counts),
                shards,
                shards.stream()
                        .sorted(WORST_FIRST)
                        .limit(MAX_WORST_SHARDS)
                        .map(shard -> status.shards().get(shard.shardId()).omitApplicationError())
                        .toList(),
                directory == null ? null : new Snapshot.DirectoryState(createShardCell(directory, counts), directory));
    }

    /** Spreads them over the cluster, since nodes with adjacent IDs often fail together. */
    private List<String> selectOtherNodeUrls(ClusterStatus status) {
        List<String> urls = status.nodes().stream()
                .filter(node -> node.reachable() && node.nodeId() != servingNodeId)
                .map(NodeSummary::httpUrl)
                .toList();
        int count = Math.min(urls.size(), MAX_OTHER_NODE_URLS);
        return IntStream.range(0, count)
                .mapToObj(index -> urls.get(index * urls.size() / count))
                .toList();
    }

    private static Maintenance summarizeMaintenance(ClusterStatus status) {
        List<NodeSummary> nodes =
                status.nodes().stream().filter(NodeSummary::reachable).toList();
        return new Maintenance(
                nodes.stream()
                        .filter(SnapshotBuilder::hasApplication)
                        .map(NodeSummary::applicationVersion)
                        .distinct()
                        .sorted()
                        .toList(),
                nodes.stream()
                        .filter(NodeSummary::warmingUp)
                        .map(NodeSummary::nodeId)
                        .toList(),
                nodes.stream()
                        .filter(node -> !node.restartSafe())
                        .map(NodeSummary::nodeId)
                        .toList(),
                status.pausedFunctions());
    }

    private static Verdict abridgeVerdict(Verdict verdict) {
        int omittedCount = verdict.problems().size() - MAX_PROBLEMS;
        if (omittedCount <= 1) {
            return verdict;
        }
        Stream<String> remark = Stream.of("'hotshard status' lists " + omittedCount + " more problems");
        return new Verdict(
                verdict.health(),
                verdict.summary(),
                Stream.concat(verdict.problems().stream().limit(MAX_PROBLEMS), remark)
                        .toList());
    }

    private static ShardCell createShardCell(ShardSummary shard, IntervalCounts counts) {
        return new ShardCell(
                shard.shardId(),
                shard.health(),
                shard.leaderNodeId(),
                counts.getShardRate(shard.shardId()),
                shard.queuedCallCount(),
                shard.replicas().stream()
                        .flatMap(replica -> Stream.ofNullable(replica.lagEntries()))
                        .max(Comparator.naturalOrder())
                        .orElse(null));
    }

    private static List<NodeCell> createNodeCells(ClusterStatus status, IntervalCounts counts) {
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        Set<Integer> degradedNodeIds = new HashSet<>();
        for (ShardSummary shard : status.listAllShards()) {
            Integer leaderNodeId = shard.leaderNodeId();
            if (leaderNodeId != null && shard.shardId() != DirectoryShard.SHARD_ID) {
                leaderCounts.merge(leaderNodeId, 1, Integer::sum);
            }
            for (ReplicaSummary replica : shard.replicas()) {
                // Without a leader, no replica is known to be caught up.
                if (!replica.verified() || (leaderNodeId != null && !replica.caughtUp())) {
                    degradedNodeIds.add(replica.nodeId());
                }
            }
        }
        ShardSummary directory = status.directory();
        return status.nodes().stream()
                .map(node -> new NodeCell(
                        node.nodeId(),
                        node.address(),
                        getNodeHealth(node, degradedNodeIds),
                        leaderCounts.getOrDefault(node.nodeId(), 0),
                        directory != null && Objects.equals(directory.leaderNodeId(), node.nodeId()),
                        counts.getNodeRate(node.nodeId())))
                .toList();
    }

    private static Health getNodeHealth(NodeSummary node, Set<Integer> degradedNodeIds) {
        if (!node.reachable()) {
            return Health.UNAVAILABLE;
        }
        return degradedNodeIds.contains(node.nodeId()) || !hasApplication(node) ? Health.DEGRADED : Health.HEALTHY;
    }

    private static boolean hasApplication(NodeSummary node) {
        return node.applicationVersion() != null && node.applicationVersion() >= 0;
    }
}
