package io.hotshard.engine.loan;

/**
 * The key hashes of the rows that uncommitted batches may have changed. They form a queue, and each bucket links its
 * entries from the newest to the oldest. So a commit only advances the queue's start, and unlinks nothing.
 */
final class UncommittedRows {
    private static final int INITIAL_CAPACITY = 256;
    private static final int BUCKETS_PER_ENTRY = 2;

    /** An entry has its change type in place of its hash's three highest bits. */
    private static final int HASH_BITS = 29;

    private static final int HASH_MASK = (1 << HASH_BITS) - 1;

    // An entry's index in these three is its number modulo their length.
    private int[] keyHashes = new int[INITIAL_CAPACITY];
    private long[] changeIds = new long[INITIAL_CAPACITY];
    private long[] olderEntryNumbers = new long[INITIAL_CAPACITY];

    private long[] newestEntryNumbers = new long[BUCKETS_PER_ENTRY * INITIAL_CAPACITY];
    private long firstEntryNumber = 1;
    private long nextEntryNumber = 1;

    /** changeType is 1, 2 or 4. changeId is the shard's ID counter. */
    void addRow(int keyHash, int changeType, long changeId, long committedId) {
        if (isFull()) {
            removeCommittedRows(committedId);
            if (isFull()) {
                doubleCapacity();
            }
        }
        appendEntry(changeType << HASH_BITS | (keyHash & HASH_MASK), changeId);
    }

    /** Returns whether keyHash has been added with one of changeTypes and a changeId of at least committedId. */
    boolean containsRow(int keyHash, int changeTypes, long committedId) {
        removeCommittedRows(committedId);
        long number = newestEntryNumbers[getBucket(keyHash)];
        for (; number >= firstEntryNumber; number = olderEntryNumbers[getIndex(number)]) {
            int entry = keyHashes[getIndex(number)];
            if (((entry ^ keyHash) & HASH_MASK) == 0 && (entry >>> HASH_BITS & changeTypes) != 0) {
                return true;
            }
        }
        return false;
    }

    long prefetchBucket(int keyHash) {
        return newestEntryNumbers[getBucket(keyHash)];
    }

    private void appendEntry(int keyHash, long changeId) {
        int index = getIndex(nextEntryNumber);
        keyHashes[index] = keyHash;
        changeIds[index] = changeId;
        long olderNumber = newestEntryNumbers[getBucket(keyHash)];
        // A busy table's hash is added for each of its rows, and must not lengthen the searches of its bucket.
        boolean isReplaced = olderNumber >= firstEntryNumber && keyHashes[getIndex(olderNumber)] == keyHash;
        olderEntryNumbers[index] = isReplaced ? olderEntryNumbers[getIndex(olderNumber)] : olderNumber;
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
