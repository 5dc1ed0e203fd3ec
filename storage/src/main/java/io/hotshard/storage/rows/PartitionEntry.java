package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedShort;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedShort;

import io.hotshard.storage.NativeMemory;

/**
 * The layout of a partition's entry in the {@link PartitionIndex}, which fills half a cache line.
 *
 * <pre>
 * entry: | rootWord i64 | partitionHash i64 | inline value: 14 bytes | tableId u8 | inline length + 1, or 0: u8 |
 * </pre>
 *
 * The entry can hold one short row with the key (0, 0), such as a wallet, so that this row costs a single cache miss. The
 * root word leads to all other rows: it is NO_LEAF, a reference to one {@link Leaf}, or the root of a {@link LeafIndex}.
 * It is NULL only in a vacant entry.
 */
final class PartitionEntry {
    static final int BYTES = 32;
    static final long NO_LEAF = -1;

    private static final int HASH_OFFSET = 8;
    private static final int VALUE_OFFSET = 16;
    private static final int DESCRIPTOR_OFFSET = 30;
    private static final int MAX_VALUE_BYTES = DESCRIPTOR_OFFSET - VALUE_OFFSET;

    private PartitionEntry() {}

    static void initialize(long entry, long partitionHash) {
        setLong(entry, NO_LEAF);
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

    static long getRootWord(long entry) {
        return getLong(entry);
    }

    static void setRootWord(long entry, long rootWord) {
        setLong(entry, rootWord);
    }

    static long getHash(long entry) {
        return getLong(entry + HASH_OFFSET);
    }

    static boolean canInline(long firstKey, long secondKey, int length) {
        return (firstKey | secondKey) == 0 && length <= MAX_VALUE_BYTES;
    }

    static boolean hasInlineRow(long entry) {
        return getInlineLength(entry) >= 0;
    }

    static boolean hasInlineKey(long entry, int tableId, long firstKey, long secondKey) {
        return (firstKey | secondKey) == 0 && getInlineTableId(entry) == tableId && hasInlineRow(entry);
    }

    static int getInlineTableId(long entry) {
        return getUnsignedShort(entry + DESCRIPTOR_OFFSET) & 0xFF;
    }

    static int getInlineLength(long entry) {
        return (getUnsignedShort(entry + DESCRIPTOR_OFFSET) >>> Byte.SIZE) - 1;
    }

    static long getInlineValueAddress(long entry) {
        return entry + VALUE_OFFSET;
    }

    static void setInlineRow(long entry, int tableId, byte[] value, int offset, int length) {
        NativeMemory.writeBytes(entry + VALUE_OFFSET, value, offset, length);
        setUnsignedShort(entry + DESCRIPTOR_OFFSET, (length + 1) << Byte.SIZE | tableId);
    }

    static void removeInlineRow(long entry) {
        setUnsignedShort(entry + DESCRIPTOR_OFFSET, 0);
    }
}
