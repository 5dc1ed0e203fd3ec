package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import java.util.Arrays;

/**
 * A direct-mapped cache from a key to its {@link DensePage}, which spares an access the partition index and the trie.
 * Consecutive pages have consecutive slots, so a table's recent pages do not evict each other.
 */
final class PageCache {
    private static final int SLOT_COUNT = 1024;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Each slot is a tag and a page, or NULL. */
    private final long[] slots = new long[2 * SLOT_COUNT];

    private final boolean[] hasPagesByTableId = new boolean[TrieKey.MAX_TABLE_ID + 1];

    /** Returns the page in which the row is or belongs, or NULL if that is not known. */
    long findPage(long partitionHash, TrieKey key) {
        // The row with the key (0, 0) can be in the partition's entry instead.
        if (!hasPagesByTableId[key.tableId] || key.isZero()) {
            return NULL;
        }
        long tag = computeTag(partitionHash, key);
        long page = slots[getIndex(tag) + 1];
        return slots[getIndex(tag)] == tag && page != NULL && DensePage.canHoldKey(page, key) ? page : NULL;
    }

    /** Like {@link #findPage}, but loads nothing from the page, and so can return another key's. */
    long guessPage(long partitionHash, TrieKey key) {
        if (!hasPagesByTableId[key.tableId]) {
            return NULL;
        }
        long tag = computeTag(partitionHash, key);
        return slots[getIndex(tag)] == tag ? slots[getIndex(tag) + 1] : NULL;
    }

    /** Must follow each reallocation of the page that can hold key, with NULL if it was freed. */
    void setPage(long partitionHash, TrieKey key, long page) {
        long tag = computeTag(partitionHash, key);
        int index = getIndex(tag);
        slots[index] = tag;
        slots[index + 1] = page;
        hasPagesByTableId[key.tableId] = true;
    }

    void clearSlots() {
        Arrays.fill(slots, NULL);
    }

    /** All keys of a page have the same tag. With the page's prefix, it determines partitionHash. */
    private static long computeTag(long partitionHash, TrieKey key) {
        return partitionHash
                + key.tableId * HASH_MULTIPLIER
                + (key.firstKey >> TrieKey.DIGIT_BITS)
                + (key.secondKey >> TrieKey.DIGIT_BITS);
    }

    private static int getIndex(long tag) {
        return 2 * ((int) tag & (SLOT_COUNT - 1));
    }
}
