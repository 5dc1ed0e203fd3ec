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

    private static final long NO_LOAN_ID = Long.MIN_VALUE;

    private final ShardStore store;
    private final RetainedLog retained;
    private final IntSupplier clusterVersion;
    private boolean isOverdue;
    private boolean hasSample;
    private long sampleTimeMs;

    /** The highest ID that a loan can have had at the last sample. */
    private long maxSampledLoanId = NO_LOAN_ID;

    OverdueLoanMonitor(ShardStore store, RetainedLog retained, IntSupplier clusterVersion) {
        this.store = store;
        this.retained = retained;
        this.clusterVersion = clusterVersion;
        this.isOverdue = retained.hasPinnedSegment();
    }

    /** Must precede each expiry check. */
    void updatePins(long monotonicMs, long retentionMs) {
        long intervalMs = Math.min(MAX_SAMPLE_INTERVAL_MS, retentionMs / MIN_SAMPLES_PER_RETENTION);
        if (!store.isLoadingRows()
                && clusterVersion.getAsInt() >= ClusterVersions.V3
                && (!hasSample || monotonicMs - sampleTimeMs >= intervalMs)) {
            sampleLoans(store.getRows());
            sampleTimeMs = monotonicMs;
        }
        if (isOverdue) {
            retained.pinSegments(monotonicMs - PINNED_INTERVAL_COUNT * intervalMs);
        } else {
            retained.unpinSegments(monotonicMs);
        }
    }

    /** A fence stands for unknown loans of any ID. */
    private void sampleLoans(RowStore rows) {
        LongSummaryStatistics loanIds = StoredLoans.summarizeLoanIds(rows);
        boolean hasFence = StoredLoans.hasFence(rows);
        if (hasSample) {
            isOverdue = maxSampledLoanId != NO_LOAN_ID
                    && (hasFence || (loanIds.getCount() > 0 && loanIds.getMin() <= maxSampledLoanId));
        }
        maxSampledLoanId = hasFence ? Long.MAX_VALUE : loanIds.getMax();
        hasSample = true;
    }
}
