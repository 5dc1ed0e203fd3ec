package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;
import static io.hotshard.storage.NativeMemory.copyBytes;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedByte;
import static io.hotshard.storage.NativeMemory.setUnsignedShort;
import static io.hotshard.storage.rows.BlockAllocator.GRANULE_BYTES;

/**
 * Operates on a block of up to eight cache lines with rows in key order. It has no header, since its {@link Subtree}
 * word holds both sizes. A search goes backward from the last row, so an append reads only that row.
 *
 * <pre>
 * row: | tableId u8 | bytes of secondKey and of firstKey: 4 bits each | firstKey | secondKey | {@link Cell} | rowBytes u8 |
 * </pre>
 *
 * The keys are encoded as {@link KeyBytes}. Checkpoints store such rows too, in a {@link RowRun}.
 */
final class Leaf {
    static final int MAX_BYTES = 8 * CACHE_LINE_BYTES;

    private static final int USED_SHIFT = BlockAllocator.ADDRESS_BITS;
    private static final int USED_BITS = 10;
    private static final int LINE_COUNT_SHIFT = USED_SHIFT + USED_BITS;
    private static final int KEY_LENGTHS_OFFSET = 1;
    private static final int KEYS_OFFSET = 2;
    private static final int KEY_LENGTH_BITS = 4;
    private static final int TRAILER_BYTES = 1;

    private Leaf() {}

    static int getUsedBytes(long leaf) {
        return (int) (leaf >>> USED_SHIFT) & ((1 << USED_BITS) - 1);
    }

    static int getCapacity(long leaf) {
        return ((int) (leaf >>> LINE_COUNT_SHIFT) & 0xF) * CACHE_LINE_BYTES + ((int) leaf & 0xF) * GRANULE_BYTES;
    }

    /** Returns the address that follows the last row. */
    static long getEnd(long leaf) {
        return Subtree.getAddress(leaf) + getUsedBytes(leaf);
    }

    /** Returns the row's offset in the leaf, or the bitwise complement of the offset at which it belongs. */
    static int findRow(long leaf, TrieKey key) {
        long start = Subtree.getAddress(leaf);
        for (long end = getEnd(leaf); end > start; ) {
            long row = getPreviousRow(end);
            int comparison = compareKey(row, key);
            if (comparison <= 0) {
                return comparison == 0 ? (int) (row - start) : ~(int) (end - start);
            }
            end = row;
        }
        return ~0;
    }

    /** Returns whether key follows all rows. */
    static boolean precedesKey(long leaf, TrieKey key) {
        return getUsedBytes(leaf) == 0 || compareKey(getPreviousRow(getEnd(leaf)), key) < 0;
    }

    /** Returns the leaf's word after its last row has moved by distance within the block. */
    static long addUsedBytes(long leaf, int distance) {
        return leaf + ((long) distance << USED_SHIFT);
    }

    /**
     * Moves the rows from offset on by distance, which opens a gap or overwrites the bytes before them. Returns the
     * leaf's new word. Its block has capacity bytes, a result of {@link #roundUpCapacity}.
     */
    static long moveRows(BlockAllocator allocator, long leaf, int offset, int distance, int capacity) {
        int usedBytes = getUsedBytes(leaf);
        if (offset == usedBytes && capacity == getCapacity(leaf)) {
            return addUsedBytes(leaf, distance);
        }
        long address =
                allocator.moveTail(Subtree.getAddress(leaf), getCapacity(leaf), capacity, offset, usedBytes, distance);
        return packLeaf(address, capacity, usedBytes + distance);
    }

    /** Returns the smallest leaf with the rows before endOffset, which replaces leaf. */
    static long truncateRows(BlockAllocator allocator, long leaf, int endOffset) {
        int usedBytes = getUsedBytes(leaf);
        return moveRows(allocator, leaf, usedBytes, endOffset - usedBytes, roundUpCapacity(endOffset));
    }

    /** Returns a new leaf with a copy of the rows from offset on, of which there is at least one. */
    static long copyRows(BlockAllocator allocator, long leaf, int offset) {
        int usedBytes = getUsedBytes(leaf) - offset;
        int capacity = roundUpCapacity(usedBytes);
        long address = allocator.allocate(capacity);
        copyBytes(Subtree.getAddress(leaf) + offset, address, usedBytes);
        return packLeaf(address, capacity, usedBytes);
    }

    static int roundUpCapacity(int byteCount) {
        return BlockAllocator.roundUpSize(byteCount);
    }

    static int measureRowBytes(TrieKey key, int cellBytes) {
        return KEYS_OFFSET
                + KeyBytes.measureKey(key.firstKey)
                + KeyBytes.measureKey(key.secondKey)
                + cellBytes
                + TRAILER_BYTES;
    }

    /** Writes all of a row except its cell, and returns the cell's address. */
    static long writeRow(long row, int rowBytes, TrieKey key) {
        long firstKey = key.firstKey;
        long secondKey = key.secondKey;
        int firstKeyBytes = KeyBytes.measureKey(firstKey);
        int secondKeyBytes = KeyBytes.measureKey(secondKey);
        long end = row + rowBytes;
        long secondKeyAddress = row + KEYS_OFFSET + firstKeyBytes;
        setUnsignedShort(row, (secondKeyBytes << KEY_LENGTH_BITS | firstKeyBytes) << Byte.SIZE | key.tableId);
        writeKey(row + KEYS_OFFSET, end, firstKey);
        writeKey(secondKeyAddress, end, secondKey);
        setUnsignedByte(end - TRAILER_BYTES, rowBytes);
        return secondKeyAddress + secondKeyBytes;
    }

    /** Returns the row that ends at address. */
    static long getPreviousRow(long address) {
        return address - getUnsignedByte(address - TRAILER_BYTES);
    }

    static long getNextRow(long row) {
        long cell = getCell(row);
        return cell + Cell.getBytes(cell) + TRAILER_BYTES;
    }

    /** Returns whether the bytes from row to end are one well-formed row with an inline cell. */
    static boolean isInlineRow(long row, long end) {
        long cell = getCell(row);
        return ((getFirstKeyBytes(row) - 1) | (getSecondKeyBytes(row) - 1)) >>> 3 == 0
                && !Cell.isExternal(cell)
                && getNextRow(row) == end;
    }

    static long getCell(long row) {
        return row + KEYS_OFFSET + getFirstKeyBytes(row) + getSecondKeyBytes(row);
    }

    /** Stores the row's key in key, and returns that. */
    static TrieKey loadKey(long row, TrieKey key) {
        return key.setKey(getUnsignedByte(row), getFirstKey(row), getSecondKey(row));
    }

    static int compareKey(long row, TrieKey key) {
        int tableId = getUnsignedByte(row);
        if (tableId != key.tableId) {
            return tableId - key.tableId;
        }
        long firstKey = getFirstKey(row);
        return firstKey != key.firstKey
                ? Long.compare(firstKey, key.firstKey)
                : Long.compare(getSecondKey(row), key.secondKey);
    }

    static long getSecondKey(long row) {
        return readKey(row + KEYS_OFFSET + getFirstKeyBytes(row), getSecondKeyBytes(row));
    }

    private static long getFirstKey(long row) {
        return readKey(row + KEYS_OFFSET, getFirstKeyBytes(row));
    }

    private static int getFirstKeyBytes(long row) {
        return getUnsignedByte(row + KEY_LENGTHS_OFFSET) & ((1 << KEY_LENGTH_BITS) - 1);
    }

    private static int getSecondKeyBytes(long row) {
        return getUnsignedByte(row + KEY_LENGTHS_OFFSET) >>> KEY_LENGTH_BITS;
    }

    /** The load can pass the end of the block, which {@link BlockAllocator} allows. */
    private static long readKey(long address, int byteCount) {
        return KeyBytes.decodeKey(getLong(address), byteCount);
    }

    /** Also overwrites later bytes of the row, which ends at rowEnd. */
    private static void writeKey(long address, long rowEnd, long key) {
        if (rowEnd - address >= Long.BYTES) {
            setLong(address, key);
        } else {
            for (int index = 0; index < rowEnd - address; index++) {
                setUnsignedByte(address + index, (int) (key >> (index * Byte.SIZE)));
            }
        }
    }

    private static long packLeaf(long address, int capacity, int usedBytes) {
        return Subtree.LEAF_TAG
                | (long) (capacity / CACHE_LINE_BYTES) << LINE_COUNT_SHIFT
                | (long) usedBytes << USED_SHIFT
                | address
                | (capacity % CACHE_LINE_BYTES / GRANULE_BYTES);
    }
}
