package io.hotshard.server.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the frames that wait for the connections of all peers. A peer's threshold falls as the total rises, so slow
 * peers converge to equal shares. The last quarter of the limit is only for peers whose frames leave quickly. Thread-safe.
 */
final class PeerSendLimit {

    /** Each peer can always use this much, so that its heartbeats and acknowledgements do not depend on other peers. */
    static final int RESERVED_BYTES = 64 * 1024;

    private static final long MIN_THRESHOLD_BYTES = 1 << 20;

    /** A peer is slow while its backlog takes longer than this to leave. */
    private static final long MAX_DRAIN_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private final LongSupplier maxTotalBytes;
    private final LongSupplier nanoClock;

    private final AtomicLong totalBytes = new AtomicLong();

    /** The total can exceed maxTotalBytes by one frame, and by RESERVED_BYTES for each peer. */
    PeerSendLimit(LongSupplier maxTotalBytes) {
        this(maxTotalBytes, System::nanoTime);
    }

    PeerSendLimit(LongSupplier maxTotalBytes, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.maxTotalBytes = maxTotalBytes;
    }

    Account openAccount() {
        return new Account();
    }

    /** The unsent bytes of one peer. */
    final class Account {
        private final AtomicLong unsentBytes = new AtomicLong();

        /** When the backlog that is being timed was sampled, or NO_SAMPLE. */
        private volatile long sampleTimeNs = NO_SAMPLE;

        /** The part of that backlog which has yet to leave. */
        private long sampleBytes;

        private volatile boolean wasLastSampleSlow;

        private Account() {}

        boolean canHoldFrame(int frameBytes) {
            long peerBytes = unsentBytes.get();
            long nodeBytes = totalBytes.get();
            long limitBytes = maxTotalBytes.getAsLong();
            // A peer's threshold is the unused part of this, but at least MIN_THRESHOLD_BYTES unless it is slow.
            long sharedBytes = limitBytes / 4 * 3;
            return peerBytes + frameBytes <= RESERVED_BYTES
                    || peerBytes < sharedBytes - nodeBytes
                    || (nodeBytes < limitBytes && peerBytes < MIN_THRESHOLD_BYTES && !isSlow());
        }

        private boolean isSlow() {
            return wasLastSampleSlow || sampleTimeNs < nanoClock.getAsLong() - MAX_DRAIN_NS;
        }

        /** Charges deltaBytes, or releases them if negative. Peer loop only. */
        void addBytes(long deltaBytes) {
            long peerBytes = unsentBytes.addAndGet(deltaBytes);
            totalBytes.addAndGet(deltaBytes);
            if (sampleTimeNs != NO_SAMPLE && deltaBytes < 0) {
                sampleBytes += deltaBytes;
                if (sampleBytes <= 0) {
                    wasLastSampleSlow = nanoClock.getAsLong() - sampleTimeNs > MAX_DRAIN_NS;
                    sampleTimeNs = NO_SAMPLE;
                }
            }
            if (sampleTimeNs == NO_SAMPLE && peerBytes > RESERVED_BYTES) {
                sampleBytes = peerBytes;
                sampleTimeNs = nanoClock.getAsLong();
            }
        }
    }
}
