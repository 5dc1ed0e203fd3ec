package io.hotshard.cluster.controller;

import io.hotshard.cluster.controller.ClusterView.ReplicaId;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.LeaderReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Replaces the replicas on lost and leaving nodes, and those of automatic isolations on {@link SaleNodes}. It also gives
 * the directory shard its number of replicas. Until a replica is replaced, an arbiter has its vote.
 */
final class RepairPolicy implements Policy {
    /** A larger share of unresponsive nodes suggests a partition, which rebuilding would only make worse. */
    private static final double MAX_UNRESPONSIVE_FRACTION = 0.25;
    /** A replica on a live node may be loading, so it gets this many repair delays to answer its leader. */
    private static final int STUCK_REPLICA_DELAY_FACTOR = 15;

    /** An added replica has nothing to load, but its creation does not get faster with a shorter repair delay. */
    private static final long MIN_ADDED_REPLICA_TIMEOUT_MS = 20_000;

    private static final int MIN_CONCURRENT_REPAIRS = 3;
    private static final int NODES_PER_ADDITIONAL_REPAIR = 100;

    private final Stopwatches<ReplicaId> unreachableTimes = new Stopwatches<>();
    private final Stopwatches<Integer> changeTimes = new Stopwatches<>();
    private final ArbiterPlanner arbiters = new ArbiterPlanner();

    /** The replicas that were added under this controller, and have yet to answer their leaders. */
    private final Set<ReplicaId> addedReplicas = new HashSet<>();

    private ClusterState previousState = ClusterState.EMPTY;

    /** The nodes of a zone return seconds apart, so the last ones get a whole repair delay after the first. */
    private long outageEndMs = Long.MIN_VALUE;

    @Override
    public void planChanges(ClusterView view, Plan plan) {
        unreachableTimes.removeKeys(replica -> !isDataReplica(plan.getState(), replica));
        observeAddedReplicas(view, plan.getState());

        if (isOutage(view, plan.getState())) {
            outageEndMs = view.getTimeMs() + view.getOptions().repairDelayMs();
        }
        boolean outage = view.getTimeMs() < outageEndMs;
        for (ShardRecord shard : plan.getState().getShards()) {
            List<Integer> lostNodeIds = findLostReplicas(view, shard);
            if ((!outage || isRepairedDuringOutage(shard)) && !lostNodeIds.isEmpty()) {
                replaceReplica(view, plan, shard, lostNodeIds.getFirst(), _ -> true);
            }
        }
        for (ReplicaId replica : view.takeRequestedRepairs()) {
            if (isDataReplica(plan.getState(), replica)) {
                replaceReplica(view, plan, plan.getState().getShard(replica.shardId()), replica.nodeId(), _ -> true);
            }
        }
        Set<Integer> saleNodeIds = SaleNodes.selectNodeIds(plan.getState());
        for (ShardRecord shard : plan.getState().getShards()) {
            // A change in progress is redirected too, since it cannot finish while its learner is dead or has no room.
            ReplicaSet.Phase phase = shard.replicas().phase();
            boolean avoidsSales = phase == ReplicaSet.Phase.STABLE && shard.isIsolatedAutomatically();
            long changeMs =
                    changeTimes.observeCondition(shard.shardId(), phase == ReplicaSet.Phase.CHANGING, view.getTimeMs());
            // The directory may be unable to shrink by any other replica than a demoted one.
            Optional<Integer> unsuitableNodeId = shard.getDataNodeIds().stream()
                    .filter(nodeId -> !plan.getState().getNode(nodeId).isActive()
                            || (avoidsSales && saleNodeIds.contains(nodeId)))
                    .min(Comparator.comparing(nodeId -> !shard.isDirectory()
                            || !shard.replicas().demotedNodeIds().contains(nodeId)));
            if (phase != ReplicaSet.Phase.INITIAL && unsuitableNodeId.isPresent()) {
                replaceReplica(view, plan, shard, unsuitableNodeId.get(), _ -> true);
            } else if (changeMs >= view.getOptions().repairDelayMs()) {
                replaceFullReplica(view, plan, shard);
            }
        }
        arbiters.planChanges(view, plan);
        DirectoryResizer.planChange(view, plan);
    }

    /**
     * Implements {@link Command.PrepareStop}. Throws IllegalArgumentException, and changes nothing, unless all replicas have a
     * destination. If that is an arbiter's node, this command only withdraws the arbiter, and a later one starts the repair.
     */
    static void prepareStop(ClusterView view, Plan plan, NodeRecord node) {
        Plan trial = new Plan(plan.getState());
        List<ReplicaId> blockedReplicas = new ArrayList<>();
        for (ShardRecord shard : plan.getState().getShardsOnNode(node.nodeId())) {
            LeaderReport leader = view.findLeader(shard.shardId());
            if (leader == null) {
                throw new InsufficientNodesException(
                        "shardId=" + shard.shardId() + " of nodeId=" + node.nodeId() + " has no leader",
                        view.findUnresponsiveNodeIds(plan.getState()));
            }
            List<Integer> lostNodeIds = shard.getDataNodeIds().stream()
                    .filter(nodeId -> nodeId != node.nodeId() && isUnableToCommit(view, shard, leader, nodeId))
                    .toList();
            boolean dependsOnNode = shard.getDataNodeIds().contains(node.nodeId())
                    && !lostNodeIds.isEmpty()
                    && lostNodeIds.size() >= (shard.getDataNodeIds().size() - 1) / 2;
            if (!dependsOnNode || tryReplaceReplica(view, trial, shard, leader, lostNodeIds.getFirst(), _ -> true)) {
                continue;
            }
            if (findNodeWithRoom(view, trial.getState(), shard, listOccupiedNodeIds(view, trial.getState(), shard))
                    .isEmpty()) {
                throw new InsufficientNodesException(
                        "shardId=" + shard.shardId() + " needs nodeId=" + node.nodeId()
                                + ", and no live machine without a replica of it has room for rowBytes="
                                + leader.load().rowBytes() + "; add a node first",
                        view.findUnresponsiveNodeIds(plan.getState()));
            }
            // Only a demoted replica can take its vote back from an arbiter.
            int lostNodeId = lostNodeIds.stream()
                    .filter(shard.replicas().demotedNodeIds()::contains)
                    .findFirst()
                    .orElse(lostNodeIds.getFirst());
            blockedReplicas.add(new ReplicaId(shard.shardId(), lostNodeId));
        }
        trial.getState().getShards().forEach(plan::putShard);
        blockedReplicas.forEach(view::requestRepair);
    }

    /**
     * An unreachable replica on a live node is probably opening, unless it has been demoted. The replica of an idle shard
     * stays reachable on a full or failing disk.
     */
    private static boolean isUnableToCommit(ClusterView view, ShardRecord shard, LeaderReport leader, int nodeId) {
        if (view.isLive(nodeId) && view.getReport(nodeId).usableDiskBytes() == 0) {
            return true;
        }
        return !leader.reachableNodeIds().contains(nodeId)
                && (!view.isLive(nodeId) || shard.replicas().demotedNodeIds().contains(nodeId));
    }

    /** A learner's own copy can have used its space, so its replacement must have room even after such a copy. */
    private void replaceFullReplica(ClusterView view, Plan plan, ShardRecord shard) {
        shard.getDataNodeIds().reversed().stream()
                .filter(nodeId -> NodeSelector.isDiskFull(view, nodeId, shard))
                .findFirst()
                .ifPresent(nodeId -> replaceReplica(
                        view,
                        plan,
                        shard,
                        nodeId,
                        node -> view.getReport(nodeId).usableDiskBytes() == 0
                                || !NodeSelector.lacksDiskSpace(view, node, shard)));
    }

    /**
     * These are too few to fill the remaining nodes, whereas shared shards would take the relays of a sale at its peak. An
     * unfinished copy must end before its shard can get an arbiter.
     */
    private static boolean isRepairedDuringOutage(ShardRecord shard) {
        return shard.isDirectory() || (shard.hasIsolation() && !shard.isShared()) || isCopyingData(shard);
    }

    static boolean isCopyingData(ShardRecord shard) {
        return !shard.replicas().leavingNodeIds().isEmpty();
    }

    /** Leaving nodes do not count, and neither do those whose replicas have all been rebuilt, however many there are. */
    private static boolean isOutage(ClusterView view, ClusterState state) {
        // Dedicated shards are rebuilt during an outage, which would lower the unresponsive share of all hosts.
        List<Integer> hostNodeIds = state.getShards().stream()
                .filter(shard -> !shard.dedicated())
                .flatMap(shard -> shard.getDataNodeIds().stream())
                .distinct()
                .toList();
        long unresponsiveCount = hostNodeIds.stream()
                .filter(nodeId -> !view.isLive(nodeId) && state.getNode(nodeId).isActive())
                .count();
        return unresponsiveCount > Math.max(1, MAX_UNRESPONSIVE_FRACTION * hostNodeIds.size());
    }

    private static boolean isDataReplica(ClusterState state, ReplicaId replica) {
        ShardRecord shard = state.findShard(replica.shardId());
        return shard != null && shard.getDataNodeIds().contains(replica.nodeId());
    }

    private void observeAddedReplicas(ClusterView view, ClusterState state) {
        for (ShardRecord shard : state.getShards()) {
            ShardRecord previous = previousState.findShard(shard.shardId());
            if (previous != null && !previous.replicas().equals(shard.replicas())) {
                shard.getDataNodeIds().stream()
                        .filter(nodeId -> !previous.replicas().getNodeIds().contains(nodeId))
                        .forEach(nodeId -> addedReplicas.add(new ReplicaId(shard.shardId(), nodeId)));
            }
        }
        previousState = state;
        addedReplicas.removeIf(replica -> {
            LeaderReport leader = view.findLeader(replica.shardId());
            return !isDataReplica(state, replica)
                    || state.getShard(replica.shardId()).replicas().isStable()
                    || (leader != null && leader.reachableNodeIds().contains(replica.nodeId()));
        });
    }

    private long computeAnswerTimeoutMs(ReplicaId replica, long repairDelayMs) {
        long loadingTimeoutMs = STUCK_REPLICA_DELAY_FACTOR * repairDelayMs;
        return addedReplicas.contains(replica)
                ? Math.clamp(MIN_ADDED_REPLICA_TIMEOUT_MS, repairDelayMs, loadingTimeoutMs)
                : loadingTimeoutMs;
    }

    /** A replica is lost only if its leader agrees, so a fault of the control tree alone moves nothing. */
    private List<Integer> findLostReplicas(ClusterView view, ShardRecord shard) {
        LeaderReport leader = view.findLeader(shard.shardId());
        long delayMs = view.getOptions().repairDelayMs();
        List<Integer> lostNodeIds = new ArrayList<>();
        for (int nodeId : shard.getDataNodeIds()) {
            boolean unreachable = leader != null && !leader.reachableNodeIds().contains(nodeId);
            ReplicaId replica = new ReplicaId(shard.shardId(), nodeId);
            long unreachableMs = unreachableTimes.observeCondition(replica, unreachable, view.getTimeMs());
            if ((unreachable && view.getUnresponsiveDurationMs(nodeId) >= delayMs)
                    || unreachableMs >= computeAnswerTimeoutMs(replica, delayMs)) {
                lostNodeIds.add(nodeId);
                if (view.isLive(nodeId)) {
                    view.recordUnreachableReplica(shard.shardId(), nodeId);
                }
            }
        }
        return lostNodeIds;
    }

    private void replaceReplica(
            ClusterView view, Plan plan, ShardRecord shard, int oldNodeId, Predicate<NodeRecord> filter) {
        LeaderReport leader = view.findLeader(shard.shardId());
        if (leader == null || !canStartChange(view, plan.getState(), shard)) {
            return;
        }
        if (!tryReplaceReplica(view, plan, shard, leader, oldNodeId, filter)
                && !shard.replicas().listArbiterHostIds().isEmpty()
                && !leader.reachableNodeIds().contains(oldNodeId)) {
            findNodeWithRoom(view, plan.getState(), shard, shard.replicas().listArbiterHostIds())
                    .ifPresent(nodeId -> arbiters.vacateNode(view, plan, shard, oldNodeId, nodeId));
        }
    }

    /** Returns false if no node can take the replica. */
    private static boolean tryReplaceReplica(
            ClusterView view,
            Plan plan,
            ShardRecord shard,
            LeaderReport leader,
            int oldNodeId,
            Predicate<NodeRecord> filter) {
        List<Integer> dataNodeIds = new ArrayList<>(shard.getDataNodeIds());
        dataNodeIds.removeIf(nodeId -> nodeId == oldNodeId);
        boolean replacesLeader = shard.getDataNodeIds().getFirst() == oldNodeId;
        // The followers of a shared shard have the capacity to lead it only until another failure.
        boolean selectsLeader = replacesLeader && shard.isShared();
        if (replacesLeader && !selectsLeader) {
            // Preferring the present leader saves a transfer.
            dataNodeIds.sort(Comparator.comparing(nodeId -> nodeId != leader.nodeId()));
        }
        Optional<Integer> newNodeId = new NodeSelector(view, plan.getState())
                .selectNode(shard, dataNodeIds, selectsLeader, node -> node.nodeId() != oldNodeId && filter.test(node));
        newNodeId.ifPresent(selectsLeader ? dataNodeIds::addFirst : dataNodeIds::addLast);
        boolean directoryShrinks = shard.isDirectory()
                && !plan.getState().getNode(oldNodeId).isActive()
                && dataNodeIds.size() >= DirectoryResizer.countReplicas(plan.getState())
                && shard.replicas().demotedNodeIds().stream()
                                .filter(dataNodeIds::contains)
                                .count()
                        <= ReplicaSet.getMaxDemotedCount(dataNodeIds.size());
        if (newNodeId.isEmpty() && !directoryShrinks) {
            return false;
        }
        plan.putShard(shard.withDataNodes(dataNodeIds));
        return true;
    }

    /** Returns the live nodes that host an arbiter of shard, or have yet to delete a former arbiter or replica. */
    private static List<Integer> listOccupiedNodeIds(ClusterView view, ClusterState state, ShardRecord shard) {
        return state.getNodes().stream()
                .map(NodeRecord::nodeId)
                .filter(nodeId ->
                        view.isLive(nodeId) && !shard.replicas().getNodeIds().contains(nodeId))
                .filter(nodeId -> shard.replicas().listArbiterHostIds().contains(nodeId)
                        || view.getReport(nodeId).shardIds().contains(shard.shardId()))
                .toList();
    }

    /** In a small cluster, only the node of an arbiter can take the data. */
    private static Optional<Integer> findNodeWithRoom(
            ClusterView view, ClusterState state, ShardRecord shard, List<Integer> nodeIds) {
        NodeSelector selector = new NodeSelector(view, state);
        Set<Integer> excludedNodeIds = shard.isIsolatedAutomatically() ? SaleNodes.selectNodeIds(state) : Set.of();
        return nodeIds.stream()
                .filter(nodeId -> state.getNode(nodeId).isActive())
                .filter(nodeId ->
                        (shard.dedicated() || !state.getNode(nodeId).reserved()) && !excludedNodeIds.contains(nodeId))
                .filter(nodeId -> !NodeSelector.isDiskFull(view, nodeId, shard))
                .filter(nodeId -> shard.isDirectory()
                        || selector.hasMemory(
                                nodeId, view.getLoad(shard.shardId()).rowBytes()))
                .findFirst();
    }

    /** Redirecting a change in progress adds no load, and neither does a change of the small directory shard. */
    private static boolean canStartChange(ClusterView view, ClusterState state, ShardRecord shard) {
        if (isCopyingData(shard) || shard.isDirectory()) {
            return true;
        }
        long changeCount = state.getDataShards().stream()
                .filter(other -> isCopyingData(other) && view.findLeader(other.shardId()) != null)
                .count();
        return changeCount < MIN_CONCURRENT_REPAIRS + state.getNodes().size() / NODES_PER_ADDITIONAL_REPAIR;
    }

    /** Returns the number of machines that can host any shard. */
    static int countMachines(ClusterState state) {
        return (int) state.getNodes().stream()
                .filter(NodeRecord::acceptsGeneralShards)
                .map(NodeRecord::machine)
                .distinct()
                .count();
    }
}
