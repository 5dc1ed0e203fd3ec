package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups partitions with expected rates into shared shards. It tries several sizes of shards, on as small a part of the
 * reserved nodes as suffices but at least half, and keeps the layout with the lowest load. See journal/design/many-sales.md.
 */
final class SalePlanner {
    /** A two-core leader of one event, at 87,000 purchase attempts a second with their refunds. */
    static final long DEFAULT_NODE_CALLS_PER_SECOND = 150_000;

    /** A shard receives one move at a time, and measures this many partitions. */
    static final int MAX_PARTITIONS_PER_SHARD = 16;

    /**
     * With the second load, a node can lead one shard, follow two, and take one of those over. Below the third, a leader's
     * cost is mostly that of its packets, which a smaller shard does not lower.
     */
    private static final List<Double> MAX_SHARD_LOADS =
            List.of(SaleLoads.MAX_STEADY_LOAD, 1 / (2 + SaleLoads.FOLLOWER_COST_RATIO), 1.0 / 3);

    /** The parts of the reserved nodes that can get replicas. The other reserved nodes relay. */
    private static final List<Double> RESERVED_FRACTIONS = List.of(1.0 / 2, 2.0 / 3, 1.0);

    /** More shards cost the relays and the wallet shards more frames, so they must lower the load by this much. */
    private static final double MIN_LOAD_GAIN = 0.05;

    /** All but steadyLoad describe the loss of a zone. hasTwoLeaders tells whether one node can then lead two shards. */
    private record Layout(
            ClusterState state, double replicaLoad, boolean hasTwoLeaders, double relayLoad, double steadyLoad) {
        static Layout assessState(ClusterState state) {
            SaleLoads loads = new SaleLoads(state);
            return new Layout(
                    state,
                    loads.computeMaxReducibleLoad(true),
                    loads.canLeadTwoShards(),
                    new SaleAssessment(state).computeRelayLoad(),
                    loads.computeMaxReducibleLoad(false));
        }

        boolean hasCapacity() {
            return !hasTwoLeaders && SaleLoads.isWithin(Math.max(replicaLoad, relayLoad), 1);
        }

        /** An overload of replicas decides first, since relays mostly delay calls and leaders shed them. */
        boolean isBetterThan(Layout other) {
            if (!SaleLoads.isWithin(Math.max(replicaLoad, other.replicaLoad), 1)) {
                return !SaleLoads.isWithin(other.replicaLoad, replicaLoad);
            }
            if (hasTwoLeaders != other.hasTwoLeaders) {
                return other.hasTwoLeaders;
            }
            return SaleLoads.isWithin(Math.max(relayLoad, other.relayLoad), 1)
                    ? steadyLoad <= other.steadyLoad - MIN_LOAD_GAIN
                    : !SaleLoads.isWithin(other.relayLoad, relayLoad);
        }
    }

    private final ClusterView view;
    private final ClusterState state;
    private final List<Isolation> isolations;
    private final long nodeCallsPerSecond;
    private @Nullable Layout best;

    private SalePlanner(ClusterView view, ClusterState state, List<Isolation> isolations, long nodeCallsPerSecond) {
        this.view = view;
        this.state = state;
        this.isolations = isolations;
        this.nodeCallsPerSecond = nodeCallsPerSecond;
    }

    /** Returns state with the partitions of rates isolated, even if that overloads nodes. */
    static ClusterState planSale(
            ClusterView view, ClusterState state, List<PartitionRate> rates, long requestedCallsPerSecond) {
        long nodeCallsPerSecond = requestedCallsPerSecond > 0
                ? requestedCallsPerSecond
                : state.getDataShards().stream()
                        .filter(ShardRecord::isShared)
                        .mapToLong(ShardRecord::nodeCallsPerSecond)
                        .findFirst()
                        .orElse(DEFAULT_NODE_CALLS_PER_SECOND);
        List<Isolation> isolations = rates.stream()
                .map(rate -> new Isolation(rate.partition(), false, rate.callsPerSecond()))
                .sorted(Comparator.comparingLong(Isolation::callsPerSecond).reversed())
                .toList();
        SalePlanner planner = new SalePlanner(view, state, isolations, nodeCallsPerSecond);
        for (double fraction : SaleAssessment.needsRelays(state) ? RESERVED_FRACTIONS : List.of(1.0)) {
            if (planner.best == null || !planner.best.hasCapacity()) {
                planner.tryShardSizes(current -> limitReservedNodes(current, fraction));
            }
        }
        if (planner.best == null || !SaleLoads.isWithin(planner.best.replicaLoad(), 1)) {
            planner.tryShardSizes(_ -> _ -> true);
        }
        if (planner.best == null) {
            throw new InsufficientNodesException(
                    "isolating " + isolations.getFirst().partition(), view, state);
        }
        return planner.best.state();
    }

    /** nodeFilter returns the nodes that can get replicas in an intermediate state. */
    private void tryShardSizes(Function<ClusterState, Predicate<NodeRecord>> nodeFilter) {
        for (double maxShardLoad : MAX_SHARD_LOADS) {
            Layout layout = tryPlacePartitions(maxShardLoad, nodeFilter);
            if (layout != null && (best == null || layout.isBetterThan(best))) {
                best = layout;
            }
        }
    }

    /** Accepts the reserved nodes that have replicas, and others until those are maxFraction of their zone's reserved nodes. */
    private static Predicate<NodeRecord> limitReservedNodes(ClusterState state, double maxFraction) {
        Set<Integer> usedNodeIds = state.collectNodeIds(ShardRecord::hasIsolation);
        Map<String, Double> unusedQuotasByZone = state.getNodes().stream()
                .filter(node -> node.reserved() && node.isActive())
                .collect(Collectors.groupingBy(
                        NodeRecord::getNamedZone,
                        Collectors.summingDouble(node -> maxFraction - (usedNodeIds.contains(node.nodeId()) ? 1 : 0))));
        return node -> node.reserved()
                && (usedNodeIds.contains(node.nodeId())
                        || !SaleLoads.isWithin(unusedQuotasByZone.getOrDefault(node.getNamedZone(), 0.0), 0));
    }

    /** Returns, with isolation added, each shared shard of a sale whose nodes have the capacity, the least loaded first. */
    static Stream<ShardRecord> listDestinations(ClusterState state, Isolation isolation) {
        return listCandidates(state, isolation).filter(shard -> canCarry(state, shard));
    }

    private static Stream<ShardRecord> listCandidates(ClusterState state, Isolation isolation) {
        return state.getDataShards().stream()
                .filter(shard -> shard.isShared() && shard.isIsolatedByOperator())
                .map(shard -> shard.withIsolation(isolation))
                .filter(shard -> countPartitions(shard) <= MAX_PARTITIONS_PER_SHARD)
                .sorted(Comparator.comparingDouble(SaleLoads::computeLoad));
    }

    /** Includes the partitions that have yet to leave, since their moves can be cancelled. */
    private static long countPartitions(ShardRecord shard) {
        return LongStream.concat(
                        shard.isolations().stream().mapToLong(Isolation::getHash),
                        shard.ranges().stream().mapToLong(ShardRange::firstHash))
                .distinct()
                .count();
    }

    /** Takes time linear in the size of the cluster, so it must be the last filter. */
    private static boolean canCarry(ClusterState state, ShardRecord shard) {
        return new SaleLoads(state, shard.shardId()).canCarry(state, shard);
    }

    /** Returns null if too few nodes pass nodeFilter. */
    private @Nullable Layout tryPlacePartitions(
            double maxShardLoad, Function<ClusterState, Predicate<NodeRecord>> nodeFilter) {
        Plan plan = new Plan(state);
        state.getDataShards().stream()
                .filter(ShardRecord::isShared)
                .forEach(shard -> plan.putShard(shard.withIsolations(shard.isolations(), nodeCallsPerSecond)));
        List<Isolation> unplaced = new ArrayList<>();
        for (Isolation isolation : isolations) {
            if (!tryJoinShard(plan, isolation, maxShardLoad)) {
                plan.endIsolation(isolation.getHash());
                unplaced.add(isolation);
            }
        }
        for (List<Isolation> group : groupPartitions(unplaced, maxShardLoad * nodeCallsPerSecond)) {
            if (!IsolationPolicy.startIsolation(
                    view, plan, group, nodeCallsPerSecond, nodeFilter.apply(plan.getState()), List.of())) {
                return null;
            }
        }
        return Layout.assessState(plan.getState());
    }

    /** A partition leaves its shared shard only if its rate has risen beyond what that can take. */
    private static boolean tryJoinShard(Plan plan, Isolation isolation, double maxShardLoad) {
        long hash = isolation.getHash();
        ShardRecord current = plan.getState().findIsolatingShard(hash);
        if (current != null
                && current.isShared()
                && isolation.callsPerSecond()
                        <= Objects.requireNonNull(current.findIsolation(hash)).callsPerSecond()) {
            plan.putShard(current.withIsolation(isolation));
            return true;
        }
        Optional<ShardRecord> destination = listCandidates(plan.getState(), isolation)
                .filter(shard -> shard.isolations().size() == 1
                        || SaleLoads.isWithin(SaleLoads.computeLoad(shard), maxShardLoad))
                .sorted(Comparator.comparing(shard -> current == null || shard.shardId() != current.shardId()))
                .filter(shard -> canCarry(plan.getState(), shard))
                .findFirst();
        destination.ifPresent(plan::putIsolatingShard);
        return destination.isPresent();
    }

    /** Returns the fewest groups of about equal rates, the busiest first. Only a single partition can exceed maxCallsPerSecond. */
    private static List<List<Isolation>> groupPartitions(
            List<Isolation> descendingIsolations, double maxCallsPerSecond) {
        for (int groupCount = Math.ceilDiv(descendingIsolations.size(), MAX_PARTITIONS_PER_SHARD); ; groupCount++) {
            List<List<Isolation>> groups = Stream.<List<Isolation>>generate(ArrayList::new)
                    .limit(groupCount)
                    .toList();
            long[] groupRates = new long[groupCount];
            PriorityQueue<Integer> openIndexes =
                    new PriorityQueue<>(Comparator.<Integer>comparingLong(index -> groupRates[index])
                            .thenComparingInt(index -> index));
            IntStream.range(0, groupCount).forEach(openIndexes::add);
            for (Isolation isolation : descendingIsolations) {
                int index = openIndexes.remove();
                groups.get(index).add(isolation);
                groupRates[index] += isolation.callsPerSecond();
                if (groups.get(index).size() < MAX_PARTITIONS_PER_SHARD) {
                    openIndexes.add(index);
                }
            }
            if (groups.stream().allMatch(group -> group.size() == 1 || sumRates(group) <= maxCallsPerSecond)) {
                return groups.stream()
                        .sorted(Comparator.comparingLong(SalePlanner::sumRates).reversed())
                        .toList();
            }
        }
    }

    private static long sumRates(List<Isolation> isolations) {
        return isolations.stream().mapToLong(Isolation::callsPerSecond).sum();
    }
}
