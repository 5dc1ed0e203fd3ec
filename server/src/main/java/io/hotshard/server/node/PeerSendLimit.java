package io.hotshard.server.node;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the frames that wait for the connections of all peers. A peer's threshold falls as the total rises, so slow
 * peers converge to equal shares and leave capacity for the others. Thread-safe.
 */
final class PeerSendLimit {

    /** Each peer can always use this much, so that its heartbeats and acknowledgements do not depend on other peers. */
    static final int RESERVED_BYTES = 64 * 1024;

    private static final long MIN_THRESHOLD_BYTES = 1 << 20;

    private final LongSupplier maxTotalBytes;

    private final AtomicLong totalBytes = new AtomicLong();

    /** The total can exceed maxTotalBytes by one frame, and by RESERVED_BYTES for each peer. */
    PeerSendLimit(LongSupplier maxTotalBytes) {
        this.maxTotalBytes = maxTotalBytes;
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
            long limitBytes = maxTotalBytes.getAsLong();
            // A peer's threshold is the unused part of this, but at least MIN_THRESHOLD_BYTES.
            long sharedBytes = limitBytes / 4 * 3;
            return peerBytes + frameBytes <= RESERVED_BYTES
                    || (nodeBytes < limitBytes && peerBytes < Math.max(sharedBytes - nodeBytes, MIN_THRESHOLD_BYTES));
        }

        /** Charges deltaBytes, or releases them if negative. */
        void addBytes(long deltaBytes) {
            unsentBytes.addAndGet(deltaBytes);
            totalBytes.addAndGet(deltaBytes);
        }
    }
}
