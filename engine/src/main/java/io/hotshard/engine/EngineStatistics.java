package io.hotshard.engine;

import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.batch.CatalogFloor;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.engine.statistics.HotPartition;
import io.hotshard.engine.statistics.Latencies;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard executor's gauges, and its counters since the replica opened.
 *
 * @param borrowerShardIds the shards that hold rows of this one, or that a later leader would ask whether they do
 * @param futureFloorMs an expiry floor that refuses new requests until an operator resets it, or 0
 * @param replyCounts replies by function name, then by result status or error code
 * @param latencies by function name
 * @param hotPartitions the partitions with the most calls in the last second
 * @param lineage the schemas that can have written the rows
 * @param catalogStale whether the replica has an application that must not execute on the rows
 * @param catalogFloor the committed one, or null from a release that does not report it
 */
public record EngineStatistics(
        int queuedCallCount,
        int parkedCallCount,
        int lentRowCount,
        int borrowedRowCount,
        int unacknowledgedReturnCount,
        List<Integer> borrowerShardIds,
        EarlyGrantStatus earlyGrants,
        int idEpoch,
        long batchCount,
        long batchBytes,
        long refusedCallCount,
        long failedScheduledCallCount,
        FailingCalls failingScheduledCalls,
        long futureFloorMs,
        long replyCount,
        Map<String, Map<String, Long>> replyCounts,
        Map<String, Latencies> latencies,
        List<HotPartition> hotPartitions,
        SchemaLineage lineage,
        boolean catalogStale,
        @Nullable CatalogFloor catalogFloor) {}
