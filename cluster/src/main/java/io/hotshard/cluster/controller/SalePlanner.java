package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Packs partitions with expected rates into few shared shards, because the packets of relays and wallet shards grow with
 * the number of hot shards. See journal/design/many-sales.md.
 */
final class SalePlanner {
    /** A two-core leader at 120,000 purchase attempts a second with their refunds. */
    static final long DEFAULT_NODE_CALLS_PER_SECOND = 210_000;

    /** A shard receives one move at a time, and measures this many partitions. */
    static final int MAX_PARTITIONS_PER_SHARD = 16;

    /** With this load, a node can lead one shard, follow two, and take one of those over. */
    private static final double SMALL_SHARD_LOAD = 1 / (2 + SaleLoads.FOLLOWER_COST_RATIO);

    private SalePlanner() {}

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
        ClusterState fewShards =
                placePartitions(view, state, isolations, nodeCallsPerSecond, SaleLoads.MAX_STEADY_LOAD);
        double peakLoad = new SaleAssessment(fewShards).computeMaxReplicaLoad();
        if (SaleLoads.isWithin(peakLoad, 1)) {
            return fewShards;
        }
        ClusterState smallShards = placePartitions(view, state, isolations, nodeCallsPerSecond, SMALL_SHARD_LOAD);
        return SaleLoads.isWithin(peakLoad, new SaleAssessment(smallShards).computeMaxReplicaLoad())
                ? fewShards
                : smallShards;
    }

    /** Returns, with isolation added, each shared shard of a sale whose nodes have the capacity, the least loaded first. */
    static Stream<ShardRecord> listDestinations(ClusterState state, Isolation isolation) {
        return state.getDataShards().stream()
                .filter(shard -> shard.isShared() && shard.isIsolatedByOperator())
                .map(shard -> shard.withIsolation(isolation))
                .filter(shard -> shard.isolations().size() <= MAX_PARTITIONS_PER_SHARD)
                .sorted(Comparator.comparingDouble(SaleLoads::computeLoad))
                .filter(shard -> new SaleLoads(state, shard.shardId()).canCarry(state, shard));
    }

    private static ClusterState placePartitions(
            ClusterView view,
            ClusterState state,
            List<Isolation> isolations,
            long nodeCallsPerSecond,
            double maxShardLoad) {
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
            if (!IsolationPolicy.startIsolation(view, plan, group, nodeCallsPerSecond, _ -> true, List.of())) {
                throw new InsufficientNodesException(
                        "isolating " + group.getFirst().partition(), view, state);
            }
        }
        return plan.getState();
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
        Optional<ShardRecord> destination = listDestinations(plan.getState(), isolation)
                .filter(shard -> shard.isolations().size() == 1
                        || SaleLoads.isWithin(SaleLoads.computeLoad(shard), maxShardLoad))
                .min(Comparator.comparing(shard -> current == null || shard.shardId() != current.shardId()));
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
            descendingIsolations.forEach(isolation -> groups.stream()
                    .filter(group -> group.size() < MAX_PARTITIONS_PER_SHARD)
                    .min(Comparator.comparingLong(SalePlanner::sumRates))
                    .orElseThrow()
                    .add(isolation));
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
