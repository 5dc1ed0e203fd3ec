package io.hotshard.ticketing;

import java.util.Objects;

/** An immutable array of 256 bits. Unlike a Java array, it needs no defensive copy while its row is cached. */
public record Bits256(long word0, long word1, long word2, long word3) {
    public static final Bits256 ZERO = new Bits256(0, 0, 0, 0);
    static final int WORD_COUNT = 4;
    static final int WORD_SHIFT = 6;
    static final int BIT_COUNT = WORD_COUNT * Long.SIZE;

    /** Selects with masks, because a branch on wordIndex is unpredictable. */
    long getWord(int wordIndex) {
        Objects.checkIndex(wordIndex, WORD_COUNT);
        long isOdd = -(wordIndex & 1);
        return selectBits(-(wordIndex >> 1), selectBits(isOdd, word3, word2), selectBits(isOdd, word1, word0));
    }

    int countSetBits() {
        return Long.bitCount(word0) + Long.bitCount(word1) + Long.bitCount(word2) + Long.bitCount(word3);
    }

    boolean isZero() {
        return (word0 | word1 | word2 | word3) == 0;
    }

    /** Returns the index of the first set bit from fromBit on, or endBit if that is lower. */
    int findSetBit(int fromBit, int endBit) {
        for (int bit = fromBit; bit < Math.min(endBit, BIT_COUNT); bit = (bit + Long.SIZE) & -Long.SIZE) {
            long laterBits = getWord(bit >> WORD_SHIFT) >>> bit;
            if (laterBits != 0) {
                return Math.min(bit + Long.numberOfTrailingZeros(laterBits), endBit);
            }
        }
        return endBit;
    }

    /** Returns the index of the last set bit before endBit, or -1. */
    int findLastSetBit(int endBit) {
        for (int bit = endBit - 1; bit >= 0; bit = (bit & -Long.SIZE) - 1) {
            long earlierBits = getWord(bit >> WORD_SHIFT) << ~bit;
            if (earlierBits != 0) {
                return bit - Long.numberOfLeadingZeros(earlierBits);
            }
        }
        return -1;
    }

    /**
     * Returns the index of the first clear bit from fromBit on, or BIT_COUNT. If minLength exceeds 1, it skips each clear
     * bit that a set bit follows.
     */
    int findClearBit(int fromBit, int minLength) {
        long needsPair = (1L - minLength) >> (Long.SIZE - 1);
        int count0 = countTrailingOnes(word0 | (shiftRight(word0, word1) & needsPair), fromBit);
        int count1 = countTrailingOnes(word1 | (shiftRight(word1, word2) & needsPair), fromBit - Long.SIZE);
        int count2 = countTrailingOnes(word2 | (shiftRight(word2, word3) & needsPair), fromBit - 2 * Long.SIZE);
        int count3 = countTrailingOnes(word3 | (shiftRight(word3, 0) & needsPair), fromBit - 3 * Long.SIZE);
        return joinCounts(count0, joinCounts(count1, joinCounts(count2, count3)));
    }

    /** Returns a copy in which the bits of mask are inverted in one word. */
    Bits256 invertBits(int wordIndex, long mask) {
        return new Bits256(
                word0 ^ (mask & createMask(wordIndex, 0)),
                word1 ^ (mask & createMask(wordIndex, 1)),
                word2 ^ (mask & createMask(wordIndex, 2)),
                word3 ^ (mask & createMask(wordIndex, 3)));
    }

    private static long selectBits(long mask, long bitsIfSet, long bitsIfClear) {
        return bitsIfClear ^ ((bitsIfClear ^ bitsIfSet) & mask);
    }

    /** Shifts word by one bit, and fills it from nextWord. */
    private static long shiftRight(long word, long nextWord) {
        return (word >>> 1) | (nextWord << (Long.SIZE - 1));
    }

    /** Returns all ones if the indexes, which are not negative, are equal, and otherwise 0. */
    private static long createMask(int wordIndex, int selectedIndex) {
        return ((wordIndex ^ selectedIndex) - 1L) >> (Long.SIZE - 1);
    }

    /** Counts the trailing ones of word, in which the bits below fromBit count as ones. */
    private static int countTrailingOnes(long word, int fromBit) {
        long isWithinWord = ((long) fromBit - Long.SIZE) >> (Long.SIZE - 1);
        return Long.numberOfTrailingZeros(~word & (isWithinWord << Math.max(fromBit, 0)));
    }

    /** Adds laterCount only if a whole word was set. */
    private static int joinCounts(int count, int laterCount) {
        return count + (laterCount & -(count / Long.SIZE));
    }
}
