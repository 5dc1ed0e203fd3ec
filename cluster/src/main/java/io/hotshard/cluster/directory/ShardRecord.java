package io.hotshard.cluster.directory;

import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's entry in the directory, with the operations in progress on it.
 *
 * @param ranges what the shard last reported owning; the shard itself is the authority
 * @param outgoingMove the range that the shard must give away, with its destination
 * @param dedicated whether the shard serves only an isolated partition; without one, it is a spare
 */
public record ShardRecord(
        int shardId,
        ReplicaSet replicas,
        List<ShardRange> ranges,
        @Nullable ShardRange outgoingMove,
        boolean dedicated,
        @Nullable Isolation isolation) {
    public static ShardRecord createGeneral(int shardId, ReplicaSet replicas, List<ShardRange> ranges) {
        return new ShardRecord(shardId, replicas, ranges, null, false, null);
    }

    public static ShardRecord createSpare(int shardId, ReplicaSet replicas) {
        return new ShardRecord(shardId, replicas, List.of(), null, true, null);
    }

    public boolean isDirectory() {
        return shardId == DirectoryShard.SHARD_ID;
    }

    /** Returns whether the shard takes a share of all hashes. */
    public boolean isGeneral() {
        return !dedicated && !isDirectory();
    }

    public boolean isIsolatedByOperator() {
        return isolation != null && !isolation.automatic();
    }

    public boolean isIsolatedAutomatically() {
        return isolation != null && isolation.automatic();
    }

    /** Returns whether the shard is empty, and kept for the next isolation. */
    public boolean isSpare() {
        return dedicated && isolation == null && ranges.isEmpty();
    }

    public boolean hasOperation() {
        return !replicas.isStable() || outgoingMove != null;
    }

    /** Returns the intended replicas with data, whether or not they vote. The preferred leader is first. */
    public List<Integer> getDataNodeIds() {
        return replicas.dataNodeIds();
    }

    public ShardRecord withReplicas(ReplicaSet newReplicas) {
        return new ShardRecord(shardId, newReplicas, ranges, outgoingMove, dedicated, isolation);
    }

    public ShardRecord withDataNodes(List<Integer> dataNodeIds) {
        return dataNodeIds.equals(getDataNodeIds()) ? this : withReplicas(replicas.startChange(dataNodeIds));
    }

    public ShardRecord withArbiters(List<Integer> demotedNodeIds, List<Integer> arbiterNodeIds) {
        return demotedNodeIds.equals(replicas.demotedNodeIds()) && arbiterNodeIds.equals(replicas.arbiterNodeIds())
                ? this
                : withReplicas(replicas.startChange(getDataNodeIds(), demotedNodeIds, arbiterNodeIds));
    }

    public ShardRecord withRanges(List<ShardRange> newRanges) {
        return new ShardRecord(shardId, replicas, newRanges, outgoingMove, dedicated, isolation);
    }

    public ShardRecord withOutgoingMove(@Nullable ShardRange move) {
        return new ShardRecord(shardId, replicas, ranges, move, dedicated, isolation);
    }

    public ShardRecord withIsolation(@Nullable Isolation newIsolation) {
        return new ShardRecord(shardId, replicas, ranges, outgoingMove, dedicated, newIsolation);
    }
}
