package io.hotshard.server.admin;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.statistics.HotPartition;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats a cluster's status for a terminal. */
public final class StatusReport {
    private static final String NODE_ROW = "%-5s %-24s %-12s %s";
    private static final String SHARD_ROW = "%-8s %-7s %-6s %-12s %-7s %s";

    private StatusReport() {}

    public static String formatStatus(ClusterStatus status) {
        List<String> lines = new ArrayList<>();
        lines.add(formatVerdict(status));
        for (ShardSummary shard : status.listAllShards()) {
            if (shard.problem() != null) {
                lines.add("  " + formatShardName(shard.shardId()) + ": " + shard.problem());
            }
        }
        status.quarantines().forEach(quarantine -> lines.add("  " + quarantine));
        status.operations().forEach(operation -> lines.add("  in progress: " + operation));
        lines.add("");
        lines.add(NODE_ROW.formatted("NODE", "ADDRESS", "STATE", "RESTART"));
        status.nodes().forEach(node -> lines.add(formatNode(node)));
        if (!status.shards().isEmpty()) {
            lines.add("");
            lines.add(SHARD_ROW.formatted("SHARD", "LEADER", "TERM", "ROWS", "QUEUED", "REPLICAS"));
            status.listAllShards().forEach(shard -> lines.add(formatShard(shard)));
        }
        if (!status.isolations().isEmpty()) {
            lines.add("");
            lines.add("ISOLATED PARTITIONS");
            status.isolations()
                    .forEach(isolation -> lines.add("%-30s shard %d%s"
                            .formatted(
                                    isolation.partition(),
                                    isolation.shardId(),
                                    isolation.automatic() ? " (automatic)" : "")));
        }
        if (!status.hotPartitions().isEmpty()) {
            lines.add("");
            lines.add("HOT PARTITIONS");
            for (HotPartition hot : status.hotPartitions()) {
                lines.add(String.format(Locale.ROOT, "%-30s %,d calls/s", hot.partition(), hot.callsPerSecond()));
            }
        }
        return String.join("\n", lines);
    }

    public static String formatShardName(int shardId) {
        return "shard " + shardId + (shardId == DirectoryShard.SHARD_ID ? " (the directory)" : "");
    }

    private static String formatVerdict(ClusterStatus status) {
        if (status.nodes().stream().noneMatch(NodeSummary::reachable)) {
            return "The cluster's state is unknown: no node gave its status.";
        }
        if (!status.healthy()) {
            return "The cluster is NOT healthy.";
        }
        if (!status.quarantines().isEmpty()) {
            return "All replicas are up to date, but a function is quarantined.";
        }
        return status.shards().stream().allMatch(shard -> shard.problem() == null)
                ? "The cluster is healthy."
                : "All replicas are up to date, but a shard needs attention.";
    }

    private static String formatNode(NodeSummary node) {
        if (!node.reachable()) {
            return NODE_ROW.formatted(node.nodeId(), node.address(), "unreachable", "- (" + node.error() + ")");
        }
        String restart = node.restartSafe()
                ? "safe"
                : "NOT safe: shards " + node.dependentShardIds() + " have no verified majority without it";
        String state = node.warmingUp() ? "warming up" : node.reserved() ? "up, reserved" : "up";
        return NODE_ROW.formatted(node.nodeId(), node.address(), state, restart);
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
                + (replica.hasOpenState() && !replica.verified() ? " unverified" : "")
                + (replica.lagEntries() > 0 ? " lag=" + replica.lagEntries() : "");
    }
}
