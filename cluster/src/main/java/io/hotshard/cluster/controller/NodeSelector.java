package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.protocol.Directory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Knows what each node carries once the planned changes are done, and selects nodes for replicas. */
final class NodeSelector {
    private static final double MAX_MEMORY_FRACTION = 0.9;
    private static final double NEARLY_FULL_MEMORY_FRACTION = 0.8;

    /** The disk space for a replica, relative to its rows: its checkpoint, the next one, and its log and results. */
    private static final double DISK_BYTES_PER_ROW_BYTE = 2.5;

    /** Nodes within a fifth of the highest CPU speed count as equally fast. */
    private static final int SPEED_RANK_COUNT = 5;

    private final ClusterView view;
    private final ClusterState state;
    private final List<Integer> preferredNodeIds;
    private final int[] replicaCounts;
    private final int[] leaderCounts;
    private final int[] changeCounts;
    private final long[] rowBytes;
    private final long[] callsPerSecond;

    NodeSelector(ClusterView view, ClusterState state) {
        this(view, state, List.of());
    }

    /** The order of preferredNodeIds takes precedence over the nodes' present load. */
    NodeSelector(ClusterView view, ClusterState state, List<Integer> preferredNodeIds) {
        this.preferredNodeIds = preferredNodeIds;
        this.view = view;
        this.state = state;
        int nodeCount = state.getNodes().size();
        replicaCounts = new int[nodeCount];
        leaderCounts = new int[nodeCount];
        changeCounts = new int[nodeCount];
        rowBytes = new long[nodeCount];
        callsPerSecond = new long[nodeCount];
        state.getDataShards().stream()
                .filter(shard -> shard.isGeneral() || shard.hasIsolation())
                .forEach(this::addShard);
    }

    int getReplicaCount(int nodeId) {
        return replicaCounts[nodeId];
    }

    int getLeaderCount(int nodeId) {
        return leaderCounts[nodeId];
    }

    /** Returns the rate of calls to the shards that the node leads or follows. */
    long getCallsPerSecond(int nodeId) {
        return callsPerSecond[nodeId];
    }

    /** Returns the best node to join keptNodeIds as a replica of shard. */
    Optional<Integer> selectNode(ShardRecord shard, List<Integer> keptNodeIds, Predicate<NodeRecord> filter) {
        return selectNode(shard, keptNodeIds, keptNodeIds.isEmpty(), filter);
    }

    /** Unless the node is to be the preferred leader, the first of keptNodeIds is. */
    Optional<Integer> selectNode(
            ShardRecord shard, List<Integer> keptNodeIds, boolean selectsLeader, Predicate<NodeRecord> filter) {
        List<NodeRecord> keptNodes = keptNodeIds.stream().map(state::getNode).toList();
        Comparator<NodeRecord> byZoneUse = Comparator.comparingLong(node -> keptNodes.stream()
                .filter(kept -> kept.zone().equals(node.zone()))
                .count());
        Comparator<NodeRecord> byUnreachability =
                Comparator.comparingLong(node -> view.getLastUnreachableTimeMs(shard.shardId(), node.nodeId()));
        Set<Integer> excludedNodeIds = shard.isIsolatedAutomatically() ? SaleNodes.selectNodeIds(state) : Set.of();
        boolean isEmpty = !shard.isDirectory() && shard.ranges().isEmpty();
        return state.getNodes().stream()
                .filter(node -> canHost(node, shard) && !excludedNodeIds.contains(node.nodeId()) && filter.test(node))
                .filter(node ->
                        keptNodes.stream().noneMatch(kept -> kept.machine().equals(node.machine())))
                .min(byUnreachability
                        .thenComparing(byZoneUse)
                        .thenComparing(node -> lacksDiskSpace(view, node, shard))
                        .thenComparingInt(node -> isEmpty ? view.countFailedCreations(node.nodeId(), keptNodeIds) : 0)
                        .thenComparingInt(node -> -preferredNodeIds.reversed().indexOf(node.nodeId()))
                        .thenComparing(
                                shard.isShared()
                                        ? new SaleLoads(state, shard.shardId())
                                                .orderNodes(
                                                        shard,
                                                        selectsLeader || keptNodes.isEmpty()
                                                                ? null
                                                                : keptNodes.getFirst())
                                        : (_, _) -> 0)
                        .thenComparing(shard.dedicated() ? orderByActivity() : orderByReplicaCount())
                        .thenComparing(orderByInterference(shard, keptNodeIds)))
                .map(NodeRecord::nodeId);
    }

    /** Returns nodes for all replicas of an empty shard, the least loaded first, or an empty list. */
    List<Integer> selectAllNodes(ShardRecord shard, Predicate<NodeRecord> filter) {
        List<Integer> nodeIds = new ArrayList<>();
        while (nodeIds.size() < getReplicationFactor(state)) {
            Optional<Integer> nodeId = selectNode(shard, nodeIds, filter);
            if (nodeId.isEmpty()) {
                return List.of();
            }
            nodeIds.add(nodeId.get());
        }
        return nodeIds;
    }

    ReplicaSet createInitialVoters(List<Integer> nodeIds) {
        return ReplicaSet.createInitial(
                nodeIds,
                nodeIds.stream()
                        .map(view::getReport)
                        .map(NodeReport::incarnation)
                        .toList());
    }

    boolean hasMemory(int nodeId, long additionalBytes) {
        NodeReport report = view.findReport(nodeId);
        return report != null && rowBytes[nodeId] + additionalBytes <= MAX_MEMORY_FRACTION * report.rowMemoryBytes();
    }

    boolean isNearlyFull(int liveNodeId) {
        return computeMemoryFraction(liveNodeId, 0) > NEARLY_FULL_MEMORY_FRACTION;
    }

    double computeMemoryFraction(int liveNodeId, long additionalBytes) {
        return (double) (rowBytes[liveNodeId] + additionalBytes)
                / view.getReport(liveNodeId).rowMemoryBytes();
    }

    /** Returns whether a live node lacks the memory or the disk space for a further replica of shard. */
    boolean lacksRoom(int nodeId, ShardRecord shard) {
        return view.isLive(nodeId)
                && (isDiskFull(view, nodeId, shard)
                        || !(shard.isDirectory()
                                || hasMemory(
                                        nodeId, view.getLoad(shard.shardId()).rowBytes())));
    }

    /** Returns whether a live node has no room for even one checkpoint of shard. */
    static boolean isDiskFull(ClusterView view, int nodeId, ShardRecord shard) {
        NodeReport report = view.findReport(nodeId);
        return report != null
                && report.usableDiskBytes() <= view.getLoad(shard.shardId()).rowBytes();
    }

    static int getReplicationFactor(ClusterState state) {
        return state.getShard(0).getDataNodeIds().size();
    }

    private boolean canHost(NodeRecord node, ShardRecord shard) {
        int nodeId = node.nodeId();
        if (!node.acceptsShard(shard)
                || !view.isLive(nodeId)
                || shard.replicas().listArbiterHostIds().contains(nodeId)
                || isDiskFull(view, nodeId, shard)) {
            return false;
        }
        // A node that has yet to delete a former replica could delete it after it has become a voter again.
        return shard.replicas().getNodeIds().contains(nodeId)
                || (!view.getReport(nodeId).shardIds().contains(shard.shardId()) && !lacksRoom(nodeId, shard));
    }

    /** This is an estimate, so the node remains a last resort for a repair. */
    static boolean lacksDiskSpace(ClusterView view, NodeRecord node, ShardRecord shard) {
        return view.getReport(node.nodeId()).usableDiskBytes()
                < DISK_BYTES_PER_ROW_BYTE * view.getLoad(shard.shardId()).rowBytes();
    }

    private Comparator<NodeRecord> orderByReplicaCount() {
        return Comparator.<NodeRecord>comparingInt(node -> replicaCounts[node.nodeId()])
                .thenComparingInt(node -> changeCounts[node.nodeId()]);
    }

    /** As in the initial layout, two shards should share at most one node. Among such nodes, the least busy is first. */
    private Comparator<NodeRecord> orderByInterference(ShardRecord shard, List<Integer> keptNodeIds) {
        Set<Integer> peerNodeIds = state.getDataShards().stream()
                .filter(other -> other.shardId() != shard.shardId())
                .map(ShardRecord::getDataNodeIds)
                .filter(nodeIds -> !Collections.disjoint(nodeIds, keptNodeIds))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        return Comparator.<NodeRecord, Boolean>comparing(node -> peerNodeIds.contains(node.nodeId()))
                .thenComparingInt(node -> view.getReport(node.nodeId()).busyPercent())
                .thenComparingLong(node -> callsPerSecond[node.nodeId()])
                .thenComparingLong(node -> rowBytes[node.nodeId()]);
    }

    /** Among equal nodes, this spares the relays of sales, and gives the first replica the zone with the fewest sales' leaders. */
    private Comparator<NodeRecord> orderByActivity() {
        int maxSpeed = state.getNodes().stream()
                .map(node -> view.findReport(node.nodeId()))
                .filter(Objects::nonNull)
                .mapToInt(NodeReport::cpuSpeed)
                .max()
                .orElse(0);
        Directory directory = state.getDirectory();
        Set<Integer> relayNodeIds = directory.getSaleShardIds().stream()
                .flatMap(shardId -> directory.getRelayNodeIds(shardId).stream())
                .collect(Collectors.toSet());
        ZoneSpread leaders = new ZoneSpread(
                state,
                state.getDataShards().stream()
                        .filter(ShardRecord::hasIsolation)
                        .map(shard -> shard.getDataNodeIds().getFirst())
                        .toList());
        return Comparator.<NodeRecord, Boolean>comparing(node -> !node.reserved())
                .thenComparingInt(
                        node -> computeSpeedRank(view.getReport(node.nodeId()).cpuSpeed(), maxSpeed))
                .thenComparingLong(node -> callsPerSecond[node.nodeId()])
                .thenComparingInt(node -> leaderCounts[node.nodeId()])
                .thenComparing(orderByReplicaCount())
                .thenComparing(node -> relayNodeIds.contains(node.nodeId()))
                .thenComparingInt(node -> leaders.getNodeCount(node.zone()));
    }

    private static int computeSpeedRank(int speed, int maxSpeed) {
        return speed <= 0 ? 0 : (int) (SPEED_RANK_COUNT * (1 - (double) speed / maxSpeed));
    }

    private void addShard(ShardRecord shard) {
        leaderCounts[shard.getDataNodeIds().getFirst()]++;
        for (int nodeId : shard.getDataNodeIds()) {
            replicaCounts[nodeId]++;
            changeCounts[nodeId] += shard.replicas().isStable() ? 0 : 1;
            rowBytes[nodeId] += view.getLoad(shard.shardId()).rowBytes();
            callsPerSecond[nodeId] += estimateCallsPerSecond(shard);
        }
    }

    /** A dedicated shard counts with its partitions' calls even before those have arrived. */
    private long estimateCallsPerSecond(ShardRecord shard) {
        long expectedCallsPerSecond = shard.isolations().stream()
                .mapToLong(isolation -> Math.max(
                        isolation.callsPerSecond(),
                        view.getLoad(state.getOwner(isolation.getHash()).shardId())
                                .getCallsPerSecond(isolation.partition())))
                .sum();
        return Math.max(expectedCallsPerSecond, view.getLoad(shard.shardId()).callsPerSecond());
    }
}
