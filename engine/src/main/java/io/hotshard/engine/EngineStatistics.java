package io.hotshard.engine;

import io.hotshard.engine.call.HotPartition;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.engine.scheduling.FailingCalls;
import java.util.List;
import java.util.Map;

/**
 * A shard executor's gauges, and its counters since the replica opened.
 *
 * @param replyCounts replies by function name, then by result status or error code
 * @param latencyBucketCounts replies by time from arrival to release; bucket i counts those up to 2^i microseconds
 * @param hotPartitions the partitions with the most calls in the last second
 */
public record EngineStatistics(
        int queuedCallCount,
        int parkedCallCount,
        int lentRowCount,
        int borrowedRowCount,
        int unacknowledgedReturnCount,
        EarlyGrantStatus earlyGrants,
        long batchCount,
        long batchBytes,
        long refusedCallCount,
        long failedScheduledCallCount,
        FailingCalls failingScheduledCalls,
        Map<String, Map<String, Long>> replyCounts,
        List<Long> latencyBucketCounts,
        List<HotPartition> hotPartitions) {}
