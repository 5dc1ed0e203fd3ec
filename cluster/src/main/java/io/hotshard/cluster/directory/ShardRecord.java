package io.hotshard.cluster.directory;

import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's entry in the directory, with the operations in progress on it.
 *
 * @param ranges what the shard last reported owning; the shard itself is the authority
 * @param outgoingMove the range that the shard must give away, with its destination
 * @param dedicated whether the shard serves only isolated partitions; without one, it is a spare
 * @param nodeCallsPerSecond the calls that one node can serve as a leader if the shard is shared, or else 0
 */
public record ShardRecord(
        int shardId,
        ReplicaSet replicas,
        List<ShardRange> ranges,
        @Nullable ShardRange outgoingMove,
        boolean dedicated,
        List<Isolation> isolations,
        long nodeCallsPerSecond) {
    public static ShardRecord createGeneral(int shardId, ReplicaSet replicas, List<ShardRange> ranges) {
        return new ShardRecord(shardId, replicas, ranges, null, false, List.of(), 0);
    }

    public static ShardRecord createSpare(int shardId, ReplicaSet replicas) {
        return new ShardRecord(shardId, replicas, List.of(), null, true, List.of(), 0);
    }

    public boolean isDirectory() {
        return shardId == DirectoryShard.SHARD_ID;
    }

    /** Returns whether the shard takes a share of all hashes. */
    public boolean isGeneral() {
        return !dedicated && !isDirectory();
    }

    public boolean hasIsolation() {
        return !isolations.isEmpty();
    }

    /** Returns whether the shard's partitions have expected rates, so that further ones can join them. */
    public boolean isShared() {
        return nodeCallsPerSecond > 0;
    }

    public long sumExpectedCallsPerSecond() {
        return isolations.stream().mapToLong(Isolation::callsPerSecond).sum();
    }

    public @Nullable Isolation findIsolation(long partitionHash) {
        return isolations.stream()
                .filter(isolation -> isolation.getHash() == partitionHash)
                .findFirst()
                .orElse(null);
    }

    public boolean isIsolatedByOperator() {
        return isolations.stream().anyMatch(isolation -> !isolation.automatic());
    }

    public boolean isIsolatedAutomatically() {
        return hasIsolation() && !isIsolatedByOperator();
    }

    /** Returns whether the shard is empty, and kept for the next isolation. */
    public boolean isSpare() {
        return dedicated && !hasIsolation() && ranges.isEmpty();
    }

    /** Returns whether the controller will abandon the shard if it has no leader. */
    public boolean isSpareOnLeavingNode(ClusterState state) {
        return isSpare()
                && replicas.getNodeIds().stream()
                        .anyMatch(nodeId -> !state.getNode(nodeId).isActive());
    }

    public boolean hasOperation() {
        return !replicas.isStable() || outgoingMove != null;
    }

    /** Returns the intended replicas with data, whether or not they vote. The preferred leader is first. */
    public List<Integer> getDataNodeIds() {
        return replicas.dataNodeIds();
    }

    public ShardRecord withReplicas(ReplicaSet newReplicas) {
        return new ShardRecord(shardId, newReplicas, ranges, outgoingMove, dedicated, isolations, nodeCallsPerSecond);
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
        return new ShardRecord(shardId, replicas, newRanges, outgoingMove, dedicated, isolations, nodeCallsPerSecond);
    }

    public ShardRecord withOutgoingMove(@Nullable ShardRange move) {
        return new ShardRecord(shardId, replicas, ranges, move, dedicated, isolations, nodeCallsPerSecond);
    }

    public ShardRecord withIsolations(List<Isolation> newIsolations, long newNodeCallsPerSecond) {
        return new ShardRecord(
                shardId,
                replicas,
                ranges,
                outgoingMove,
                dedicated,
                List.copyOf(newIsolations),
                newIsolations.isEmpty() ? 0 : newNodeCallsPerSecond);
    }

    /** Adds isolation, or replaces that of its partition. */
    public ShardRecord withIsolation(Isolation isolation) {
        List<Isolation> newIsolations = new ArrayList<>(isolations);
        int index = newIsolations.indexOf(findIsolation(isolation.getHash()));
        if (index < 0) {
            newIsolations.add(isolation);
        } else {
            newIsolations.set(index, isolation);
        }
        return withIsolations(newIsolations, nodeCallsPerSecond);
    }

    public ShardRecord withoutIsolation(long partitionHash) {
        return withIsolations(
                isolations.stream()
                        .filter(isolation -> isolation.getHash() != partitionHash)
                        .toList(),
                nodeCallsPerSecond);
    }
}
