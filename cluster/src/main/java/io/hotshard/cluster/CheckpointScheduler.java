package io.hotshard.cluster;

import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Decides when a replica takes a checkpoint, and spreads the copying so that calls keep most of the thread. The old
 * checkpoint and the log stay on disk until the new one is durable, so the replicas of one disk take turns.
 */
final class CheckpointScheduler {
    private static final long STEP_INTERVAL_NS = 400_000;
    /** For an idle shard, and for low disk space, where the log that grows until the checkpoint ends may not fit. */
    private static final long SHORT_STEP_INTERVAL_NS = 100_000;

    private static final long START_CHECK_INTERVAL_NS = 20_000_000;

    /** Space for the new checkpoint, and as much again for the other replicas' turns and the log meanwhile. */
    private static final int LOW_SPACE_CHECKPOINT_COUNT = 2;

    /** An early checkpoint writes at most this many times the log bytes that it frees. */
    private static final int MAX_WRITE_AMPLIFICATION = 8;

    private final Replica replica;
    private final Log log;
    private final ShardStore store;
    private final long minIntervalBytes;
    private final double intervalFactor;
    private final Semaphore permit;
    private final LongSupplier spareDiskBytes;
    private final LogActivity activity;
    private boolean hasPermit;
    private long nextStepNs;

    /** intervalFactor differs between the replicas of a shard, so that they do not all take a checkpoint at once. */
    CheckpointScheduler(
            Replica replica,
            Log log,
            ShardStore store,
            long minIntervalBytes,
            double intervalFactor,
            Semaphore permit,
            LongSupplier spareDiskBytes) {
        this.replica = replica;
        this.log = log;
        this.store = store;
        this.minIntervalBytes = minIntervalBytes;
        this.intervalFactor = intervalFactor;
        this.permit = permit;
        this.spareDiskBytes = spareDiskBytes;
        this.activity = new LogActivity(log);
    }

    /** Runs between batches. Returns when the next step is due, or Long.MAX_VALUE if other events will prompt it. */
    long poll(long nowNs) {
        if (nowNs < nextStepNs) {
            return store.isCheckpointInProgress() ? nextStepNs : Long.MAX_VALUE;
        }
        LogPosition appliedPosition = replica.getAppliedPosition();
        activity.recordProgress(appliedPosition.index(), nowNs);
        if (!store.isCheckpointInProgress()) {
            releasePermit();
            if (!isCheckpointDue(appliedPosition.index()) || !permit.tryAcquire()) {
                nextStepNs = nowNs + START_CHECK_INTERVAL_NS;
                return Long.MAX_VALUE;
            }
            hasPermit = true;
            store.startCheckpoint(appliedPosition, replica.createCheckpointMetadata());
        }
        nextStepNs = nowNs + (activity.isIdle(nowNs) || isSpaceLow() ? SHORT_STEP_INTERVAL_NS : STEP_INTERVAL_NS);
        return store.continueCheckpoint(appliedPosition, replica.getCommitIndex()) ? nextStepNs : Long.MAX_VALUE;
    }

    void releasePermit() {
        if (hasPermit) {
            hasPermit = false;
            permit.release();
        }
    }

    /**
     * A busy shard lets its log grow as long as its rows, which bounds the share of its thread and disk that
     * checkpoints take. A quiet shard takes them early, because a restart loads rows several times faster than it
     * replays them. So does a shard whose disk cannot hold a long log beside two checkpoints. See
     * journal/checkpoints.md.
     */
    private boolean isCheckpointDue(long appliedIndex) {
        long checkpointIndex = store.getCheckpointPosition().index();
        if (appliedIndex <= store.getCheckpointEndPosition().index()
                || checkpointIndex < log.getStartPosition().index()
                || appliedIndex > log.getLastIndex()) {
            return false;
        }
        long rowBytes = store.getRows().getUsedBytes();
        boolean isEarly = activity.isQuiet() || isSpaceLow();
        long intervalBytes = Math.max(minIntervalBytes, isEarly ? rowBytes / MAX_WRITE_AMPLIFICATION : rowBytes);
        long appliedBytes = log.getBytesAfter(checkpointIndex) - log.getBytesAfter(appliedIndex);
        return appliedBytes >= intervalFactor * intervalBytes;
    }

    private boolean isSpaceLow() {
        return spareDiskBytes.getAsLong()
                < LOW_SPACE_CHECKPOINT_COUNT * store.getRows().getUsedBytes();
    }
}
