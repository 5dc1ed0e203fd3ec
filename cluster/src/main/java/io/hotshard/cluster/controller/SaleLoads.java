package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The expected loads that isolated partitions put on the nodes of their replicas, as fractions of a node's capacity. A
 * node's peak load assumes that it takes over every shard that it follows from one lost zone, so it holds whichever
 * follower wins an election. See journal/design/many-sales.md.
 */
public final class SaleLoads {
    /** The latency of a two-core leader rises above this load. */
    static final double MAX_STEADY_LOAD = 2.0 / 3;

    /** Two followers share a node, although another is free, up to this peak load. */
    private static final double MAX_PAIRED_LOAD = 0.45;

    /** Relative to the shard's leader. */
    static final double FOLLOWER_COST_RATIO = 0.25;

    /** An unreserved node serves wallets and the rest of the site during a sale. */
    static final double GENERAL_NODE_LOAD = 0.5;

    /** Absorbs the rounding errors of a sum of loads. */
    private static final double TOLERANCE = 1e-9;

    private static final class NodeLoad {
        final Map<String, Double> takeoverLoadsByZone = new HashMap<>();
        double steadyLoad;
        boolean leads;
        int replicaCount;

        /** Whether a replica on this node has several partitions. */
        boolean hostsGroup;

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

    private static double getBaseLoad(NodeRecord node) {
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

    /** Returns the highest steady or peak load that another layout could lower. A node's only replica does not count if it has one partition. */
    double computeMaxReducibleLoad(boolean isPeak) {
        return IntStream.range(0, loadsByNodeId.length)
                .filter(nodeId -> loadsByNodeId[nodeId].replicaCount > 1 || loadsByNodeId[nodeId].hostsGroup)
                .mapToDouble(nodeId -> isPeak ? getPeakLoad(nodeId) : loadsByNodeId[nodeId].steadyLoad)
                .max()
                .orElse(0);
    }

    /** Returns whether the loss of a zone can leave one node with two leaders, which share a thread and double its packets. */
    boolean canLeadTwoShards() {
        return Arrays.stream(loadsByNodeId)
                .anyMatch(load -> load.replicaCount > Math.max(1, load.leads ? 0 : load.takeoverLoadsByZone.size()));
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
     * Orders nodes as followers of leader, or as the leader if that is null. These loads must exclude shard. A leader prefers
     * a node of its own, and two followers share one. Failing that, the lowest peak load is first.
     */
    Comparator<NodeRecord> orderNodes(ShardRecord shard, @Nullable NodeRecord leader) {
        return Comparator.<NodeRecord>comparingDouble(node ->
                        hasCapacity(node.nodeId(), shard, leader) ? 0 : predictPeakLoad(node.nodeId(), shard, leader))
                .thenComparing(node -> !node.reserved())
                .thenComparing(node -> !hasHeadroom(node.nodeId(), shard, leader))
                // A node can follow two leaders only if they are in different zones.
                .thenComparingDouble(node -> leader == null ? leaderLoadsByZone.getOrDefault(node.zone(), 0.0) : 0)
                .thenComparingDouble(node -> hasHeadroom(node.nodeId(), shard, leader) && node.reserved()
                        ? -loadsByNodeId[node.nodeId()].replicaCount
                        : predictPeakLoad(node.nodeId(), shard, leader));
    }

    /** Returns whether the node would lead nothing else, and after the loss of any zone lead only one shard. */
    private boolean hasHeadroom(int nodeId, ShardRecord shard, @Nullable NodeRecord leader) {
        NodeLoad load = loadsByNodeId[nodeId];
        return load.replicaCount == 0
                || (load.replicaCount == 1
                        && leader != null
                        && !load.leads
                        && !load.takeoverLoadsByZone.containsKey(leader.zone())
                        && isWithin(predictPeakLoad(nodeId, shard, leader), MAX_PAIRED_LOAD));
    }

    /** Two leaders would share a thread, and one would hand its shard to a follower. */
    private boolean hasCapacity(int nodeId, ShardRecord shard, @Nullable NodeRecord leader) {
        NodeLoad load = loadsByNodeId[nodeId];
        return isWithin(predictPeakLoad(nodeId, shard, leader), 1)
                && !(leader == null && load.leads)
                && (load.replicaCount == 0 || isWithin(predictSteadyLoad(nodeId, shard, leader), MAX_STEADY_LOAD));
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
            load.replicaCount++;
            load.hostsGroup |= shard.isolations().size() > 1;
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
