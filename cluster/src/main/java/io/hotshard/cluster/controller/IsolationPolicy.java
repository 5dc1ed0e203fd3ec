package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Moves partitions to their dedicated shards and back. */
final class IsolationPolicy implements Policy {
    @Override
    public void planChanges(ClusterView view, Plan plan) {
        for (ShardRecord shard : plan.getState().getDataShards()) {
            if (shard.dedicated()) {
                shard.isolations()
                        .forEach(isolation -> fetchPartition(view, plan, shard.shardId(), isolation.getHash()));
                shard.isolations().forEach(isolation -> clearFormerRate(plan, shard.shardId(), isolation));
                returnOtherRanges(view, plan, shard.shardId());
            }
        }
    }

    /**
     * Dedicates a spare or a new shard to a partition, on nodes that pass filter. Returns false if there are none, or if one
     * zone would have their majority although the live nodes permit a better spread.
     */
    static boolean startIsolation(ClusterView view, Plan plan, Isolation isolation, Predicate<NodeRecord> filter) {
        return startIsolation(view, plan, List.of(isolation), 0, filter, List.of());
    }

    /** With a positive nodeCallsPerSecond, the shard is shared. */
    static boolean startIsolation(
            ClusterView view,
            Plan plan,
            List<Isolation> isolations,
            long nodeCallsPerSecond,
            Predicate<NodeRecord> filter,
            List<Integer> preferredNodeIds) {
        if (view.isRecovering()) {
            return false;
        }
        ClusterState state = plan.getState();
        NodeSelector selector = new NodeSelector(view, state, preferredNodeIds);
        Stream<ShardRecord> spares = state.getDataShards().stream()
                .filter(ShardRecord::isSpare)
                // An abandoned shard has no voters, but the report of its former leader can still be in the view.
                .filter(shard -> !shard.getDataNodeIds().isEmpty())
                .filter(shard -> shard.replicas().isStable() && view.findLeader(shard.shardId()) != null);
        // The node of a spare's arbiter or former replica cannot host that spare, but it can host another shard.
        ShardRecord newShard = ShardRecord.createSpare(plan.getNextShardId(), ReplicaSet.createStable(List.of()));
        Optional<ShardRecord> placed = Stream.concat(spares, Stream.of(newShard))
                .map(shard -> shard.withIsolations(isolations, nodeCallsPerSecond))
                .flatMap(shard -> placeShard(view, state, selector, shard, filter).stream())
                .findFirst();
        placed.ifPresent(plan::putIsolatingShard);
        return placed.isPresent();
    }

    private static Optional<ShardRecord> placeShard(
            ClusterView view,
            ClusterState state,
            NodeSelector selector,
            ShardRecord shard,
            Predicate<NodeRecord> filter) {
        List<Integer> nodeIds = selector.selectAllNodes(shard, filter);
        if (nodeIds.isEmpty()) {
            return Optional.empty();
        }
        // Even on the same nodes, a spare logs a new membership version, by which a replica's files identify this use.
        ShardRecord placed = shard.withReplicas(
                shard.getDataNodeIds().isEmpty()
                        ? selector.createInitialVoters(nodeIds)
                        : shard.replicas().startChange(nodeIds));
        boolean dependsOnZone =
                new ZoneSpread(state, nodeIds).findCriticalZone().isPresent()
                        && ZoneSpread.canSurviveZoneLoss(state, placed, node -> view.isLive(node.nodeId()));
        return dependsOnZone ? Optional.empty() : Optional.of(placed);
    }

    /** A node follows a redirect only to a shard that it knows, so its first move waits until all do. */
    private static void fetchPartition(ClusterView view, Plan plan, int shardId, long hash) {
        ClusterState state = plan.getState();
        ShardRecord shard = state.getShard(shardId);

        ShardRecord owner = state.getOwner(hash);
        if (shard.replicas().isStable()
                && owner.shardId() != shardId
                && owner.outgoingMove() == null
                && (!shard.ranges().isEmpty() || view.isVersionKnown(state.getShardVersion(shardId)))) {
            plan.putShard(owner.withOutgoingMove(new ShardRange(hash, hash, shardId)));
        }
    }

    /** A partition that leaves a shared shard keeps its rate for as long as its move can be cancelled. */
    private static void clearFormerRate(Plan plan, int shardId, Isolation isolation) {
        ShardRecord shard = plan.getState().getShard(shardId);
        if (!shard.isShared()
                && isolation.callsPerSecond() > 0
                && plan.getState().isPartitionPlaced(isolation.getHash())) {
            plan.putShard(shard.withIsolation(isolation.withCallsPerSecond(0)));
        }
    }

    private static void returnOtherRanges(ClusterView view, Plan plan, int shardId) {
        ShardRecord shard = plan.getState().getShard(shardId);
        if (shard.outgoingMove() == null && view.canStartMove(shardId)) {
            shard.ranges().stream()
                    .flatMap(range -> excludeIsolatedPartitions(range, plan.getState()))
                    .findFirst()
                    .map(range -> range.withShardId(
                            view.getMoveBackoff().hasRefusal(shardId)
                                    ? findSmallestGeneralShard(view, plan.getState())
                                    : findGeneralNeighbor(plan.getState(), range)))
                    .ifPresent(move -> plan.putShard(shard.withOutgoingMove(move)));
        }
    }

    /** A partition that another dedicated shard fetches goes there directly. */
    private static Stream<ShardRange> excludeIsolatedPartitions(ShardRange range, ClusterState state) {
        if (range.firstHash() == range.lastHash()) {
            return state.findIsolatingShard(range.firstHash()) == null ? Stream.of(range) : Stream.empty();
        }
        RangeMap ranges = RangeMap.UNASSIGNED.withRange(range);
        for (Isolation isolation : state.listIsolations()) {
            ranges = ranges.withRange(new ShardRange(isolation.getHash(), isolation.getHash(), Frames.NO_SHARD));
        }
        return ranges.getRangesOfShard(range.shardId()).stream();
    }

    private static int findSmallestGeneralShard(ClusterView view, ClusterState state) {
        return state.getDataShards().stream()
                .filter(shard -> shard.isGeneral() && view.findLeader(shard.shardId()) != null)
                .map(ShardRecord::shardId)
                .min(Comparator.comparingLong(shardId -> view.getLoad(shardId).rowBytes()))
                .orElse(0);
    }

    /** Returns the general shard that owns the nearest lower hash, so that the returned range merges with its own. */
    private static int findGeneralNeighbor(ClusterState state, ShardRange range) {
        return state.getDirectory().getRangeMap().getRanges().stream()
                .filter(other -> other.firstHash() < range.firstHash()
                        && state.getShard(other.shardId()).isGeneral())
                .reduce((_, later) -> later)
                .map(ShardRange::shardId)
                .orElse(0);
    }
}
