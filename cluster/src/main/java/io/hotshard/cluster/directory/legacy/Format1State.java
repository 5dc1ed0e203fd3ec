package io.hotshard.cluster.directory.legacy;

import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link StateDelta} as the releases through b781a51f stored it, without arbiters and shared shards. */
public record Format1State(
        long baseVersion, long version, List<NodeRecord> nodes, List<Shard> shards, List<SettingRecord> settings) {

    /** Also the content of those releases' rows in the directory shard. */
    public record Shard(
            int shardId,
            Replicas replicas,
            List<ShardRange> ranges,
            @Nullable ShardRange outgoingMove,
            boolean dedicated,
            @Nullable IsolatedPartition isolation) {

        public ShardRecord toRecord() {
            List<Isolation> isolations = isolation == null
                    ? List.of()
                    : List.of(new Isolation(isolation.partition(), isolation.automatic()));
            return new ShardRecord(shardId, replicas.toReplicaSet(), ranges, outgoingMove, dedicated, isolations, 0);
        }
    }

    /** The only partition of a dedicated shard. */
    public record IsolatedPartition(String partition, boolean automatic) {}

    /** Every voter has the data. */
    public record Replicas(
            long version,
            ReplicaSet.Phase phase,
            List<Integer> voterNodeIds,
            List<Integer> leavingNodeIds,
            List<Long> initialIncarnations) {
        ReplicaSet toReplicaSet() {
            return new ReplicaSet(
                    version, phase, voterNodeIds, leavingNodeIds, initialIncarnations, List.of(), List.of(), List.of());
        }
    }

    public StateDelta toDelta() {
        return new StateDelta(
                baseVersion,
                version,
                nodes,
                shards.stream().map(Shard::toRecord).toList(),
                settings);
    }
}
