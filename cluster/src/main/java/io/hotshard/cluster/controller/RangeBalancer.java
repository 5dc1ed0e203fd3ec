package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds one new shard or one range move that balances the shards. Each method returns the changed record. */
final class RangeBalancer {
    private static final double MAX_IMBALANCE_RATIO = 1.5;
    /** A shard is large if, on a node with the usual number of replicas, it has used this much of its share. */
    private static final double LARGE_SHARD_FRACTION = 0.5;
    /** From this fraction on, a shard is relieved although it still grows, because it would soon refuse rows. */
    private static final double NEARLY_FULL_SHARD_FRACTION = 0.8;

    /** A large shard with less of the average share of hashes than this is large because of a few partitions. */
    private static final double MIN_SPLITTABLE_SHARE_FRACTION = 0.25;

    private final ClusterView view;
    private final ClusterState state;
    private final NodeSelector selector;
    private final List<ShardRecord> movableShards;
    private final long generalShardCount;

    RangeBalancer(ClusterView view, ClusterState state, NodeSelector selector, List<ShardRecord> movableShards) {
        this.view = view;
        this.state = state;
        this.selector = selector;
        this.movableShards = movableShards;
        this.generalShardCount =
                state.getDataShards().stream().filter(ShardRecord::isGeneral).count();
    }

    /** Adds an empty shard after the cluster has grown, or if all shards are large and some node leads none. */
    Optional<ShardRecord> foundShard(double shardsPerNode) {
        long nodeCount = state.getNodes().stream()
                .filter(node -> node.acceptsGeneralShards() && view.isLive(node.nodeId()))
                .count();
        boolean allLarge = movableShards.size() == generalShardCount
                && movableShards.stream().allMatch(this::needsRelief);
        // The small term absorbs the rounding error of shardsPerNode.
        if (generalShardCount + 1 > shardsPerNode * nodeCount + 1e-6 && !(allLarge && generalShardCount < nodeCount)) {
            return Optional.empty();
        }
        ShardRecord shard =
                ShardRecord.createGeneral(state.getDataShards().size(), ReplicaSet.createStable(List.of()), List.of());
        return Optional.of(selector.selectAllNodes(shard, _ -> true))
                .filter(nodeIds -> !nodeIds.isEmpty() && !view.isRecovering())
                .map(nodeIds -> shard.withReplicas(selector.createInitialVoters(nodeIds)));
    }

    Optional<ShardRecord> moveRange() {
        return relieveLargeShard().or(this::equalizeShares);
    }

    /** During a bulk load, sizes differ only because shards load at different speeds. So both must be stable. */
    private Optional<ShardRecord> relieveLargeShard() {
        Comparator<ShardRecord> bySize = Comparator.comparingLong(this::getRowBytes);
        return movableShards.stream()
                .filter(shard -> needsRelief(shard)
                        && HashRanges.computeShare(shard) * generalShardCount > MIN_SPLITTABLE_SHARE_FRACTION)
                .max(bySize)
                .flatMap(source -> movableShards.stream()
                        .filter(shard -> getRowBytes(shard) * MAX_IMBALANCE_RATIO < getRowBytes(source))
                        .filter(shard -> view.hasStableSize(shard.shardId()))
                        .min(bySize)
                        .flatMap(destination -> createMove(
                                source,
                                destination,
                                (1 - (double) getRowBytes(destination) / getRowBytes(source)) / 2)));
    }

    /** Hashes spread load evenly. A shard that is large for its share gets no more, which would undo its relief. */
    private Optional<ShardRecord> equalizeShares() {
        Comparator<ShardRecord> byShare = Comparator.comparingDouble(HashRanges::computeShare);
        return movableShards.stream()
                .max(byShare)
                .flatMap(source -> movableShards.stream()
                        .filter(shard ->
                                HashRanges.computeShare(shard) * MAX_IMBALANCE_RATIO < HashRanges.computeShare(source))
                        .filter(shard -> shard.ranges().isEmpty()
                                || getRowBytes(shard) * MAX_IMBALANCE_RATIO <= getRowBytes(source)
                                || isSmall(shard))
                        .min(byShare)
                        .flatMap(destination -> createMove(
                                source,
                                destination,
                                (1 - HashRanges.computeShare(destination) / HashRanges.computeShare(source)) / 2)));
    }

    /** Moves up to fraction of the source's hashes, from the end of its widest range. */
    private Optional<ShardRecord> createMove(ShardRecord source, ShardRecord destination, double fraction) {
        long movedBytes = (long) (fraction * getRowBytes(source));
        boolean fits = destination.getDataNodeIds().stream()
                .allMatch(nodeId -> source.getDataNodeIds().contains(nodeId) || selector.hasMemory(nodeId, movedBytes));
        if (!fits
                || !view.canStartMove(source.shardId())
                || !view.isVersionKnown(state.getShardVersion(destination.shardId()))) {
            return Optional.empty();
        }
        return source.ranges().stream()
                .max(Comparator.comparingDouble(HashRanges::computeShare))
                .map(range -> HashRanges.takeSuffix(range, fraction * HashRanges.computeShare(source)))
                .map(range -> source.withOutgoingMove(range.withShardId(destination.shardId())));
    }

    private boolean needsRelief(ShardRecord shard) {
        return computeMemoryFraction(shard)
                > (view.hasStableSize(shard.shardId()) ? LARGE_SHARD_FRACTION : NEARLY_FULL_SHARD_FRACTION);
    }

    private boolean isSmall(ShardRecord shard) {
        return computeMemoryFraction(shard) < LARGE_SHARD_FRACTION / 4;
    }

    private double computeMemoryFraction(ShardRecord shard) {
        int leaderNodeId =
                Objects.requireNonNull(view.findLeader(shard.shardId())).nodeId();
        int replicasPerNode =
                Math.max(NodeSelector.getReplicationFactor(state), selector.getReplicaCount(leaderNodeId));
        return (double) getRowBytes(shard)
                * replicasPerNode
                / view.getReport(leaderNodeId).rowMemoryBytes();
    }

    private long getRowBytes(ShardRecord shard) {
        return view.getLoad(shard.shardId()).rowBytes();
    }
}
