package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Raises the expected rates that partitions of shared shards exceed, and moves partitions off the shards that this
 * overloads. Rates never fall and each move lowers the higher of two loads, so no move causes its reverse.
 */
final class SaleBalancer implements Policy {
    /** A measurement replaces an expected rate that it exceeds by this ratio. */
    private static final double MIN_EXCESS_RATIO = 1.25;

    /** A shard is relieved above this ratio to the median shard's load, within the next two bounds. */
    private static final double MAX_IMBALANCE = 1.5;

    private static final double MIN_RELIEVED_LOAD = 0.5;
    private static final double MAX_SHARD_LOAD = 0.75;

    /** A new shard takes nodes from the relays of a running sale, so it needs a higher load. */
    private static final double MIN_SPLIT_LOAD = 0.9;

    private static final double MIN_LOAD_GAIN = 0.05;

    private final Stopwatches<Long> excessTimes = new Stopwatches<>();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        excessTimes.removeKeys(hash -> plan.getState().findIsolatingShard(hash) == null);
        List<Integer> shardIds = plan.getState().getDataShards().stream()
                .filter(ShardRecord::isShared)
                .map(ShardRecord::shardId)
                .toList();
        shardIds.forEach(shardId -> raiseExpectedRates(view, plan, shardId));
        shardIds.forEach(shardId -> relieveShard(view, plan, plan.getState().getShard(shardId)));
    }

    private void raiseExpectedRates(ClusterView view, Plan plan, int shardId) {
        for (Isolation isolation : plan.getState().getShard(shardId).isolations()) {
            long callsPerSecond = view.getLoad(shardId).getCallsPerSecond(isolation.partition());
            boolean exceeds = callsPerSecond > MIN_EXCESS_RATIO * isolation.callsPerSecond();
            if (excessTimes.observeCondition(isolation.getHash(), exceeds, view.getTimeMs())
                    >= view.getOptions().getMinIsolationDelayMs()) {
                plan.putShard(
                        plan.getState().getShard(shardId).withIsolation(isolation.withCallsPerSecond(callsPerSecond)));
            }
        }
    }

    private static void relieveShard(ClusterView view, Plan plan, ShardRecord source) {
        double load = SaleLoads.computeLoad(source);
        ClusterState state = plan.getState();
        if (load <= Math.clamp(MAX_IMBALANCE * computeMedianLoad(state), MIN_RELIEVED_LOAD, MAX_SHARD_LOAD)
                || source.isolations().size() < 2
                || !isIdle(view, state, source)
                || !view.canStartMove(source.shardId())) {
            return;
        }
        Optional<ShardRecord> destination = source.isolations().stream()
                .flatMap(isolation -> SalePlanner.listDestinations(state, isolation)
                        .filter(shard -> shard.shardId() != source.shardId()
                                && isIdle(view, state, state.getShard(shard.shardId())))
                        .limit(1))
                .filter(shard -> computeHigherLoad(source, shard) <= load - MIN_LOAD_GAIN)
                .min(Comparator.comparingDouble(shard -> computeHigherLoad(source, shard)));
        if (destination.isPresent()) {
            plan.putIsolatingShard(destination.get());
        } else if (load > MIN_SPLIT_LOAD) {
            splitShard(view, plan, source);
        }
    }

    private static double computeMedianLoad(ClusterState state) {
        double[] loads = state.getDataShards().stream()
                .filter(ShardRecord::isShared)
                .mapToDouble(SaleLoads::computeLoad)
                .sorted()
                .toArray();
        return loads[loads.length / 2];
    }

    /** Gives one partition a new shard, if its nodes have the capacity or are less overloaded. Others can follow it there. */
    private static void splitShard(ClusterView view, Plan plan, ShardRecord source) {
        ShardRecord part = source.isolations().stream()
                .map(isolation -> source.withIsolations(List.of(isolation), source.nodeCallsPerSecond()))
                .min(Comparator.comparingDouble(shard -> computeHigherLoad(source, shard)))
                .orElseThrow();
        Plan trial = new Plan(plan.getState());
        if (computeHigherLoad(source, part) <= SaleLoads.computeLoad(source) - MIN_LOAD_GAIN
                && IsolationPolicy.startIsolation(
                        view, trial, part.isolations(), part.nodeCallsPerSecond(), _ -> true, List.of())) {
            ClusterState state = trial.getState();
            ShardRecord shard = Objects.requireNonNull(
                    state.findIsolatingShard(part.isolations().getFirst().getHash()));
            double maxLoad = Math.max(1, new SaleLoads(plan.getState()).computePeakLoad(source) - MIN_LOAD_GAIN);
            if (SaleLoads.isWithin(new SaleLoads(state).computePeakLoad(shard), maxLoad)) {
                plan.putIsolatingShard(shard);
            }
        }
    }

    /** The last partition of destination is the one that leaves source. */
    private static double computeHigherLoad(ShardRecord source, ShardRecord destination) {
        double movedLoad = (double) destination.isolations().getLast().callsPerSecond() / source.nodeCallsPerSecond();
        return Math.max(SaleLoads.computeLoad(source) - movedLoad, SaleLoads.computeLoad(destination));
    }

    /** Returns whether shard has a leader, and exactly its isolated partitions. */
    private static boolean isIdle(ClusterView view, ClusterState state, ShardRecord shard) {
        return view.findLeader(shard.shardId()) != null
                && !shard.hasOperation()
                && shard.ranges().size() == shard.isolations().size()
                && shard.isolations().stream()
                        .allMatch(
                                isolation -> state.getOwner(isolation.getHash()).shardId() == shard.shardId());
    }
}
