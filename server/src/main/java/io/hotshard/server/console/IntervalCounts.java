package io.hotshard.server.console;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.statistics.Latencies;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.console.Snapshot.ReplyKind;
import io.hotshard.server.console.Snapshot.ReplyRate;
import io.hotshard.server.console.Snapshot.Traffic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The replies between two surveys. Each replica is subtracted by itself, because cluster-wide totals would fall when a
 * node disappears and jump when it returns. A replica that is missing from either survey counts nothing.
 */
final class IntervalCounts {
    /** A shard refuses calls by the frame, without decoding their functions. */
    private static final String REFUSED_FUNCTION = "(not admitted)";

    /** Calls that a node forwarded and had to give up. */
    private static final String FORWARDED_FUNCTION = "(HTTP, no result)";

    private static final String REFUSED_STATUS = "REFUSED";
    private static final Set<String> ERROR_NAMES =
            Arrays.stream(ErrorCode.values()).map(ErrorCode::name).collect(Collectors.toUnmodifiableSet());

    private final double seconds;
    private final Map<String, Map<String, Long>> countsByFunction = new TreeMap<>();
    private final Map<Integer, Long> countsByNodeId = new HashMap<>();
    private final Map<Integer, Long> countsByShardId = new HashMap<>();
    private Latencies latencies = Latencies.EMPTY;

    IntervalCounts(Map<Integer, NodeStatus> earlierReports, Map<Integer, NodeStatus> laterReports, double seconds) {
        this.seconds = seconds;
        for (NodeStatus report : laterReports.values()) {
            NodeStatus earlierReport = earlierReports.get(report.nodeId());
            if (earlierReport != null) {
                addHttpErrors(earlierReport, report);
                for (ShardStatus replica : report.shards()) {
                    earlierReport.findShard(replica.shardId()).ifPresent(earlier -> addReplica(earlier, replica));
                }
            }
        }
    }

    long getNodeRate(int nodeId) {
        return Math.round(countsByNodeId.getOrDefault(nodeId, 0L) / seconds);
    }

    long getShardRate(int shardId) {
        return Math.round(countsByShardId.getOrDefault(shardId, 0L) / seconds);
    }

    Traffic createTraffic() {
        List<ReplyRate> rates = new ArrayList<>();
        countsByFunction.forEach((function, counts) -> counts.forEach((status, count) ->
                rates.add(new ReplyRate(function, status, classifyStatus(status), count / seconds))));
        return new Traffic(
                Math.round(seconds * 1_000),
                rates,
                latencies.estimateQuantileMs(0.5),
                latencies.estimateQuantileMs(0.99));
    }

    private void addHttpErrors(NodeStatus earlier, NodeStatus later) {
        later.httpErrorCounts().forEach((code, total) -> {
            long count = total - earlier.httpErrorCounts().getOrDefault(code, 0L);
            if (count > 0
                    && ERROR_NAMES.contains(code)
                    && ErrorCode.valueOf(code).isRetryable()) {
                addFunctionCount(FORWARDED_FUNCTION, code, count);
            }
        });
    }

    private void addFunctionCount(String function, String status, long count) {
        countsByFunction.computeIfAbsent(function, _ -> new TreeMap<>()).merge(status, count, Long::sum);
    }

    private void addReplica(ShardStatus earlier, ShardStatus later) {
        // Counters restart when a replica reopens.
        if (later.engine().batchCount() < earlier.engine().batchCount()) {
            return;
        }
        later.engine().replyCounts().forEach((function, counts) -> {
            Map<String, Long> earlierCounts = earlier.engine().replyCounts().getOrDefault(function, Map.of());
            counts.forEach((status, count) ->
                    addReplies(later, function, status, count - earlierCounts.getOrDefault(status, 0L)));
        });
        long refusedCount = later.engine().refusedCallCount() - earlier.engine().refusedCallCount();
        addReplies(later, REFUSED_FUNCTION, REFUSED_STATUS, refusedCount);
        if (!isDirectory(later)) {
            addLatencies(earlier.engine(), later.engine());
        }
    }

    private void addReplies(ShardStatus replica, String function, String status, long count) {
        if (count <= 0) {
            return;
        }
        countsByShardId.merge(replica.shardId(), count, Long::sum);
        if (!isDirectory(replica)) {
            addFunctionCount(function, status, count);
            countsByNodeId.merge(replica.nodeId(), count, Long::sum);
        }
    }

    /** The directory's calls are the controller's, and no traffic of the application. */
    private static boolean isDirectory(ShardStatus replica) {
        return replica.shardId() == DirectoryShard.SHARD_ID;
    }

    private void addLatencies(EngineStatistics earlier, EngineStatistics later) {
        later.latencies()
                .forEach((function, counts) -> latencies = latencies.addCounts(
                        counts.subtractCounts(earlier.latencies().getOrDefault(function, Latencies.EMPTY))));
    }

    private static ReplyKind classifyStatus(String status) {
        if (status.equals("OK")) {
            return ReplyKind.OK;
        }
        return status.equals(REFUSED_STATUS) || ERROR_NAMES.contains(status) ? ReplyKind.ERROR : ReplyKind.REJECTION;
    }
}
