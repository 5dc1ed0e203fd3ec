package io.hotshard.server.http;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Bounds the memory of the input that a group of connections has received and not yet begun to serve. Thread-safe. */
final class InputLimit {
    /** A connection can always hold this much, so a probe passes while others exceed the limit. */
    private static final int MAX_EXEMPT_BYTES = 2048;

    private final LongSupplier limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    InputLimit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Changes one connection's charge. Returns false if it has grown beyond the limit, and must close. */
    boolean replaceCharge(long previousBytes, long newBytes) {
        long totalBytes = usedBytes.addAndGet(newBytes - previousBytes);
        return newBytes <= Math.max(previousBytes, MAX_EXEMPT_BYTES) || totalBytes <= limitBytes.getAsLong();
    }
}
