package io.hotshard.server.console;

import io.hotshard.server.admin.ClusterStatus.HotPartitionSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the page shows at one time: a few numbers for every node and shard, and details for the worst shards only.
 *
 * @param intervalMs the time between snapshots
 * @param traffic null if there is no recent earlier survey to compute rates from
 * @param otherNodeUrls a few other reachable nodes, which the page offers if this one stops answering
 * @param directory null if no node answered
 */
record Snapshot(
        int version,
        long timeMs,
        long intervalMs,
        int servingNodeId,
        List<String> otherNodeUrls,
        @Nullable Traffic traffic,
        Verdict verdict,
        Maintenance maintenance,
        List<HotPartitionSummary> hotPartitions,
        List<NodeCell> nodes,
        List<ShardCell> shards,
        List<ShardSummary> worstShards,
        @Nullable DirectoryState directory) {
    static final int VERSION = 5;

    enum ReplyKind {
        OK,
        REJECTION,
        ERROR
    }

    /** The replies of the durationMs before the snapshot. The latencies are null without any. */
    record Traffic(
            long durationMs,
            List<ReplyRate> replyRates,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}

    /** Covers the reachable nodes. */
    record Maintenance(
            List<Long> applicationVersions,
            List<Integer> warmingNodeIds,
            List<Integer> restartUnsafeNodeIds,
            List<String> pausedFunctions) {}

    record ReplyRate(String function, String status, ReplyKind kind, double perSecond) {}

    /** leaderCount excludes the directory. */
    record NodeCell(
            int nodeId,
            String address,
            Health health,
            int leaderCount,
            boolean leadsDirectory,
            long repliesPerSecond) {}

    /** lagEntries is that of the shard's slowest replica, or null while no leader measures it. */
    record ShardCell(
            int shardId,
            Health health,
            @Nullable Integer leaderNodeId,
            long repliesPerSecond,
            int queuedCallCount,
            @Nullable Long lagEntries) {}

    /** The shard that stores the placement. */
    record DirectoryState(ShardCell cell, ShardSummary summary) {}
}
