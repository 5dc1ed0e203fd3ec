package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges whether the nodes of shared shards, and their relays, can carry the expected rates after the loss of any zone. */
public final class SaleAssessment {
    /** The relays that carry the calls and the loans of one fully loaded leader. */
    private static final int RELAYS_PER_LEADER = 8;

    /** Groups of relays have whole nodes in each zone, so their loads are unequal. */
    private static final double ROUNDING_MARGIN = 1.15;

    private final ClusterState state;
    private final List<ShardRecord> sharedShards;

    public SaleAssessment(ClusterState state) {
        this.state = state;
        sharedShards =
                state.getDataShards().stream().filter(ShardRecord::isShared).toList();
    }

    /** Returns the highest peak load of a node with a replica of a shared shard, as a fraction of its capacity. */
    double computeMaxReplicaLoad() {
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
        double relayLoad = computeMaxRelayLoad();
        if (!SaleLoads.isWithin(relayLoad, 1)) {
            problems.add("a relay would reach " + formatLoad(relayLoad) + describeReservation());
        }
        return problems;
    }

    private double computeMaxRelayLoad() {
        if (!needsRelays()) {
            return 0;
        }
        Map<Integer, Double> loadsByNodeId = new HashMap<>();
        for (ShardRecord shard : sharedShards) {
            List<Integer> nodeIds = state.getDirectory().getRelayNodeIds(shard.shardId());
            int survivorCount = countSurvivors(nodeIds);
            nodeIds.forEach(nodeId -> loadsByNodeId.merge(
                    nodeId, RELAYS_PER_LEADER * SaleLoads.computeLoad(shard) / survivorCount, Double::sum));
        }
        return loadsByNodeId.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() + SaleLoads.getBaseLoad(state.getNode(entry.getKey())))
                .max()
                .orElse(0);
    }

    /** In a smaller cluster, the relays' load depends only on the number of clients, which is unknown. */
    private boolean needsRelays() {
        return RelayRouter.canRelayLinks(state.getDirectory().getNodeCount());
    }

    /** A cluster cannot survive the loss of a zone that has half of its nodes, so then only one node is lost. */
    private int countSurvivors(List<Integer> nodeIds) {
        ZoneSpread spread = new ZoneSpread(state, nodeIds);
        int lostCount = nodeIds.stream()
                .mapToInt(nodeId -> spread.getNodeCount(state.getNode(nodeId).zone()))
                .max()
                .orElse(0);
        return Math.max(1, nodeIds.size() - (spread.findCriticalZone().isPresent() ? 1 : lostCount));
    }

    /** Each shard needs about a leader and a follower of its own, and two thirds of the relays must suffice. */
    private String describeReservation() {
        double load = sharedShards.stream().mapToDouble(SaleLoads::computeLoad).sum();
        int zoneCount = ZoneSpread.MIN_ZONE_COUNT;
        double nodeCount = 2 * Math.ceil(load / SaleLoads.MAX_STEADY_LOAD)
                + 1
                + (needsRelays() ? ROUNDING_MARGIN * load * RELAYS_PER_LEADER * zoneCount / (zoneCount - 1) : 0);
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
