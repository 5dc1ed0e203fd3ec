package io.hotshard.engine.loan;

/**
 * The key hashes of the rows that uncommitted batches may have changed. They form a queue, and each bucket links its
 * entries from the newest to the oldest. So a commit only advances the queue's start, and unlinks nothing.
 */
final class UncommittedRows {
    private static final int INITIAL_CAPACITY = 256;
    private static final int BUCKETS_PER_ENTRY = 2;

    // An entry's index in these three is its number modulo their length.
    private int[] keyHashes = new int[INITIAL_CAPACITY];
    private long[] changeIds = new long[INITIAL_CAPACITY];
    private long[] olderEntryNumbers = new long[INITIAL_CAPACITY];

    private long[] newestEntryNumbers = new long[BUCKETS_PER_ENTRY * INITIAL_CAPACITY];
    private long firstEntryNumber = 1;
    private long nextEntryNumber = 1;

    /** changeId is the shard's ID counter, and never decreases. */
    void addRow(int keyHash, long changeId, long committedId) {
        if (isFull()) {
            removeCommittedRows(committedId);
            if (isFull()) {
                doubleCapacity();
            }
        }
        appendEntry(keyHash, changeId);
    }

    /** Returns whether a row of rowMask, or one with the same hash, has a changeId of at least committedId. */
    boolean containsAny(RowKeys keys, long rowMask, long committedId) {
        removeCommittedRows(committedId);
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int keyHash = keys.hashKey(Long.numberOfTrailingZeros(mask));
            long number = newestEntryNumbers[getBucket(keyHash)];
            for (; number >= firstEntryNumber; number = olderEntryNumbers[getIndex(number)]) {
                if (keyHashes[getIndex(number)] == keyHash) {
                    return true;
                }
            }
        }
        return false;
    }

    private void appendEntry(int keyHash, long changeId) {
        int index = getIndex(nextEntryNumber);
        keyHashes[index] = keyHash;
        changeIds[index] = changeId;
        olderEntryNumbers[index] = newestEntryNumbers[getBucket(keyHash)];
        newestEntryNumbers[getBucket(keyHash)] = nextEntryNumber++;
    }

    private void removeCommittedRows(long committedId) {
        while (firstEntryNumber < nextEntryNumber && changeIds[getIndex(firstEntryNumber)] < committedId) {
            firstEntryNumber++;
        }
    }

    private void doubleCapacity() {
        int[] oldKeyHashes = keyHashes;
        long[] oldChangeIds = changeIds;
        int entryCount = oldKeyHashes.length;
        keyHashes = new int[2 * entryCount];
        changeIds = new long[keyHashes.length];
        olderEntryNumbers = new long[keyHashes.length];
        newestEntryNumbers = new long[BUCKETS_PER_ENTRY * keyHashes.length];
        nextEntryNumber = firstEntryNumber;
        while (nextEntryNumber < firstEntryNumber + entryCount) {
            int oldIndex = (int) nextEntryNumber & (entryCount - 1);
            appendEntry(oldKeyHashes[oldIndex], oldChangeIds[oldIndex]);
        }
    }

    private boolean isFull() {
        return nextEntryNumber - firstEntryNumber == keyHashes.length;
    }

    private int getIndex(long entryNumber) {
        return (int) entryNumber & (keyHashes.length - 1);
    }

    private int getBucket(int keyHash) {
        return keyHash & (newestEntryNumbers.length - 1);
    }
}
