package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.storage.NativeMemory;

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
    private final RowRun run = new RowRun();

    /** The entry of the previous row's partition, or NULL, and that row's key. */
    private long entry = NULL;

    private final TrieKey previousKey = new TrieKey();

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
        seekKey(partitionHash, tableId, firstKey, secondKey);
        long address = PartitionEntry.canInline(entry, cursor.key)
                ? PartitionEntry.reserveInlineValue(allocator, entry, tableId, length)
                : Cell.initialize(allocator, editor.insertCell(Cell.measureBytes(length)), length);
        NativeMemory.writeBytes(address, value, offset, length);
        previousKey.setKey(tableId, firstKey, secondKey);
        rowCount++;
    }

    /** Like {@link #appendRow}, for the arguments of {@link RowStore.RunVisitor#visitRun}. */
    public void appendRun(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] source, int offset, int length) {
        OffHeapRowStore.checkTableId(tableId);
        OffHeapRowStore.checkValue(source, offset, length);
        long subtree =
                run.decodeRun(allocator, run.minKey.setKey(tableId, firstKey, secondKey), source, offset, length);
        seekKey(partitionHash, run.minKey.tableId, run.minKey.firstKey, run.minKey.secondKey);
        int minPosition =
                Subtree.isLeaf(subtree) ? run.minKey.findMismatch(run.maxKey) : Subtree.getPosition(subtree) + 1;
        if (editor.tryAppendSubtree(subtree, minPosition)) {
            previousKey.copyKey(run.maxKey);
            cursor.key.copyKey(run.maxKey);
            cursor.repeatSeek();
            rowCount += run.getDecodedRowCount();
        } else {
            moveRows(partitionHash, subtree);
        }
    }

    /** Makes the store usable, and this loader unusable. */
    public void finishLoading() {
        finishPartition();
        store.setRowCount(rowCount);
    }

    /** Appends the rows of a leaf or page one by one, and frees it. */
    private void moveRows(long partitionHash, long subtree) {
        RowScan.scanDetachedSubtree(subtree, (_, tableId, firstKey, secondKey, value, length) -> {
            appendRow(partitionHash, tableId, firstKey, secondKey, value, 0, length);
            return true;
        });
        if (Subtree.isLeaf(subtree)) {
            Leaf.truncateRows(allocator, subtree, 0);
        } else {
            DensePage.freePage(allocator, subtree);
        }
    }

    private void seekKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        cursor.key.setKey(tableId, firstKey, secondKey);
        if (entry == NULL || partitionHash > PartitionEntry.getHash(entry)) {
            finishPartition();
            entry = partitions.insertPartition(partitionHash);
            cursor.seekRow(entry);
        } else {
            checkOrder(partitionHash, tableId, firstKey, secondKey);
        }
        cursor.seekAfterLastRow();
    }

    private void finishPartition() {
        if (entry != NULL) {
            editor.trimLeaf();
        }
    }

    private void checkOrder(long partitionHash, int tableId, long firstKey, long secondKey) {

        boolean isLaterKey = tableId != previousKey.tableId
                ? tableId > previousKey.tableId
                : firstKey != previousKey.firstKey
                        ? firstKey > previousKey.firstKey
                        : secondKey > previousKey.secondKey;
        if (!isLaterKey || partitionHash != PartitionEntry.getHash(entry)) {
            throw new IllegalStateException("the row with partitionHash=" + partitionHash + " tableId=" + tableId
                    + " firstKey=" + firstKey + " secondKey=" + secondKey + " does not follow the previous row");
        }
    }
}
