package io.hotshard.cluster.controller;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds one move of a replica that divides its shard more evenly among the zones. Any kind of shard qualifies. */
final class ZoneBalancer {
    /** The nodes of a small zone take more replicas than others, up to this multiple of the mean. */
    private static final int MAX_REPLICA_COUNT_RATIO = 3;

    private final ClusterView view;
    private final ClusterState state;
    private final NodeSelector selector;
    private final double maxReplicaCount;
    private final Set<String> liveZones;

    ZoneBalancer(ClusterView view, ClusterState state, NodeSelector selector) {
        this.view = view;
        this.state = state;
        this.selector = selector;
        this.maxReplicaCount = MAX_REPLICA_COUNT_RATIO
                * state.getNodes().stream()
                        .filter(NodeRecord::acceptsGeneralShards)
                        .mapToInt(node -> selector.getReplicaCount(node.nodeId()))
                        .average()
                        .orElse(0);
        this.liveZones = state.getNodes().stream()
                .filter(node -> node.isActive() && view.isLive(node.nodeId()))
                .map(NodeRecord::zone)
                .collect(Collectors.toSet());
    }

    /** Returns the changed record. The directory and the dedicated shards come first. */
    Optional<ShardRecord> moveReplica(List<ShardRecord> healthyShards) {
        return healthyShards.stream()
                .sorted(Comparator.comparing(ShardRecord::isGeneral))
                .flatMap(this::streamMoves)
                .findFirst();
    }

    /** Never moves the leader, since its zone has a follower too. */
    private Stream<ShardRecord> streamMoves(ShardRecord shard) {
        ZoneSpread spread = new ZoneSpread(state, shard.getDataNodeIds());
        int leaderNodeId =
                Objects.requireNonNull(view.findLeader(shard.shardId())).nodeId();
        return shard.getDataNodeIds().reversed().stream()
                .map(state::getNode)
                .filter(node -> node.nodeId() != leaderNodeId && spread.getNodeCount(node.zone()) > 1)
                .sorted(Comparator.comparing(NodeRecord::reserved))
                .flatMap(node -> replaceReplica(shard, spread, node, leaderNodeId).stream());
    }

    private Optional<ShardRecord> replaceReplica(
            ShardRecord shard, ZoneSpread spread, NodeRecord oldNode, int leaderNodeId) {
        Predicate<String> isBetterZone = zone -> spread.getNodeCount(zone) + 1 < spread.getNodeCount(oldNode.zone());
        if (liveZones.stream().noneMatch(isBetterZone)) {
            return Optional.empty();
        }
        boolean wasPreferred = shard.getDataNodeIds().getFirst() == oldNode.nodeId();
        List<Integer> keptNodeIds = shard.getDataNodeIds().stream()
                .filter(nodeId -> nodeId != oldNode.nodeId())
                .sorted(Comparator.comparing(nodeId -> wasPreferred && nodeId != leaderNodeId))
                .toList();
        // A copy slows a hot shard, so it waits until a zone that has returned is unlikely to fail again.
        long minLiveMs = Math.max(
                view.getOptions().balanceDelayMs(),
                view.wasRecentlyHot(shard.shardId()) ? view.getOptions().repairDelayMs() : 0);
        return selector.selectNode(
                        shard,
                        keptNodeIds,
                        node -> isBetterZone.test(node.zone())
                                && view.getLiveDurationMs(node.nodeId()) >= minLiveMs
                                && !NodeSelector.lacksDiskSpace(view, node, shard)
                                && (!shard.isGeneral() || selector.getReplicaCount(node.nodeId()) < maxReplicaCount))
                .map(nodeId -> shard.withDataNodes(
                        Stream.concat(keptNodeIds.stream(), Stream.of(nodeId)).toList()));
    }
}
