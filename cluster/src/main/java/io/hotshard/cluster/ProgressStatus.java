package io.hotshard.cluster;

import java.util.List;

/**
 * What shows whether a write would commit now. A stall is a wait of several seconds without any progress.
 *
 * @param wallTimeMs the replica's clock
 * @param diskFull whether the replica's own disk makes it refuse writes
 * @param commitStalled whether the replica leads, and its entries do not commit
 * @param executorStalled whether the replica leads, and completes none of its queued calls
 * @param stalledNodeIds the followers that lack entries and store none; empty unless the replica leads
 * @param unresponsiveShardIds the shards that leave this leader's probes unanswered
 */
public record ProgressStatus(
        long wallTimeMs,
        boolean diskFull,
        boolean commitStalled,
        boolean executorStalled,
        List<Integer> stalledNodeIds,
        List<Integer> unresponsiveShardIds) {}
