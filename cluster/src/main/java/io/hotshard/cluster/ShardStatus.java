package io.hotshard.cluster;

import io.hotshard.cluster.feed.FeedStatus;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.history.HistoryStatus;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.replication.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard's replica on one node.
 *
 * @param serving whether the replica leads and executes calls
 * @param writeRefusal why the replica refuses writes or its leader's checkpoint, or null if it does not
 * @param spareRowMemoryBytes how far the rows can grow, within their own limit and the node's
 * @param abandonedLogFiles the files with possibly committed entries that the shard may lack
 * @param ranges null unless the replica is serving
 * @param archivedTimeMs the time through which the shard is archived, if a worker has recently read this replica, or 0
 */
public record ShardStatus(
        int shardId,
        int nodeId,
        boolean serving,
        @Nullable String writeRefusal,
        long rowCount,
        long rowMemoryBytes,
        long spareRowMemoryBytes,
        long resultMemoryBytes,
        long logBytes,
        List<String> abandonedLogFiles,
        ReplicaStatus replica,
        EngineStatistics engine,
        @Nullable RangeStatus ranges,
        List<Integer> witnessNodeIds,
        HistoryStatus history,
        FeedStatus feed,
        long archivedTimeMs,
        ProgressStatus progress) {}
