package io.hotshard.cluster.controller;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.cluster.tree.LeaderReport.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Isolates a hot partition whose node is busy, and ends that once it has cooled. A move that surely gains starts within
 * seconds: one to a shared shard with spare capacity, to reserved nodes, or to nodes with far less other load. Any other move only separates the partition from
 * the rest of its shard, and waits for isolationDelayMs. See journal/design/placement.md.
 */
final class HotPartitionPolicy implements Policy {
    /** Relays and batching keep the leader of a hot partition at about 50%, so the threshold needs a margin below that. */
    private static final int MIN_SOURCE_BUSY_PERCENT = 40;

    /** A move to unreserved nodes gains less, and costs their other shards more. */
    private static final int MIN_SOURCE_BUSY_PERCENT_FOR_UNRESERVED_NODES = 50;

    /** A destination is at most this busy, or half as busy as the source. */
    private static final int MAX_IDLE_BUSY_PERCENT = 30;

    /** A move to an equal machine gains nothing unless the partition's node has this much other load, relative to it. */
    private static final double MIN_COMPETING_LOAD_FRACTION = 0.2;

    private record HotPartition(int shardId, String partition, long callsPerSecond, long hotMs) {}

    /** Each partition has its own time, because the order of similar rates changes with every report. */
    private final Stopwatches<String> hotTimes = new Stopwatches<>();

    private final Stopwatches<Integer> competitionTimes = new Stopwatches<>();
    private final Stopwatches<Long> coolingTimes = new Stopwatches<>();

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        coolingTimes.removeKeys(hash -> plan.getState().findIsolatingShard(hash) == null);
        Set<String> timedPartitions = new HashSet<>();
        List<HotPartition> candidates = new ArrayList<>();
        for (ShardRecord shard : plan.getState().getDataShards()) {
            if (shard.dedicated()) {
                shard.isolations().forEach(isolation -> endCooledIsolation(view, plan, shard, isolation));
            } else {
                List<HotPartition> partitions = observeHotPartitions(view, plan.getState(), shard.shardId());
                partitions.forEach(hot -> timedPartitions.add(hot.partition()));
                partitions.stream()
                        .max(Comparator.comparing((HotPartition hot) ->
                                        hot.hotMs() >= view.getOptions().getMinIsolationDelayMs())
                                .thenComparingLong(HotPartition::callsPerSecond))
                        .ifPresent(candidates::add);
            }
        }
        hotTimes.removeKeys(partition -> !timedPartitions.contains(partition));
        // The hottest partition gets the first choice of nodes.
        candidates.sort(Comparator.comparingLong(hot -> -hot.callsPerSecond()));
        candidates.forEach(
                hot -> isolatePartition(view, plan, Objects.requireNonNull(view.findLeader(hot.shardId())), hot));
    }

    /** Returns none while one of them is leaving, since its move can relieve the node. */
    private List<HotPartition> observeHotPartitions(ClusterView view, ClusterState state, int shardId) {
        List<PartitionRate> rates = view.getLoad(shardId).hotPartitions();
        if (rates.isEmpty()
                || rates.stream()
                        .anyMatch(
                                rate -> state.findIsolatingShard(Isolation.hashPartition(rate.partition())) != null)) {
            competitionTimes.observeCondition(shardId, false, view.getTimeMs());
            return List.of();
        }
        return rates.stream()
                .map(rate -> new HotPartition(
                        shardId,
                        rate.partition(),
                        rate.callsPerSecond(),
                        hotTimes.observeCondition(rate.partition(), true, view.getTimeMs())))
                .toList();
    }

    private void isolatePartition(ClusterView view, Plan plan, LeaderReport leader, HotPartition hot) {
        Isolation isolation = new Isolation(hot.partition(), true);
        ControlOptions options = view.getOptions();
        NodeSelector selector = new NodeSelector(view, plan.getState());
        long otherCallsPerSecond =
                selector.getCallsPerSecond(leader.nodeId()) - leader.load().getHottestCallsPerSecond();
        long hotMs = hot.hotMs();
        long competitionMs = competitionTimes.observeCondition(
                leader.shardId(), hasCompetition(leader.load(), otherCallsPerSecond, options), view.getTimeMs());
        int busyPercent = view.getReport(leader.nodeId()).busyPercent();
        if (hotMs < options.getMinIsolationDelayMs()
                || busyPercent < MIN_SOURCE_BUSY_PERCENT
                || !view.canStartMove(leader.shardId())
                || plan.getState().findIsolatingShard(isolation.getHash()) != null) {
            return;
        }
        Isolation rated = isolation.withCallsPerSecond(hot.callsPerSecond());
        Optional<ShardRecord> sharedShard = SalePlanner.listDestinations(plan.getState(), rated)
                // A rate up to this threshold can stand for refused calls, whose cost would endanger a sale.
                .filter(_ -> hot.callsPerSecond() > options.hotCallsPerSecond())
                .filter(shard -> view.findLeader(shard.shardId()) != null)
                .findFirst();
        if (sharedShard.isPresent()) {
            plan.putIsolatingShard(sharedShard.get());
            return;
        }
        ShardRecord source = plan.getState().getShard(leader.shardId());
        Predicate<NodeRecord> isIdle = node -> !source.getDataNodeIds().contains(node.nodeId())
                && view.getReport(node.nodeId()).busyPercent() <= Math.max(MAX_IDLE_BUSY_PERCENT, busyPercent / 2);
        if (!IsolationPolicy.startIsolation(view, plan, isolation, isIdle.and(NodeRecord::reserved))
                && busyPercent >= MIN_SOURCE_BUSY_PERCENT_FOR_UNRESERVED_NODES
                && competitionMs >= options.getMinIsolationDelayMs()) {
            long maxCallsPerSecond = hotMs < options.isolationDelayMs() ? otherCallsPerSecond / 2 : Long.MAX_VALUE;
            IsolationPolicy.startIsolation(
                    view,
                    plan,
                    isolation,
                    isIdle.and(node -> selector.getCallsPerSecond(node.nodeId()) <= maxCallsPerSecond));
        }
    }

    /** Other shards' leaders leave a busy node by themselves, so only the partition's own shard needs a move. */
    private static boolean hasCompetition(Load load, long otherNodeCallsPerSecond, ControlOptions options) {
        return load.callsPerSecond() - load.getHottestCallsPerSecond() >= options.getCooledCallsPerSecond()
                && otherNodeCallsPerSecond >= MIN_COMPETING_LOAD_FRACTION * load.getHottestCallsPerSecond();
    }

    private void endCooledIsolation(ClusterView view, Plan plan, ShardRecord shard, Isolation isolation) {
        long hash = isolation.getHash();
        Load load = view.getLoad(plan.getState().getOwner(hash).shardId());
        long callsPerSecond = shard.isShared() ? load.getCallsPerSecond(isolation.partition()) : load.callsPerSecond();
        boolean cooling = callsPerSecond < view.getOptions().getCooledCallsPerSecond() && isolation.automatic();
        if (coolingTimes.observeCondition(hash, cooling, view.getTimeMs())
                >= view.getOptions().getCoolingDelayMs()) {
            plan.endIsolation(hash);
        }
    }
}
