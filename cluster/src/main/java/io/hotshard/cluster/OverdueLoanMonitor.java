package io.hotshard.cluster;

import io.hotshard.engine.loan.StoredLoans;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.RetainedLog;
import io.hotshard.storage.rows.RowStore;
import java.util.LongSummaryStatistics;
import java.util.function.IntSupplier;

/**
 * Pins a replica's retained log while a loan or a fence is overdue, because the change feed withholds changes until its end.
 * Shard thread only. See journal/design/feed-and-loans.md.
 */
final class OverdueLoanMonitor {
    private static final long MAX_SAMPLE_INTERVAL_MS = 10_000;

    /** Detection takes up to two intervals, and must precede the expiry. */
    private static final int MIN_SAMPLES_PER_RETENTION = 4;

    /** Covers the detection, and the shorter loans that have overlapped before the overdue one. */
    private static final int PINNED_INTERVAL_COUNT = 6;

    /** Covers the detection of a loan that was open before the replica's opening. A load of rows or a pause delays the samples. */
    private static final int RECOVERY_SAMPLE_COUNT = 4;

    private static final long NO_LOAN_ID = Long.MIN_VALUE;

    private final ShardStore store;
    private final RetainedLog retained;
    private final IntSupplier clusterVersion;

    /** The last retained index at the opening if the checkpoint has a loan or a fence, or else 0. */
    private final long recoveredIndex;

    private boolean isOverdue;
    private long sampleCount;
    private long sampleTimeMs;

    /** The highest ID that a loan can have had at the last sample. */
    private long maxSampledLoanId = NO_LOAN_ID;

    OverdueLoanMonitor(ShardStore store, RetainedLog retained, IntSupplier clusterVersion) {
        this.store = store;
        this.retained = retained;
        this.clusterVersion = clusterVersion;
        this.isOverdue = retained.hasPinnedSegment();
        RowStore rows = store.getRows();
        boolean hasLoan = StoredLoans.summarizeLoanIds(rows).getCount() > 0 || StoredLoans.hasFence(rows);
        this.recoveredIndex = hasLoan ? retained.getLastIndex() : 0;
    }

    /** Must precede each expiry check, and returns the retention that this check must apply. */
    long updatePins(long monotonicMs, long retentionMs) {
        long intervalMs = Math.min(MAX_SAMPLE_INTERVAL_MS, retentionMs / MIN_SAMPLES_PER_RETENTION);
        boolean canPin = clusterVersion.getAsInt() >= ClusterVersions.V3;
        if (!store.isLoadingRows() && canPin && (sampleCount == 0 || monotonicMs - sampleTimeMs >= intervalMs)) {
            sampleLoans(store.getRows());
            sampleTimeMs = monotonicMs;
        }
        // No sample has covered the downtime, so the pinned period is then measured from the last compaction before it.
        boolean isRecovering = canPin && recoveredIndex > 0 && sampleCount <= RECOVERY_SAMPLE_COUNT;
        long referenceMs = isRecovering ? retained.getCompactionTimeMs(recoveredIndex, monotonicMs) : monotonicMs;
        long pinStartMs = referenceMs - PINNED_INTERVAL_COUNT * intervalMs;
        if (isOverdue) {
            retained.pinSegments(pinStartMs);
        } else {
            retained.unpinSegments(monotonicMs);
        }
        return isRecovering ? Math.max(retentionMs, monotonicMs - pinStartMs) : retentionMs;
    }

    /** A fence stands for unknown loans of any ID. */
    private void sampleLoans(RowStore rows) {
        LongSummaryStatistics loanIds = StoredLoans.summarizeLoanIds(rows);
        boolean hasFence = StoredLoans.hasFence(rows);
        if (sampleCount > 0) {
            isOverdue = maxSampledLoanId != NO_LOAN_ID
                    && (hasFence || (loanIds.getCount() > 0 && loanIds.getMin() <= maxSampledLoanId));
        }
        maxSampledLoanId = hasFence ? Long.MAX_VALUE : loanIds.getMax();
        sampleCount++;
    }
}
