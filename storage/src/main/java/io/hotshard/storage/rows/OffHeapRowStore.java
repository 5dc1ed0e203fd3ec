package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowStore} in native memory. The {@link PartitionIndex} has one {@link PartitionEntry} per partition, which holds
 * one short row itself. As a partition grows, its other rows are in one {@link Leaf}, and then under a {@link LeafIndex}.
 * No operation moves more than a few small blocks per tree level, so growth causes no pause.
 *
 * <p>An empty store holds no native memory. After an OutOfMemoryError, only {@link #close} is safe.
 */
public final class OffHeapRowStore implements RowStore {
    static {
        // Linking the allocator takes far longer than a request can wait.
        NativeAllocator.free(NativeAllocator.allocate(Long.BYTES, Long.BYTES));
    }

    private final BlockAllocator allocator = new BlockAllocator();
    private final PartitionIndex partitionIndex = new PartitionIndex(allocator);
    private final LeafIndex leafIndex = new LeafIndex(allocator);
    private final RowCursor cursor = new RowCursor(partitionIndex, leafIndex);
    private final LeafResizer resizer = new LeafResizer(allocator, leafIndex, cursor);
    private final RowScanner scanner = new RowScanner(partitionIndex, leafIndex);
    private final RowPrefetcher prefetcher = new RowPrefetcher(partitionIndex);
    private boolean isClosed;

    public OffHeapRowStore() {}

    /** Returns a loader for this store, which must be empty, and unused until the loader has finished. */
    public RowLoader startLoading() {
        checkAccess(0);
        if (getRowCount() != 0) {
            throw new IllegalStateException("cannot load into a store with rowCount=" + getRowCount());
        }
        return new RowLoader(allocator, partitionIndex, leafIndex, resizer);
    }

    @Override
    public int get(long partitionHash, int tableId, long firstKey, long secondKey, ByteWriter output) {
        checkAccess(tableId);
        long entry = cursor.seekPartition(partitionHash);
        if (entry == NULL) {
            return ABSENT;
        }
        if (PartitionEntry.hasInlineKey(entry, tableId, firstKey, secondKey)) {
            return readInlineRow(entry, output);
        }
        int index = cursor.seekRow(tableId, firstKey, secondKey);
        return index < 0 ? ABSENT : readRow(cursor.getLeaf(), index, output);
    }

    @Override
    public int put(
            long partitionHash,
            int tableId,
            long firstKey,
            long secondKey,
            byte[] value,
            int offset,
            int length,
            @Nullable ByteWriter previousValue) {
        checkAccess(tableId);
        checkValue(value, offset, length);
        long entry = cursor.seekOrInsertPartition(partitionHash);
        if (PartitionEntry.hasInlineKey(entry, tableId, firstKey, secondKey)) {
            int previousLength = readInlineRow(entry, previousValue);
            replaceInlineValue(entry, tableId, value, offset, length);
            return previousLength;
        }
        int index = cursor.seekRow(tableId, firstKey, secondKey);
        if (index >= 0) {
            int previousLength = readRow(cursor.getLeaf(), index, previousValue);
            replaceValue(index, previousLength, value, offset, length);
            return previousLength;
        }
        if (PartitionEntry.canInline(firstKey, secondKey, length) && !PartitionEntry.hasInlineRow(entry)) {
            PartitionEntry.setInlineRow(entry, tableId, value, offset, length);
        } else {
            insertRow(~index, tableId, firstKey, secondKey, value, offset, length);
        }
        resizer.addToRowCount(tableId, 1);
        return ABSENT;
    }

    @Override
    public int delete(
            long partitionHash, int tableId, long firstKey, long secondKey, @Nullable ByteWriter previousValue) {
        checkAccess(tableId);
        long entry = cursor.seekPartition(partitionHash);
        if (entry == NULL) {
            return ABSENT;
        }
        int previousLength;
        if (PartitionEntry.hasInlineKey(entry, tableId, firstKey, secondKey)) {
            previousLength = readInlineRow(entry, previousValue);
            PartitionEntry.removeInlineRow(entry);
        } else {
            int index = cursor.seekRow(tableId, firstKey, secondKey);
            if (index < 0) {
                return ABSENT;
            }
            long leaf = cursor.getLeaf();
            previousLength = readRow(leaf, index, previousValue);
            freeExternalValue(leaf, Leaf.getSlot(leaf, index), previousLength);
            Leaf.removeRow(leaf, index);
            resizer.releaseSpace(tableId, firstKey, secondKey);
        }
        resizer.addToRowCount(tableId, -1);
        cursor.removePartitionIfEmpty();
        return previousLength;
    }

    @Override
    public void queuePrefetch(long partitionHash, int tableId, long firstKey, long secondKey) {
        checkAccess(tableId);
        if (!cursor.isLeafCached(partitionHash, tableId, firstKey, secondKey)) {
            prefetcher.addKey(partitionHash, tableId, firstKey, secondKey);
        }
    }

    @Override
    public void runPrefetches() {
        checkAccess(0);
        prefetcher.loadRows();
    }

    @Override
    public void scanPartition(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor) {
        checkAccess(tableId);
        long entry = cursor.seekPartition(partitionHash);
        if (entry != NULL) {
            scanner.scanTables(entry, tableId, firstKey, secondKey, tableId, visitor);
        }
    }

    @Override
    public void scanAll(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor) {
        checkAccess(tableId);
        scanner.scanAll(partitionHash, tableId, firstKey, secondKey, visitor);
    }

    @Override
    public long getRowCount() {
        return isClosed ? 0 : resizer.getRowCount();
    }

    @Override
    public long getUsedBytes() {
        return allocator.getUsedBytes();
    }

    @Override
    public void close() {
        isClosed = true;
        allocator.close();
    }

    private void replaceInlineValue(long entry, int tableId, byte[] value, int offset, int length) {
        if (PartitionEntry.canInline(0, 0, length)) {
            PartitionEntry.setInlineRow(entry, tableId, value, offset, length);
        } else {
            PartitionEntry.removeInlineRow(entry);
            insertRow(~cursor.seekRow(tableId, 0, 0), tableId, 0, 0, value, offset, length);
        }
    }

    private void insertRow(
            int index, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        int reservedIndex = resizer.reserveSpace(index, Leaf.getRowBytes(length), tableId, firstKey, secondKey);
        long leaf = cursor.getLeaf();
        long slot = Leaf.insertRow(leaf, reservedIndex, tableId, firstKey, secondKey, length);
        resizer.writeValue(leaf, slot, value, offset, length);
    }

    private void replaceValue(int index, int previousLength, byte[] value, int offset, int length) {
        long leaf = cursor.getLeaf();
        long slot = Leaf.getSlot(leaf, index);
        if (length == previousLength) {
            NativeMemory.writeBytes(Leaf.getValueAddress(leaf, slot), value, offset, length);
            return;
        }
        freeExternalValue(leaf, slot, previousLength);
        if (Leaf.tryResizeRow(leaf, slot, length)) {
            resizer.writeValue(leaf, slot, value, offset, length);
            return;
        }
        int tableId = Leaf.getTableId(slot);
        long firstKey = Leaf.getFirstKey(slot);
        long secondKey = Leaf.getSecondKey(slot);
        Leaf.removeRow(leaf, index);
        insertRow(index, tableId, firstKey, secondKey, value, offset, length);
    }

    private void freeExternalValue(long leaf, long slot, int length) {
        if (Leaf.isExternal(length)) {
            allocator.free(Leaf.getValueAddress(leaf, slot), length);
        }
    }

    private static int readInlineRow(long entry, @Nullable ByteWriter output) {
        return readValue(PartitionEntry.getInlineValueAddress(entry), PartitionEntry.getInlineLength(entry), output);
    }

    private static int readRow(long leaf, int index, @Nullable ByteWriter output) {
        long slot = Leaf.getSlot(leaf, index);
        return readValue(Leaf.getValueAddress(leaf, slot), Leaf.getValueLength(leaf, slot), output);
    }

    private static int readValue(long address, int length, @Nullable ByteWriter output) {
        if (output != null) {
            int offset = output.reserveBytes(length);
            NativeMemory.readBytes(address, output.getArray(), offset, length);
        }
        return length;
    }

    private void checkAccess(int tableId) {
        if (isClosed) {
            throw new IllegalStateException("the row store is closed");
        }
        checkTableId(tableId);
    }

    static void checkTableId(int tableId) {
        if (tableId < 0 || tableId > RowScanner.MAX_TABLE_ID) {
            throw new IllegalArgumentException("tableId=" + tableId + " is outside 0.." + RowScanner.MAX_TABLE_ID);
        }
    }

    static void checkValue(byte[] value, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, value.length);
        if (length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("length=" + length + " exceeds MAX_VALUE_BYTES=" + MAX_VALUE_BYTES);
        }
    }
}
