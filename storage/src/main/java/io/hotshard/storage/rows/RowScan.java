package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;

import io.hotshard.storage.NativeMemory;
import io.hotshard.storage.rows.RowStore.RowVisitor;

/** One scan in key order. It shares no state with other operations, so its visitor can read the store. */
sealed class RowScan permits KeyScan, RunScan {
    private static final int INITIAL_BUFFER_BYTES = 64;

    /** About as many cache misses as a core has in flight. */
    private static final int PREFETCHED_ROOT_COUNT = 16;

    private final RowVisitor visitor;
    private final int lastTableId;
    final TrieKey startKey = new TrieKey();
    private final TrieKey rowKey = new TrieKey();
    private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
    private long partitionHash;

    /** The partition's entry until its inline row has been visited, and otherwise NULL. */
    private long inlineEntry;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /** In each partition, the scan ends after lastTableId. */
    RowScan(int tableId, long firstKey, long secondKey, int lastTableId, RowVisitor visitor) {
        this.visitor = visitor;
        this.lastTableId = lastTableId;
        startKey.setKey(tableId, firstKey, secondKey);
    }

    /** Visits the rows of a subtree that belongs to no partition. */
    static void scanDetachedSubtree(long subtree, RowVisitor visitor) {
        new RowScan(0, 0, 0, TrieKey.MAX_TABLE_ID, visitor).scanSubtree(subtree, false);
    }

    /** Visits the rows of the partition startHash from the start key on, and then all later partitions. */
    void scanPartitions(PartitionIndex partitions, long startHash) {
        long minHash = startHash;
        long[] entries = partitions.listEntries(minHash);
        while (entries.length > 0) {
            for (int index = findFirstIndex(entries, minHash); index < entries.length; index++) {
                if (index % PREFETCHED_ROOT_COUNT == 0) {
                    prefetchRoots(entries, index);
                }
                if (!scanPartition(entries[index], PartitionEntry.getHash(entries[index]) == startHash)
                        || partitionHash == Long.MAX_VALUE) {
                    return;
                }
            }
            minHash = partitionHash + 1;
            entries = partitions.listEntries(minHash);
        }
    }

    /** Visits a partition's rows, from the start key on if isBounded. Returns whether the scan continues. */
    boolean scanPartition(long entry, boolean isBounded) {
        partitionHash = PartitionEntry.getHash(entry);
        boolean skipsInlineRow =
                !PartitionEntry.hasInlineRow(entry) || (isBounded && followsInlineRow(entry, startKey));
        inlineEntry = skipsInlineRow ? NULL : entry;
        return scanSubtree(PartitionEntry.getRoot(entry), isBounded) && (inlineEntry == NULL || visitInlineRow());
    }

    private static int findFirstIndex(long[] entries, long minHash) {
        int index = 0;
        while (index < entries.length && PartitionEntry.getHash(entries[index]) < minHash) {
            index++;
        }
        return index;
    }

    private void prefetchRoots(long[] entries, int firstIndex) {
        int sum = 0;
        for (int index = firstIndex; index < Math.min(firstIndex + PREFETCHED_ROOT_COUNT, entries.length); index++) {
            long block = Subtree.getAddress(PartitionEntry.getRoot(entries[index]));
            sum += block == NULL ? 0 : getUnsignedByte(block);
        }
        prefetchSink = sum;
    }

    private boolean scanSubtree(long subtree, boolean isBounded) {
        if (Subtree.isLeaf(subtree)) {
            int offset = isBounded ? Leaf.findRow(subtree, startKey) : 0;
            prefetchBlock(subtree, Leaf.getUsedBytes(subtree));
            return scanLeaf(subtree, offset < 0 ? ~offset : offset);
        }
        if (isBounded && !Subtree.coversKey(subtree, startKey)) {
            int position = startKey.findMismatch(rowKey.loadPrefix(Subtree.getAddress(subtree)));
            return startKey.getDigit(position) > rowKey.getDigit(position) || scanSubtree(subtree, false);
        }
        int firstDigit = isBounded ? startKey.getDigit(Subtree.getPosition(subtree)) : 0;
        if (Subtree.isNode(subtree)) {
            return scanNode(subtree, firstDigit, isBounded);
        }
        boolean followsFirstSlot =
                isBounded && Subtree.getPosition(subtree) == TrieKey.FIRST_KEY_POSITION && startKey.secondKey > 0;
        prefetchBlock(subtree, DensePage.getUsedBytes(subtree));
        return scanPage(subtree, followsFirstSlot ? firstDigit + 1 : firstDigit);
    }

    void prefetchBlock(long subtree, int usedBytes) {
        prefetchSink = NativeMemory.prefetchLines(Subtree.getAddress(subtree), usedBytes);
    }

    private boolean scanNode(long node, int firstDigit, boolean isBounded) {
        long firstAddress = TrieNode.findChildAddress(node, firstDigit);
        long endAddress = TrieNode.getChildAddress(node, TrieNode.getChildCount(node));
        for (long address = firstAddress; address < endAddress; address += Long.BYTES) {
            if (!scanSubtree(getLong(address), isBounded && address == firstAddress)) {
                return false;
            }
        }
        return true;
    }

    boolean scanLeaf(long leaf, int offset) {
        for (long row = Subtree.getAddress(leaf) + offset; row < Leaf.getEnd(leaf); row = Leaf.getNextRow(row)) {
            if (!visitTrieRow(Leaf.loadKey(row, rowKey), Leaf.getCell(row))) {
                return false;
            }
        }
        return true;
    }

    boolean scanPage(long page, int firstDigit) {
        rowKey.loadPrefix(Subtree.getAddress(page));
        for (int digit = firstDigit; digit < TrieKey.RADIX; digit++) {
            long cell = DensePage.getCell(page, digit);
            rowKey.setLastDigit(Subtree.getPosition(page), digit);
            if (cell != NULL && !visitTrieRow(rowKey, cell)) {
                return false;
            }
        }
        return true;
    }

    final long getPartitionHash() {
        return partitionHash;
    }

    /** Returns whether the partition's inline row precedes key and has not been visited. */
    final boolean isInlineRowDue(TrieKey key) {
        return inlineEntry != NULL && followsInlineRow(inlineEntry, key);
    }

    /** Returns whether the scan continues. */
    final boolean visitInlineRowBefore(TrieKey key) {
        return !isInlineRowDue(key) || visitInlineRow();
    }

    private boolean visitTrieRow(TrieKey key, long cell) {
        return visitInlineRowBefore(key) && visitRow(key.tableId, key.firstKey, key.secondKey, cell);
    }

    private boolean visitInlineRow() {
        long entry = inlineEntry;
        inlineEntry = NULL;
        return visitRow(PartitionEntry.getInlineTableId(entry), 0, 0, PartitionEntry.getInlineCell(entry));
    }

    private static boolean followsInlineRow(long entry, TrieKey key) {
        int inlineTableId = PartitionEntry.getInlineTableId(entry);
        return key.tableId != inlineTableId
                ? key.tableId > inlineTableId
                : key.firstKey > 0 || (key.firstKey == 0 && key.secondKey > 0);
    }

    boolean visitRow(int tableId, long firstKey, long secondKey, long cell) {
        if (tableId > lastTableId) {
            return false;
        }
        int length = Cell.getValueLength(cell);
        if (length > buffer.length) {
            buffer = new byte[Math.max(length, 2 * buffer.length)];
        }
        NativeMemory.readBytes(Cell.getValueAddress(cell), buffer, 0, length);
        return visitor.visitRow(partitionHash, tableId, firstKey, secondKey, buffer, length);
    }
}
