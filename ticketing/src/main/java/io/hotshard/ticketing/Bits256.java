package io.hotshard.ticketing;

import java.util.Objects;

/** An immutable array of 256 bits. Unlike a Java array, it needs no defensive copy while its row is cached. */
public record Bits256(long word0, long word1, long word2, long word3) {
    public static final Bits256 ZERO = new Bits256(0, 0, 0, 0);
    static final int WORD_COUNT = 4;
    static final int BIT_COUNT = WORD_COUNT * Long.SIZE;

    /** Selects with masks, because a branch on wordIndex is unpredictable. */
    long getWord(int wordIndex) {
        Objects.checkIndex(wordIndex, WORD_COUNT);
        return (word0 & createMask(wordIndex, 0))
                | (word1 & createMask(wordIndex, 1))
                | (word2 & createMask(wordIndex, 2))
                | (word3 & createMask(wordIndex, 3));
    }

    /** Returns the first index from fromBit on whose bit is set after an XOR with inversionMask, or else BIT_COUNT. */
    int findSetBit(int fromBit, long inversionMask) {
        int index0 = countClearBits(word0 ^ inversionMask, fromBit);
        int index1 = countClearBits(word1 ^ inversionMask, fromBit - Long.SIZE);
        int index2 = countClearBits(word2 ^ inversionMask, fromBit - 2 * Long.SIZE);
        int index3 = countClearBits(word3 ^ inversionMask, fromBit - 3 * Long.SIZE);
        return joinCounts(index0, joinCounts(index1, joinCounts(index2, index3)));
    }

    /** Returns the bitCount bits from firstBit on, which lie in one word. */
    int getBits(int firstBit, int bitCount) {
        return (int) (getWord(firstBit / Long.SIZE) >>> firstBit) & ((1 << bitCount) - 1);
    }

    /** Returns a copy in which {@link #getBits} returns value. */
    Bits256 withBits(int firstBit, int bitCount, int value) {
        long difference = (long) (getBits(firstBit, bitCount) ^ value) << firstBit;
        int wordIndex = firstBit / Long.SIZE;
        return difference == 0
                ? this
                : new Bits256(
                        word0 ^ (difference & createMask(wordIndex, 0)),
                        word1 ^ (difference & createMask(wordIndex, 1)),
                        word2 ^ (difference & createMask(wordIndex, 2)),
                        word3 ^ (difference & createMask(wordIndex, 3)));
    }

    /** Returns all ones if the indexes, which are not negative, are equal, and otherwise 0. */
    private static long createMask(int wordIndex, int selectedIndex) {
        return ((wordIndex ^ selectedIndex) - 1L) >> (Long.SIZE - 1);
    }

    /** Counts the trailing zeros of word, in which the bits below fromBit count as zeros. */
    private static int countClearBits(long word, int fromBit) {
        long isWithinWord = ((long) fromBit - Long.SIZE) >> (Long.SIZE - 1);
        return Long.numberOfTrailingZeros(word & (isWithinWord << Math.max(fromBit, 0)));
    }

    /** Adds laterCount only if a whole word was clear. */
    private static int joinCounts(int count, int laterCount) {
        return count + (laterCount & -(count / Long.SIZE));
    }
}
