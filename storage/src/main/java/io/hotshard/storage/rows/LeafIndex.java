package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

/**
 * Operates on the trees that order the leaves of partitions with two or more leaves. An entry holds a leaf reference
 * and the inclusive lower bound of its keys. The first entry's bound precedes every key.
 */
final class LeafIndex extends EntryTree {
    static final int ENTRY_BYTES = 32;

    private static final int TABLE_ID_OFFSET = KEY_OFFSET;
    private static final int FIRST_KEY_OFFSET = KEY_OFFSET + 8;
    private static final int SECOND_KEY_OFFSET = KEY_OFFSET + 16;
    private static final int TABLE_ID_BEFORE_ALL = -1;
    private static final int ESTIMATE_WINDOW_ENTRIES = 3;

    private final long[] newEntry = new long[ENTRY_BYTES / Long.BYTES];

    LeafIndex(BlockAllocator allocator) {
        super(allocator, ENTRY_BYTES);
    }

    static int getTableId(long entry) {
        return (int) getLong(entry + TABLE_ID_OFFSET);
    }

    /** Returns whether the entry's lower bound is greater than the key. */
    static boolean startsAfter(long entry, int tableId, long firstKey, long secondKey) {
        int entryTableId = getTableId(entry);
        if (entryTableId != tableId) {
            return entryTableId > tableId;
        }
        long entryFirstKey = getLong(entry + FIRST_KEY_OFFSET);
        return entryFirstKey != firstKey ? entryFirstKey > firstKey : getLong(entry + SECOND_KEY_OFFSET) > secondKey;
    }

    /** Returns the entry of the leaf whose range contains the key. */
    long findEntry(long root, int tableId, long firstKey, long secondKey) {
        long node = root;
        while (true) {
            long entry = findEntryInNode(node, tableId, firstKey, secondKey);
            recordPath(node, entry);
            if (getHeight(node) == 0) {
                return entry;
            }
            node = getLong(entry);
        }
    }

    /** Returns the last entry of node that does not start after the key, or else its first. */
    static long findEntryInNode(long node, int tableId, long firstKey, long secondKey) {
        long entry = getAddress(node);
        int count = getEntryCount(node) - 1;
        long lastEntry = entry + (long) count * ENTRY_BYTES;
        if (!startsAfter(lastEntry, tableId, firstKey, secondKey)) {
            return lastEntry;
        }
        int estimate = interpolateIndex(entry, lastEntry, count, firstKey);
        if (estimate >= 0 && count > ESTIMATE_WINDOW_ENTRIES) {
            int firstIndex = Math.clamp(estimate - 1, 0, count - ESTIMATE_WINDOW_ENTRIES);
            long window = entry + (long) firstIndex * ENTRY_BYTES;
            if (!startsAfter(window, tableId, firstKey, secondKey)
                    && startsAfter(window + ESTIMATE_WINDOW_ENTRIES * ENTRY_BYTES, tableId, firstKey, secondKey)) {
                entry = window;
                count = ESTIMATE_WINDOW_ENTRIES;
            }
        }
        for (; count > 1; count -= count >> 1) {
            long middleEntry = entry + (long) (count >> 1) * ENTRY_BYTES;
            if (!startsAfter(middleEntry, tableId, firstKey, secondKey)) {
                entry = middleEntry;
            }
        }
        return entry;
    }

    /**
     * Estimates which of count equal intervals between two entries has firstKey. That is exact for evenly spaced keys,
     * such as transaction IDs. Returns -1 if the entries allow no estimate.
     */
    static int interpolateIndex(long lowEntry, long highEntry, int count, long firstKey) {
        long lowKey = getLong(lowEntry + FIRST_KEY_OFFSET);
        long keyRange = getLong(highEntry + FIRST_KEY_OFFSET) - lowKey;
        if (getTableId(lowEntry) != getTableId(highEntry) || keyRange <= 0) {
            return -1;
        }
        // An appended leaf's bound has the firstKey of the row before it.
        return Math.clamp((int) ((float) (firstKey - lowKey - 1) / (float) keyRange * count), 0, count);
    }

    /** Returns the entry at height 0 that has the same key as entry. */
    long findEntryByKeyOf(long root, long entry) {
        return findEntry(
                root, getTableId(entry), getLong(entry + FIRST_KEY_OFFSET), getLong(entry + SECOND_KEY_OFFSET));
    }

    /** Adds a leaf with the given lower bound. rootWord is a tree or a single leaf. Returns the new root word. */
    long insertLeaf(long rootWord, long leaf, int tableId, long firstKey, long secondKey) {
        long root = rootWord;
        if (!isNode(rootWord)) {
            root = allocateNode(0, 1);
            writeEntry(getAddress(root), prepareEntry(rootWord, TABLE_ID_BEFORE_ALL, 0, 0));
        }
        findEntry(root, tableId, firstKey, secondKey);
        return insertAfterPath(root, prepareEntry(leaf, tableId, firstKey, secondKey));
    }

    /**
     * Removes the leaf whose range contains the key. Returns the new root word, which is a leaf if only one remains.
     */
    long removeLeaf(long root, int tableId, long firstKey, long secondKey) {
        long entry = findEntry(root, tableId, firstKey, secondKey);
        if (getTableId(entry) == TABLE_ID_BEFORE_ALL) {
            // The first entry must remain, so it takes over the second entry's leaf.
            setLong(entry, getLong(findEntryByKeyOf(root, findSuccessor(root))));
        }
        long newRoot = removeAtPath(root);
        if (getEntryCount(newRoot) > 1) {
            return newRoot;
        }
        long onlyLeaf = getLong(getAddress(newRoot));
        freeNode(newRoot);
        return onlyLeaf;
    }

    private long[] prepareEntry(long leaf, int tableId, long firstKey, long secondKey) {
        newEntry[0] = leaf;
        newEntry[1] = tableId;
        newEntry[2] = firstKey;
        newEntry[3] = secondKey;
        return newEntry;
    }
}
