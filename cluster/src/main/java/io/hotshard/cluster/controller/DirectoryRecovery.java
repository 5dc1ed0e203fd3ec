package io.hotshard.cluster.controller;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores the records that the directory has lost from a node's cached copy. */
final class DirectoryRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryRecovery.class);

    private DirectoryRecovery() {}

    /** Adds to plan those of records that are ahead of it, unless the result would be invalid. */
    static void restoreRecords(StateDelta records, Plan plan) {
        StateDelta lostRecords = plan.getState().selectLostRecords(records);
        if (lostRecords.isEmpty()) {
            return;
        }
        try {
            Plan trial = new Plan(plan.getState());
            putRecords(lostRecords, trial);
            trial.getState().validateRecords();
            putRecords(lostRecords, plan);
        } catch (MalformedDataException e) {
            LOGGER.warn("Ignoring the cached records of version={}: {}", records.version(), e.getMessage());
        }
    }

    private static void putRecords(StateDelta records, Plan plan) {
        ClusterState state = plan.getState();
        records.nodes().forEach(plan::putNode);
        records.settings().forEach(plan::putSetting);
        records.shards().forEach(shard -> plan.putShard(mergeShard(shard, state)));
    }

    /** Restores no range, because the directory learns those from the shards. */
    private static ShardRecord mergeShard(ShardRecord lost, ClusterState state) {
        ShardRecord current = state.findShard(lost.shardId());
        if (current != null) {
            return current.withReplicas(lost.replicas());
        }
        List<Isolation> isolations = lost.isolations().stream()
                // A cached record is validated only after this merge, so its partition can have no hash.
                .filter(isolation -> state.listIsolations().stream()
                        .noneMatch(other -> other.partition().equals(isolation.partition())))
                .toList();
        return lost.withRanges(List.of()).withOutgoingMove(null).withIsolations(isolations, lost.nodeCallsPerSecond());
    }
}
