package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

/**
 * Fills an empty store from rows in ascending key order. It collects each leaf in a staging block and copies it once,
 * whereas a put would search for every row and reallocate its leaf as it grows.
 */
public final class RowLoader {
    private final BlockAllocator allocator;
    private final PartitionIndex partitionIndex;
    private final LeafIndex leafIndex;
    private final LeafResizer resizer;
    private final long stagingLeaf;

    /** The entry of the previous row's partition, or NULL, and that row's key. */
    private long partitionEntry = NULL;

    private int previousTableId;
    private long previousFirstKey;
    private long previousSecondKey;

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
        checkOrder(partitionHash, tableId, firstKey, secondKey);
        if (partitionEntry == NULL || partitionHash != PartitionEntry.getHash(partitionEntry)) {
            finishLeaf();
            partitionEntry = partitionIndex.insertPartition(partitionHash);
        }
        resizer.addToRowCount(tableId, 1);
        if (PartitionEntry.canInline(firstKey, secondKey, length) && !PartitionEntry.hasInlineRow(partitionEntry)) {
            PartitionEntry.setInlineRow(partitionEntry, tableId, value, offset, length);
            return;
        }
        if (Leaf.getFreeBytes(stagingLeaf) < Leaf.getRowBytes(length)) {
            finishLeaf();
        }
        long slot = Leaf.insertRow(stagingLeaf, Leaf.getRowCount(stagingLeaf), tableId, firstKey, secondKey, length);
        resizer.writeValue(stagingLeaf, slot, value, offset, length);
    }

    /** Makes the store usable, and this loader unusable. */
    public void finishLoading() {
        finishLeaf();
        allocator.free(stagingLeaf, Leaf.MAX_BYTES);
    }

    private void checkOrder(long partitionHash, int tableId, long firstKey, long secondKey) {
        boolean isLaterKey = tableId != previousTableId
                ? tableId > previousTableId
                : firstKey != previousFirstKey ? firstKey > previousFirstKey : secondKey > previousSecondKey;
        int hashOrder =
                partitionEntry == NULL ? 1 : Long.compare(partitionHash, PartitionEntry.getHash(partitionEntry));
        if (hashOrder < 0 || (hashOrder == 0 && !isLaterKey)) {
            throw new IllegalStateException("the row with partitionHash=" + partitionHash + " tableId=" + tableId
                    + " firstKey=" + firstKey + " secondKey=" + secondKey + " does not follow the previous row");
        }
        previousTableId = tableId;
        previousFirstKey = firstKey;
        previousSecondKey = secondKey;
    }

    private void finishLeaf() {
        if (Leaf.getRowCount(stagingLeaf) == 0) {
            return;
        }
        long leaf = resizer.allocateLeaf(Leaf.getLiveBytes(stagingLeaf) - Leaf.HEADER_BYTES);
        Leaf.copyRows(stagingLeaf, 0, Leaf.getRowCount(stagingLeaf), leaf);
        Leaf.initialize(stagingLeaf, Leaf.MAX_BYTES);
        long reference = Leaf.packReference(leaf);
        long slot = Leaf.getSlot(leaf, 0);
        long rootWord = PartitionEntry.getRootWord(partitionEntry);
        PartitionEntry.setRootWord(
                partitionEntry,
                rootWord == PartitionEntry.NO_LEAF
                        ? reference
                        : leafIndex.insertLeaf(
                                rootWord,
                                reference,
                                Leaf.getTableId(slot),
                                Leaf.getFirstKey(slot),
                                Leaf.getSecondKey(slot)));
    }
}
