package io.hotshard.storage.rows;

import static io.hotshard.storage.rows.NativeMemory.NULL;

/**
 * Fills an empty store from rows in ascending key order. It collects each leaf in a staging block and copies it once,
 * whereas a put would search for every row and reallocate its leaf as it grows.
 */
public final class RowLoader {
    private final BlockAllocator allocator;
    private final PartitionIndex partitionIndex;
    private final LeafIndex leafIndex;
    private final LeafResizer resizer;
    /** Holds at least the previous row, once there is one. */
    private final long stagingLeaf;

    private long currentHash;
    /** The current partition's finished leaves, or NULL. */
    private long rootWord = NULL;
    /** The current partition's root word if its only row so far can be inline, and otherwise NULL. */
    private long inlineWord = NULL;

    RowLoader(BlockAllocator allocator, PartitionIndex partitionIndex, LeafIndex leafIndex, LeafResizer resizer) {
        this.allocator = allocator;
        this.partitionIndex = partitionIndex;
        this.leafIndex = leafIndex;
        this.resizer = resizer;
        this.stagingLeaf = resizer.allocateLeaf(Leaf.MAX_BYTES);
    }

    /** Adds a row whose key follows that of the previous row. */
    public void appendRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        OffHeapRowStore.checkTableId(tableId);
        OffHeapRowStore.checkValue(value, offset, length);
        boolean isFirstRow = Leaf.getRowCount(stagingLeaf) == 0;
        if (!isFirstRow) {
            checkOrder(partitionHash, tableId, firstKey, secondKey);
        }
        if (isFirstRow || partitionHash != currentHash) {
            finishPartition();
            currentHash = partitionHash;
            if (InlineRow.canHold(firstKey, secondKey, length)) {
                inlineWord = InlineRow.packRow(tableId, value, offset, length);
            }
        } else {
            inlineWord = NULL;
            if (Leaf.getFreeBytes(stagingLeaf) < Leaf.getRowBytes(length)) {
                finishLeaf();
            }
        }
        long slot = Leaf.insertRow(stagingLeaf, Leaf.getRowCount(stagingLeaf), tableId, firstKey, secondKey, length);
        resizer.writeValue(stagingLeaf, slot, value, offset, length);
        resizer.addToRowCount(tableId, 1);
    }

    /** Makes the store usable, and this loader unusable. */
    public void finishLoading() {
        finishPartition();
        allocator.free(stagingLeaf, Leaf.MAX_BYTES);
    }

    private void checkOrder(long partitionHash, int tableId, long firstKey, long secondKey) {
        long lastSlot = Leaf.getSlot(stagingLeaf, Leaf.getRowCount(stagingLeaf) - 1);
        if (partitionHash < currentHash
                || (partitionHash == currentHash && Leaf.compareKey(lastSlot, tableId, firstKey, secondKey) >= 0)) {
            throw new IllegalStateException("the row with partitionHash=" + partitionHash + " tableId=" + tableId
                    + " firstKey=" + firstKey + " secondKey=" + secondKey + " does not follow the previous row");
        }
    }

    private void finishPartition() {
        if (Leaf.getRowCount(stagingLeaf) == 0) {
            return;
        }
        if (inlineWord == NULL) {
            finishLeaf();
        } else {
            rootWord = inlineWord;
            Leaf.initialize(stagingLeaf, Leaf.MAX_BYTES);
        }
        partitionIndex.appendPartition(currentHash, rootWord);
        rootWord = NULL;
        inlineWord = NULL;
    }

    private void finishLeaf() {
        long leaf = resizer.allocateLeaf(Leaf.getLiveBytes(stagingLeaf) - Leaf.HEADER_BYTES);
        Leaf.copyRows(stagingLeaf, 0, Leaf.getRowCount(stagingLeaf), leaf);
        Leaf.initialize(stagingLeaf, Leaf.MAX_BYTES);
        long reference = Leaf.packReference(leaf);
        long slot = Leaf.getSlot(leaf, 0);
        rootWord = rootWord == NULL
                ? reference
                : leafIndex.insertLeaf(
                        rootWord, reference, Leaf.getTableId(slot), Leaf.getFirstKey(slot), Leaf.getSecondKey(slot));
    }
}
