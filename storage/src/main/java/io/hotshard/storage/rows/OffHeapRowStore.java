package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;
import io.hotshard.storage.rows.RowStore.RowVisitor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowStore} in native memory. The {@link PartitionIndex} has one {@link PartitionEntry} per partition, which holds
 * one row itself. The partition's other rows are in a radix trie of {@link TrieNode}s, with sparse keys in
 * {@link Leaf} blocks and consecutive keys in {@link DensePage}s. No operation moves more than a few small blocks, so
 * growth causes no pause.
 *
 * <p>An empty store holds no native memory. After an OutOfMemoryError, only {@link #close} is safe.
 */
public final class OffHeapRowStore implements RowStore {
    static {
        // Linking the allocator takes far longer than a request can wait.
        NativeAllocator.free(NativeAllocator.allocate(Long.BYTES, Long.BYTES));
    }

    private final BlockAllocator allocator = new BlockAllocator();
    private final PartitionIndex partitions = new PartitionIndex(allocator);
    private final DensityTracker densities = new DensityTracker();
    private final PageCache pages = new PageCache();
    private final RowCursor cursor = new RowCursor(pages);
    private final TrieEditor editor = new TrieEditor(allocator, densities, cursor);
    private final RowPrefetcher prefetcher = new RowPrefetcher(partitions, pages);
    private final RowCompactor compactor = new RowCompactor(allocator, partitions, pages);
    private final KeyScan keyScan = new KeyScan();
    private long rowCount;
    private long retainedBytes;
    /** The length of the value that the running put replaces, or ABSENT. */
    private int replacedLength;

    private boolean isClosed;

    public OffHeapRowStore() {}

    /** Returns a loader for this store, which must be empty, and unused until the loader has finished. */
    public RowLoader startLoading() {
        checkAccess(0);
        if (rowCount != 0) {
            throw new IllegalStateException("cannot load into a store with rowCount=" + rowCount);
        }
        return new RowLoader(this, allocator, partitions);
    }

    void setRowCount(long loadedRowCount) {
        rowCount = loadedRowCount;
    }

    @Override
    public int get(long partitionHash, int tableId, long firstKey, long secondKey, @Nullable ByteWriter output) {
        checkAccess(tableId);
        TrieKey key = cursor.key.setKey(tableId, firstKey, secondKey);
        long page = pages.findPage(partitionHash, key);
        long cell = page != NULL ? DensePage.getCell(page, key) : findCell(partitions.findEntry(partitionHash), key);
        return cell == NULL ? ABSENT : Cell.readValue(cell, output);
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
        TrieKey key = cursor.key.setKey(tableId, firstKey, secondKey);
        long page = pages.findPage(partitionHash, key);
        long address = page == NULL ? NULL : tryReserveInPage(page, partitionHash, key, length, previousValue);
        if (address == NULL) {
            long entry = partitions.findOrInsertEntry(partitionHash);
            address = dispatchPut(entry, key, length, previousValue);
        }
        NativeMemory.writeBytes(address, value, offset, length);
        return replacedLength;
    }

    @Override
    public int delete(
            long partitionHash, int tableId, long firstKey, long secondKey, @Nullable ByteWriter previousValue) {
        checkAccess(tableId);
        TrieKey key = cursor.key.setKey(tableId, firstKey, secondKey);
        long page = pages.findPage(partitionHash, key);
        long cell = page == NULL ? NULL : DensePage.getCell(page, key);
        if (cell != NULL && DensePage.canRemoveInPlace(page, Cell.getBytes(cell))) {
            DensePage.removeCell(page, key, Cell.getBytes(cell));
            return removeValue(cell, previousValue);
        }
        return deleteInPartition(partitions.findEntry(partitionHash), key, previousValue);
    }

    @Override
    public void releaseValue(long handle, int length) {
        checkAccess(0);
        allocator.free(handle, length);
        retainedBytes -= BlockAllocator.roundUpSize(length);
    }

    @Override
    public void restoreValue(long partitionHash, int tableId, long firstKey, long secondKey, long handle, int length) {
        checkAccess(tableId);
        TrieKey key = cursor.key.setKey(tableId, firstKey, secondKey);
        long entry = partitions.findOrInsertEntry(partitionHash);
        dispatchPut(entry, key, length, null);
        Cell.replaceBlock(allocator, findCell(entry, key), handle);
        retainedBytes -= BlockAllocator.roundUpSize(length);
    }

    @Override
    public void queuePrefetch(long partitionHash, int tableId, long firstKey, long secondKey) {
        checkAccess(tableId);
        if (!densities.continuesSequence(partitionHash, tableId, firstKey)) {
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
        long entry = partitions.findEntry(partitionHash);
        if (entry != NULL) {
            new RowScan(tableId, firstKey, secondKey, tableId, visitor).scanPartition(entry, true);
        }
    }

    @Override
    public void scanKeys(long partitionHash, int tableId, long firstKey, long secondKey, KeyVisitor visitor) {
        checkAccess(tableId);
        long entry = partitions.findEntry(partitionHash);
        if (entry != NULL) {
            keyScan.scanKeys(entry, tableId, firstKey, secondKey, visitor);
        }
    }

    @Override
    public void scanAll(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor) {
        checkAccess(tableId);
        new RowScan(tableId, firstKey, secondKey, TrieKey.MAX_TABLE_ID, visitor)
                .scanPartitions(partitions, partitionHash);
    }

    @Override
    public void scanRuns(
            long partitionHash, int tableId, long firstKey, long secondKey, int maxRunBytes, RunVisitor visitor) {
        checkAccess(tableId);
        new RunScan(tableId, firstKey, secondKey, maxRunBytes, visitor).scanPartitions(partitions, partitionHash);
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public long getUsedBytes() {
        return allocator.getUsedBytes() - retainedBytes;
    }

    @Override
    public long getResidentBytes() {
        return allocator.getResidentBytes() - retainedBytes;
    }

    @Override
    public boolean compactRows() {
        checkAccess(0);
        return compactor.compactIfFragmented();
    }

    /** For tests: does a step of compaction, however small the gaps are. */
    void forceCompaction(long workBytes, boolean movesAllBlocks) {
        checkAccess(0);
        allocator.setMovesAllBlocks(movesAllBlocks);
        compactor.advancePass(workBytes);
        allocator.setMovesAllBlocks(false);
    }

    /** Returns the bytes of the blocks that hold retained values. */
    public long getRetainedBytes() {
        return retainedBytes;
    }

    @Override
    public void close() {
        isClosed = true;
        rowCount = 0;
        retainedBytes = 0;
        allocator.close();
    }

    /** Does {@link #reserveValue} if that moves no cell, and otherwise returns NULL. */
    private long tryReserveInPage(
            long page, long partitionHash, TrieKey key, int length, @Nullable ByteWriter previousValue) {
        long cell = DensePage.getCell(page, key);
        if (cell != NULL) {
            return Cell.getValueLength(cell) == length ? reuseCell(cell, previousValue) : NULL;
        }
        int cellBytes = Cell.measureBytes(length);
        if (!DensePage.hasFreeBytes(page, cellBytes)) {
            return NULL;
        }
        long newCell = DensePage.appendCell(page, key, cellBytes);
        densities.recordPageInsertion(partitionHash, key);
        return initializeInsertedCell(newCell, length);
    }

    private long dispatchPut(long entry, TrieKey key, int length, @Nullable ByteWriter previousValue) {
        return key.isZero()
                ? reserveKeylessValue(entry, key, length, previousValue)
                : reserveKeyedValue(entry, length, previousValue);
    }

    /** Does {@link #reserveValue} for the key (0, 0), whose row can be in the entry. */
    private long reserveKeylessValue(long entry, TrieKey key, int length, @Nullable ByteWriter previousValue) {
        if (PartitionEntry.hasInlineKey(entry, key)) {
            replacedLength = detachValue(PartitionEntry.getInlineCell(entry), previousValue);
        } else if (PartitionEntry.canInline(entry, key) && cursor.seekRow(entry) == NULL) {
            rowCount++;
            replacedLength = ABSENT;
        } else {
            return reserveValue(entry, length, previousValue);
        }
        return PartitionEntry.reserveInlineValue(allocator, entry, key.tableId, length);
    }

    /** Does {@link #reserveValue}, and is fastest for the new last row of a small partition. */
    private long reserveKeyedValue(long entry, int length, @Nullable ByteWriter previousValue) {
        long cell = editor.tryAppendToRootLeaf(entry, Cell.measureBytes(length));
        return cell == NULL ? reserveValue(entry, length, previousValue) : initializeInsertedCell(cell, length);
    }

    /** Does all of a put into the trie except for copying the value, and returns the address for that. It sets replacedLength. */
    private long reserveValue(long entry, int length, @Nullable ByteWriter previousValue) {
        long cell = cursor.seekRow(entry);
        if (cell == NULL) {
            return initializeInsertedCell(editor.insertCell(Cell.measureBytes(length)), length);
        }
        if (Cell.getValueLength(cell) == length) {
            return reuseCell(cell, previousValue);
        }
        replacedLength = detachValue(cell, previousValue);
        return Cell.initialize(allocator, editor.resizeCell(cell, Cell.measureBytes(length)), length);
    }

    private long initializeInsertedCell(long cell, int length) {
        rowCount++;
        replacedLength = ABSENT;
        return Cell.initialize(allocator, cell, length);
    }

    private long reuseCell(long cell, @Nullable ByteWriter previousValue) {
        if (previousValue != null && Cell.isExternal(cell)) {
            replacedLength = retainValue(cell, previousValue);
            return Cell.initialize(allocator, cell, replacedLength);
        }
        replacedLength = Cell.readValue(cell, previousValue);
        return Cell.getValueAddress(cell);
    }

    private int deleteInPartition(long entry, TrieKey key, @Nullable ByteWriter previousValue) {
        long cell = findCell(entry, key);
        if (cell == NULL) {
            return ABSENT;
        }
        int previousLength = removeValue(cell, previousValue);
        if (cell == PartitionEntry.getInlineCell(entry)) {
            PartitionEntry.removeInlineRow(entry);
        } else {
            editor.removeCell(cell);
        }
        if (!PartitionEntry.hasRows(entry)) {
            partitions.removePartition(entry);
        }
        return previousLength;
    }

    private int removeValue(long cell, @Nullable ByteWriter previousValue) {
        rowCount--;
        return detachValue(cell, previousValue);
    }

    /** Saves the cell's value in previousValue, or else frees it, and returns its length. */
    private int detachValue(long cell, @Nullable ByteWriter previousValue) {
        if (previousValue != null && Cell.isRetainable(cell)) {
            return retainValue(cell, previousValue);
        }
        int length = Cell.readValue(cell, previousValue);
        Cell.freeValue(allocator, cell, length);
        return length;
    }

    /** Appends the handle of an external value, which is its block's address, and returns its length. */
    private int retainValue(long cell, ByteWriter previousValue) {
        int length = Cell.getValueLength(cell);
        retainedBytes += BlockAllocator.roundUpSize(length);
        previousValue.writeLong(Cell.getValueAddress(cell));
        return length;
    }

    /** Returns the cell of the cursor's key or NULL. Unless entry is NULL or holds the row, this moves the cursor. */
    private long findCell(long entry, TrieKey key) {
        if (entry == NULL) {
            return NULL;
        }
        return PartitionEntry.hasInlineKey(entry, key) ? PartitionEntry.getInlineCell(entry) : cursor.seekRow(entry);
    }

    private void checkAccess(int tableId) {
        if (isClosed) {
            throw new IllegalStateException("the row store is closed");
        }
        checkTableId(tableId);
    }

    static void checkTableId(int tableId) {
        if (tableId < 0 || tableId > TrieKey.MAX_TABLE_ID) {
            throw new IllegalArgumentException("tableId=" + tableId + " is outside 0.." + TrieKey.MAX_TABLE_ID);
        }
    }

    static void checkValue(byte[] value, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, value.length);
        if (length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException("length=" + length + " exceeds MAX_VALUE_BYTES=" + MAX_VALUE_BYTES);
        }
    }
}
