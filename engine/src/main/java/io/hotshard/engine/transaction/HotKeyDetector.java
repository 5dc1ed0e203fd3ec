package io.hotshard.engine.transaction;

/** Finds the keys that are read repeatedly, so that cold rows neither enter the {@link RowCache} nor displace hot ones. */
final class HotKeyDetector {
    /** A call that is parked reads even a cold row twice. */
    private static final int MIN_READ_COUNT = 3;

    private static final int SLOT_COUNT = 2048;
    private static final int SLOT_MASK = SLOT_COUNT - 1;

    /** Direct-mapped. An element is a key's hash, with its read count in place of the bits that select the slot. */
    private final int[] slots = new int[SLOT_COUNT];

    /** Returns whether the key has now been read MIN_READ_COUNT times with no other key of its slot in between. */
    boolean recordRead(int keyHash) {
        int slot = keyHash & SLOT_MASK;
        int tag = keyHash & ~SLOT_MASK;
        int readCount = (slots[slot] & ~SLOT_MASK) == tag ? (slots[slot] & SLOT_MASK) + 1 : 1;
        slots[slot] = tag | Math.min(readCount, MIN_READ_COUNT);
        return readCount >= MIN_READ_COUNT;
    }
}
