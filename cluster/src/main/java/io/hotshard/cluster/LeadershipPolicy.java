package io.hotshard.cluster;

import io.hotshard.engine.ShardEngine;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Replica;
import java.util.function.BooleanSupplier;

/**
 * Hands leadership away before a shutdown, from a full disk, from an outdated application or from a thread that a
 * hot shard needs, and back to the preferred replica in a quiet period.
 */
final class LeadershipPolicy {
    private static final long CHECK_INTERVAL_NS = 250_000_000;
    private static final long DRAIN_RETRY_INTERVAL_NS = 10_000_000;
    /** A transfer pauses the shard for a few milliseconds, so one that logs more batches per check is left alone. */
    private static final int MAX_QUIET_BATCH_COUNT = 25;

    /** An overloaded shard logs few batches, but large ones. */
    private static final int MAX_QUIET_BYTES = 64 * 1024;
    /** If all threads are needed, or disks are full in turn, leadership moves no more often than this. */
    private static final long MIN_LEADERSHIP_NS = 2_000_000_000;
    /**
     * For this long after a membership change names another preferred leader, a busy shard is transferred too. It
     * outlasts the warm-up of a node that has just been added.
     */
    private static final long REORDER_TIMEOUT_NS = 90_000_000_000L;

    private final ShardEngine engine;
    private final Replica replica;
    private final ResourceMonitor resources;
    private int preferredNodeId;
    private long reorderDeadlineNs = Long.MIN_VALUE;
    private BooleanSupplier warmingUp = () -> false;
    private LeaderThread thread = new LeaderThread();
    private boolean draining;
    private boolean quiet = true;
    private long nextCheckNs;
    private long lastBatchCount;
    private long lastLoggedBytes;
    private long servingSinceNs;
    private long lastHotBacklogNs;

    LeadershipPolicy(ShardEngine engine, ResourceMonitor resources) {
        this.engine = engine;
        this.replica = engine.getReplica();
        this.resources = resources;
        this.preferredNodeId = replica.getPreferredLeaderNodeId();
    }

    void watchWarmUp(BooleanSupplier warmingUp) {
        this.warmingUp = warmingUp;
    }

    void setThread(LeaderThread leaderThread) {
        thread = leaderThread;
    }

    void startDraining() {
        draining = true;
        nextCheckNs = 0;
    }

    void poll(long nowNs) {
        yieldToHotShard(nowNs);
        if (nowNs < nextCheckNs) {
            return;
        }
        nextCheckNs = nowNs + (draining ? DRAIN_RETRY_INTERVAL_NS : CHECK_INTERVAL_NS);
        quiet = engine.getLoggedBatchCount() - lastBatchCount <= MAX_QUIET_BATCH_COUNT
                && engine.getLoggedBytes() - lastLoggedBytes <= MAX_QUIET_BYTES;
        lastLoggedBytes = engine.getLoggedBytes();
        lastBatchCount = engine.getLoggedBatchCount();
        boolean electable = !draining && !engine.isCatalogStale();
        replica.setElectable(electable);
        // No leader transfers to a last resort, so leadership does not circulate among full disks.
        replica.setLastResort(resources.isOwnDiskFull()
                || warmingUp.getAsBoolean()
                || (!engine.isServing() && thread.hasHotBacklog(nowNs)));
        updatePreferredLeader(nowNs);
        if (!engine.isServing() || replica.isTransferringLeadership()) {
            servingSinceNs = nowNs;
            return;
        }
        long servingNs = nowNs - servingSinceNs;
        if (!electable || (resources.isOwnDiskFull() && servingNs >= MIN_LEADERSHIP_NS)) {
            replica.transferLeadership(Frames.NO_NODE);
        } else if ((quiet || nowNs < reorderDeadlineNs)
                && servingNs >= 2 * CHECK_INTERVAL_NS
                && replica.getLeaderNodeId() != preferredNodeId) {
            replica.transferLeadership(preferredNodeId);
        }
    }

    /**
     * After a failover, the hot shard's new node also leads a shard of its own, which takes up to half of the thread.
     */
    private void yieldToHotShard(long nowNs) {
        if (engine.hasHotBacklog(nowNs)) {
            thread.reportHotBacklog(nowNs);
            lastHotBacklogNs = nowNs;
        } else if (thread.hasHotBacklog(nowNs)
                && !quiet
                && engine.isServing()
                && nowNs - Math.max(servingSinceNs, lastHotBacklogNs) >= MIN_LEADERSHIP_NS) {
            servingSinceNs = nowNs;
            replica.transferLeadership(Frames.NO_NODE);
        }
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
