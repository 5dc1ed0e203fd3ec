package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;
import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;

import io.hotshard.storage.NativeMemory;
import java.util.Arrays;

/**
 * Loads the rows of a group of keys into the processor's cache. Finding a cold row takes one to four dependent cache
 * misses. Here all keys take each step together, in a short loop that does not branch on what it loads, so the processor
 * overlaps the misses of different keys.
 */
final class RowPrefetcher {
    /** With this tableId, a key stands for the row with the key (0, 0) and for an append. */
    static final int UNKNOWN_TABLE_ID = 0;

    private static final int MAX_KEY_COUNT = PartitionIndex.MAX_GROUP_SIZE;

    /** The first and the last byte of such a leaf cover all its lines. */
    private static final int SHORT_LEAF_BYTES = 2 * CACHE_LINE_BYTES;

    private final PartitionIndex partitions;
    private final PageCache pages;
    private final long[] partitionHashes = new long[MAX_KEY_COUNT];
    private final TrieKey[] keys = new TrieKey[MAX_KEY_COUNT];

    /** The entries of the keys that have no cached page, and the indexes of those keys. */
    private final long[] entries = new long[MAX_KEY_COUNT];

    private final int[] entryKeyIndexes = new int[MAX_KEY_COUNT];

    /** Addresses in the cache lines to load next. */
    private final long[] lines = new long[3 * MAX_KEY_COUNT];
    /** The subtree that each unfinished search has reached, and the index of its key. */
    private final long[] subtrees = new long[MAX_KEY_COUNT];

    private final int[] searchKeyIndexes = new int[MAX_KEY_COUNT];
    private int keyCount;
    private int searchCount;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    RowPrefetcher(PartitionIndex partitions, PageCache pages) {
        this.partitions = partitions;
        this.pages = pages;
        Arrays.setAll(keys, _ -> new TrieKey());
    }

    void addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        int index = keyCount;
        if (index > 0 && partitionHashes[index - 1] == partitionHash && keys[index - 1].isZero()) {
            // The previous key's row is probably in the entry, through which the new key's search passes.
            index--;
        } else if (index == MAX_KEY_COUNT) {
            loadRows();
            index = 0;
        }
        partitionHashes[index] = partitionHash;
        keys[index].setKey(tableId, firstKey, secondKey);
        keyCount = index + 1;
    }

    void loadRows() {
        // A single key has no other key's misses to overlap with.
        if (keyCount > 1) {
            searchCount = 0;
            int entryCount = findCachedPages();
            partitions.findEntries(partitionHashes, entryCount, entries);
            loadRoots(entryCount);
            descendNodes();
            loadBlocks();
            loadCells();
            loadLongValues();
        }
        keyCount = 0;
    }

    /** Starts the searches whose page is cached. Keeps the other keys' partitionHashes, and returns their number. */
    private int findCachedPages() {
        int entryCount = 0;
        for (int index = 0; index < keyCount; index++) {
            long page = pages.guessPage(partitionHashes[index], keys[index]);
            if (page != NULL) {
                addSearch(page, index);
            } else {
                partitionHashes[entryCount] = partitionHashes[index];
                entryKeyIndexes[entryCount++] = index;
            }
        }
        return entryCount;
    }

    private void addSearch(long subtree, int keyIndex) {
        subtrees[searchCount] = subtree;
        searchKeyIndexes[searchCount++] = keyIndex;
    }

    /** Starts a search for each key whose row is neither in its entry nor in a short leaf. */
    private void loadRoots(int entryCount) {
        int lineCount = 0;
        for (int index = 0; index < entryCount; index++) {
            long entry = entries[index];
            TrieKey key = keys[entryKeyIndexes[index]];
            if (entry == NULL) {
                continue;
            }
            boolean isInlineKey = PartitionEntry.hasInlineKey(entry, key);
            if ((isInlineKey || key.tableId == UNKNOWN_TABLE_ID) && PartitionEntry.hasExternalValue(entry)) {
                lines[lineCount++] = Cell.getValueAddress(PartitionEntry.getInlineCell(entry));
            }
            if (isInlineKey) {
                continue;
            }
            long root = PartitionEntry.getRoot(entry);
            long start = Subtree.getAddress(root);
            if (Subtree.isLeaf(root) && Leaf.getCapacity(root) <= SHORT_LEAF_BYTES) {
                // An EMPTY leaf takes the entry's address, which avoids an unpredictable branch.
                long isEmpty = (start - 1) >> (Long.SIZE - 1);
                start |= entry & isEmpty;
                lines[lineCount++] = start + Leaf.getCapacity(root) + ~isEmpty;
            } else {
                if (key.tableId == UNKNOWN_TABLE_ID && PartitionEntry.hasInlineRow(entry)) {
                    key.setKey(TrieKey.MAX_TABLE_ID, Long.MAX_VALUE, Long.MAX_VALUE);
                }
                addSearch(root, entryKeyIndexes[index]);
            }
            lines[lineCount++] = start;
        }
        loadLines(lineCount);
    }

    private void loadLines(int lineCount) {
        prefetchSink += NativeMemory.prefetchAddresses(lines, lineCount);
    }

    private void descendNodes() {
        for (int index = 0; index < searchCount; index++) {
            TrieKey key = keys[searchKeyIndexes[index]];
            long subtree = subtrees[index];
            while (Subtree.isNode(subtree)) {
                subtree = getLong(TrieNode.findChildAddress(subtree, key));
            }
            subtrees[index] = subtree;
        }
    }

    /** Loads a page's header and cell offset, or a leaf's first line and those of its last row and the next. */
    private void loadBlocks() {
        int lineCount = 0;
        for (int index = 0; index < searchCount; index++) {
            long subtree = subtrees[index];
            long start = Subtree.getAddress(subtree);
            lines[lineCount++] = start;
            if (Subtree.isLeaf(subtree)) {
                int lastOffset =
                        Math.min(Leaf.getUsedBytes(subtree) + CACHE_LINE_BYTES / 2, Leaf.getCapacity(subtree) - 1);
                lines[lineCount++] = start + Math.max(0, lastOffset);
                lines[lineCount++] = start + Math.max(0, lastOffset - CACHE_LINE_BYTES);
            } else {
                lines[lineCount++] =
                        start + DensePage.getSlotOffset(DensePage.getDigit(subtree, keys[searchKeyIndexes[index]]));
            }
        }
        loadLines(lineCount);
    }

    private void loadCells() {
        int lineCount = 0;
        for (int index = 0; index < searchCount; index++) {
            long subtree = subtrees[index];
            if (!Subtree.isLeaf(subtree)) {
                long cell = Subtree.getAddress(subtree) + getCellOffset(subtree, index);
                lines[lineCount++] = cell;
                lines[lineCount++] = cell + BlockAllocator.MAX_OVERREAD_BYTES - 1;
            } else if (!isAppendedInPlace(subtree, keys[searchKeyIndexes[index]])) {
                prefetchSink += NativeMemory.prefetchLines(Subtree.getAddress(subtree), Leaf.getUsedBytes(subtree));
            }
        }
        loadLines(lineCount);
    }

    /** Loads what {@link #loadCells} left of the values in pages, up to three lines each. */
    private void loadLongValues() {
        int sum = 0;
        for (int index = 0; index < searchCount; index++) {
            long cell = Subtree.isLeaf(subtrees[index])
                    ? NULL
                    : DensePage.getCell(subtrees[index], keys[searchKeyIndexes[index]]);
            if (cell != NULL) {
                int length = Cell.getValueLength(cell);
                long value = Cell.getValueAddress(cell);
                sum += getUnsignedByte(value)
                        + getUnsignedByte(value + length / 2)
                        + getUnsignedByte(value + length - 1);
            }
        }
        prefetchSink += sum;
    }

    private int getCellOffset(long page, int searchIndex) {
        return DensePage.getCellOffset(page, DensePage.getDigit(page, keys[searchKeyIndexes[searchIndex]]));
    }

    /** Assumes that the new row is as long as the last. */
    private static boolean isAppendedInPlace(long leaf, TrieKey key) {
        long lastRow = Leaf.getPreviousRow(Leaf.getEnd(leaf));
        return Leaf.getEnd(leaf) - lastRow <= Leaf.getCapacity(leaf) - Leaf.getUsedBytes(leaf)
                && Leaf.compareKey(lastRow, key) < 0;
    }
}
