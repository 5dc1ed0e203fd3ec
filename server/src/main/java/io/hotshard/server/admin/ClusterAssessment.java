package io.hotshard.server.admin;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.SaleLoads;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.directory.AvoidedZone;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.NodeZones;
import io.hotshard.server.admin.ClusterStatus.HotPartitionSummary;
import io.hotshard.server.admin.ClusterStatus.IsolationSummary;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Combines the reports of a cluster's nodes. */
final class ClusterAssessment {
    private static final int MAX_HOT_PARTITIONS = 100;

    private final ClusterState state;
    private final Map<Integer, NodeStatus> reportsByNodeId;
    private final Map<Integer, String> errorsByNodeId;
    private final CpuAssessment cpus;
    private final SortedMap<Integer, ShardAssessment> shardsById = new TreeMap<>();

    /** Every node has either a report or an error. */
    ClusterAssessment(
            ClusterState state, Map<Integer, NodeStatus> reportsByNodeId, Map<Integer, String> errorsByNodeId) {
        this.state = state;
        this.reportsByNodeId = reportsByNodeId;
        this.errorsByNodeId = errorsByNodeId;
        this.cpus = new CpuAssessment(reportsByNodeId.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, report -> report.getValue().cpu())));
        state.getShards()
                .forEach(shard -> shardsById.put(shard.shardId(), new ShardAssessment(shard, reportsByNodeId)));
    }

    /** A restored directory can have removed the nodes of a shard whose record has since returned. */
    private ShardSummary addRemovedNodes(ShardSummary shard) {
        List<Integer> nodeIds = state.getShard(shard.shardId()).replicas().getNodeIds().stream()
                .filter(nodeId -> state.getNode(nodeId).isRemoved() && reportsByNodeId.containsKey(nodeId))
                .toList();
        return nodeIds.isEmpty() || shard.leaderNodeId() == null
                ? shard
                : shard.withProblem(
                        Health.DEGRADED,
                        "it depends on the removed nodes " + nodeIds + "; if this lasts, wait until its other replicas"
                                + " have no lag, stop those nodes, and run 'hotshard recover --accept-data-loss --shard "
                                + shard.shardId() + "'");
    }

    /** wallTimeMs is the time at which the survey began. */
    ClusterStatus createStatus(long wallTimeMs) {
        List<ShardStatus> leaders = shardsById.values().stream()
                .flatMap(shard -> shard.findLeader().stream())
                .toList();
        HistoryAssessment histories = new HistoryAssessment(leaders);
        List<ShardSummary> shardSummaries = shardsById.values().stream()
                .map(shard -> shard.createSummary(wallTimeMs))
                .map(histories::addProblem)
                .map(this::addRemovedNodes)
                .toList();
        // Any other problem can explain a range without an owner, and so can reports from before a move.
        if (shardSummaries.stream().allMatch(ShardSummary::healthy)
                && leaders.stream().allMatch(this::hasCurrentState)) {
            shardSummaries = shardSummaries.stream()
                    .map(new OwnershipAssessment(state, leaders)::addProblem)
                    .toList();
        }
        ZoneAssessment zones = new ZoneAssessment(state);
        shardSummaries = shardSummaries.stream()
                .map(zones::addProblem)
                .map(this::addCpuProblem)
                .toList();
        List<String> quarantines = reportsByNodeId.values().stream()
                .flatMap(report -> report.quarantines().stream())
                .distinct()
                .toList();
        List<HotPartitionSummary> hotPartitions = shardsById.values().stream()
                .flatMap(ShardAssessment::listHotPartitions)
                .sorted(Comparator.comparingLong(HotPartitionSummary::callsPerSecond)
                        .reversed())
                .limit(MAX_HOT_PARTITIONS)
                .toList();
        return new ClusterStatus(
                Verdict.judgeCluster(
                        shardSummaries,
                        RecoveryAdvice.describeCommand(shardSummaries, reportsByNodeId),
                        RecoveryAdvice.describeUpgrade(state, reportsByNodeId),
                        listNodeIdsWithoutApplication(),
                        quarantines),
                state.getNodes().stream()
                        .filter(node -> !node.isRemoved())
                        .map(this::summarizeNode)
                        .toList(),
                zones.summarizeZones(this::findDependentShardIds),
                shardSummaries.subList(0, shardSummaries.size() - 1),
                shardSummaries.getLast(),
                histories.listConflicts(),
                listIsolations(),
                describeOperations(),
                hotPartitions,
                quarantines,
                List.copyOf(PausedFunctions.readNames(state)),
                SettingValues.listDifferences(reportsByNodeId));
    }

    private ShardSummary addCpuProblem(ShardSummary summary) {
        return getShard(summary.shardId()).listHotPartitions().findAny().isPresent()
                ? cpus.addProblem(summary)
                : summary;
    }

    private boolean hasCurrentState(ShardStatus leader) {
        return Objects.requireNonNull(reportsByNodeId.get(leader.nodeId())).directoryVersion() == state.getVersion();
    }

    private List<Integer> listNodeIdsWithoutApplication() {
        return state.getNodes().stream()
                .filter(node -> !node.isRemoved())
                .flatMap(node -> Stream.ofNullable(reportsByNodeId.get(node.nodeId())))
                .filter(NodeStatus::lacksApplication)
                .map(NodeStatus::nodeId)
                .toList();
    }

    private List<Integer> findDependentShardIds(List<Integer> nodeIds) {
        return state.getShards().stream()
                .filter(shard -> !Collections.disjoint(shard.replicas().listMemberNodeIds(), nodeIds))
                // An abandonment needs none of the shard's replicas.
                .filter(shard -> !awaitsAbandonment(shard))
                .map(ShardRecord::shardId)
                .filter(shardId -> !getShard(shardId).survivesRestart(nodeIds))
                .toList();
    }

    private boolean awaitsAbandonment(ShardRecord shard) {
        return shard.isSpareOnLeavingNode(state)
                && getShard(shard.shardId()).findLeader().isEmpty();
    }

    private ShardAssessment getShard(int shardId) {
        return Objects.requireNonNull(shardsById.get(shardId));
    }

    /** The controller starts every possible change at once, up to a limit, so without any change nothing else is possible. */
    private String describeRemovalObstacle(int nodeId) {
        List<Integer> shardIds = state.getShardsWithMember(nodeId).stream()
                .map(ShardRecord::shardId)
                .toList();
        List<Integer> leaderlessShardIds = shardIds.stream()
                .filter(shardId -> getShard(shardId).findLeader().isEmpty())
                .toList();
        if (!leaderlessShardIds.isEmpty()) {
            return ", which waits until shards " + leaderlessShardIds + " have a leader";
        }
        return shardIds.isEmpty()
                        || state.getShards().stream()
                                .anyMatch(shard -> !shard.replicas().isStable())
                ? ""
                : ", but no other live node has the row memory and disk space for shards " + shardIds
                        + "; start or add a node, or run 'hotshard remove-node --cancel --node " + nodeId + "'";
    }

    private NodeSummary summarizeNode(NodeRecord node) {
        List<Integer> dependentShardIds = findDependentShardIds(List.of(node.nodeId()));
        String error = errorsByNodeId.get(node.nodeId());
        NodeStatus report = reportsByNodeId.get(node.nodeId());
        return new NodeSummary(
                node.nodeId(),
                node.address(),
                node.httpUrl(),
                node.reserved(),
                error == null,
                report != null && report.warmingUp(),
                cpus.isSlow(node.nodeId()),
                report == null ? null : report.applicationVersion(),
                report == null ? null : report.release(),
                error,
                dependentShardIds.isEmpty(),
                dependentShardIds);
    }

    private List<IsolationSummary> listIsolations() {
        SaleLoads loads = new SaleLoads(state);
        return state.getShards().stream()
                .flatMap(shard -> shard.isolations().stream()
                        .map(isolation -> new IsolationSummary(
                                isolation.partition(),
                                shard.shardId(),
                                isolation.automatic(),
                                shard.isShared() ? isolation.callsPerSecond() : null,
                                shard.isShared() ? Math.round(100 * loads.computePeakLoad(shard)) : null)))
                .toList();
    }

    private List<String> describeOperations() {
        List<String> operations = new ArrayList<>();
        String avoidedZone = AvoidedZone.getZone(state);
        if (!avoidedZone.equals(NodeZones.UNNAMED)) {
            operations.add("keeping leaders and relays out of zone " + avoidedZone
                    + ", which has lost packets or failed repeatedly");
        }
        Deployment deployment = Deployment.findInState(state);
        if (deployment != null && deployment.getPhase() != Deployment.Phase.RUNNING) {
            operations.add("deploying version " + deployment.staged().version());
        }
        PausedFunctions.readNames(state)
                .forEach(name ->
                        operations.add("pausing function " + name + " until 'hotshard function resume " + name + "'"));
        state.getNodes().stream()
                .filter(node -> node.state() == NodeRecord.State.LEAVING)
                .forEach(node ->
                        operations.add("removing node " + node.nodeId() + describeRemovalObstacle(node.nodeId())));
        for (ShardRecord shard : state.getShards()) {
            String name = StatusReport.formatShardName(shard.shardId());
            if (!shard.replicas().isStable()) {
                String verb = shard.replicas().phase() == ReplicaSet.Phase.INITIAL ? "creating " : "placing ";
                operations.add(verb + name + " on nodes " + shard.getDataNodeIds());
            }
            if (shard.outgoingMove() != null) {
                operations.add("moving a range from " + name + " to shard "
                        + shard.outgoingMove().shardId());
            } else if (shard.dedicated() && !shard.hasIsolation() && !shard.isSpare()) {
                operations.add("waiting for a shard with space for the partition of " + name);
            }
        }
        return operations;
    }
}
