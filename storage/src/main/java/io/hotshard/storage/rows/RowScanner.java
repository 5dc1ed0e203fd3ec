package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;

import io.hotshard.storage.NativeMemory;
import io.hotshard.storage.rows.RowStore.RowVisitor;

/** Visits rows in key order. The position is in local variables, so a visitor can read the store. */
final class RowScanner {
    static final int MAX_TABLE_ID = 255;

    private static final int BUFFER_BYTES = 256;
    private static final int MAX_BUFFER_BYTES = 64 * 1024;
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
        long[] entries = new long[PartitionBucket.MAX_ENTRY_COUNT];
        int entryCount = partitionIndex.listEntries(partitionHash, entries);
        while (entryCount > 0) {
            prefetchLeaves(entries, entryCount);
            for (int index = 0; index < entryCount; index++) {
                boolean shouldContinue = PartitionEntry.getHash(entries[index]) == partitionHash
                        ? scanTables(entries[index], tableId, firstKey, secondKey, MAX_TABLE_ID, visitor)
                        : scanTables(entries[index], 0, Long.MIN_VALUE, Long.MIN_VALUE, MAX_TABLE_ID, visitor);
                if (!shouldContinue) {
                    return;
                }
            }
            long lastHash = PartitionEntry.getHash(entries[entryCount - 1]);
            entryCount = lastHash == Long.MAX_VALUE ? 0 : partitionIndex.listEntries(lastHash + 1, entries);
        }
    }

    /** Visits one partition's rows from the key to the end of lastTableId. Returns false if the visitor does. */
    boolean scanTables(long entry, int tableId, long firstKey, long secondKey, int lastTableId, RowVisitor visitor) {
        int inlineTableId = PartitionEntry.getInlineTableId(entry);
        boolean includesInlineKey = inlineTableId == tableId
                ? firstKey < 0 || (firstKey == 0 && secondKey <= 0)
                : inlineTableId > tableId && inlineTableId <= lastTableId;
        if (!includesInlineKey || !PartitionEntry.hasInlineRow(entry)) {
            return scanLeaves(entry, tableId, firstKey, secondKey, lastTableId, Long.MAX_VALUE, visitor);
        }
        long valueAddress = PartitionEntry.getInlineValueAddress(entry);
        int length = PartitionEntry.getInlineLength(entry);
        return scanLeaves(entry, tableId, firstKey, secondKey, inlineTableId, 0, visitor)
                && visitRow(PartitionEntry.getHash(entry), inlineTableId, 0, 0, valueAddress, length, visitor)
                && scanLeaves(entry, inlineTableId, 0, 0, lastTableId, Long.MAX_VALUE, visitor);
    }

    /** Visits the rows in leaves from the key through (lastTableId, lastKey, lastKey). */
    private boolean scanLeaves(
            long entry, int tableId, long firstKey, long secondKey, int lastTableId, long lastKey, RowVisitor visitor) {
        long rootWord = PartitionEntry.getRootWord(entry);
        if (rootWord == PartitionEntry.NO_LEAF) {
            return true;
        }
        boolean isTree = EntryTree.isNode(rootWord);
        long leaf = Leaf.getAddress(
                isTree ? getLong(leafIndex.findEntry(rootWord, tableId, firstKey, secondKey)) : rootWord);
        int index = Leaf.findRow(leaf, 0, tableId, firstKey, secondKey);
        int fromIndex = index < 0 ? ~index : index;
        while (true) {
            long successor = isTree ? leafIndex.findSuccessor(rootWord) : NULL;
            if (!scanLeaf(PartitionEntry.getHash(entry), leaf, fromIndex, lastTableId, lastKey, visitor)) {
                return false;
            }
            if (successor == NULL || LeafIndex.startsAfter(successor, lastTableId, lastKey, lastKey)) {
                return true;
            }
            leaf = Leaf.getAddress(getLong(leafIndex.findEntryByKeyOf(rootWord, successor)));
            fromIndex = 0;
        }
    }

    /** Overlaps the cache misses on the leaves of consecutive small partitions. */
    private void prefetchLeaves(long[] entries, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            long rootWord = PartitionEntry.getRootWord(entries[index]);
            if (rootWord != PartitionEntry.NO_LEAF && !EntryTree.isNode(rootWord)) {
                prefetchSink += Leaf.prefetchLines(rootWord);
            }
        }
    }

    private boolean scanLeaf(
            long partitionHash, long leaf, int fromIndex, int lastTableId, long lastKey, RowVisitor visitor) {
        int rowCount = Leaf.getRowCount(leaf);
        for (int index = fromIndex; index < rowCount; index++) {
            long slot = Leaf.getSlot(leaf, index);
            int tableId = Leaf.getTableId(slot);
            if (Leaf.compareKey(slot, lastTableId, lastKey, lastKey) > 0) {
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
