package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;

/**
 * Loads the rows of a group of keys into the processor's cache. Finding a cold row takes one to five dependent cache
 * misses. Here all keys descend one level at a time, with the loads that miss in loops of their own, so the processor
 * overlaps the misses of different keys.
 */
final class RowPrefetcher {
    private static final int MAX_KEY_COUNT = PartitionIndex.MAX_GROUP_SIZE;

    private final PartitionIndex partitionIndex;
    private final long[] partitionHashes = new long[MAX_KEY_COUNT];
    private final int[] tableIds = new int[MAX_KEY_COUNT];
    private final long[] firstKeys = new long[MAX_KEY_COUNT];
    private final long[] secondKeys = new long[MAX_KEY_COUNT];
    /** The partition's entry, and then the node or the leaf that a search has reached. NULL once it has ended. */
    private final long[] positions = new long[MAX_KEY_COUNT];

    private int keyCount;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    RowPrefetcher(PartitionIndex partitionIndex) {
        this.partitionIndex = partitionIndex;
    }

    void addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        partitionHashes[keyCount] = partitionHash;
        tableIds[keyCount] = tableId;
        firstKeys[keyCount] = firstKey;
        secondKeys[keyCount] = secondKey;
        if (++keyCount == MAX_KEY_COUNT) {
            loadRows();
        }
    }

    void loadRows() {
        // A single key has no other key's misses to overlap with.
        if (keyCount > 1) {
            partitionIndex.findEntries(partitionHashes, keyCount, positions);
            for (int index = 0; index < keyCount; index++) {
                positions[index] = findRootWord(index);
            }
            while (loadReachedLeaves()) {
                descendOneLevel();
            }
        }
        keyCount = 0;
    }

    private long findRootWord(int index) {
        long entry = positions[index];
        return entry == NULL || PartitionEntry.hasInlineKey(entry, tableIds[index], firstKeys[index], secondKeys[index])
                ? NULL
                : Math.max(NULL, PartitionEntry.getRootWord(entry));
    }

    /** Ends the searches that have reached their leaf, and returns whether any remains. */
    private boolean loadReachedLeaves() {
        boolean hasNode = false;
        int sum = 0;
        for (int index = 0; index < keyCount; index++) {
            if (EntryTree.isNode(positions[index])) {
                hasNode = true;
            } else if (positions[index] != NULL) {
                sum += Leaf.prefetchLines(positions[index]);
                positions[index] = NULL;
            }
        }
        prefetchSink = sum;
        return hasNode;
    }

    private void descendOneLevel() {
        for (int index = 0; index < keyCount; index++) {
            if (positions[index] != NULL) {
                positions[index] = getLong(LeafIndex.findEntryInNode(
                        positions[index], tableIds[index], firstKeys[index], secondKeys[index]));
            }
        }
    }
}
