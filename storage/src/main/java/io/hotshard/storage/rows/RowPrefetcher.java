package io.hotshard.storage.rows;

import java.util.Arrays;

/**
 * Loads the leaves of a group of keys into the processor's cache. Finding a cold row takes two to five dependent cache
 * misses. Here all keys descend one level at a time, with the loads that miss in loops of their own, so the processor
 * overlaps the misses of different keys.
 */
final class RowPrefetcher {
    static final int MAX_KEY_COUNT = 64;

    private final PartitionIndex partitionIndex;
    private final RowCursor cursor;
    /** Consecutive keys of one partition share an element. */
    private final long[] partitionHashes = new long[MAX_KEY_COUNT];

    private final long[] partitionEntries = new long[MAX_KEY_COUNT];
    private final Search[] searches = new Search[MAX_KEY_COUNT];
    private int partitionCount;
    private int keyCount;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    private static final class Search {
        int groupIndex;
        int tableId;
        long firstKey;
        long secondKey;
        /** The node or leaf that the search has reached. */
        long word;
    }

    RowPrefetcher(PartitionIndex partitionIndex, RowCursor cursor) {
        this.cursor = cursor;
        this.partitionIndex = partitionIndex;
        Arrays.setAll(searches, _ -> new Search());
    }

    void addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (partitionCount == 0 || partitionHashes[partitionCount - 1] != partitionHash) {
            partitionHashes[partitionCount++] = partitionHash;
        }
        Search search = searches[keyCount++];
        search.groupIndex = partitionCount - 1;
        search.tableId = tableId;
        search.firstKey = firstKey;
        search.secondKey = secondKey;
        if (keyCount == MAX_KEY_COUNT) {
            loadLeaves();
        }
    }

    void loadLeaves() {
        // A single key has no other key's misses to overlap with.
        if (keyCount > 1 && partitionIndex.findFloors(partitionHashes, partitionCount, partitionEntries)) {
            for (int index = 0; index < partitionCount; index++) {
                cursor.cachePartition(partitionEntries[index]);
            }
            for (int index = 0; index < keyCount; index++) {
                searches[index].word = NativeMemory.getLong(partitionEntries[searches[index].groupIndex]);
            }
            do {
                loadReachedBlocks();
            } while (descendOneLevel());
        }
        partitionCount = 0;
        keyCount = 0;
    }

    private void loadReachedBlocks() {
        int sum = 0;
        long previousWord = 0;
        for (int index = 0; index < keyCount; index++) {
            long word = searches[index].word;
            if (word != previousWord) {
                sum += EntryTree.isNode(word) ? LeafIndex.prefetchNode(word) : Leaf.prefetchIfLeaf(word);
                previousWord = word;
            }
        }
        prefetchSink = sum;
    }

    /** Drops the searches that have reached their leaf, and returns whether any remains. */
    private boolean descendOneLevel() {
        int remainingCount = 0;
        for (int index = 0; index < keyCount; index++) {
            Search search = searches[index];
            if (EntryTree.isNode(search.word)) {
                Search next = searches[remainingCount++];
                next.word = NativeMemory.getLong(
                        LeafIndex.findEntryInNode(search.word, search.tableId, search.firstKey, search.secondKey));
                next.tableId = search.tableId;
                next.firstKey = search.firstKey;
                next.secondKey = search.secondKey;
            }
        }
        keyCount = remainingCount;
        return remainingCount > 0;
    }
}
