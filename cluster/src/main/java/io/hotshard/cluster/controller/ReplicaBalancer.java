package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds one change of a shard's voters that balances the nodes. Each method returns the changed record. */
final class ReplicaBalancer {
    /** A step between two nodes must not just exchange their counts. */
    private static final int MIN_COUNT_DIFFERENCE = 2;

    private static final double MIN_MEMORY_GAIN_FRACTION = 0.1;

    private final ClusterView view;
    private final ClusterState state;
    private final NodeSelector selector;
    private final List<ShardRecord> movableShards;
    private final List<Integer> nodeIds;

    ReplicaBalancer(ClusterView view, ClusterState state, NodeSelector selector, List<ShardRecord> movableShards) {
        this.view = view;
        this.state = state;
        this.selector = selector;
        this.movableShards = movableShards;
        this.nodeIds = state.getNodes().stream()
                .filter(node -> node.acceptsGeneralShards() && view.isLive(node.nodeId()))
                .map(NodeRecord::nodeId)
                .toList();
    }

    /**
     * Moves a replica from a nearly full node to one with fewer replicas and less data. Such a node has no room for a new
     * shard, or for the copy that a range move makes, so only this step lets added nodes relieve it.
     */
    Optional<ShardRecord> relieveFullNode() {
        return nodeIds.stream()
                .filter(selector::isNearlyFull)
                .flatMap(nodeId -> relieveNode(
                        nodeId,
                        (shard, otherId) -> selector.getReplicaCount(otherId) < selector.getReplicaCount(nodeId)
                                && lowersPeakMemory(
                                        nodeId,
                                        otherId,
                                        view.getLoad(shard.shardId()).rowBytes()))
                        .stream())
                .findFirst();
    }

    /** The margin keeps small changes of size from reversing a move. */
    private boolean lowersPeakMemory(int sourceNodeId, int destinationNodeId, long rowBytes) {
        return rowBytes > 0
                && selector.computeMemoryFraction(destinationNodeId, rowBytes) + MIN_MEMORY_GAIN_FRACTION
                        < selector.computeMemoryFraction(sourceNodeId, 0);
    }

    /** Relieves a node that has more replicas than one shard per node would give it. */
    Optional<ShardRecord> moveReplica() {
        int lowestCount =
                nodeIds.stream().mapToInt(selector::getReplicaCount).min().orElse(0);
        int minSourceCount = Math.max(lowestCount + MIN_COUNT_DIFFERENCE, NodeSelector.getReplicationFactor(state) + 1);
        return nodeIds.stream()
                .filter(nodeId -> selector.getReplicaCount(nodeId) >= minSourceCount)
                .sorted(Comparator.comparingInt(selector::getReplicaCount).reversed())
                .flatMap(nodeId -> relieveNode(
                        nodeId,
                        (_, otherId) -> selector.getReplicaCount(otherId)
                                <= selector.getReplicaCount(nodeId) - MIN_COUNT_DIFFERENCE)
                        .stream())
                .findFirst();
    }

    /** Shifts a preferred leader toward a node that leads fewer shards, along a chain of shards if necessary. */
    Optional<ShardRecord> moveLeader() {
        int lowestCount =
                nodeIds.stream().mapToInt(selector::getLeaderCount).min().orElse(0);
        return nodeIds.stream()
                .filter(nodeId -> selector.getLeaderCount(nodeId) >= lowestCount + MIN_COUNT_DIFFERENCE)
                .flatMap(nodeId -> findLastStepOfChain(nodeId).stream())
                .findFirst();
    }

    private Optional<ShardRecord> relieveNode(int nodeId, BiPredicate<ShardRecord, Integer> isDestination) {
        return movableShards.stream()
                .filter(shard -> shard.getDataNodeIds().contains(nodeId))
                .sorted(Comparator.comparing(shard -> shard.getDataNodeIds().getFirst() == nodeId))
                .flatMap(shard -> replaceReplica(shard, nodeId, isDestination).stream())
                .findFirst();
    }

    private Optional<ShardRecord> replaceReplica(
            ShardRecord shard, int oldNodeId, BiPredicate<ShardRecord, Integer> isDestination) {
        List<Integer> keptNodeIds = shard.getDataNodeIds().stream()
                .filter(nodeId -> nodeId != oldNodeId)
                .toList();
        ZoneSpread keptSpread = new ZoneSpread(state, keptNodeIds);
        int maxZoneUseCount = keptSpread.getNodeCount(state.getNode(oldNodeId).zone());
        return selector.selectNode(
                        shard,
                        keptNodeIds,
                        node -> node.nodeId() != oldNodeId
                                && keptSpread.getNodeCount(node.zone()) <= maxZoneUseCount
                                && !NodeSelector.lacksDiskSpace(view, node, shard)
                                && isDestination.test(shard, node.nodeId()))
                .map(newNodeId -> shard.getDataNodeIds().stream()
                        .map(nodeId -> nodeId == oldNodeId ? newNodeId : nodeId)
                        .toList())
                .map(shard::withDataNodes);
    }

    /**
     * Searches breadth-first from leaders to their followers. The last step leaves a shorter chain for the next plan.
     */
    private Optional<ShardRecord> findLastStepOfChain(int sourceNodeId) {
        Map<Integer, List<ShardRecord>> shardsByLeader = movableShards.stream()
                .collect(Collectors.groupingBy(shard -> shard.getDataNodeIds().getFirst()));
        Set<Integer> unvisitedNodeIds = new HashSet<>(nodeIds);
        unvisitedNodeIds.remove(sourceNodeId);
        ArrayDeque<Integer> frontier = new ArrayDeque<>(List.of(sourceNodeId));
        while (!frontier.isEmpty()) {
            for (ShardRecord shard : shardsByLeader.getOrDefault(frontier.remove(), List.of())) {
                for (Integer nodeId : shard.getDataNodeIds()) {
                    if (!unvisitedNodeIds.remove(nodeId)) {
                        continue;
                    }
                    if (selector.getLeaderCount(nodeId)
                            <= selector.getLeaderCount(sourceNodeId) - MIN_COUNT_DIFFERENCE) {
                        return Optional.of(preferLeader(shard, nodeId));
                    }
                    frontier.add(nodeId);
                }
            }
        }
        return Optional.empty();
    }

    private static ShardRecord preferLeader(ShardRecord shard, int nodeId) {
        return shard.withDataNodes(Stream.concat(Stream.of(nodeId), shard.getDataNodeIds().stream())
                .distinct()
                .toList());
    }
}
