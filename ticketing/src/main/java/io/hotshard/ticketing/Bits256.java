package io.hotshard.ticketing;

/**
 * An immutable array of 256 bits. A row without Java arrays is immutable, so the engine can cache it when it is hot.
 */
public record Bits256(long word0, long word1, long word2, long word3) {
    public static final Bits256 ZERO = new Bits256(0, 0, 0, 0);
    static final int WORD_COUNT = 4;

    long getWord(int wordIndex) {
        return switch (wordIndex) {
            case 0 -> word0;
            case 1 -> word1;
            case 2 -> word2;
            case 3 -> word3;
            default -> throw new IndexOutOfBoundsException("wordIndex=" + wordIndex);
        };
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
                        wordIndex == 0 ? word0 ^ difference : word0,
                        wordIndex == 1 ? word1 ^ difference : word1,
                        wordIndex == 2 ? word2 ^ difference : word2,
                        wordIndex == 3 ? word3 ^ difference : word3);
    }
}
