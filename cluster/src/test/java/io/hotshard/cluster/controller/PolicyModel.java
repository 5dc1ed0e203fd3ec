package io.hotshard.cluster.controller;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.cluster.tree.LeaderReport.Load;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.cluster.tree.Summary;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the policies against nodes that carry out every order within a second, and report what a test sets. */
final class PolicyModel {
    static final long NODE_MEMORY_BYTES = 6L << 30;

    final Set<Integer> deadNodeIds = new HashSet<>();
    final Set<Integer> previousReleaseNodeIds = new HashSet<>();
    final Map<Integer, Integer> busyPercents = new HashMap<>();
    final Map<Integer, Integer> cpuSpeeds = new HashMap<>();
    final Map<Integer, Long> usableDiskBytesByNodeId = new HashMap<>();
    final Map<Integer, Long> rowBytesByShardId = new HashMap<>();
    final Map<Integer, Long> addedCallsByShardId = new HashMap<>();
    final Map<String, Long> callRatesByPartition = new TreeMap<>();
    long backgroundCallsPerSecond;
    ToIntBiFunction<NodeRecord, String> retransmissionPermille = (_, _) -> 0;

    @Nullable
    String hotPartition;

    long leaderTerm = 1;
    boolean completesChanges = true;

    /** Whether a change completes only once its new members are live, as on real nodes. */
    boolean awaitsNewMembers;

    /** The sets of nodes that elect no leader. */
    Predicate<List<Integer>> isDisconnected = _ -> false;

    boolean refusesMoves;
    ClusterState state;

    final ClusterView view = new ClusterView(ControlOptions.createDefault(NODE_MEMORY_BYTES));
    private final List<Policy> policies;
    private final Map<Integer, ReplicaSet> completedReplicasByShardId = new HashMap<>();
    private RangeMap ranges;
    private long nowMs;

    PolicyModel(List<NodeRecord> nodes, int shardCount) {
        this(nodes, shardCount, 3);
    }

    PolicyModel(List<NodeRecord> nodes, int shardCount, int replicaCount) {
        state = Placement.createInitialState(nodes, shardCount, ReplicaLayout.createScattered(nodes, replicaCount));
        ranges = state.getDirectory().getRangeMap();
        policies = Controller.createPolicies(state);
        state.getShards().forEach(shard -> completedReplicasByShardId.put(shard.shardId(), shard.replicas()));
    }

    static PolicyModel createCluster(int nodeCount, int shardCount) {
        return new PolicyModel(
                IntStream.range(0, nodeCount)
                        .mapToObj(nodeId -> createNode(nodeId, "m" + nodeId, "z" + nodeId))
                        .toList(),
                shardCount);
    }

    static NodeRecord createNode(int nodeId, boolean reserved) {
        return createNode(nodeId, "z" + nodeId, reserved);
    }

    static NodeRecord createNode(int nodeId, String zone, boolean reserved) {
        return new NodeRecord(nodeId, "m" + nodeId + ":1", "", "m" + nodeId, zone, reserved, NodeRecord.State.ACTIVE);
    }

    void applyCommand(Command command) {
        Plan plan = new Plan(state);
        plan.applyValidated(() -> Commands.applyCommand(command, view, plan));
        state = plan.getState();
    }

    static NodeRecord createNode(int nodeId, String machine, String zone) {
        return new NodeRecord(nodeId, machine + ":" + nodeId, "", machine, zone, false, NodeRecord.State.ACTIVE);
    }

    void runFor(int seconds) {
        runFor(seconds, 1);
    }

    void runFor(int seconds, int stepSeconds) {
        for (int second = 0; second < seconds; second += stepSeconds) {
            nowMs += 1000L * stepSeconds;
            state.getShards().stream()
                    .map(ShardRecord::outgoingMove)
                    .filter(Objects::nonNull)
                    .forEach(this::completeMove);
            List<Integer> liveNodeIds = state.getNodes().stream()
                    .map(NodeRecord::nodeId)
                    .filter(nodeId -> !deadNodeIds.contains(nodeId))
                    .toList();
            Summary summary = new Summary(liveNodeIds, state.getVersion(), List.of());
            view.updateView(
                    state, summary, liveNodeIds.stream().map(this::createReport).toList(), nowMs);
            Plan plan = new Plan(state);
            policies.forEach(policy -> plan.applyValidated(() -> policy.planChanges(view, plan)));
            state = plan.getState();
        }
    }

    private void completeMove(ShardRange move) {
        int sourceId = ranges.findShardId(move.firstHash());
        if (sourceId != move.shardId() && !refusesMoves) {
            long movedBytes = (long) (rowBytesByShardId.getOrDefault(sourceId, 0L)
                    * HashRanges.computeShare(move)
                    / HashRanges.computeShare(state.getShard(sourceId)));
            rowBytesByShardId.merge(sourceId, -movedBytes, Long::sum);
            rowBytesByShardId.merge(move.shardId(), movedBytes, Long::sum);
            ranges = ranges.withRange(move);
        }
    }

    private NodeReport createReport(int nodeId) {
        List<ShardRecord> shards = state.getShardsWithMember(nodeId);
        return new NodeReport(
                nodeId,
                nodeId,
                0,
                NODE_MEMORY_BYTES,
                usableDiskBytesByNodeId.getOrDefault(nodeId, Long.MAX_VALUE),
                busyPercents.getOrDefault(nodeId, 0),
                cpuSpeeds.getOrDefault(nodeId, 3_000),
                shards.stream().map(ShardRecord::shardId).toList(),
                shards.stream()
                        .flatMap(shard -> createLeaderReport(shard, nodeId).stream())
                        .toList(),
                state.getNodes().stream()
                        .map(NodeRecord::zone)
                        .distinct()
                        .map(zone -> new NodeReport.Retransmissions(
                                zone, retransmissionPermille.applyAsInt(state.getNode(nodeId), zone)))
                        .filter(rate -> rate.permille() > 0)
                        .toList());
    }

    /** Returns the version of the last change that shard has completed. */
    private long completeChange(ShardRecord shard) {
        ReplicaSet completed = completedReplicasByShardId.computeIfAbsent(shard.shardId(), _ -> shard.replicas());
        if (awaitsNewMembers
                && Stream.concat(shard.getDataNodeIds().stream(), shard.replicas().arbiterNodeIds().stream())
                        .anyMatch(nodeId -> deadNodeIds.contains(nodeId)
                                && !completed.dataNodeIds().contains(nodeId)
                                && !completed.arbiterNodeIds().contains(nodeId))) {
            return completed.version();
        }
        completedReplicasByShardId.put(shard.shardId(), shard.replicas());
        return shard.replicas().version();
    }

    private Optional<LeaderReport> createLeaderReport(ShardRecord shard, int nodeId) {
        List<Integer> liveNodeIds = shard.getDataNodeIds().stream()
                .filter(id -> !deadNodeIds.contains(id))
                .toList();
        if (liveNodeIds.size() <= shard.getDataNodeIds().size() / 2
                || liveNodeIds.getFirst() != nodeId
                || isDisconnected.test(liveNodeIds)) {
            return Optional.empty();
        }
        List<PartitionRate> hotPartitions = Stream.concat(
                        Stream.ofNullable(hotPartition).map(partition -> new PartitionRate(partition, 50_000)),
                        callRatesByPartition.entrySet().stream()
                                .map(entry -> new PartitionRate(entry.getKey(), entry.getValue())))
                .filter(rate -> ranges.findShardId(Isolation.hashPartition(rate.partition())) == shard.shardId())
                .sorted(Comparator.comparingLong(PartitionRate::callsPerSecond).reversed())
                .toList();
        long hotCallsPerSecond =
                hotPartitions.stream().mapToLong(PartitionRate::callsPerSecond).sum();
        Load load = new Load(
                rowBytesByShardId.getOrDefault(shard.shardId(), 0L),
                hotCallsPerSecond
                        + addedCallsByShardId.getOrDefault(shard.shardId(), 0L)
                        + (shard.isGeneral() ? backgroundCallsPerSecond : 0),
                hotPartitions);
        List<Integer> liveMemberIds = shard.replicas().listMemberNodeIds().stream()
                .filter(id -> !deadNodeIds.contains(id))
                .toList();
        return Optional.of(new LeaderReport(
                shard.shardId(),
                nodeId,
                leaderTerm,
                completesChanges ? completeChange(shard) : 0,
                liveMemberIds,
                liveMemberIds,
                liveNodeIds.size() == shard.getDataNodeIds().size()
                        && shard.replicas().arbiterNodeIds().isEmpty(),
                ranges.getRangesOfShard(shard.shardId()),
                refusesMoves ? shard.outgoingMove() : null,
                previousReleaseNodeIds.contains(nodeId) ? List.of() : List.of(LeaderReport.COMMITTED_STATE_MARKER),
                load));
    }
}
