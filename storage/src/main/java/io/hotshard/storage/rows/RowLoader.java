package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

/**
 * Fills an empty store from rows in ascending key order. Unlike a put, it searches for no row, and does not reallocate a
 * leaf as it grows.
 */
public final class RowLoader {
    private final OffHeapRowStore store;
    private final BlockAllocator allocator;
    private final PartitionIndex partitions;
    private final RowCursor cursor = new RowCursor(new PageCache());
    private final TrieEditor editor;

    /** The entry of the previous row's partition, or NULL. The cursor has that row's key. */
    private long entry = NULL;

    private long rowCount;

    RowLoader(OffHeapRowStore store, BlockAllocator allocator, PartitionIndex partitions) {
        this.store = store;
        this.allocator = allocator;
        this.partitions = partitions;
        this.editor = new TrieEditor(allocator, new DensityTracker(), cursor);
        editor.preallocateLeaves();
    }

    /** Adds a row whose key follows that of the previous row. */
    public void appendRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        OffHeapRowStore.checkTableId(tableId);
        OffHeapRowStore.checkValue(value, offset, length);
        boolean startsPartition = entry == NULL || partitionHash > PartitionEntry.getHash(entry);
        if (!startsPartition) {
            checkOrder(partitionHash, tableId, firstKey, secondKey);
        }
        cursor.key.setKey(tableId, firstKey, secondKey);
        if (startsPartition) {
            finishPartition();
            entry = partitions.insertPartition(partitionHash);
            cursor.seekRow(entry);
        }
        cursor.seekAfterLastRow();
        long cell = PartitionEntry.canInline(entry, cursor.key, length)
                ? PartitionEntry.insertInlineCell(entry, tableId)
                : editor.insertCell(Cell.measureBytes(length));
        Cell.writeValue(allocator, cell, value, offset, length);
        rowCount++;
    }

    /** Makes the store usable, and this loader unusable. */
    public void finishLoading() {
        finishPartition();
        store.setRowCount(rowCount);
    }

    private void finishPartition() {
        if (entry != NULL) {
            editor.trimLeaf();
        }
    }

    private void checkOrder(long partitionHash, int tableId, long firstKey, long secondKey) {
        TrieKey previous = cursor.key;
        boolean isLaterKey = tableId != previous.tableId
                ? tableId > previous.tableId
                : firstKey != previous.firstKey ? firstKey > previous.firstKey : secondKey > previous.secondKey;
        if (!isLaterKey || partitionHash != PartitionEntry.getHash(entry)) {
            throw new IllegalStateException("the row with partitionHash=" + partitionHash + " tableId=" + tableId
                    + " firstKey=" + firstKey + " secondKey=" + secondKey + " does not follow the previous row");
        }
    }
}
