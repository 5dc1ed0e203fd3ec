package io.hotshard.storage.rows;

import static io.hotshard.storage.rows.NativeMemory.NULL;
import static io.hotshard.storage.rows.NativeMemory.getLong;

import io.hotshard.storage.rows.RowStore.RowVisitor;

/** Visits rows in key order. The position is in local variables, so a visitor can read the store. */
final class RowScanner {
    static final int MAX_TABLE_ID = 255;

    private static final int BUFFER_BYTES = 256;
    private static final int MAX_BUFFER_BYTES = 64 * 1024;
    private static final int PREFETCH_PARTITION_COUNT = 16;
    private static final byte[] NO_BUFFER = {};

    private final PartitionIndex partitionIndex;
    private final LeafIndex leafIndex;
    private byte[] idleBuffer = NO_BUFFER;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    RowScanner(PartitionIndex partitionIndex, LeafIndex leafIndex) {
        this.partitionIndex = partitionIndex;
        this.leafIndex = leafIndex;
    }

    void scanAll(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor) {
        long entry = partitionIndex.findCeiling(partitionHash);
        for (int partitionCount = 0; entry != NULL; partitionCount++) {
            if (partitionCount % PREFETCH_PARTITION_COUNT == 0) {
                prefetchPartitions(entry);
            }
            long entryHash = PartitionIndex.getHash(entry);
            boolean shouldContinue = entryHash == partitionHash
                    ? scanTables(entry, tableId, firstKey, secondKey, MAX_TABLE_ID, visitor)
                    : scanTables(entry, 0, Long.MIN_VALUE, Long.MIN_VALUE, MAX_TABLE_ID, visitor);
            if (!shouldContinue) {
                return;
            }
            entry = partitionIndex.findNext(entry);
        }
    }

    /** Visits one partition's rows from the key to the end of lastTableId. Returns false if the visitor does. */
    boolean scanTables(
            long partitionEntry, int tableId, long firstKey, long secondKey, int lastTableId, RowVisitor visitor) {
        long partitionHash = PartitionIndex.getHash(partitionEntry);
        long rootWord = getLong(partitionEntry);
        if (InlineRow.isInline(rootWord)) {
            int rowTableId = InlineRow.getTableId(rootWord);
            boolean isInRange = rowTableId == tableId
                    ? firstKey < 0 || (firstKey == 0 && secondKey <= 0)
                    : rowTableId > tableId && rowTableId <= lastTableId;
            int length = InlineRow.getLength(rootWord);
            return !isInRange || visitRow(partitionHash, rowTableId, 0, 0, partitionEntry, length, visitor);
        }
        boolean isTree = EntryTree.isNode(rootWord);
        long leaf = Leaf.getAddress(
                isTree ? getLong(leafIndex.findEntry(rootWord, tableId, firstKey, secondKey)) : rootWord);
        int index = Leaf.findRow(leaf, 0, tableId, firstKey, secondKey);
        int fromIndex = index < 0 ? ~index : index;
        while (true) {
            long successor = isTree ? leafIndex.findSuccessor(rootWord) : NULL;
            if (!scanLeaf(partitionHash, leaf, fromIndex, lastTableId, visitor)) {
                return false;
            }
            if (successor == NULL || LeafIndex.getTableId(successor) > lastTableId) {
                return true;
            }
            leaf = Leaf.getAddress(getLong(leafIndex.findEntryByKeyOf(rootWord, successor)));
            fromIndex = 0;
        }
    }

    /** Overlaps the cache misses on the leaves of consecutive small partitions. */
    private void prefetchPartitions(long firstEntry) {
        long entry = firstEntry;
        for (int i = 0; i < PREFETCH_PARTITION_COUNT && entry != NULL; i++) {
            prefetchSink += Leaf.prefetchIfLeaf(getLong(entry));
            entry = partitionIndex.findNextInNode(entry);
        }
    }

    private boolean scanLeaf(long partitionHash, long leaf, int fromIndex, int lastTableId, RowVisitor visitor) {
        int rowCount = Leaf.getRowCount(leaf);
        for (int index = fromIndex; index < rowCount; index++) {
            long slot = Leaf.getSlot(leaf, index);
            int tableId = Leaf.getTableId(slot);
            if (tableId > lastTableId) {
                break;
            }
            long address = Leaf.getValueAddress(leaf, slot);
            int length = Leaf.getValueLength(leaf, slot);
            if (!visitRow(
                    partitionHash,
                    tableId,
                    Leaf.getFirstKey(slot),
                    Leaf.getSecondKey(slot),
                    address,
                    length,
                    visitor)) {
                return false;
            }
        }
        return true;
    }

    private boolean visitRow(
            long partitionHash,
            int tableId,
            long firstKey,
            long secondKey,
            long address,
            int length,
            RowVisitor visitor) {
        byte[] buffer = takeBuffer(length);
        NativeMemory.readBytes(address, buffer, 0, length);
        boolean shouldContinue = visitor.visitRow(partitionHash, tableId, firstKey, secondKey, buffer, length);
        if (buffer.length <= MAX_BUFFER_BYTES) {
            idleBuffer = buffer;
        }
        return shouldContinue;
    }

    /** A buffer is not idle during a visit, so a nested scan cannot overwrite it. */
    private byte[] takeBuffer(int length) {
        byte[] buffer = idleBuffer;
        idleBuffer = NO_BUFFER;
        return length <= buffer.length ? buffer : new byte[Math.max(length, BUFFER_BYTES)];
    }
}
