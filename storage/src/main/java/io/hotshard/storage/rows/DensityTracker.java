package io.hotshard.storage.rows;

/**
 * Predicts which tables of which partitions get dense keys, so that their next rows start in a {@link DensePage} even if
 * they arrive out of order. Each row that is added to a page earns one credit, and a new page costs one for each row
 * that it has room for. Wrong predictions thus waste a bounded amount of memory per row. Tables whose hashes collide evict each other.
 */
final class DensityTracker {
    /** With fewer rows, a page's directory is larger than their keys in a leaf. */
    private static final int MIN_PAGE_ROW_COUNT = 16;

    /** The greatest distance, in keys, by which rows are expected to arrive out of order. */
    private static final int MAX_REORDERING_KEYS = 8192;

    private static final int SLOT_COUNT = 64;

    private final long[] tags = new long[SLOT_COUNT];
    private final int[] credits = new int[SLOT_COUNT];
    private final long[] lastFirstKeys = new long[SLOT_COUNT];

    void recordPageInsertion(long partitionHash, TrieKey key) {
        long tag = partitionHash + key.tableId;
        int slot = getSlot(tag);
        credits[slot] = tags[slot] == tag ? Math.min(credits[slot] + 1, MAX_REORDERING_KEYS) : 1;
        tags[slot] = tag;
        lastFirstKeys[slot] = key.firstKey;
    }

    /** Returns the number of rows that a new page should have room for, or 0 if its keys are not expected to be dense. */
    int reservePageRows(long partitionHash, int tableId) {
        long tag = partitionHash + tableId;
        int slot = getSlot(tag);
        int rowCount = Math.min(credits[slot] / 2, TrieKey.RADIX);
        if (tags[slot] != tag || rowCount < MIN_PAGE_ROW_COUNT) {
            return 0;
        }
        credits[slot] -= rowCount;
        return rowCount;
    }

    /** Returns whether firstKey closely follows the last row that was added to a page, and so is probably new. */
    boolean continuesSequence(long partitionHash, int tableId, long firstKey) {
        long tag = partitionHash + tableId;
        int slot = getSlot(tag);
        return tags[slot] == tag && Long.compareUnsigned(firstKey - lastFirstKeys[slot] - 1, MAX_REORDERING_KEYS) < 0;
    }

    private static int getSlot(long tag) {
        return (int) tag & (SLOT_COUNT - 1);
    }
}
