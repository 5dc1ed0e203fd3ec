package io.hotshard.cluster.feed;

import io.hotshard.engine.heap.HeapLease;

/** Charges the large entries of one read of the log to the node's heap, until the reply has been sent. Thread-safe. */
public final class ReadAdmission {
    /** A read of ordinary entries stays within this. */
    private static final int MAX_UNLEASED_BYTES = 4 * 1024 * 1024;

    private final HeapLease lease;
    private long leasedBytes;
    private boolean hasRefused;
    private boolean hasReadError;

    ReadAdmission(HeapLease lease) {
        this.lease = lease;
    }

    /** Returns whether byteCount bytes of entries may be loaded. */
    synchronized boolean tryAdmitBytes(int byteCount) {
        if (byteCount > MAX_UNLEASED_BYTES) {
            hasRefused = !lease.tryAcquireBytes(byteCount);
            leasedBytes += hasRefused ? 0 : byteCount;
        }
        return !hasRefused;
    }

    synchronized void recordReadError() {
        hasReadError = true;
    }

    public synchronized boolean hasRefused() {
        return hasRefused || hasReadError;
    }

    /** Requires {@link #hasRefused}. The replica is the subject of the text. */
    public synchronized String getRefusalReason() {
        return hasReadError
                ? "cannot read a file of its retained log"
                : "cannot read a large entry while other reads fill the node's heap";
    }

    public synchronized void releaseBytes() {
        if (leasedBytes > 0) {
            lease.releaseBytes(leasedBytes);
            leasedBytes = 0;
        }
    }
}
