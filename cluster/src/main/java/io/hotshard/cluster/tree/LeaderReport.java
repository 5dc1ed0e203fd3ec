package io.hotshard.cluster.tree;

import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's leader tells the controller.
 *
 * @param membershipVersion the version of the shard's last completed membership change
 * @param reachableNodeIds the replicas that answer the leader, itself included
 * @param readyNodeIds those of them that are verified and have a bounded lag, as a promotion requires
 * @param healthy whether all replicas are ready, none is an arbiter, and no restore is unfinished
 * @param ownedRanges omits a range until its arrival has committed
 * @param refusedMove the shard's outgoing move, if its destination has refused it
 * @param referencedSpareShardIds the spare shards with which the shard has an unfinished move, or which can hold its
 *     rows; all of them while it commits nothing. It also has {@link #COMMITTED_STATE_MARKER}.
 */
public record LeaderReport(
        int shardId,
        int nodeId,
        long term,
        long membershipVersion,
        List<Integer> reachableNodeIds,
        List<Integer> readyNodeIds,
        boolean healthy,
        List<ShardRange> ownedRanges,
        @Nullable ShardRange refusedMove,
        List<Integer> referencedSpareShardIds,
        Load load) {
    /** Distinguishes a report from one of release 0.4.0, which must be able to read it and ignores this ID. */
    public static final int COMMITTED_STATE_MARKER = Frames.NO_SHARD;

    /** Returns false for a leader of release 0.4.0, which also reports uncommitted ranges and returns of rows. */
    public boolean hasCommittedState() {
        return referencedSpareShardIds.contains(COMMITTED_STATE_MARKER);
    }

    /** Approximate figures. hotPartitions has the busiest first. */
    public record Load(long rowBytes, long callsPerSecond, List<PartitionRate> hotPartitions) {
        public static final Load NONE = new Load(0, 0, List.of());

        public long getHottestCallsPerSecond() {
            return hotPartitions.isEmpty() ? 0 : hotPartitions.getFirst().callsPerSecond();
        }

        /** Returns 0 unless partition is hot. */
        public long getCallsPerSecond(String partition) {
            return hotPartitions.stream()
                    .filter(rate -> rate.partition().equals(partition))
                    .mapToLong(PartitionRate::callsPerSecond)
                    .sum();
        }
    }
}
