package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedByte;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedByte;

/**
 * A row's key within its partition, read as a string of 6-bit digits. Mutable.
 *
 * <p>A digit's <em>position</em> is the number of key bits that are less significant: secondKey starts at 0, firstKey
 * at 64 and tableId at 128. A {@link TrieNode} or a {@link DensePage} starts with a stored key, its <em>prefix</em>,
 * whose digits above the block's position are those of all of its rows.
 *
 * <pre>
 * prefix: | firstKey i64 | secondKey i64 | tableId u8 |
 * </pre>
 */
final class TrieKey {
    static final int MAX_TABLE_ID = 255;
    static final int DIGIT_BITS = 6;
    static final int RADIX = 1 << DIGIT_BITS;
    static final int SECOND_KEY_POSITION = 0;
    static final int FIRST_KEY_POSITION = Long.SIZE;
    static final int PREFIX_BYTES = 17;

    private static final int TABLE_ID_POSITION = 2 * Long.SIZE;
    private static final int SECOND_KEY_OFFSET = 8;
    private static final int TABLE_ID_OFFSET = 16;

    int tableId;
    long firstKey;
    long secondKey;

    TrieKey setKey(int newTableId, long newFirstKey, long newSecondKey) {
        tableId = newTableId;
        firstKey = newFirstKey;
        secondKey = newSecondKey;
        return this;
    }

    void copyKey(TrieKey source) {
        setKey(source.tableId, source.firstKey, source.secondKey);
    }

    TrieKey loadPrefix(long block) {
        return setKey(getUnsignedByte(block + TABLE_ID_OFFSET), getLong(block), getLong(block + SECOND_KEY_OFFSET));
    }

    void storePrefix(long block) {
        setLong(block, firstKey);
        setLong(block + SECOND_KEY_OFFSET, secondKey);
        setUnsignedByte(block + TABLE_ID_OFFSET, tableId);
    }

    /** Returns whether this is the key (0, 0), which every row of a table without keys has. */
    boolean isZero() {
        return (firstKey | secondKey) == 0;
    }

    /** Inverting the sign bit turns signed order into the order of the digits. */
    int getDigit(int position) {
        long word = position >= TABLE_ID_POSITION ? tableId : position >= FIRST_KEY_POSITION ? firstKey : secondKey;
        return (int) ((word ^ Long.MIN_VALUE) >>> position) & (RADIX - 1);
    }

    /** position is that of the last digit of firstKey or secondKey. */
    void setLastDigit(int position, int digit) {
        if (position == FIRST_KEY_POSITION) {
            firstKey = (firstKey & -RADIX) | digit;
        } else {
            secondKey = (secondKey & -RADIX) | digit;
        }
    }

    /** Returns the position of the most significant digit that differs from other's, or 0 if none does. */
    int findMismatch(TrieKey other) {
        return findMismatch(other.tableId, other.firstKey, other.secondKey);
    }

    /** Like {@link #findMismatch(TrieKey)}, for the prefix of block. */
    int findPrefixMismatch(long block) {
        return findMismatch(
                getUnsignedByte(block + TABLE_ID_OFFSET), getLong(block), getLong(block + SECOND_KEY_OFFSET));
    }

    /** Returns whether this key differs from the prefix of block at most in the last digit of one key. */
    boolean matchesExceptLastDigit(long block, int position) {
        long firstMask = position == FIRST_KEY_POSITION ? -RADIX : -1;
        long secondMask = firstMask ^ (RADIX - 1);
        return ((tableId ^ getUnsignedByte(block + TABLE_ID_OFFSET))
                        | ((firstKey ^ getLong(block)) & firstMask)
                        | ((secondKey ^ getLong(block + SECOND_KEY_OFFSET)) & secondMask))
                == 0;
    }

    private int findMismatch(int otherTableId, long otherFirstKey, long otherSecondKey) {
        if (tableId != otherTableId) {
            return TABLE_ID_POSITION + findHighestDigit(tableId ^ otherTableId);
        }
        return firstKey != otherFirstKey
                ? FIRST_KEY_POSITION + findHighestDigit(firstKey ^ otherFirstKey)
                : findHighestDigit((secondKey ^ otherSecondKey) | 1);
    }

    private static int findHighestDigit(long bits) {
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits)) / DIGIT_BITS * DIGIT_BITS;
    }
}
