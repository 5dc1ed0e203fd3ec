package io.hotshard.storage.rows;

/**
 * A root word that holds a partition's only row, if its key is (0, 0) and its value is short. Such a partition needs no
 * block. Bits 0 to 47 are the value, so it is at the word's own address; then come the tableId and the length. The sign
 * bit is set.
 */
final class InlineRow {
    private static final int MAX_VALUE_BYTES = 6;
    private static final int TABLE_ID_SHIFT = 48;
    private static final int LENGTH_SHIFT = 56;

    private InlineRow() {}

    static boolean isInline(long rootWord) {
        return rootWord < 0;
    }

    static boolean canHold(long firstKey, long secondKey, int length) {
        return (firstKey | secondKey) == 0 && length <= MAX_VALUE_BYTES;
    }

    static long packRow(int tableId, byte[] value, int offset, int length) {
        long word = Long.MIN_VALUE | (long) length << LENGTH_SHIFT | (long) tableId << TABLE_ID_SHIFT;
        for (int i = 0; i < length; i++) {
            word |= (value[offset + i] & 0xFFL) << (i * Byte.SIZE);
        }
        return word;
    }

    static boolean hasKey(long word, int tableId, long firstKey, long secondKey) {
        return (firstKey | secondKey) == 0 && getTableId(word) == tableId;
    }

    static int getTableId(long word) {
        return (int) (word >>> TABLE_ID_SHIFT) & 0xFF;
    }

    static int getLength(long word) {
        return (int) (word >>> LENGTH_SHIFT) & 0x7;
    }
}
