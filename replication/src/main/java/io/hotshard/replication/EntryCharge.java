package io.hotshard.replication;

import io.hotshard.protocol.MemoryLease;
import io.hotshard.storage.log.Log;

/** Charges one large entry or frame at a time to one of the {@link EntryLeases}. */
final class EntryCharge {
    /** No batch of ordinary calls exceeds this. */
    private static final int MAX_UNCHARGED_BYTES = 8 * 1024 * 1024;

    private MemoryLease chargedLease = MemoryLease.UNLIMITED;
    private long chargedBytes;

    /** Replaces the previous charge, and returns whether byteCount bytes may be allocated. */
    boolean tryChargeBytes(MemoryLease lease, long byteCount) {
        releaseBytes();
        if (byteCount <= MAX_UNCHARGED_BYTES) {
            return true;
        }
        chargedLease = lease;
        chargedBytes = lease.tryAcquireBytes(byteCount) ? byteCount : 0;
        return isCharged();
    }

    /** Does {@link #tryChargeBytes} for a read from index on. Only its first entry can be large. */
    boolean tryChargeRead(MemoryLease lease, Log log, long index) {
        return tryChargeBytes(lease, log.getBytesAfter(index - 1) - log.getBytesAfter(index));
    }

    boolean isCharged() {
        return chargedBytes > 0;
    }

    void releaseBytes() {
        if (isCharged()) {
            chargedLease.releaseBytes(chargedBytes);
            chargedBytes = 0;
        }
    }
}
