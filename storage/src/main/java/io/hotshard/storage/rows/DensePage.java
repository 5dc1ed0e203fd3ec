package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;
import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.copyBytes;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;
import static io.hotshard.storage.NativeMemory.getUnsignedShort;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedByte;
import static io.hotshard.storage.NativeMemory.setUnsignedShort;

import io.hotshard.storage.NativeMemory;
import org.agrona.BitUtil;

/**
 * Operates on a block for the rows of 64 consecutive keys, such as order IDs. The key's last digit indexes a directory,
 * and cells are appended in any order. So no key is stored or searched, and no insertion moves another row.
 *
 * <pre>
 * page: | prefix | rowCount u8 | capacity u16 | usedBytes u16 | garbageBytes u16 | directory | {@link Cell}s | free |
 * directory: 64 times u16, the offset of a cell in the page, or 0
 * </pre>
 */
final class DensePage {
    private static final int ROW_COUNT_OFFSET = TrieKey.PREFIX_BYTES;
    private static final int CAPACITY_OFFSET = 18;
    private static final int USED_BYTES_OFFSET = 20;
    private static final int GARBAGE_BYTES_OFFSET = 22;
    private static final int DIRECTORY_OFFSET = 24;
    private static final int HEADER_BYTES = DIRECTORY_OFFSET + TrieKey.RADIX * Character.BYTES;

    /** A page with garbage is likely to produce more, so its copy gets this fraction of its size as free space. */
    private static final int HEADROOM_DIVISOR = 4;

    /** A page shrinks when its live bytes occupy less than this fraction of it. */
    private static final int SHRINK_DIVISOR = 3;

    /** It also shrinks when its garbage exceeds this fraction of its live bytes, since garbage counts as used memory. */
    private static final int GARBAGE_DIVISOR = 5;

    private DensePage() {}

    /** Returns an empty page for the keys that differ from key only in the digit at position. */
    static long createPage(BlockAllocator allocator, TrieKey key, int position, int freeBytes) {
        int capacity = roundUpCapacity(HEADER_BYTES + freeBytes);
        long address = allocator.allocateCached(capacity);
        for (int offset = 0; offset < HEADER_BYTES; offset += Long.BYTES) {
            setLong(address + offset, 0);
        }
        key.storePrefix(address);
        setUnsignedShort(address + CAPACITY_OFFSET, capacity);
        setUnsignedShort(address + USED_BYTES_OFFSET, HEADER_BYTES);
        return Subtree.packPosition(address, position);
    }

    static void freePage(BlockAllocator allocator, long page) {
        allocator.free(Subtree.getAddress(page), getField(page, CAPACITY_OFFSET));
    }

    static boolean canHoldKey(long page, TrieKey key) {
        return key.matchesExceptLastDigit(Subtree.getAddress(page), Subtree.getPosition(page));
    }

    static int getCapacity(long page) {
        return getField(page, CAPACITY_OFFSET);
    }

    static int getUsedBytes(long page) {
        return getField(page, USED_BYTES_OFFSET);
    }

    /** Returns the cell of a key that the page can hold, or NULL. */
    static long getCell(long page, TrieKey key) {
        return getCell(page, getDigit(page, key));
    }

    static int getDigit(long page, TrieKey key) {
        return (int) (Subtree.getPosition(page) == TrieKey.FIRST_KEY_POSITION ? key.firstKey : key.secondKey)
                & (TrieKey.RADIX - 1);
    }

    /** Stores the key that ends in digit in key, and returns that. */
    static TrieKey loadKey(long page, int digit, TrieKey key) {
        key.loadPrefix(Subtree.getAddress(page)).setLastDigit(Subtree.getPosition(page), digit);
        return key;
    }

    static boolean hasFreeBytes(long page, int byteCount) {
        return getUsedBytes(page) + byteCount <= getField(page, CAPACITY_OFFSET);
    }

    /** Returns the cell of the row whose key ends in digit, or NULL. */
    static long getCell(long page, int digit) {
        int offset = getCellOffset(page, digit);
        return offset == 0 ? NULL : Subtree.getAddress(page) + offset;
    }

    static int getCellOffset(long page, int digit) {
        return getField(page, getSlotOffset(digit));
    }

    /** Returns the word of a page with the same rows and at least cellBytes free. */
    static long reserveBytes(BlockAllocator allocator, long page, int cellBytes) {
        return hasFreeBytes(page, cellBytes) ? page : reallocatePage(allocator, page, chooseCapacity(page, cellBytes));
    }

    /** Adds an absent row after {@link #reserveBytes}, and returns its uninitialized cell. */
    static long appendCell(long page, TrieKey key, int cellBytes) {
        int offset = getUsedBytes(page);
        setField(page, USED_BYTES_OFFSET, offset + cellBytes);
        setField(page, getSlotOffset(getDigit(page, key)), offset);
        setUnsignedByte(Subtree.getAddress(page) + ROW_COUNT_OFFSET, getRowCount(page) + 1);
        return Subtree.getAddress(page) + offset;
    }

    /** Copies one inline cell for each digit in digitBitmap to an empty page. Returns false if the bytes are not that. */
    static boolean tryFillPage(long page, long digitBitmap, byte[] cells, int offset, int byteCount) {
        if (!hasFreeBytes(page, byteCount)) {
            return false;
        }
        long address = Subtree.getAddress(page);
        NativeMemory.writeBytes(address + HEADER_BYTES, cells, offset, byteCount);
        int usedBytes = HEADER_BYTES;
        for (long bits = digitBitmap; bits != 0; bits &= bits - 1) {
            if (usedBytes >= HEADER_BYTES + byteCount || Cell.isExternal(address + usedBytes)) {
                return false;
            }
            setField(page, getSlotOffset(Long.numberOfTrailingZeros(bits)), usedBytes);
            usedBytes += Cell.getBytes(address + usedBytes);
        }
        setField(page, USED_BYTES_OFFSET, usedBytes);
        setUnsignedByte(address + ROW_COUNT_OFFSET, Long.bitCount(digitBitmap));
        return usedBytes == HEADER_BYTES + byteCount;
    }

    static void removeCell(long page, TrieKey key, int cellBytes) {
        addGarbage(page, cellBytes);
        setField(page, getSlotOffset(getDigit(page, key)), 0);
        setUnsignedByte(Subtree.getAddress(page) + ROW_COUNT_OFFSET, getRowCount(page) - 1);
    }

    static void addGarbage(long page, int byteCount) {
        setField(page, GARBAGE_BYTES_OFFSET, getField(page, GARBAGE_BYTES_OFFSET) + byteCount);
    }

    /** Returns the word of a copy without garbage, and with the least capacity that leaves freeBytes. */
    static long shrinkPage(BlockAllocator allocator, long page, int freeBytes) {
        return reallocatePage(allocator, page, getLiveBytes(page) + freeBytes);
    }

    /** Returns whether the page need not shrink after the removal of a cell. */
    static boolean canRemoveInPlace(long page, int cellBytes) {
        return getRowCount(page) > 1 && canAddGarbage(page, cellBytes);
    }

    /** Returns whether the page need not shrink after byteCount of its live bytes become garbage. */
    static boolean canAddGarbage(long page, int byteCount) {
        return !isOversized(page, getLiveBytes(page) - byteCount);
    }

    private static boolean isOversized(long page, int liveBytes) {
        return liveBytes * SHRINK_DIVISOR < getField(page, CAPACITY_OFFSET)
                || (getUsedBytes(page) - liveBytes) * GARBAGE_DIVISOR > liveBytes;
    }

    /** A page grows by half, but not beyond the projected size of 64 rows. */
    private static int chooseCapacity(long page, int cellBytes) {
        int requiredBytes = getLiveBytes(page) + cellBytes;
        if (getField(page, GARBAGE_BYTES_OFFSET) > 0) {
            return requiredBytes + requiredBytes / HEADROOM_DIVISOR;
        }
        int projectedBytes = HEADER_BYTES + (requiredBytes - HEADER_BYTES) * TrieKey.RADIX / (getRowCount(page) + 1);
        return Math.min(requiredBytes + requiredBytes / 2, projectedBytes);
    }

    /** Copies the page without its garbage. */
    private static long reallocatePage(BlockAllocator allocator, long page, int minCapacity) {
        int capacity = roundUpCapacity(minCapacity);
        long copy = Subtree.packPosition(allocator.allocateCached(capacity), Subtree.getPosition(page));
        if (getField(page, GARBAGE_BYTES_OFFSET) == 0) {
            copyBytes(Subtree.getAddress(page), Subtree.getAddress(copy), getUsedBytes(page));
        } else {
            copyLiveCells(page, copy);
        }
        setField(copy, CAPACITY_OFFSET, capacity);
        freePage(allocator, page);
        return copy;
    }

    private static int roundUpCapacity(int byteCount) {
        return Math.min(
                BlockAllocator.roundUpSize(BitUtil.align(byteCount, CACHE_LINE_BYTES)), BlockAllocator.MAX_SMALL_BYTES);
    }

    private static void copyLiveCells(long page, long copy) {
        copyBytes(Subtree.getAddress(page), Subtree.getAddress(copy), HEADER_BYTES);
        int usedBytes = HEADER_BYTES;
        for (int digit = 0; digit < TrieKey.RADIX; digit++) {
            long cell = getCell(page, digit);
            if (cell != NULL) {
                int cellBytes = Cell.getBytes(cell);
                copyBytes(cell, Subtree.getAddress(copy) + usedBytes, cellBytes);
                setField(copy, getSlotOffset(digit), usedBytes);
                usedBytes += cellBytes;
            }
        }
        setField(copy, USED_BYTES_OFFSET, usedBytes);
        setField(copy, GARBAGE_BYTES_OFFSET, 0);
    }

    private static int getRowCount(long page) {
        return getUnsignedByte(Subtree.getAddress(page) + ROW_COUNT_OFFSET);
    }

    static int getLiveBytes(long page) {
        return getUsedBytes(page) - getField(page, GARBAGE_BYTES_OFFSET);
    }

    static int getSlotOffset(int digit) {
        return DIRECTORY_OFFSET + digit * Character.BYTES;
    }

    private static int getField(long page, int offset) {
        return getUnsignedShort(Subtree.getAddress(page) + offset);
    }

    private static void setField(long page, int offset, int value) {
        setUnsignedShort(Subtree.getAddress(page) + offset, value);
    }
}
