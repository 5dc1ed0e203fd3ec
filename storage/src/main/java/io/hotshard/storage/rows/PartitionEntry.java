package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedByte;

/**
 * The layout of a partition's entry in the {@link PartitionIndex}, which fills half a cache line.
 *
 * <pre>
 * entry: | root: a {@link Subtree} word | partitionHash i64 | tableId u8 | {@link Cell} or NO_CELL: 15 bytes |
 * </pre>
 *
 * The entry can hold one row with the key (0, 0), which then needs no leaf. A short one, such as a wallet, costs a single
 * cache miss, and a longer one has an external cell. The root leads to all other rows. It is NULL only in a vacant entry.
 */
final class PartitionEntry {
    static final int BYTES = 32;

    private static final int HASH_OFFSET = 8;
    private static final int TABLE_ID_OFFSET = 16;
    private static final int CELL_OFFSET = 17;
    private static final int MAX_VALUE_BYTES = BYTES - CELL_OFFSET - Cell.measureBytes(0);
    private static final int NO_CELL = 254;

    private PartitionEntry() {}

    static void initialize(long entry, long partitionHash) {
        setLong(entry, Subtree.EMPTY);
        setLong(entry + HASH_OFFSET, partitionHash);
        removeInlineRow(entry);
    }

    static void copyEntry(long source, long target) {
        for (int offset = 0; offset < BYTES; offset += Long.BYTES) {
            setLong(target + offset, getLong(source + offset));
        }
    }

    static boolean isVacant(long entry) {
        return getLong(entry) == NULL;
    }

    static void markVacant(long entry) {
        setLong(entry, NULL);
    }

    static boolean hasRows(long entry) {
        return hasInlineRow(entry) || getRoot(entry) != Subtree.EMPTY;
    }

    static long getRoot(long entry) {
        return getLong(entry);
    }

    static void setRoot(long entry, long subtree) {
        setLong(entry, subtree);
    }

    static long getHash(long entry) {
        return getLong(entry + HASH_OFFSET);
    }

    static boolean canInline(long entry, TrieKey key) {
        return key.isZero() && !hasInlineRow(entry);
    }

    static boolean hasExternalValue(long entry) {
        return Cell.isExternal(getInlineCell(entry)) && hasInlineRow(entry);
    }

    static boolean hasInlineRow(long entry) {
        return getUnsignedByte(entry + CELL_OFFSET) != NO_CELL;
    }

    static boolean hasInlineKey(long entry, TrieKey key) {
        return key.isZero() && getInlineTableId(entry) == key.tableId && hasInlineRow(entry);
    }

    static int getInlineTableId(long entry) {
        return getUnsignedByte(entry + TABLE_ID_OFFSET);
    }

    static long getInlineCell(long entry) {
        return entry + CELL_OFFSET;
    }

    /** Overwrites the inline row except for its value, and returns the address of that. */
    static long reserveInlineValue(BlockAllocator allocator, long entry, int tableId, int length) {
        setUnsignedByte(entry + TABLE_ID_OFFSET, tableId);
        return Cell.initialize(allocator, getInlineCell(entry), length, MAX_VALUE_BYTES);
    }

    static void removeInlineRow(long entry) {
        setUnsignedByte(entry + CELL_OFFSET, NO_CELL);
    }
}
