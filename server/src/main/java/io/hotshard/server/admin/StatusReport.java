package io.hotshard.server.admin;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.statistics.HotPartition;
import io.hotshard.server.admin.ClusterStatus.HotPartitionSummary;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.ClusterStatus.ZoneSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a cluster's status for a terminal. */
public final class StatusReport {
    private static final String NODE_ROW = "%-5s %-24s %-12s %-8s %s";
    private static final String RELEASE_ROW = "%-40s %s";
    private static final String ZONE_ROW = "%-16s %-6s %s";
    private static final String HOT_PARTITION_ROW = "%-30s %-6s %-7s %9s %9s %11s %9s %7s %7s";
    private static final String SHARD_ROW = "%-8s %-7s %-6s %-12s %-7s %s";

    private StatusReport() {}

    public static String formatStatus(ClusterStatus status) {
        List<String> lines = new ArrayList<>();
        lines.add(formatVerdict(status));
        status.verdict().problems().forEach(problem -> lines.add("  " + problem));
        status.operations().forEach(operation -> lines.add("  in progress: " + operation));
        if (!status.hotPartitions().isEmpty()) {
            lines.add("");
            lines.add(HOT_PARTITION_ROW.formatted(
                    "HOT PARTITION",
                    "SHARD",
                    "LEADER",
                    "CALLS/S",
                    "OK/S",
                    "REJECTED/S",
                    "ERRORS/S",
                    "P50 MS",
                    "P99 MS"));
            status.hotPartitions().forEach(hot -> lines.add(formatHotPartition(hot)));
        }
        lines.add("");
        lines.add(NODE_ROW.formatted("NODE", "ADDRESS", "STATE", "VERSION", "RESTART"));
        status.nodes().forEach(node -> lines.add(formatNode(node)));
        addReleases(status, lines);
        if (!status.settingDifferences().isEmpty()) {
            lines.add("");
            lines.add("SETTINGS THAT DIFFER");
            status.settingDifferences().forEach(setting -> lines.add(setting.key() + ": " + setting.formatValues()));
        }
        if (!status.zones().isEmpty()) {
            lines.add("");
            lines.add(ZONE_ROW.formatted("ZONE", "NODES", "RESTART"));
            for (ZoneSummary zone : status.zones()) {
                lines.add(ZONE_ROW.formatted(
                        zone.name(), zone.nodeIds().size(), formatRestart(zone.dependentShardIds())));
            }
        }
        if (!status.shards().isEmpty()) {
            lines.add("");
            lines.add(SHARD_ROW.formatted("SHARD", "LEADER", "TERM", "ROWS", "QUEUED", "REPLICAS"));
            status.listAllShards().forEach(shard -> lines.add(formatShard(shard)));
        }
        if (!status.isolations().isEmpty()) {
            lines.add("");
            lines.add("ISOLATED PARTITIONS");
            status.isolations()
                    .forEach(isolation -> lines.add("%-30s shard %d%s%s"
                            .formatted(
                                    isolation.partition(),
                                    isolation.shardId(),
                                    isolation.automatic() ? " (automatic)" : "",
                                    formatExpectedLoad(isolation))));
        }
        return String.join("\n", lines);
    }

    public static String formatShardName(int shardId) {
        return "shard " + shardId + (shardId == DirectoryShard.SHARD_ID ? " (the directory)" : "");
    }

    private static void addReleases(ClusterStatus status, List<String> lines) {
        Map<String, List<Integer>> nodeIdsByRelease = status.nodes().stream()
                .filter(NodeSummary::reachable)
                .collect(Collectors.groupingBy(
                        node -> Objects.requireNonNullElse(node.release(), "unknown"),
                        TreeMap::new,
                        Collectors.mapping(NodeSummary::nodeId, Collectors.toList())));
        if (!nodeIdsByRelease.isEmpty()) {
            lines.add("");
            lines.add(RELEASE_ROW.formatted("RELEASE", "NODES"));
            nodeIdsByRelease.forEach((release, nodeIds) -> lines.add(
                    RELEASE_ROW.formatted(release, nodeIdsByRelease.size() == 1 ? "all that are reachable" : nodeIds)));
        }
    }

    private static String formatVerdict(ClusterStatus status) {
        if (status.nodes().stream().noneMatch(NodeSummary::reachable)) {
            return "The cluster's state is unknown: no node gave its status.";
        }
        return switch (status.verdict().health()) {
            case HEALTHY -> "The cluster is healthy.";
            case WARNING -> "The cluster needs attention: " + status.verdict().summary() + ".";
            case DEGRADED, UNAVAILABLE ->
                "The cluster is NOT healthy: " + status.verdict().summary() + ".";
        };
    }

    private static String formatExpectedLoad(ClusterStatus.IsolationSummary isolation) {
        return isolation.expectedCallsPerSecond() == null
                ? ""
                : ", expects " + formatCount(isolation.expectedCallsPerSecond()) + " calls/s, peak node load "
                        + isolation.peakLoadPercent() + "%";
    }

    private static String formatHotPartition(HotPartitionSummary hot) {
        HotPartition.Replies replies = hot.replies();
        String callRate = formatCount(hot.callsPerSecond());
        if (hot.leaderNodeId() == null) {
            return HOT_PARTITION_ROW.formatted(
                    hot.partition(), hot.shardId(), "none", callRate, "-", "-", "all", "-", "-");
        }
        return replies == null
                ? HOT_PARTITION_ROW.formatted(
                        hot.partition(), hot.shardId(), hot.leaderNodeId(), callRate, "-", "-", "-", "-", "-")
                : HOT_PARTITION_ROW.formatted(
                        hot.partition(),
                        hot.shardId(),
                        hot.leaderNodeId(),
                        callRate,
                        formatCount(replies.okPerSecond()),
                        formatCount(replies.rejectionsPerSecond()),
                        formatErrorRate(replies.errorsPerSecond(), hot.shardRefusalsPerSecond()),
                        formatLatency(replies.p50Ms()),
                        formatLatency(replies.p99Ms()));
    }

    /** Refusals are counted per shard, so their sum with a partition's errors is an upper bound. */
    private static String formatErrorRate(long errorsPerSecond, @Nullable Long shardRefusalsPerSecond) {
        return shardRefusalsPerSecond == null || shardRefusalsPerSecond == 0
                ? formatCount(errorsPerSecond)
                : "<=" + formatCount(errorsPerSecond + shardRefusalsPerSecond);
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    private static String formatLatency(@Nullable Double latencyMs) {
        return latencyMs == null ? "-" : String.format(Locale.ROOT, "%.1f", latencyMs);
    }

    private static String formatNode(NodeSummary node) {
        if (!node.reachable()) {
            return NODE_ROW.formatted(node.nodeId(), node.address(), "unreachable", "-", "- (" + node.error() + ")");
        }
        String restart = formatRestart(node.dependentShardIds());
        String state =
                node.warmingUp() ? "warming up" : node.slowCpu() ? "slow CPU" : node.reserved() ? "up, reserved" : "up";
        return NODE_ROW.formatted(node.nodeId(), node.address(), state, node.applicationVersion(), restart);
    }

    private static String formatRestart(List<Integer> dependentShardIds) {
        return dependentShardIds.isEmpty()
                ? "safe"
                : "NOT safe: shards " + dependentShardIds + " have no working majority without it";
    }

    private static String formatShard(ShardSummary shard) {
        String replicas =
                shard.replicas().stream().map(StatusReport::formatReplica).collect(Collectors.joining(", "));
        return shard.leaderNodeId() == null
                ? SHARD_ROW.formatted(shard.shardId(), "none", "-", "-", "-", replicas)
                : SHARD_ROW.formatted(
                        shard.shardId(),
                        shard.leaderNodeId(),
                        shard.term(),
                        shard.rowCount(),
                        shard.queuedCallCount(),
                        replicas);
    }

    private static String formatReplica(ReplicaSummary replica) {
        return replica.nodeId() + " " + replica.state().name().toLowerCase(Locale.ROOT)
                + (replica.arbiter() ? " arbiter" : "") + (replica.demoted() ? " demoted" : "")
                + (replica.hasOpenState() && !replica.verified() ? " unverified" : "")
                + (replica.lagEntries() != null && replica.lagEntries() > 0 ? " lag=" + replica.lagEntries() : "");
    }
}
