package io.hotshard.cluster;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ChangedRows;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.log.SegmentedLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica takes a checkpoint, and spreads the copying so that calls keep most of the thread. The old
 * checkpoint and the log stay on disk until the new one is durable, so one replica of a disk writes at a time.
 */
final class CheckpointScheduler {
    private static final long STEP_INTERVAL_NS = 400_000;
    /** For an idle shard, and for low disk space, where the log that grows until the checkpoint ends may not fit. */
    private static final long SHORT_STEP_INTERVAL_NS = 100_000;

    private static final long START_CHECK_INTERVAL_NS = 20_000_000;
    private static final long CLEANUP_INTERVAL_NS = 1_000_000_000;

    /** Long enough for a replica that waits for the permit to be polled. */
    private static final long PERMIT_YIELD_NS = 200_000_000;

    /** The permit's holder can be a leader whose commits wait for a follower that itself waits for a permit. */
    private static final long START_TIMEOUT_NS = 10_000_000_000L;

    /** How long a plan waits for space before a new one reads the whole log again. */
    private static final long PLAN_TIMEOUT_NS = 60_000_000_000L;

    /** An early checkpoint writes at most this many times the log bytes that it frees. */
    private static final int MAX_WRITE_AMPLIFICATION = 8;

    private final Replica replica;
    private final SegmentedLog log;
    private final ReadRetrier retrier;
    private final ShardStore store;
    private final long minIntervalBytes;
    private final double intervalFactor;
    private final DiskBudget budget;
    private final DiskMonitor disk;
    private final LogActivity activity;
    private final LogAgeLimit ageLimit;
    private boolean hasPermit;
    private @Nullable IncrementPlanner planner;
    private long planDeadlineNs;
    private long nextStepNs;
    private long startDeadlineNs;
    private long overdueTimeNs = Long.MAX_VALUE;
    private long nextStartNs = Long.MIN_VALUE;
    private long nextCleanupNs;
    private long handledReadErrorCount;

    // The log's appended bytes at the start of the running checkpoint, and at its last step.
    private long appendedBytesAtStart;
    private long appendedBytesAtStep;

    /** intervalFactor differs between the replicas of a shard, so that they do not all take a checkpoint at once. */
    CheckpointScheduler(
            Replica replica,
            SegmentedLog log,
            ReadRetrier retrier,
            ShardStore store,
            long minIntervalBytes,
            double intervalFactor,
            DiskBudget budget,
            DiskMonitor disk) {
        this.replica = replica;
        this.log = log;
        this.retrier = retrier;
        this.store = store;
        this.minIntervalBytes = minIntervalBytes;
        this.intervalFactor = intervalFactor;
        this.ageLimit = new LogAgeLimit(log);
        this.budget = budget;
        this.disk = disk;
        this.activity = new LogActivity(log);
    }

    /** Runs between batches. Returns when the next step is due, or Long.MAX_VALUE if other events will prompt it. */
    long poll(long nowNs) {
        if (nowNs < nextStepNs && getLagBytes() <= 0) {
            return store.isCheckpointInProgress() ? nextStepNs : Long.MAX_VALUE;
        }
        LogPosition appliedPosition = replica.getAppliedPosition();
        activity.recordProgress(appliedPosition.index(), nowNs);
        if (hasPermit && disk.hasLostCheckpointSpace()) {
            store.cancelCheckpoint();
        }
        if (hasPermit && (!store.isCheckpointInProgress() || store.isReceivingCheckpoint()) && releasePermit()) {
            nextStartNs = nowNs + PERMIT_YIELD_NS;
        }
        // A task that fails for a removed file reopens the replica, which would lose the rows that only memory holds.
        boolean hasFiles = !disk.areFilesRemoved();
        if (hasFiles && nowNs >= nextCleanupNs) {
            nextCleanupNs = nowNs + CLEANUP_INTERVAL_NS;
            deleteUnneededFiles();
            checkResultFiles();
            log.getReadVerifier().repeatFailedRead();
            if (!disk.isFull() && !store.isReceivingCheckpoint() && !store.isLoadingRows()) {
                ageLimit.poll(nowNs, disk.estimateTimeMs(), (long) (disk.getMaxLogAgeMs() / intervalFactor));
                replaceUnreadableFiles();
            }
        }
        boolean isRunning = store.isCheckpointInProgress()
                || (hasFiles && nowNs >= nextStartNs && tryStartCheckpoint(appliedPosition, nowNs));
        replica.setFreeingSpace(isFreeingSpace(nowNs));
        replica.setDiscardRequested(disk.needsDiscard(appliedPosition.index(), isCheckpointOverdue(isRunning, nowNs)));
        if (!isRunning) {
            // The completion of each read prompts a planner's next step.
            nextStepNs = nowNs + (planner == null || planner.isComplete() ? START_CHECK_INTERVAL_NS : 0);
            return Long.MAX_VALUE;
        }
        nextStepNs = nowNs + (activity.isIdle(nowNs) || disk.isLow() ? SHORT_STEP_INTERVAL_NS : STEP_INTERVAL_NS);
        return copyRows(appliedPosition) ? nextStepNs : Long.MAX_VALUE;
    }

    /** The rows in memory are intact, so a checkpoint repairs both the log and the rows file without a restart. */
    private void replaceUnreadableFiles() {
        long readErrorCount =
                replica.getPeerReadErrorCount() + log.getReadVerifier().getDamageCount();
        if (handledReadErrorCount < readErrorCount) {
            handledReadErrorCount = readErrorCount;
            ageLimit.requireCheckpoint(store.getCheckpointPosition().index() + 1);
        }
    }

    /** A leader hands over if it needs a rebuild, for which only a follower can ask, or if a full disk has stopped its replay. */
    private void checkResultFiles() {
        // Read errors can affect all replicas and end by themselves, whereas reopened replicas would stay unverified.
        if (store.hasUnlistedFailedFile()
                && store.needsRepairByReplay(
                        replica.getStatus().membership().dataNodeIds().size() == 1)) {
            throw new ReplayRequiredException();
        }
        store.verifyFailedResultFile();
        if (store.hasDamagedResultFile()) {
            replica.handleReadError();
        }
        if (store.getResults().retryDeferredWrites() && store.getResults().isBacklogged()) {
            replica.transferLeadership(Frames.NO_NODE);
        }
    }

    void close() {
        discardPlanner();
        releasePermit();
    }

    /** Returns whether another replica waits for the permit. */
    private boolean releasePermit() {
        if (!hasPermit) {
            return false;
        }
        hasPermit = false;
        disk.recordCheckpointEnd();
        return budget.releasePermit();
    }

    /** Returns whether the disk is full, and a checkpoint is running or will start without any further entry. */
    private boolean isFreeingSpace(long nowNs) {
        if (hasPermit
                || !disk.isFull()
                || !disk.hasKeptCheckpointSpace()
                || !isCheckpointDue(replica.getCommitIndex())) {
            startDeadlineNs = nowNs + START_TIMEOUT_NS;
            return hasPermit && disk.isFull();
        }
        return nowNs < startDeadlineNs;
    }

    /** Returns whether a full disk has had no space for a due checkpoint or an increment for START_TIMEOUT_NS. */
    private boolean isCheckpointOverdue(boolean isRunning, long nowNs) {
        if (isRunning
                || !disk.isFull()
                || !isCheckpointDue(replica.getAppliedPosition().index())) {
            overdueTimeNs = Long.MAX_VALUE;
        } else {
            overdueTimeNs = Math.min(overdueTimeNs, nowNs + START_TIMEOUT_NS);
        }
        return nowNs >= overdueTimeNs && (planner == null || planner.isComplete());
    }

    private boolean tryStartCheckpoint(LogPosition appliedPosition, long nowNs) {
        if (!isCheckpointDue(appliedPosition.index())) {
            discardPlanner();
            return false;
        }
        if (disk.getMissingCheckpointBytes() > 0) {
            log.deleteSpareFiles();
            return !store.isCheckpointDiscarded() && tryStartIncrement(appliedPosition, nowNs);
        }
        discardPlanner();
        if (!tryAcquirePermit()) {
            return false;
        }
        store.startCheckpoint(appliedPosition, replica.createCheckpointMetadata(appliedPosition.index()));
        disk.recordCheckpointStart(Long.MAX_VALUE);
        return true;
    }

    /** Continues to plan an incremental checkpoint, if a whole one will not fit. Returns whether it has started one. */
    private boolean tryStartIncrement(LogPosition appliedPosition, long nowNs) {
        long endIndex = replica.getCommitIndex();
        long checkpointIndex = store.getCheckpointPosition().index();
        if (planner != null && planner.getCheckpointIndex() != checkpointIndex) {
            discardPlanner();
        }
        if (planner == null) {
            // During a replay, the entries that supersede the others are still to come.
            if (appliedPosition.index() < endIndex
                    || log.getBytesAfter(checkpointIndex) - log.getBytesAfter(endIndex) < log.getSegmentBytes()
                    || disk.willCheckpointFit()) {
                return false;
            }
            planner = new IncrementPlanner(log, retrier, checkpointIndex, endIndex);
            planDeadlineNs = nowNs + PLAN_TIMEOUT_NS;
        }
        planner.continueReading();
        if (!planner.isComplete() || !tryAcquirePermit()) {
            return false;
        }
        LogPosition position = planner.selectStartPosition(disk.getIncrementSpaceBytes());
        if (position == null) {
            releasePermit();
            if (nowNs >= planDeadlineNs) {
                discardPlanner();
            }
            return false;
        }
        ChangedRows changes = planner.getChanges();
        planner = null;
        store.startIncrementalCheckpoint(
                position, appliedPosition, replica.createCheckpointMetadata(position.index()), changes);
        disk.recordCheckpointStart(changes.getSelectedBytes());
        return true;
    }

    private void discardPlanner() {
        if (planner != null) {
            planner.close();
            planner = null;
        }
    }

    private boolean tryAcquirePermit() {
        hasPermit = budget.tryAcquirePermit();
        appendedBytesAtStart = log.getAppendedBytes();
        appendedBytesAtStep = appendedBytesAtStart;
        return hasPermit;
    }

    /** Copies one step, and more if the copy lags behind the log. Returns whether it could continue at once. */
    private boolean copyRows(LogPosition appliedPosition) {
        long targetBytes = store.getCopiedBytes() + getLagBytes();
        appendedBytesAtStep = log.getAppendedBytes();
        boolean canProgress;
        do {
            canProgress = store.continueCheckpoint(appliedPosition, replica.getCommitIndex());
        } while (canProgress && store.getCopiedBytes() < targetBytes);
        return canProgress;
    }

    /**
     * Returns what the next step must copy to keep pace with the log. Unless disk space is low, the log may first grow by
     * one interval, since pacing takes time from calls. A step copies at most twice what was logged since the last.
     */
    private long getLagBytes() {
        if (!hasPermit) {
            return 0;
        }
        long allowedBytes =
                disk.isLow() ? 0 : Math.max(minIntervalBytes, store.getRows().getUsedBytes());
        long lagBytes = log.getAppendedBytes() - appendedBytesAtStart - store.getCopiedBytes() - allowedBytes;
        return Math.clamp(lagBytes, 0, 2 * (log.getAppendedBytes() - appendedBytesAtStep));
    }

    private void deleteUnneededFiles() {
        // A follower that has no space for entries cannot learn the floor from its log.
        store.getResults().expireBefore(replica.getLeaderExpiryFloorMs());
        replica.setExpiryFloorMs(store.getResults().getExpiryFloorMs());
        store.deleteExpiredResultFiles();
    }

    /**
     * A busy shard lets its log grow as long as its rows, which bounds the share of its thread and disk that
     * checkpoints take. A quiet shard takes them early, because a restart loads rows several times faster than it
     * replays them. So does a shard whose disk cannot hold a long log beside two checkpoints. On a full disk the log no
     * longer grows, so one segment is enough. Removed rows log few bytes, but take space until the next checkpoint. See journal/design/checkpoints.md and journal/design/full-disk.md.
     */
    private boolean isCheckpointDue(long appliedIndex) {
        long checkpointIndex = store.getCheckpointPosition().index();
        if (appliedIndex < checkpointIndex
                || appliedIndex < store.getCheckpointEndPosition().index()
                || checkpointIndex < log.getStartPosition().index()
                || appliedIndex > log.getLastIndex()
                || store.hasUnlistedFailedFile()) {
            return false;
        }
        if (store.isCheckpointDiscarded()) {
            return !disk.isAwaitingTransfer();
        }
        long rowBytes = store.getRows().getUsedBytes();
        long rowIntervalBytes = activity.isQuiet() || disk.isLow() ? rowBytes / MAX_WRITE_AMPLIFICATION : rowBytes;
        long minBytes = Math.min(minIntervalBytes, log.getSegmentBytes());
        long appliedBytes = log.getBytesAfter(checkpointIndex) - log.getBytesAfter(appliedIndex);
        long removedBytes = store.getSizes().removedRowBytes();
        // Age alone must not make a checkpoint overdue, for which a full disk deletes the previous one.
        boolean isTooOld = ageLimit.isCheckpointDue(checkpointIndex, appliedIndex)
                && !disk.isFull()
                && disk.getMissingCheckpointBytes() <= 0;
        return isTooOld
                || (disk.isFull() && appliedBytes + removedBytes >= minBytes)
                || removedBytes >= intervalFactor * Math.max(minBytes, rowIntervalBytes)
                || appliedBytes >= intervalFactor * Math.max(minIntervalBytes, rowIntervalBytes);
    }
}
