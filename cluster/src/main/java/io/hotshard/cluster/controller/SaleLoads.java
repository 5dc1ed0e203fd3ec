package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The expected loads that isolated partitions put on the nodes of their replicas, as fractions of a node's capacity. A
 * node's peak load assumes that it takes over every shard that it follows from one lost zone, so it holds whichever
 * follower wins an election. See journal/design/many-sales.md.
 */
public final class SaleLoads {
    /** The latency of a two-core leader rises above this load. */
    static final double MAX_STEADY_LOAD = 2.0 / 3;

    /** Relative to the shard's leader. */
    static final double FOLLOWER_COST_RATIO = 0.25;

    /** An unreserved node serves wallets and the rest of the site during a sale. */
    private static final double GENERAL_NODE_LOAD = 0.5;

    /** Absorbs the rounding errors of a sum of loads. */
    private static final double TOLERANCE = 1e-9;

    private static final class NodeLoad {
        final Map<String, Double> takeoverLoadsByZone = new HashMap<>();
        double steadyLoad;
        boolean leads;
        boolean hostsSale;

        double getMaxTakeoverLoad() {
            return takeoverLoadsByZone.values().stream().reduce(0.0, Math::max);
        }
    }

    private final NodeLoad[] loadsByNodeId;
    private final Map<String, Double> leaderLoadsByZone = new HashMap<>();

    public SaleLoads(ClusterState state) {
        this(state, DirectoryShard.SHARD_ID);
    }

    SaleLoads(ClusterState state, int excludedShardId) {
        loadsByNodeId = new NodeLoad[state.getNodes().size()];
        for (NodeRecord node : state.getNodes()) {
            loadsByNodeId[node.nodeId()] = new NodeLoad();
            loadsByNodeId[node.nodeId()].steadyLoad = getBaseLoad(node);
        }
        state.getDataShards().stream()
                .filter(shard -> shard.shardId() != excludedShardId
                        && !shard.getDataNodeIds().isEmpty())
                .filter(shard -> shard.isShared() || shard.isIsolatedByOperator())
                .forEach(shard -> addShard(state, shard));
    }

    /** Returns the load of the shard's leader. A partition without an expected rate can need a whole node. */
    static double computeLoad(ShardRecord shard) {
        return shard.isShared() ? (double) shard.sumExpectedCallsPerSecond() / shard.nodeCallsPerSecond() : 1;
    }

    static double getBaseLoad(NodeRecord node) {
        return node.reserved() ? 0 : GENERAL_NODE_LOAD;
    }

    static boolean isWithin(double load, double maxLoad) {
        return load <= maxLoad + TOLERANCE;
    }

    /** Returns the highest peak load among the nodes of shard. */
    public double computePeakLoad(ShardRecord shard) {
        return shard.getDataNodeIds().stream()
                .mapToDouble(this::getPeakLoad)
                .max()
                .orElse(0);
    }

    double getPeakLoad(int nodeId) {
        return loadsByNodeId[nodeId].steadyLoad + loadsByNodeId[nodeId].getMaxTakeoverLoad();
    }

    /** Returns whether the nodes of shard, which these loads must exclude, have the capacity for it. */
    boolean canCarry(ClusterState state, ShardRecord shard) {
        NodeRecord leader = state.getNode(shard.getDataNodeIds().getFirst());
        return shard.getDataNodeIds().stream()
                .allMatch(nodeId ->
                        isWithin(predictPeakLoad(nodeId, shard, nodeId == leader.nodeId() ? null : leader), 1));
    }

    /**
     * Orders nodes as followers of leader, or as the leader if that is null. These loads must exclude shard. Replicas are
     * packed onto few reserved nodes, since the other ones relay. Without any capacity, the lowest peak load is first.
     */
    Comparator<NodeRecord> orderNodes(ShardRecord shard, @Nullable NodeRecord leader) {
        return Comparator.<NodeRecord>comparingDouble(node ->
                        hasCapacity(node.nodeId(), shard, leader) ? 0 : predictPeakLoad(node.nodeId(), shard, leader))
                .thenComparing(node -> !node.reserved())
                // A node can follow two leaders only if they are in different zones.
                .thenComparingDouble(node -> leader == null ? leaderLoadsByZone.getOrDefault(node.zone(), 0.0) : 0)
                .thenComparing(node -> loadsByNodeId[node.nodeId()].hostsSale != node.reserved());
    }

    /** Two leaders would share a thread, and one would hand its shard to a follower. */
    private boolean hasCapacity(int nodeId, ShardRecord shard, @Nullable NodeRecord leader) {
        NodeLoad load = loadsByNodeId[nodeId];
        return isWithin(predictPeakLoad(nodeId, shard, leader), 1)
                && !(leader == null && load.leads)
                && (!load.hostsSale || isWithin(predictSteadyLoad(nodeId, shard, leader), MAX_STEADY_LOAD));
    }

    private double predictSteadyLoad(int nodeId, ShardRecord shard, @Nullable NodeRecord leader) {
        return loadsByNodeId[nodeId].steadyLoad + (leader == null ? 1 : FOLLOWER_COST_RATIO) * computeLoad(shard);
    }

    private double predictPeakLoad(int nodeId, ShardRecord shard, @Nullable NodeRecord leader) {
        NodeLoad load = loadsByNodeId[nodeId];
        double takeoverLoad = leader == null
                ? 0
                : load.takeoverLoadsByZone.getOrDefault(leader.zone(), 0.0) + computeTakeoverLoad(shard);
        return predictSteadyLoad(nodeId, shard, leader) + Math.max(load.getMaxTakeoverLoad(), takeoverLoad);
    }

    private static double computeTakeoverLoad(ShardRecord shard) {
        return (1 - FOLLOWER_COST_RATIO) * computeLoad(shard);
    }

    private void addShard(ClusterState state, ShardRecord shard) {
        NodeRecord leader = state.getNode(shard.getDataNodeIds().getFirst());
        leaderLoadsByZone.merge(leader.zone(), computeLoad(shard), Double::sum);
        for (int nodeId : shard.getDataNodeIds()) {
            NodeLoad load = loadsByNodeId[nodeId];
            load.hostsSale = true;
            if (nodeId == leader.nodeId()) {
                load.steadyLoad = predictSteadyLoad(nodeId, shard, null);
                load.leads = true;
            } else {
                load.steadyLoad = predictSteadyLoad(nodeId, shard, leader);
                load.takeoverLoadsByZone.merge(leader.zone(), computeTakeoverLoad(shard), Double::sum);
            }
        }
    }
}
