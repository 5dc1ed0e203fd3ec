package io.hotshard.cluster;

import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;

/** Decides when a replica takes a checkpoint, and spreads the copying so that calls keep most of the thread. */
final class CheckpointScheduler {
    private static final long STEP_INTERVAL_NS = 400_000;
    private static final long START_CHECK_INTERVAL_NS = 20_000_000;

    private final Replica replica;
    private final Log log;
    private final ShardStore store;
    private final long minIntervalBytes;
    private final double intervalFactor;
    private long nextStepNs;

    /** intervalFactor differs between replicas, so that they do not all take their checkpoints at once. */
    CheckpointScheduler(Replica replica, Log log, ShardStore store, long minIntervalBytes, double intervalFactor) {
        this.replica = replica;
        this.log = log;
        this.store = store;
        this.minIntervalBytes = minIntervalBytes;
        this.intervalFactor = intervalFactor;
    }

    /** Runs between batches. Returns when the next step is due, or Long.MAX_VALUE if other events will prompt it. */
    long poll(long nowNs) {
        if (nowNs < nextStepNs) {
            return store.isCheckpointInProgress() ? nextStepNs : Long.MAX_VALUE;
        }
        LogPosition appliedPosition = replica.getAppliedPosition();
        if (!store.isCheckpointInProgress()) {
            if (!isCheckpointDue(appliedPosition.index())) {
                nextStepNs = nowNs + START_CHECK_INTERVAL_NS;
                return Long.MAX_VALUE;
            }
            store.startCheckpoint(appliedPosition, replica.createCheckpointMetadata());
        }
        nextStepNs = nowNs + STEP_INTERVAL_NS;
        return store.continueCheckpoint(appliedPosition, replica.getCommitIndex()) ? nextStepNs : Long.MAX_VALUE;
    }

    /** A log as long as the rows bounds both the replay time and the share of disk writes that checkpoints take. */
    private boolean isCheckpointDue(long appliedIndex) {
        long checkpointIndex = store.getCheckpointPosition().index();
        if (appliedIndex <= store.getCheckpointEndPosition().index()
                || checkpointIndex < log.getStartPosition().index()
                || appliedIndex > log.getLastIndex()) {
            return false;
        }
        long appliedBytes = log.getBytesAfter(checkpointIndex) - log.getBytesAfter(appliedIndex);
        return appliedBytes
                >= intervalFactor * Math.max(minIntervalBytes, store.getRows().getUsedBytes());
    }
}
