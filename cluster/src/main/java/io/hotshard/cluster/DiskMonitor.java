package io.hotshard.cluster;

import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.replication.DiskState;
import io.hotshard.replication.Replica;
import io.hotshard.replication.TransferAdmission;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.checkpoint.StoreSizes;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.log.LogListing;
import io.hotshard.storage.log.RetainedLog;
import io.hotshard.storage.log.SegmentedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the space for the next checkpoint of every replica on a disk, beside the reserve of minUsableDiskBytes. It
 * reports one replica's claim to the {@link DiskBudget}, and derives that replica's state from all claims. See
 * journal/bugs/storage/log-fills-disk.md.
 */
final class DiskMonitor implements TransferAdmission {
    private record Measurement(LogListing listing, DiskSpace space) {}

    private static final long CLAIM_INTERVAL_NS = 5_000_000;
    private static final long MEASUREMENT_INTERVAL_NS = 200_000_000;

    /** A replica also measures the disk whenever it has written this fraction of the reserve, or else a segment. */
    private static final int MEASUREMENTS_PER_RESERVE = 16;

    private static final long EXHAUSTION_REPORT_NS = 1_000_000_000;

    private static final DiskSpace NO_SPACE = DiskSpace.combineClaims(0, List.of());

    /** Outlasts the interval at which a leader repeats its offer. */
    private static final long TRANSFER_REFUSAL_REPORT_NS = 15_000_000_000L;

    private final int shardId;
    private final long reserveBytes;
    private final SegmentedLog log;
    private final RetainedLogDater dater;
    private final ShardStore store;
    private final Disk disk;
    private final DiskBudget budget;
    private ChangeRetention retention = ChangeRetention.NONE;
    private LongSupplier wallClock = () -> 0;
    private LongSupplier confirmedClock = () -> Replica.UNKNOWN_TIME;

    private @Nullable OverdueLoanMonitor overdueLoans;

    /** The shard's time in the last applied batch, as of the last measurement. */
    private long batchTimeMs;

    private DiskSpace space;
    private DiskState state = DiskState.AVAILABLE;
    private @Nullable String refusal;
    private @Nullable String transferRefusal;
    private boolean measuring;
    private boolean filesRemoved;
    private List<String> abandonedFileNames = List.of();
    private long measuredWrittenBytes;
    private long measuredLogBytes;
    private long nowNs;
    private long nextClaimNs = Long.MIN_VALUE;
    private long nextMeasurementNs = Long.MIN_VALUE;
    private long remainingExhaustedMeasurementCount;
    private long transferRefusalDeadlineNs;

    /** The size of the checkpoint that was admitted last. */
    private long transferBytes;

    /** The rows files and the log that the last discarded checkpoint covered. */
    private long discardedBytes;

    private boolean discardsForTransfer;

    // The last transfer that was refused while this replica had its checkpoint.
    private long offeredBytes;
    private boolean isOfferOptional;
    private long offerDeadlineNs = Long.MIN_VALUE;

    /** A bound on the rows that the running checkpoint writes, or -1 if none is running. */
    private long maxRowBytes = -1;

    DiskMonitor(int shardId, long reserveBytes, SegmentedLog log, ShardStore store, Disk disk, DiskBudget budget) {
        this.shardId = shardId;
        this.reserveBytes = reserveBytes;
        this.log = log;
        this.dater = new RetainedLogDater(log.getRetainedLog());
        this.store = store;
        this.disk = disk;
        this.budget = budget;
        this.space = budget.getSpace();
    }

    static boolean isDiskExhausted(long usableBytes, long reserveBytes) {
        return usableBytes < reserveBytes / 2;
    }

    /** Reports an exhausted disk for a second, so that the leader does not at once resend the data that did not fit. */
    void recordExhaustion() {
        remainingExhaustedMeasurementCount = EXHAUSTION_REPORT_NS / MEASUREMENT_INTERVAL_NS;
    }

    void setChangeRetention(ChangeRetention newRetention) {
        retention = newRetention;
    }

    /** Keeps the changes that the feed withholds from expiring. */
    void monitorLoans(IntSupplier clusterVersion) {
        overdueLoans = new OverdueLoanMonitor(store, log.getRetainedLog(), clusterVersion);
    }

    /** Both return milliseconds. newConfirmedClock is {@link Replica#getConfirmedTimeMs}. */
    void setClocks(LongSupplier newWallClock, LongSupplier newConfirmedClock) {
        wallClock = newWallClock;
        confirmedClock = newConfirmedClock;
    }

    /** Returns the confirmed time, or while there is none, this node's wall time. */
    long estimateTimeMs() {
        long confirmedTimeMs = confirmedClock.getAsLong();
        return confirmedTimeMs == Replica.UNKNOWN_TIME ? wallClock.getAsLong() : confirmedTimeMs;
    }

    long getMaxLogAgeMs() {
        return retention.maxLogAgeMs();
    }

    void poll(long timeNs) {
        nowNs = timeNs;
        if (nowNs >= nextClaimNs || isMeasurementDue()) {
            nextClaimNs = nowNs + CLAIM_INTERVAL_NS;
            budget.setClaim(shardId, createClaim());
            if (isMeasurementDue()) {
                measureDisk();
            }
            updateState(budget.getSpace());
        }
    }

    private boolean isMeasurementDue() {
        long intervalBytes = reserveBytes > 0 ? reserveBytes / MEASUREMENTS_PER_RESERVE : log.getSegmentBytes();
        return !measuring
                && (nowNs >= nextMeasurementNs || Math.abs(countWrittenBytes() - measuredWrittenBytes) > intervalBytes);
    }

    private long countWrittenBytes() {
        return log.getAppendedBytes() + store.getCopiedBytes();
    }

    private void measureDisk() {
        measuring = true;
        if (!store.isLoadingRows()) {
            batchTimeMs = BatchCounters.readFrom(store.getRows()).timeMs();
        }
        measuredWrittenBytes = countWrittenBytes();
        nextMeasurementNs = nowNs + MEASUREMENT_INTERVAL_NS;
        long appendedBytes = log.getAppendedBytes();
        long unwrittenLogBytes = log.getBytesAfter(log.getDurableIndex());
        Disk.Task<Measurement> task = files -> {
            LogListing listing = LogListing.readFrom(files);
            return new Measurement(
                    listing,
                    listing.hasSegments()
                            ? budget.recordUsableBytes(Math.max(0, files.getUsableBytes() - unwrittenLogBytes))
                            : NO_SPACE);
        };
        disk.submit(Disk.Queue.READ, task, measurement -> {
            measuring = false;
            filesRemoved = !measurement.listing().hasSegments();
            abandonedFileNames = measurement.listing().abandonedFileNames();
            measuredLogBytes = appendedBytes;
            remainingExhaustedMeasurementCount = Math.max(0, remainingExhaustedMeasurementCount - 1);
            updateState(measurement.space());
            if (!filesRemoved) {
                expireRetainedLog();
            }
        });
    }

    private DiskClaim createClaim() {
        StoreSizes sizes = store.getSizes();
        if (store.isReceivingCheckpoint()) {
            return createTransferClaim(transferBytes, sizes, 0);
        }
        long checkpointBytes = estimateCheckpointBytes(sizes);
        long pendingBytes = maxRowBytes < 0 || !store.isCheckpointInProgress()
                ? 0
                : Math.max(0, Math.min(checkpointBytes, maxRowBytes) - sizes.writtenBytes());
        return new DiskClaim(
                checkpointBytes,
                pendingBytes,
                pendingBytes + sizes.writtenBytes() + sizes.deletingBytes() + log.getDeletingBytes(),
                sizes.retainedBytes()
                        + log.getReclaimableBytes(store.getCheckpointPosition().index()));
    }

    /** The installation frees the present checkpoint and the whole log. */
    private DiskClaim createTransferClaim(long sizeBytes, StoreSizes sizes, long nextCheckpointBytes) {
        return new DiskClaim(
                nextCheckpointBytes,
                Math.max(0, sizeBytes - sizes.writtenBytes()),
                getReplaceableBytes(sizes) + sizes.deletingBytes() + log.getDeletingBytes(),
                0);
    }

    private long getReplaceableBytes(StoreSizes sizes) {
        return sizes.checkpointBytes()
                + log.getBytesAfter(log.getStartPosition().index());
    }

    /** Rows take more memory than disk space, and each one is either in the last checkpoint or in the log after it. */
    private long estimateCheckpointBytes(StoreSizes sizes) {
        long storedBytes = store.isCheckpointDiscarded()
                ? discardedBytes + getUncheckpointedLogBytes()
                : sizes.rowsFileBytes() + getUncheckpointedLogBytes();
        return Math.min(store.getRows().getUsedBytes(), storedBytes) + sizes.unwrittenResultBytes();
    }

    private long getUncheckpointedLogBytes() {
        return log.getBytesAfter(store.getCheckpointPosition().index());
    }

    private void updateState(DiskSpace latest) {
        space = filesRemoved ? NO_SPACE : latest;
        state = filesRemoved ? DiskState.UNWRITABLE : computeState();
        if (filesRemoved) {
            refusal = "shard " + shardId + " cannot store data: its files have been removed";
        } else if (space.usableBytes() < reserveBytes) {
            refusal = describeShortage("is below " + reserveBytes);
        } else if (space.getMaxSpareBytes() < reserveBytes) {
            refusal = describeShortage("is too little for minUsableDiskBytes=" + reserveBytes
                    + " and the next checkpoint of checkpointBytes=" + space.checkpointBytes());
        } else {
            refusal = null;
        }
        if (nowNs >= transferRefusalDeadlineNs) {
            transferRefusal = null;
        }
        if (!filesRemoved) {
            log.setSpaceNeeded(isSpaceNeeded());
            limitRetainedLog();
        }
    }

    private void limitRetainedLog() {
        RetainedLog retained = log.getRetainedLog();
        boolean enabled = retention.durationMs() > 0 && retention.maxNodeBytes() > 0 && !isSpaceNeeded();
        retained.setEnabled(enabled, Math.max(batchTimeMs, confirmedClock.getAsLong()));
        while ((exceedsRetentionBudget(retained) || !enabled) && retained.getOldestTimeMs() != Long.MAX_VALUE) {
            retained.releaseOldestSegment();
        }
    }

    private void expireRetainedLog() {
        long monotonicMs = TimeUnit.NANOSECONDS.toMillis(nowNs);
        RetainedLog retained = log.getRetainedLog();
        dater.dateSegments(monotonicMs, wallClock.getAsLong(), confirmedClock.getAsLong(), batchTimeMs);
        long durationMs = retention.durationMs();
        retained.releaseExpiredSegments(
                monotonicMs, overdueLoans == null ? durationMs : overdueLoans.updatePins(monotonicMs, durationMs));
    }

    private boolean exceedsRetentionBudget(RetainedLog retained) {
        RetentionBudget.Usage usage = new RetentionBudget.Usage(
                retained.getSizeBytes(), retained.getOldestTimeMs(), nowNs < offerDeadlineNs ? offeredBytes : 0);
        return budget.getRetention()
                .updateUsage(shardId, usage, space.getSpareBytes() - reserveBytes, retention.maxNodeBytes());
    }

    private DiskState computeState() {
        if (space.usableBytes() < reserveBytes / 8
                || (space.pendingBytes() > 0 && space.getFreeBytes() < reserveBytes / 4)) {
            return DiskState.UNWRITABLE;
        }
        // A leader sends an exhausted follower offers of its checkpoint instead of entries.
        if (remainingExhaustedMeasurementCount > 0
                || isDiskExhausted(getUnreservedBytes(), reserveBytes)
                || (store.isCheckpointDiscarded() && !store.isReceivingCheckpoint())) {
            return DiskState.EXHAUSTED;
        }
        return Math.min(space.usableBytes(), space.getMaxSpareBytes()) < reserveBytes
                ? DiskState.FULL
                : DiskState.AVAILABLE;
    }

    /**
     * Returns the usable bytes less the space that is kept for a checkpoint. A pause of replication must end with that
     * checkpoint, so none is kept if it does not fit, and the log may always reach the position that makes it due.
     */
    private long getUnreservedBytes() {
        long spareBytes = space.getMaxSpareBytes();
        if (spareBytes < 0
                || log.getLastIndex() < store.getCheckpointEndPosition().index()) {
            return space.usableBytes();
        }
        long missingLogBytes = log.getSegmentBytes() - getUncheckpointedLogBytes();
        return Math.min(
                space.usableBytes(),
                missingLogBytes > 0 ? Math.max(spareBytes, reserveBytes / 2 + missingLogBytes) : spareBytes);
    }

    /** Returns how far the log can grow before the disk is exhausted. It is positive until a measurement shows that. */
    long getEntrySpaceBytes() {
        long unmeasuredBytes = log.getAppendedBytes() - measuredLogBytes;
        return state.isExhausted() ? 0 : Math.max(1, getUnreservedBytes() - reserveBytes / 2 - unmeasuredBytes);
    }

    private String describeShortage(String comparison) {
        return "shard " + shardId + " is out of disk space: usableBytes=" + space.usableBytes() + " " + comparison
                + (store.isCheckpointDiscarded()
                        ? "; this replica has deleted its checkpoint to make room for the next"
                        : "");
    }

    DiskState getState() {
        return state;
    }

    /** Returns why this disk accepts no writes other than deletions, or null. */
    @Nullable
    String getRefusal() {
        return refusal;
    }

    /** Returns why this replica has recently refused its leader's checkpoint, or null. */
    @Nullable
    String getTransferRefusal() {
        return transferRefusal;
    }

    boolean areFilesRemoved() {
        return filesRemoved;
    }

    List<String> getAbandonedFileNames() {
        return abandonedFileNames;
    }

    boolean isFull() {
        return refusal != null;
    }

    /** Returns whether every replica's checkpoint will fit, if only within the reserve. */
    boolean hasKeptCheckpointSpace() {
        return space.getMaxSpareBytes() >= 0;
    }

    /** Returns whether all optional retention must end. That happens before it could cause a refusal. */
    boolean isSpaceNeeded() {
        return Math.min(space.usableBytes() - reserveBytes / 2, space.getSpareBytes()) < reserveBytes;
    }

    /** Returns whether the disk would be full if the log grew by the size of the rows, or by the reserve. */
    boolean isLow() {
        long spareBytes = space.getMaxSpareBytes();
        return spareBytes / 2 < reserveBytes
                || spareBytes - reserveBytes < store.getRows().getUsedBytes();
    }

    /**
     * Returns by how much a checkpoint exceeds the space for it, which is negative if it fits. It may use most of the
     * reserve, since nothing else can free the log, but waits for the space that running deletions will return.
     */
    long getMissingCheckpointBytes() {
        long freeBytes = Math.max(0, space.getFreeBytes());
        long marginBytes = Math.max(
                Math.min(reserveBytes / 8, freeBytes / 2), Math.min(reserveBytes, space.getMaxSpareBytes()) / 2);
        StoreSizes sizes = store.getSizes();
        return estimateCheckpointBytes(sizes) + Math.max(marginBytes, sizes.manifestBytes()) - freeBytes;
    }

    /** Returns whether a checkpoint will fit once the running tasks have ended, and all optional retention. */
    boolean willCheckpointFit() {
        long freeBytes = space.getMaxSpareBytes() + space.checkpointBytes();
        return freeBytes - estimateCheckpointBytes(store.getSizes()) >= reserveBytes / 8;
    }

    /** Returns the space for the rows of an incremental checkpoint. */
    long getIncrementSpaceBytes() {
        long freeBytes = Math.max(0, space.getFreeBytes());
        StoreSizes sizes = store.getSizes();
        return freeBytes
                - Math.min(reserveBytes, freeBytes) / 32
                - sizes.unwrittenResultBytes()
                - sizes.manifestBytes();
    }

    /** maxRowBytes is Long.MAX_VALUE unless the checkpoint is incremental. */
    void recordCheckpointStart(long maxRowBytes) {
        this.maxRowBytes = maxRowBytes;
        budget.setClaim(shardId, createClaim());
    }

    /** Measures again at once, because the latest measurement includes the checkpoint. */
    void recordCheckpointEnd() {
        maxRowBytes = -1;
        nextMeasurementNs = Long.MIN_VALUE;
    }

    /** Returns whether other files have taken the space of the running checkpoint, so that its writes would fail. */
    boolean hasLostCheckpointSpace() {
        return space.usableBytes() < Math.min(space.pendingBytes(), reserveBytes / 8);
    }

    /**
     * A transfer must fit beside half of the reserve, and must not take the space of another replica's checkpoint. An
     * optional one must also end the exhaustion of the disk.
     */
    @Override
    public boolean admitTransfer(long sizeBytes, boolean optional) {
        boolean isRequired = !optional || store.isCheckpointDiscarded();
        if (!isRequired && (!state.isExhausted() || store.isCheckpointInProgress())) {
            return false;
        }
        StoreSizes sizes = store.getSizes();
        boolean needsSpareBytes =
                !isRequired || (sizeBytes > getReplaceableBytes(sizes) && !store.isCheckpointDiscarded());
        boolean admitted = budget.trySetClaim(
                shardId,
                createTransferClaim(sizeBytes + sizes.writtenBytes(), sizes, isRequired ? 0 : sizeBytes),
                resulting -> !isDiskExhausted(resulting.getFreeBytes(), reserveBytes)
                        && !(needsSpareBytes && isDiskExhausted(resulting.getMaxSpareBytes(), reserveBytes)));
        if (!admitted && !store.isCheckpointDiscarded()) {
            offeredBytes = sizeBytes;
            isOfferOptional = optional;
            offerDeadlineNs = nowNs + TRANSFER_REFUSAL_REPORT_NS;
        }
        if (admitted) {
            offerDeadlineNs = Long.MIN_VALUE;
            transferBytes = sizeBytes;
            transferRefusal = null;
        } else if (isRequired) {
            transferRefusalDeadlineNs = nowNs + TRANSFER_REFUSAL_REPORT_NS;
            transferRefusal = describeShortage("is too little to receive the leader's checkpoint of sizeBytes="
                    + sizeBytes + ", beside half of minUsableDiskBytes=" + reserveBytes
                    + " and the checkpoints of the node's other replicas");
        }
        return admitted;
    }

    /**
     * Returns whether a checkpoint fits only in the space of the present one and of the log through appliedIndex: the one that
     * the leader has recently offered, or a local one if isCheckpointOverdue.
     */
    boolean needsDiscard(long appliedIndex, boolean isCheckpointOverdue) {
        boolean hasOffer = nowNs < offerDeadlineNs;
        if ((!hasOffer && !isCheckpointOverdue) || store.isCheckpointDiscarded() || store.isCheckpointInProgress()) {
            return false;
        }
        StoreSizes sizes = store.getSizes();
        long freeBytes = space.getFreeBytes() + sizes.rowsFileBytes() + log.getReclaimableBytes(appliedIndex);
        discardedBytes = sizes.rowsFileBytes() + getUncheckpointedLogBytes();
        discardsForTransfer = hasOffer && enablesTransfer(freeBytes - offeredBytes);
        long checkpointBytes = estimateCheckpointBytes(sizes);
        return discardsForTransfer
                || (isCheckpointOverdue
                        && !willCheckpointFit()
                        && (endsExhaustion(freeBytes - checkpointBytes)
                                || freeBytes - 2 * checkpointBytes >= reserveBytes));
    }

    private boolean enablesTransfer(long remainingBytes) {
        return isOfferOptional
                ? endsExhaustion(remainingBytes)
                : isDiskExhausted(space.getFreeBytes() - offeredBytes, reserveBytes)
                        && !isDiskExhausted(remainingBytes - reserveBytes / 8, reserveBytes);
    }

    /** With less than the reserve, the next entries would exhaust the disk again. */
    private boolean endsExhaustion(long remainingBytes) {
        return isDiskExhausted(space.usableBytes(), reserveBytes) && remainingBytes >= reserveBytes;
    }

    /** Returns whether the space of a discarded checkpoint is kept for the leader's next offer. */
    boolean isAwaitingTransfer() {
        return store.isCheckpointDiscarded() && discardsForTransfer && nowNs < offerDeadlineNs;
    }

    void close() {
        budget.removeClaim(shardId);
    }
}
