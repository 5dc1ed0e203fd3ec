package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Judges whether the nodes of shared shards, and their relays, can carry the expected rates after the loss of any zone. */
public final class SaleAssessment {
    /** The relays that carry the calls and the loans of one fully loaded leader. */
    private static final int RELAYS_PER_LEADER = 4;

    /** The replicas take whole nodes of each zone, so the zones have unequal numbers of relays. */
    private static final double ROUNDING_MARGIN = 1.15;

    private final ClusterState state;
    private final List<ShardRecord> sharedShards;

    public SaleAssessment(ClusterState state) {
        this.state = state;
        sharedShards =
                state.getDataShards().stream().filter(ShardRecord::isShared).toList();
    }

    /** Returns the highest peak load of a node with a replica of a shared shard, as a fraction of its capacity. */
    private double computeMaxReplicaLoad() {
        return sharedShards.stream()
                .mapToDouble(new SaleLoads(state)::computePeakLoad)
                .max()
                .orElse(0);
    }

    /** Returns what is overloaded, each with its remedy. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (ShardRecord shard : sharedShards) {
            shard.isolations().stream()
                    .filter(isolation -> isolation.callsPerSecond() > shard.nodeCallsPerSecond())
                    .forEach(isolation -> problems.add(isolation.partition() + " expects callsPerSecond="
                            + isolation.callsPerSecond() + ", but one leader serves nodeCallsPerSecond="
                            + shard.nodeCallsPerSecond() + ", so it needs faster nodes"));
        }
        double replicaLoad = computeMaxReplicaLoad();
        if (problems.isEmpty() && !SaleLoads.isWithin(replicaLoad, 1)) {
            problems.add("a node with replicas would reach " + formatLoad(replicaLoad) + describeReservation());
        }
        double relayLoad = computeRelayLoad();
        if (!SaleLoads.isWithin(relayLoad, 1)) {
            problems.add("a relay would reach " + formatLoad(relayLoad) + describeReservation());
        }
        return problems;
    }

    /**
     * Returns the mean load of the relays. Their groups need not be equal, since most of a relay's cost is that of its peers.
     * Only one group of unreserved relays counts, because each further group adds packets on every wallet shard.
     */
    double computeRelayLoad() {
        if (!needsRelays(state) || sharedShards.isEmpty()) {
            return 0;
        }
        Map<Boolean, List<Integer>> nodeIdsByReservation = sharedShards.stream()
                .flatMap(shard -> state.getDirectory().getRelayNodeIds(shard.shardId()).stream())
                .distinct()
                .collect(Collectors.partitioningBy(
                        nodeId -> state.getNode(nodeId).reserved()));
        int generalCount = Math.min(
                countSurvivors(Objects.requireNonNull(nodeIdsByReservation.get(false))),
                state.getDirectory().getMaxRelayCount());
        double capacity = countSurvivors(Objects.requireNonNull(nodeIdsByReservation.get(true)))
                + generalCount * (1 - SaleLoads.GENERAL_NODE_LOAD);
        return RELAYS_PER_LEADER * sumLoads() / Math.max(1, capacity);
    }

    private double sumLoads() {
        return sharedShards.stream().mapToDouble(SaleLoads::computeLoad).sum();
    }

    /** In a smaller cluster, the relays' load depends only on the number of clients, which is unknown. */
    static boolean needsRelays(ClusterState state) {
        return RelayRouter.canRelayLinks(state.getDirectory().getNodeCount());
    }

    /** A cluster cannot survive the loss of a zone that has half of its nodes, so then only one node is lost. */
    private int countSurvivors(List<Integer> nodeIds) {
        ZoneSpread spread = new ZoneSpread(state, nodeIds);
        int lostCount = nodeIds.stream()
                .mapToInt(nodeId -> spread.getNodeCount(state.getNode(nodeId).zone()))
                .max()
                .orElse(0);
        return Math.max(0, nodeIds.size() - (spread.findCriticalZone().isPresent() ? 1 : lostCount));
    }

    /** Each shard needs about a leader and a follower of its own. Half of the nodes relay, and two thirds of those must suffice. */
    private String describeReservation() {
        double load = sumLoads();
        int zoneCount = ZoneSpread.MIN_ZONE_COUNT;
        double replicaNodeCount = 2 * Math.ceil(load / SaleLoads.MAX_STEADY_LOAD) + 1;
        double relayCount = ROUNDING_MARGIN * load * RELAYS_PER_LEADER * zoneCount / (zoneCount - 1);
        double nodeCount = needsRelays(state) ? 2 * Math.max(replicaNodeCount, relayCount) : replicaNodeCount;
        long reservedCount = state.getNodes().stream()
                .filter(node -> node.reserved() && node.isActive())
                .count();
        long neededCount = zoneCount * (long) Math.ceil(Math.max(nodeCount, reservedCount + 1.0) / zoneCount);
        return " after a failure, so reserve about " + neededCount + " nodes instead of " + reservedCount
                + ", equally in all zones";
    }

    private static String formatLoad(double load) {
        return (long) Math.ceil(100 * load) + "% of its capacity";
    }
}
