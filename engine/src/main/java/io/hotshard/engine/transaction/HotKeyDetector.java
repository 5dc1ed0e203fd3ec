package io.hotshard.engine.transaction;

import io.hotshard.api.Table;
import java.util.Arrays;

/** Finds the keys that are read repeatedly, so that cold rows neither enter the {@link RowCache} nor displace hot ones. */
final class HotKeyDetector {
    /** A call that is parked reads even a cold row twice. */
    private static final int MIN_READ_COUNT = 3;

    private static final int MAX_UNSAMPLED_READ_COUNT = 2048;
    /** Prime, so that the samples do not fall in step with the reads of a function. */
    private static final int SAMPLE_INTERVAL = 17;

    private static final int SLOT_COUNT = 2048;
    private static final int SLOT_MASK = SLOT_COUNT - 1;

    /** Direct-mapped. An element is a key's hash, with its read count in place of the bits that select the slot. */
    private final int[] slots = new int[SLOT_COUNT];

    /** How many uncached reads of each table have followed the last one that found a hot key. It wraps around. */
    private final char[] coldReadCountsByTableId = new char[Table.MAX_ID + 1];

    /** Each table starts as cold, so that the warm-up takes the branches that a sale's cold reads take. */
    HotKeyDetector() {
        Arrays.fill(coldReadCountsByTableId, (char) MAX_UNSAMPLED_READ_COUNT);
    }

    /** Returns whether to record a read. A slot is usually a cache miss, so a table without hot keys is only sampled. */
    boolean sampleRead(int tableId) {
        int coldReadCount = coldReadCountsByTableId[tableId]++;
        return coldReadCount < MAX_UNSAMPLED_READ_COUNT || coldReadCount % SAMPLE_INTERVAL == 0;
    }

    /** Returns whether the key has now been read MIN_READ_COUNT times with no other key of its slot in between. */
    boolean recordRead(int tableId, int keyHash) {
        int slot = keyHash & SLOT_MASK;
        int tag = keyHash & ~SLOT_MASK;
        int readCount = (slots[slot] & ~SLOT_MASK) == tag ? (slots[slot] & SLOT_MASK) + 1 : 1;
        slots[slot] = tag | Math.min(readCount, MIN_READ_COUNT);
        if (readCount < MIN_READ_COUNT) {
            return false;
        }
        coldReadCountsByTableId[tableId] = 0;
        return true;
    }
}
