package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

import io.hotshard.api.Table;
import io.hotshard.storage.NativeMemory;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * Decides the size of leaves: grows, compacts, splits, shrinks and removes the cursor's leaf. A leaf is normally only
 * as large as its rows, so memory use depends little on the insertion order and sparse leaves need no merging.
 */
final class LeafResizer {
    /** A leaf with garbage is likely to produce more, so its copy gets this fraction of its size as free space. */
    private static final int HEADROOM_DIVISOR = 6;
    /** A leaf shrinks when its rows occupy at most this fraction of it. */
    private static final int SHRINK_DIVISOR = 3;
    /** Once appended keys span this many leaves, the next leaf starts at full size, which avoids copies as it grows. */
    private static final int PREALLOCATION_LEAF_COUNT = 4;

    /** Bounds the number of full-size leaves of one engine table that can be nearly empty. */
    private static final int MAX_QUEUE_ROW_COUNT = 8192;

    private final long[] rowCountsByTable = new long[RowScanner.MAX_TABLE_ID + 1];
    private final BlockAllocator allocator;
    private final LeafIndex leafIndex;
    private final RowCursor cursor;

    LeafResizer(BlockAllocator allocator, LeafIndex leafIndex, RowCursor cursor) {
        this.allocator = allocator;
        this.leafIndex = leafIndex;
        this.cursor = cursor;
    }

    void addToRowCount(int tableId, int delta) {
        rowCountsByTable[tableId] += delta;
    }

    long getRowCount() {
        return Arrays.stream(rowCountsByTable).sum();
    }

    /** Returns an empty leaf with at least rowBytes free. */
    long allocateLeaf(int rowBytes) {
        int capacity = BlockAllocator.roundUpSize(Math.min(Leaf.HEADER_BYTES + rowBytes, Leaf.MAX_BYTES));
        long leaf = allocator.allocate(capacity);
        Leaf.initialize(leaf, capacity);
        return leaf;
    }

    /** Initializes the slot's payload, and allocates the block of a long value. */
    void writeValue(long leaf, long slot, byte[] value, int offset, int length) {
        if (Leaf.isExternal(length)) {
            Leaf.setExternalValue(leaf, slot, allocator.allocate(length), length);
        }
        NativeMemory.writeBytes(Leaf.getValueAddress(leaf, slot), value, offset, length);
    }

    /**
     * Frees rowBytes for a key whose insertion index in the cursor's leaf is index. Returns the key's insertion index
     * in the leaf that the cursor selects afterwards.
     */
    int reserveSpace(int index, int rowBytes, int tableId, long firstKey, long secondKey) {
        if (getLong(cursor.getRootAddress()) == PartitionEntry.NO_LEAF) {
            long leaf = allocateLeaf(roundUpToCacheLines(Leaf.HEADER_BYTES + rowBytes) - Leaf.HEADER_BYTES);
            setLong(cursor.getRootAddress(), Leaf.packReference(leaf));
        }
        while (Leaf.getFreeBytes(cursor.getLeaf()) < rowBytes) {
            long leaf = cursor.getLeaf();
            int requiredBytes = Leaf.getLiveBytes(leaf) + rowBytes;
            if (Leaf.getGarbageBytes(leaf) > 0) {
                requiredBytes += requiredBytes / HEADROOM_DIVISOR;
            }
            if (requiredBytes <= Leaf.MAX_BYTES) {
                reallocateLeaf(leaf, isQueue(tableId) ? Leaf.MAX_BYTES : roundUpToCacheLines(requiredBytes));
                break;
            }
            if (index == Leaf.getRowCount(leaf)) {
                appendLeaf(leaf, rowBytes, tableId, firstKey, secondKey);
            } else {
                splitLeaf(leaf, chooseSplitIndex(leaf, index, tableId, firstKey));
            }
            index = ~cursor.seekRow(tableId, firstKey, secondKey);
        }
        return index;
    }

    /** Shrinks or removes the cursor's leaf, from which the key was removed. */
    void releaseSpace(int tableId, long firstKey, long secondKey) {
        long leaf = cursor.getLeaf();
        if (Leaf.getRowCount(leaf) > 0) {
            int liveBytes = Leaf.getLiveBytes(leaf);
            if (liveBytes * SHRINK_DIVISOR <= Leaf.getCapacity(leaf) && !isQueue(tableId)) {
                reallocateLeaf(leaf, liveBytes);
            }
            return;
        }
        freeLeaf(leaf);
        long rootWord = getLong(cursor.getRootAddress());
        if (EntryTree.isNode(rootWord)) {
            setRootWord(leafIndex.removeLeaf(rootWord, tableId, firstKey, secondKey));
        } else {
            setLong(cursor.getRootAddress(), PartitionEntry.NO_LEAF);
        }
    }

    /** Such a leaf is aligned, so it costs the fewest cache misses, and its next row often needs no copy. */
    private static int roundUpToCacheLines(int byteCount) {
        return BitUtil.align(byteCount, Leaf.CACHE_LINE_BYTES);
    }

    private void reallocateLeaf(long leaf, int leafBytes) {
        long copy = allocateLeaf(leafBytes - Leaf.HEADER_BYTES);
        Leaf.copyRows(leaf, 0, Leaf.getRowCount(leaf), copy);
        setLong(cursor.getLeafWordAddress(), Leaf.packReference(copy));
        freeLeaf(leaf);
    }

    /** Adds an empty leaf for a key that follows all rows of leaf, and moves no row. */
    private void appendLeaf(long leaf, int rowBytes, int tableId, long firstKey, long secondKey) {
        // The bound directly follows the last row. Otherwise each key of a descending sequence would get its own leaf.
        long lastSlot = Leaf.getSlot(leaf, Leaf.getRowCount(leaf) - 1);
        if (Leaf.getSecondKey(lastSlot) == Long.MAX_VALUE) {
            insertLeaf(allocateLeaf(rowBytes), tableId, firstKey, secondKey);
        } else {
            long newLeaf = allocateLeaf(
                    isQueue(tableId) || isLongSequence(tableId, firstKey, secondKey) ? Leaf.MAX_BYTES : rowBytes);
            insertLeaf(newLeaf, Leaf.getTableId(lastSlot), Leaf.getFirstKey(lastSlot), Leaf.getSecondKey(lastSlot) + 1);
        }
    }

    /**
     * The engine inserts and deletes a row for each loan. While its tables are small, their leaves keep the full size.
     */
    private boolean isQueue(int tableId) {
        return tableId > Table.MAX_ID && rowCountsByTable[tableId] < MAX_QUEUE_ROW_COUNT;
    }

    /** Estimates whether the key's table, or its firstKey in a two-part key, starts several leaves earlier. */
    private boolean isLongSequence(int tableId, long firstKey, long secondKey) {
        long rootWord = getLong(cursor.getRootAddress());
        if (!EntryTree.isNode(rootWord)) {
            return false;
        }
        long startEntry =
                leafIndex.findEntry(rootWord, tableId, secondKey == 0 ? Long.MIN_VALUE : firstKey, Long.MIN_VALUE);
        // Entries in different nodes are almost always farther apart.
        return Math.abs(cursor.getLeafWordAddress() - startEntry) >= PREALLOCATION_LEAF_COUNT * LeafIndex.ENTRY_BYTES;
    }

    /** Splits at the end of the key's table or firstKey if the key is last there, so that later keys are appended. */
    private static int chooseSplitIndex(long leaf, int index, int tableId, long firstKey) {
        if (index > 0) {
            long nextSlot = Leaf.getSlot(leaf, index);
            boolean endsPrefix = Leaf.getFirstKey(Leaf.getSlot(leaf, index - 1)) == firstKey
                    && Leaf.getFirstKey(nextSlot) != firstKey;
            if (endsPrefix || Leaf.getTableId(nextSlot) != tableId) {
                return index;
            }
        }
        return Leaf.getRowCount(leaf) / 2;
    }

    private void splitLeaf(long leaf, int splitIndex) {
        long right = copyRows(leaf, splitIndex, Leaf.getRowCount(leaf));
        setLong(cursor.getLeafWordAddress(), Leaf.packReference(copyRows(leaf, 0, splitIndex)));
        freeLeaf(leaf);
        long slot = Leaf.getSlot(right, 0);
        insertLeaf(right, Leaf.getTableId(slot), Leaf.getFirstKey(slot), Leaf.getSecondKey(slot));
    }

    private long copyRows(long leaf, int fromIndex, int toIndex) {
        long copy = allocateLeaf(Leaf.countRowBytes(leaf, fromIndex, toIndex));
        Leaf.copyRows(leaf, fromIndex, toIndex, copy);
        return copy;
    }

    private void insertLeaf(long leaf, int tableId, long firstKey, long secondKey) {
        setRootWord(leafIndex.insertLeaf(
                getLong(cursor.getRootAddress()), Leaf.packReference(leaf), tableId, firstKey, secondKey));
    }

    private void setRootWord(long rootWord) {
        setLong(cursor.getRootAddress(), rootWord);
        cursor.invalidateLeaves();
    }

    private void freeLeaf(long leaf) {
        allocator.free(leaf, Leaf.getCapacity(leaf));
    }
}
