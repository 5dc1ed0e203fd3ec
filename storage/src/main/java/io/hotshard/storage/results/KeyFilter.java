package io.hotshard.storage.results;

import io.hotshard.storage.NativeAllocator;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A Bloom filter of key hashes in native memory. A key sets one bit in each word of one cache line. One thread can add
 * keys while another tests for keys that were added before.
 */
final class KeyFilter {
    private static final int LINE_BYTES = 64;
    /** At this density, 3% of the absent keys match. */
    private static final int MIN_BITS_PER_KEY = 8;

    private static final int BIT_INDEX_BITS = 6;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final MemorySegment lines;

    /** Allocates the filter, which {@link #clear} must then initialize. */
    @SuppressWarnings("restricted")
    KeyFilter(long maxBytes) {
        long byteCount = maxBytes & -LINE_BYTES;
        lines = MemorySegment.ofAddress(NativeAllocator.allocate(byteCount, LINE_BYTES))
                .reinterpret(byteCount);
    }

    void clear() {
        // A single fill would delay every safepoint until it ends.
        for (long offset = 0; offset < lines.byteSize(); offset += Long.BYTES) {
            lines.set(ValueLayout.JAVA_LONG, offset, 0);
        }
    }

    void addKey(long keyHash) {
        long line = getLineOffset(keyHash);
        long bitIndexes = keyHash * HASH_MULTIPLIER;
        for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES) {
            bitIndexes = Long.rotateLeft(bitIndexes, BIT_INDEX_BITS);
            lines.set(ValueLayout.JAVA_LONG, line + offset, getWord(line + offset) | (1L << bitIndexes));
        }
    }

    boolean mayContain(long keyHash) {
        long line = getLineOffset(keyHash);
        long bitIndexes = keyHash * HASH_MULTIPLIER;
        long matches = 1;
        for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES) {
            bitIndexes = Long.rotateLeft(bitIndexes, BIT_INDEX_BITS);
            matches &= getWord(line + offset) >>> bitIndexes;
        }
        return matches != 0;
    }

    /** Loads the key's line into the processor's cache. The caller must store the meaningless result. */
    long prefetchKey(long keyHash) {
        return getWord(getLineOffset(keyHash));
    }

    long getMaxKeyCount() {
        return lines.byteSize() * Byte.SIZE / MIN_BITS_PER_KEY;
    }

    long getMemoryBytes() {
        return lines.byteSize();
    }

    void free() {
        NativeAllocator.free(lines.address());
    }

    private long getLineOffset(long keyHash) {
        return Math.unsignedMultiplyHigh(keyHash, lines.byteSize() / LINE_BYTES) * LINE_BYTES;
    }

    private long getWord(long offset) {
        return lines.get(ValueLayout.JAVA_LONG, offset);
    }
}
