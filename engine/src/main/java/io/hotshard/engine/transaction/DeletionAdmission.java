package io.hotshard.engine.transaction;

import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.batch.EntryLimits;
import io.hotshard.engine.heap.HeapLease;

/** Charges each write set whose deletions log many bytes to the node's heap, from before it is applied until its commit. */
public final class DeletionAdmission {
    public static final String REFUSAL =
            "other calls that delete many rows fill the node's heap until they have committed";

    /** A smaller write set is an ordinary unit of work of its leader's account. */
    private static final int MAX_UNLEASED_BYTES = 4 * 1024 * 1024;

    private static final int MAX_UNMEASURED_ACCESS_COUNT = MAX_UNLEASED_BYTES / DeletionLimit.MAX_DELETION_BYTES;

    /** Ends a reservation whose call no longer needs it. */
    private static final long RESERVATION_TIMEOUT_NS = 200_000_000;

    private final AccessSet accessSet;
    private final DeletionLimit limit;
    private final CommitPipeline pipeline;
    private final HeapLease lease;
    private long reservedBytes;
    private long reservationDeadlineNs;

    public DeletionAdmission(Transaction transaction, DeletionLimit limit, CommitPipeline pipeline, HeapLease lease) {
        this.accessSet = transaction.getAccessSet();
        this.limit = limit;
        this.pipeline = pipeline;
        this.lease = lease;
    }

    /** Returns whether the current write set fits. The caller must then apply it. */
    public boolean tryAdmitWrites() {
        return accessSet.getAccessCount() <= MAX_UNMEASURED_ACCESS_COUNT || !accessSet.hasDeletion() || tryLeaseBytes();
    }

    /** Makes the next {@link #tryAdmitWrites} succeed, so that waiting leaders do not all repeat their calls after a release. */
    public boolean tryReserveBytes(long nowNs) {
        if (reservedBytes == 0 && lease.tryAcquireBytes(EntryLimits.MAX_V3_ENTRY_BYTES)) {
            reservedBytes = EntryLimits.MAX_V3_ENTRY_BYTES;
            reservationDeadlineNs = nowNs + RESERVATION_TIMEOUT_NS;
            return true;
        }
        return false;
    }

    public void releaseExpiredReservation(long nowNs) {
        if (reservedBytes > 0 && nowNs >= reservationDeadlineNs) {
            lease.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    private boolean tryLeaseBytes() {
        long loggedBytes = limit.measureLoggedBytes(accessSet);
        if (loggedBytes <= MAX_UNLEASED_BYTES) {
            return true;
        }
        if (reservedBytes > 0) {
            lease.releaseBytes(reservedBytes - loggedBytes);
            reservedBytes = 0;
        } else if (!lease.tryAcquireBytes(loggedBytes)) {
            return false;
        }
        pipeline.getEffects().ensureCapacity(Math.toIntExact(loggedBytes));
        pipeline.runAfterCommit(() -> lease.releaseBytes(loggedBytes));
        return true;
    }
}
