package io.hotshard.cluster;

import io.hotshard.engine.ShardEngine;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.replication.Replica;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership away before a shutdown, from a full disk or an avoided zone, from an outdated application, from a slow CPU, a busy machine or a
 * thread that a hot shard needs, and back to the preferred replica in a quiet period.
 */
final class LeadershipPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipPolicy.class);

    private static final long CHECK_INTERVAL_NS = 250_000_000;
    /** A new leader has the backlog of an outage, so it measures its load early, and the others leave its thread. */
    private static final long FIRST_CHECK_DELAY_NS = 50_000_000;

    private static final long DRAIN_RETRY_INTERVAL_NS = 10_000_000;
    /** A transfer pauses the shard for a few milliseconds, so one that logs more batches per check is left alone. */
    private static final int MAX_QUIET_BATCH_COUNT = 25;

    /** An overloaded shard logs few batches, but large ones. */
    private static final int MAX_QUIET_BYTES = 64 * 1024;
    /** If disks are full in turn, leadership moves no more often than this. */
    private static final long MIN_LEADERSHIP_NS = 2_000_000_000;
    /**
     * For this long after a membership change names another preferred leader, a busy shard is transferred too. It
     * outlasts the warm-up of a node that has just been added.
     */
    private static final long REORDER_TIMEOUT_NS = 150_000_000_000L;

    private final int shardId;
    private final ShardEngine engine;
    private final Replica replica;
    private final ResourceMonitor resources;
    private final LeaderLoad load;
    private final UtilizationBalancer balancer = new UtilizationBalancer();
    private int preferredNodeId;
    private long reorderDeadlineNs = Long.MIN_VALUE;
    private BooleanSupplier warmingUp = () -> false;
    private BooleanSupplier isZoneAvoided = () -> false;
    private SlowLeaderDetector speeds = new SlowLeaderDetector(() -> 0, 0);
    private Supplier<MachineLoad> machine = () -> MachineLoad.UNKNOWN;
    private boolean draining;
    private boolean wasServing;
    private boolean hadBusierLeader;
    private long nextCheckNs;
    private long lastBatchCount;
    private long lastLoggedBytes;
    private long servingSinceNs;
    private long successionEndNs;

    LeadershipPolicy(int shardId, ShardEngine engine, ResourceMonitor resources, LeaderLoad load) {
        this.shardId = shardId;
        this.engine = engine;
        this.replica = engine.getReplica();
        this.resources = resources;
        this.load = load;
        this.preferredNodeId = replica.getPreferredLeaderNodeId();
    }

    void watchWarmUp(BooleanSupplier warmingUp) {
        this.warmingUp = warmingUp;
    }

    void watchMachine(IntSupplier cpuSpeed, Supplier<MachineLoad> newMachine, int slowLeaderPercent) {
        machine = slowLeaderPercent == 0 ? () -> MachineLoad.UNKNOWN : newMachine;
        speeds = new SlowLeaderDetector(cpuSpeed, slowLeaderPercent);
    }

    void watchZoneAvoidance(BooleanSupplier isZoneAvoided) {
        this.isZoneAvoided = isZoneAvoided;
    }

    void startDraining() {
        draining = true;
        nextCheckNs = 0;
    }

    void poll(long nowNs) {
        boolean startsServing = engine.isServing() && !wasServing;
        wasServing = engine.isServing();
        if (startsServing) {
            successionEndNs = nowNs + MIN_LEADERSHIP_NS;
            servingSinceNs = nowNs;
            load.startMeasurement(engine.countReplies(), nowNs);
            nextCheckNs = nowNs + FIRST_CHECK_DELAY_NS;
        } else if (nowNs >= nextCheckNs) {
            nextCheckNs = nowNs + (draining ? DRAIN_RETRY_INTERVAL_NS : CHECK_INTERVAL_NS);
            checkLeadership(nowNs);
        } else if (!hadBusierLeader && load.hasBusierLeader() && canMove(nowNs)) {
            moveToBetterNode(false, nowNs);
        }
        hadBusierLeader = load.hasBusierLeader();
    }

    private boolean canMove(long nowNs) {
        return engine.isServing() && !replica.isTransferringLeadership() && nowNs - servingSinceNs >= CHECK_INTERVAL_NS;
    }

    private void checkLeadership(long nowNs) {
        boolean quiet = engine.getLoggedBatchCount() - lastBatchCount <= MAX_QUIET_BATCH_COUNT
                && engine.getLoggedBytes() - lastLoggedBytes <= MAX_QUIET_BYTES
                && !load.isBusy();
        lastLoggedBytes = engine.getLoggedBytes();
        lastBatchCount = engine.getLoggedBatchCount();
        boolean electable = !draining && !engine.isCatalogStale();
        replica.setElectable(electable);
        // No leader transfers to a last resort, so leadership does not circulate among full disks.
        boolean unsuitable = resources.isOwnDiskFull() || isZoneAvoided.getAsBoolean();
        replica.setLastResort(unsuitable || warmingUp.getAsBoolean());
        if (engine.isServing()) {
            load.updateRate(engine.countReplies(), nowNs);
        } else {
            load.clearRate();
        }
        replica.setCompetingLoad(load.getCompetingCallsPerSecond());
        load.sampleQueue(engine.getQueuedCallCount());
        speeds.updateLogRate(engine.getReplicatedBytes(), nowNs);
        replica.setCpuSpeed(speeds.getReportedSpeed(nowNs));
        replica.setMachineLoad(machine.get());
        List<FollowerStatus> followers =
                engine.isServing() ? replica.getStatus().followers() : List.of();
        speeds.addSample(followers, load.needsCpu(), nowNs);
        // A warm-up fills all idle CPU time, at a low priority.
        List<Integer> lessUtilizedNodeIds = balancer.updateDestinations(
                machine.get(),
                load.computeMachineShare(),
                load.isUtilizationCurrent(nowNs) && !warmingUp.getAsBoolean() ? followers : List.of(),
                nowNs);
        hadBusierLeader = load.hasBusierLeader();
        updatePreferredLeader(nowNs);
        if (!engine.isServing() || replica.isTransferringLeadership()) {
            servingSinceNs = nowNs;
            return;
        }
        long servingNs = nowNs - servingSinceNs;
        // Only a new leader leaves because it is warming up, or else the first warm node would get all shards.
        boolean isColdSuccessor = warmingUp.getAsBoolean() && nowNs < successionEndNs;
        if (!electable || isColdSuccessor || (unsuitable && servingNs >= MIN_LEADERSHIP_NS)) {
            startTransfer(Frames.NO_NODE, Long.MAX_VALUE, "this node should not lead");
        } else if (canMove(nowNs) && !moveToFasterNode(nowNs) && !moveToLessUtilizedNode(lessUtilizedNodeIds, nowNs)) {
            moveToBetterNode(quiet, nowNs);
        }
    }

    /** Returns whether a transfer has started. An idle shard moves too, so that a sale starts on a fast node. */
    private boolean moveToFasterNode(long nowNs) {
        for (FollowerStatus follower : speeds.listFasterFollowers(load.needsCpu(), nowNs)) {
            long maxLoad = load.computeMaxCompetingRate(speeds.computeCapacityRatio(follower));
            if (replica.transferLeadership(follower.nodeId(), maxLoad)) {
                speeds.recordTransfer(load.needsCpu(), nowNs);
                LOGGER.warn(
                        "shardId={} hands leadership to nodeId={}, whose cpuSpeed={} exceeds this node's cpuSpeed={}",
                        shardId,
                        follower.nodeId(),
                        follower.cpuSpeed(),
                        speeds.getReportedSpeed(nowNs));
                return true;
            }
        }
        return false;
    }

    /** Returns whether a transfer has started. It avoids a thread with busier leaders, from which this one would return. */
    private boolean moveToLessUtilizedNode(List<Integer> nodeIds, long nowNs) {
        for (int nodeId : nodeIds) {
            String reason =
                    "its machine has utilizationPercent=" + machine.get().utilizationPercent();
            if (load.canDepartForBalance(nowNs) && startTransfer(nodeId, load.getCompetingCallsPerSecond(), reason)) {
                load.recordDeparture(nowNs);
                return true;
            }
        }
        return false;
    }

    /**
     * Of the leaders on one thread, the one with the most calls stays. The others leave for a node with at most half
     * the load, or less if it is slower, and return only to one with no more load than their own, so no transfer causes its reverse.
     */
    private void moveToBetterNode(boolean quiet, long nowNs) {
        long competingLoad = load.getCompetingCallsPerSecond();
        boolean isPreferred = replica.getLeaderNodeId() == preferredNodeId;
        if (!isPreferred && nowNs < reorderDeadlineNs && !speeds.isFollowerSlow(preferredNodeId)) {
            startTransfer(preferredNodeId, Long.MAX_VALUE, "the preferred replica has changed");
        } else if (!isPreferred && quiet && speeds.canReturnLeadership(preferredNodeId)) {
            departForNode(preferredNodeId, competingLoad, "that replica is preferred", nowNs);
        }
        if (load.hasBusierLeader()) {
            // The stalls of a slow node cost more than sharing a lightly loaded thread.
            for (SlowLeaderDetector.Destination destination : speeds.listDestinations(load.isThreadHeavilyLoaded())) {
                long maxLoad = load.computeMaxDestinationRate(destination.speedRatio());
                departForNode(destination.nodeId(), maxLoad, "its thread has busier leaders", nowNs);
            }
        }
    }

    private void departForNode(int nodeId, long maxLoad, String reason, long nowNs) {
        if (load.canDepart(nowNs) && startTransfer(nodeId, maxLoad, reason) && load.getCompetingCallsPerSecond() > 0) {
            load.recordDeparture(nowNs);
        }
    }

    private boolean startTransfer(int nodeId, long maxLoad, String reason) {
        boolean hasStarted = !replica.isTransferringLeadership() && replica.transferLeadership(nodeId, maxLoad);
        if (hasStarted && !RateLimitedLog.isThreadMuted()) {
            LOGGER.info(
                    "shardId={} hands leadership to {}, because {}; competingCallsPerSecond={}",
                    shardId,
                    nodeId == Frames.NO_NODE ? "a follower" : "nodeId=" + nodeId,
                    reason,
                    load.getCompetingCallsPerSecond());
        }
        return hasStarted;
    }

    private void updatePreferredLeader(long nowNs) {
        if (replica.getPreferredLeaderNodeId() != preferredNodeId) {
            preferredNodeId = replica.getPreferredLeaderNodeId();
            reorderDeadlineNs = nowNs + REORDER_TIMEOUT_NS;
        }
        if (replica.getLeaderNodeId() == preferredNodeId) {
            reorderDeadlineNs = Long.MIN_VALUE;
        }
    }
}
