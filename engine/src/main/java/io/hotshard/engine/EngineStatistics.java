package io.hotshard.engine;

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
        long batchCount,
        long batchBytes,
        long refusedCallCount,
        long failedScheduledCallCount,
        FailingCalls failingScheduledCalls,
        Map<String, Map<String, Long>> replyCounts,
        List<Long> latencyBucketCounts,
        List<HotPartition> hotPartitions) {
    /** The scheduled calls that have failed and await a retry. lastError is empty if there are none. */
    public record FailingCalls(long callCount, String lastError) {}

    /** A partition such as event:42. */
    public record HotPartition(String partition, long callsPerSecond) {}
}
