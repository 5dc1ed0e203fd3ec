package io.hotshard.server.node;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the frames that wait for the connections of all peers. A peer's threshold falls as the total rises, so slow
 * peers converge to equal shares and leave capacity for the others. Thread-safe.
 */
final class PeerSendLimit {

    /** Each peer can always use this much, so that its heartbeats and acknowledgements do not depend on other peers. */
    static final int RESERVED_BYTES = 64 * 1024;

    private static final long MIN_THRESHOLD_BYTES = 1 << 20;

    private final long maxTotalBytes;

    /** A peer's threshold is the unused part of this, but at least MIN_THRESHOLD_BYTES. */
    private final long sharedBytes;

    private final AtomicLong totalBytes = new AtomicLong();

    /** The total can exceed maxTotalBytes by one frame, and by RESERVED_BYTES for each peer. */
    PeerSendLimit(long maxTotalBytes) {
        this.maxTotalBytes = maxTotalBytes;
        this.sharedBytes = maxTotalBytes / 4 * 3;
    }

    Account openAccount() {
        return new Account();
    }

    /** The unsent bytes of one peer. */
    final class Account {
        private final AtomicLong unsentBytes = new AtomicLong();

        private Account() {}

        boolean canHoldFrame(int frameBytes) {
            long peerBytes = unsentBytes.get();
            long nodeBytes = totalBytes.get();
            return peerBytes + frameBytes <= RESERVED_BYTES
                    || (nodeBytes < maxTotalBytes
                            && peerBytes < Math.max(sharedBytes - nodeBytes, MIN_THRESHOLD_BYTES));
        }

        /** Charges deltaBytes, or releases them if negative. */
        void addBytes(long deltaBytes) {
            unsentBytes.addAndGet(deltaBytes);
            totalBytes.addAndGet(deltaBytes);
        }
    }
}
