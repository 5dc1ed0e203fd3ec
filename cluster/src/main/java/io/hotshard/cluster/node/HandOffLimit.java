package io.hotshard.cluster.node;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the frames that wait for other threads. A quarter of the limit is reserved in equal parts for the receivers, so a
 * blocked one stops no other, and any receiver can use the rest. Thread-safe.
 */
final class HandOffLimit {
    /** The least part of a receiver, however many they are. */
    static final int MIN_RESERVED_BYTES = 64 * 1024;

    /** The heap that a queued frame occupies besides its content. */
    private static final int FRAME_OVERHEAD_BYTES = 64;

    private final long quarterBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicInteger accountCount = new AtomicInteger();

    HandOffLimit(long limitBytes) {
        quarterBytes = limitBytes / 4;
    }

    Account openAccount() {
        accountCount.incrementAndGet();
        return new Account();
    }

    /** The frames that wait for one receiver. */
    final class Account {
        private final AtomicLong queuedBytes = new AtomicLong();

        private Account() {}

        long getQueuedBytes() {
            return queuedBytes.get();
        }

        /** Accepts a frame of any size while the account is below a limit. */
        boolean tryChargeFrame(byte[] frame) {
            if (totalBytes.get() >= 3 * quarterBytes
                    && queuedBytes.get()
                            >= Math.max(MIN_RESERVED_BYTES, quarterBytes / Math.max(1, accountCount.get()))) {
                return false;
            }
            addBytes((long) frame.length + FRAME_OVERHEAD_BYTES);
            return true;
        }

        void releaseFrame(byte[] frame) {
            addBytes(-((long) frame.length + FRAME_OVERHEAD_BYTES));
        }

        /** Ends the reservation. Charged frames must still be released. */
        void close() {
            accountCount.decrementAndGet();
        }

        private void addBytes(long deltaBytes) {
            queuedBytes.addAndGet(deltaBytes);
            totalBytes.addAndGet(deltaBytes);
        }
    }
}
