package io.hotshard.cluster.controller;

import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns operators' commands into changes of the cluster state. */
final class Commands {

    private static final int MAX_ISOLATION_COUNT = 256;
    private static final long MAX_CALLS_PER_SECOND = 1_000_000_000;

    /** An upper bound, which tiny rows in partitions of their own approach most closely. */
    private static final int MAX_ROW_BYTES_PER_BACKUP_BYTE = 16;

    private Commands() {}

    /** Adds the changes of command to plan, or throws IllegalArgumentException and adds none. */
    static void applyCommand(Command command, ClusterView view, Plan plan) {
        if (awaitsRestartCheck(command, view, plan)) {
            throw new IllegalArgumentException(
                    "all voters of the directory have restarted, and nodes "
                            + view.findUnresponsiveNodeIds(plan.getState())
                            + " can know a deploy that it has lost; start, replace or remove them before you change the schema");
        }
        switch (command) {
            case Command.AddNode(NodeRecord node) -> addNode(plan, node);
            case Command.RemoveNode(int nodeId) -> removeNode(view, plan, nodeId);
            case Command.CancelRemoval(int nodeId) -> cancelRemoval(plan, nodeId);
            case Command.PrepareStop(int nodeId) -> RepairPolicy.prepareStop(view, plan, requireNode(plan, nodeId));
            case Command.Isolate(String partition) -> isolatePartition(view, plan, partition, List.of());
            case Command.IsolateOnNodes(String partition, List<Integer> nodeIds) ->
                isolatePartition(view, plan, partition, nodeIds);
            case Command.IsolatePartitions sale -> isolatePartitions(view, plan, sale);
            case Command.EndIsolation(String partition) -> endIsolation(view, plan, partition);
            case Command.PutSetting setting -> putSetting(view, plan, setting);
            case Command.AddShard shard -> addShard(view, plan, shard);
        }
    }

    /**
     * Returns whether command deploys a new schema, which could conflict with one that only a node's cache names. A
     * configured application is exempt, because its node runs nothing while it waits. The shards check that one themselves.
     */
    static boolean awaitsRestartCheck(Command command, ClusterView view, Plan plan) {
        if (!view.isPossiblyRestored()
                || !(command instanceof Command.PutSetting setting)
                || !setting.name().equals(Deployment.SETTING_NAME)) {
            return false;
        }
        Deployment current = Deployment.findInState(plan.getState());
        Deployment next = Deployment.tryDecodeJson(setting.value());
        return current != null
                && next != null
                && !next.staged().equals(current.staged())
                && next.staged().origin() == Release.Origin.COMMAND
                && next.staged().jar() != null
                && next.staged().schemaIndex() >= current.engines().schemaCount();
    }

    private static void addNode(Plan plan, NodeRecord node) {
        List<NodeRecord> nodes = plan.getState().getNodes();
        NodeRecord existing = plan.getState().findNode(node.nodeId());
        if (existing != null && existing.withState(node.state()).equals(node)) {
            return;
        }
        if (node.nodeId() != nodes.size() || !node.isActive() || nodes.size() == NodeRecord.MAX_COUNT) {
            throw new IllegalArgumentException("nodeId=" + node.nodeId() + " must be active, below "
                    + NodeRecord.MAX_COUNT + " and the next unused ID, " + nodes.size());
        }
        for (NodeRecord other : nodes) {
            if (!other.isRemoved() && other.address().equals(node.address())) {
                throw new IllegalArgumentException("address " + node.address() + " belongs to nodeId=" + other.nodeId()
                        + "; remove that node first");
            }
        }
        plan.putNode(node);
    }

    private static NodeRecord requireNode(Plan plan, int nodeId) {
        NodeRecord node = plan.getState().findNode(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not a node of the cluster");
        }
        return node;
    }

    private static void cancelRemoval(Plan plan, int nodeId) {
        NodeRecord node = requireNode(plan, nodeId);
        if (node.isRemoved()) {
            throw new IllegalArgumentException(
                    "the removal of nodeId=" + nodeId + " has finished; add the machine as a new node");
        }
        if (!node.isActive()) {
            plan.putNode(node.withState(NodeRecord.State.ACTIVE));
        }
    }

    private static void removeNode(ClusterView view, Plan plan, int nodeId) {
        NodeRecord node = requireNode(plan, nodeId);
        if (!node.isActive()) {
            return;
        }
        NodeRecord leavingNode = node.withState(NodeRecord.State.LEAVING);
        Plan trial = new Plan(plan.getState());
        trial.putNode(leavingNode);
        int machineCount = RepairPolicy.countMachines(trial.getState());
        int replicaCount = NodeSelector.getReplicationFactor(plan.getState());
        if (machineCount < replicaCount) {
            throw new IllegalArgumentException("without nodeId=" + nodeId + ", machineCount=" + machineCount
                    + " would be below replicaCount=" + replicaCount + "; add a node first");
        }
        if (view.isLive(nodeId)) {
            requireRoomForReplicas(view, trial, nodeId);
        }
        plan.putNode(leavingNode);
    }

    /** Moves the replicas of leavingNodeId in trial. A node that has not reported may have room, so it prevents a refusal. */
    private static void requireRoomForReplicas(ClusterView view, Plan trial, int leavingNodeId) {
        for (ShardRecord shard : trial.getState().getShardsOnNode(leavingNodeId)) {
            ClusterState state = trial.getState();
            List<Integer> nodeIds = new ArrayList<>(shard.getDataNodeIds());
            if (shard.isDirectory() || !nodeIds.removeIf(nodeId -> nodeId == leavingNodeId)) {
                continue;
            }
            NodeSelector selector = new NodeSelector(view, state);
            if (state.getNodes().stream()
                    .filter(node -> node.acceptsShard(shard) && !nodeIds.contains(node.nodeId()))
                    .allMatch(node -> selector.lacksRoom(node.nodeId(), shard))) {
                throw new IllegalArgumentException("without nodeId=" + leavingNodeId
                        + ", no node has the row memory and disk space for a replica of shardId=" + shard.shardId()
                        + " with rowBytes=" + view.getLoad(shard.shardId()).rowBytes() + "; add a node first");
            }
            selector.selectNode(shard, nodeIds, _ -> true).ifPresent(nodeId -> {
                nodeIds.add(nodeId);
                trial.putShard(shard.withDataNodes(nodeIds));
            });
        }
    }

    private static void isolatePartition(
            ClusterView view, Plan plan, String partition, List<Integer> preferredNodeIds) {
        Isolation isolation = new Isolation(partition, false);
        ShardRecord shard = plan.getState().findIsolatingShard(isolation.getHash());
        ShardRecord owner = plan.getState().getOwner(isolation.getHash());
        requireIsolationCount(plan.getState(), List.of(isolation.getHash()));
        if (shard != null && shard.isolations().size() == 1) {
            plan.putShard(shard.withIsolations(List.of(isolation), 0));
        } else if (view.isRecovering()) {
            throw createRecoveryRefusal(view, plan);
        } else if (owner.dedicated() && !owner.hasIsolation()) {
            // The partition's return is refused or unfinished. If a running move completes, the shard fetches it again.
            plan.putIsolatingShard(owner.withIsolation(isolation));
        } else if (!IsolationPolicy.startIsolation(
                view, plan, List.of(keepExpectedRate(isolation, shard)), 0, _ -> true, preferredNodeIds)) {
            throw new InsufficientNodesException("isolating " + partition, view, plan.getState());
        }
    }

    /** If its move is cancelled, the partition counts with that rate on formerShard again. */
    private static Isolation keepExpectedRate(Isolation isolation, @Nullable ShardRecord formerShard) {
        Isolation former = formerShard == null ? null : formerShard.findIsolation(isolation.getHash());
        return former == null ? isolation : isolation.withCallsPerSecond(former.callsPerSecond());
    }

    private static void isolatePartitions(ClusterView view, Plan plan, Command.IsolatePartitions command) {
        if (command.partitions().isEmpty()) {
            throw new IllegalArgumentException("partitions must not be empty");
        }
        requireRate("nodeCallsPerSecond", command.nodeCallsPerSecond(), 0);
        Set<Long> hashes = new HashSet<>();
        for (PartitionRate rate : command.partitions()) {
            if (!hashes.add(Isolation.hashPartition(rate.partition()))) {
                throw new IllegalArgumentException("partition " + rate.partition() + " is listed twice");
            }
            requireRate(rate.partition() + ": callsPerSecond", rate.callsPerSecond(), 1);
        }
        requireIsolationCount(plan.getState(), List.copyOf(hashes));
        if (view.isRecovering()) {
            throw createRecoveryRefusal(view, plan);
        }
        ClusterState state =
                SalePlanner.planSale(view, plan.getState(), command.partitions(), command.nodeCallsPerSecond());
        List<String> problems = new SaleAssessment(state).listProblems();
        if (!problems.isEmpty() && !command.force()) {
            throw new InsufficientNodesException(
                    "the nodes cannot carry the sale: " + String.join("; ", problems),
                    view.findUnresponsiveNodeIds(state));
        }
        if (!command.dryRun()) {
            state.getDataShards().forEach(plan::putShard);
        }
    }

    private static void requireRate(String name, long callsPerSecond, long minCallsPerSecond) {
        if (callsPerSecond < minCallsPerSecond || callsPerSecond > MAX_CALLS_PER_SECOND) {
            throw new IllegalArgumentException(
                    name + "=" + callsPerSecond + " must be from " + minCallsPerSecond + " to " + MAX_CALLS_PER_SECOND);
        }
    }

    private static void requireIsolationCount(ClusterState state, List<Long> hashes) {
        long addedCount = hashes.stream()
                .filter(hash -> state.findIsolatingShard(hash) == null)
                .count();
        long isolationCount = state.listIsolations().size() + addedCount;
        if (addedCount > 0 && isolationCount > MAX_ISOLATION_COUNT) {
            throw new IllegalArgumentException("isolationCount=" + isolationCount + " would exceed "
                    + MAX_ISOLATION_COUNT + "; end an isolation first");
        }
    }

    private static void addShard(ClusterView view, Plan plan, Command.AddShard command) {
        int shardId = plan.getNextShardId();
        boolean fitsOnAnyNode = plan.getState().getNodes().stream()
                .flatMap(node -> Stream.ofNullable(view.findReport(node.nodeId())))
                .allMatch(report -> command.backupBytes() <= report.rowMemoryBytes() / MAX_ROW_BYTES_PER_BACKUP_BYTE);
        if (command.shardId() < shardId || fitsOnAnyNode) {
            return;
        }
        if (command.shardId() > shardId || view.isRecovering()) {
            throw new IllegalArgumentException(
                    "shardId=" + command.shardId() + " is not known to be the next unused ID");
        }
        ReplicaSet noReplicas = ReplicaSet.createStable(List.of());
        ShardRecord shard = command.dedicated()
                ? ShardRecord.createSpare(shardId, noReplicas)
                : ShardRecord.createGeneral(shardId, noReplicas, List.of());
        NodeSelector selector = new NodeSelector(view, plan.getState(), command.preferredNodeIds());
        List<Integer> nodeIds = selector.selectAllNodes(shard, _ -> true);
        if (nodeIds.isEmpty()) {
            throw new InsufficientNodesException("a new shard", view, plan.getState());
        }
        plan.putShard(shard.withReplicas(selector.createInitialVoters(nodeIds)));
    }

    private static void putSetting(ClusterView view, Plan plan, Command.PutSetting command) {
        SettingRecord current = plan.getState().findSetting(command.name());
        long version = current == null ? 0 : current.version();
        boolean repeated = current != null && Arrays.equals(current.value(), command.value());
        if (!repeated
                && command.expectedVersion() != Command.PutSetting.ANY_VERSION
                && command.expectedVersion() != version) {
            throw new IllegalArgumentException("setting " + command.name() + " has version=" + version
                    + ", not expectedVersion=" + command.expectedVersion());
        }
        // A node's cache can hold a lost deploy, which would replace this one without a check of their schemas.
        boolean changesDeployment = !repeated
                && command.name().equals(Deployment.SETTING_NAME)
                && Deployment.findInState(plan.getState()) != null;
        if (changesDeployment && view.isRecovering()) {
            throw createRecoveryRefusal(view, plan);
        }
        if (command.name().equals(FinalizedVersion.SETTING_NAME)) {
            FinalizedVersion.validateChange(plan.getState(), command.value());
        }
        plan.putSetting(command.name(), command.value());
    }

    private static IllegalArgumentException createRecoveryRefusal(ClusterView view, Plan plan) {
        return new IllegalArgumentException("the recovered directory has yet to read the cached state of nodes "
                + view.findUnresponsiveNodeIds(plan.getState()) + "; start, replace or remove them first");
    }

    private static void endIsolation(ClusterView view, Plan plan, String partition) {
        long hash = Isolation.hashPartition(partition);
        ShardRecord owner = plan.getState().getOwner(hash);
        if (owner.dedicated()) {
            view.getMoveBackoff().endDelay(owner.shardId());
        }
        plan.endIsolation(hash);
    }
}
