package io.hotshard.ticketing;

import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;

/** A node of {@link FreeRunTree}. maxRuns has the longest free run under each child; at level 0 a child is a block. */
public record FreeRunNode(
        @PartitionId long eventId, @Key int level, @Key int nodeIndex, Bits256 maxRuns) {
    static final int CHILD_COUNT = 16;
    private static final int RUN_LENGTH_BITS = 16;
    private static final int SLOTS_PER_WORD = Long.SIZE / RUN_LENGTH_BITS;
    private static final long ONE_IN_EACH_SLOT = 0x0001000100010001L;
    private static final long TOP_BIT_OF_EACH_SLOT = ONE_IN_EACH_SLOT << (RUN_LENGTH_BITS - 1);
    /** Multiplying by this moves the top bits of the four slots to the word's top four bits. */
    private static final long TOP_BIT_GATHERER = 0x0000200040008001L;

    /** childIndex counts the children of all nodes of this level. */
    int getMaxRun(int childIndex) {
        int firstBit = getSlot(childIndex) * RUN_LENGTH_BITS;
        return (char) (maxRuns.getWord(firstBit >> Bits256.WORD_SHIFT) >>> firstBit);
    }

    FreeRunNode withMaxRun(int childIndex, int runLength) {
        int firstBit = getSlot(childIndex) * RUN_LENGTH_BITS;
        long changedBits = (long) (getMaxRun(childIndex) ^ runLength) << firstBit;
        return new FreeRunNode(
                eventId, level, nodeIndex, maxRuns.invertBits(firstBit >> Bits256.WORD_SHIFT, changedBits));
    }

    static int getSlot(int childIndex) {
        return childIndex & (CHILD_COUNT - 1);
    }

    /** Returns the longest free run under any child. */
    int findMaxRun() {
        return Math.max(
                Math.max(findMaxRun(maxRuns.word0()), findMaxRun(maxRuns.word1())),
                Math.max(findMaxRun(maxRuns.word2()), findMaxRun(maxRuns.word3())));
    }

    private static int findMaxRun(long word) {
        return Math.max(
                Math.max((char) word, (char) (word >>> RUN_LENGTH_BITS)),
                Math.max((char) (word >>> (2 * RUN_LENGTH_BITS)), (char) (word >>> (3 * RUN_LENGTH_BITS))));
    }

    /** Returns a bit for each slot whose longest free run has at least runLength seats. */
    int matchSlots(int runLength) {
        return matchSlots(maxRuns.word0(), runLength)
                | (matchSlots(maxRuns.word1(), runLength) << SLOTS_PER_WORD)
                | (matchSlots(maxRuns.word2(), runLength) << (2 * SLOTS_PER_WORD))
                | (matchSlots(maxRuns.word3(), runLength) << (3 * SLOTS_PER_WORD));
    }

    /** No run length reaches a slot's top bit, so that bit survives the subtraction unless the run is too short. */
    private static int matchSlots(long word, int runLength) {
        long topBits = ((word | TOP_BIT_OF_EACH_SLOT) - runLength * ONE_IN_EACH_SLOT) & TOP_BIT_OF_EACH_SLOT;
        return (int) ((topBits * TOP_BIT_GATHERER) >>> (Long.SIZE - SLOTS_PER_WORD));
    }
}
