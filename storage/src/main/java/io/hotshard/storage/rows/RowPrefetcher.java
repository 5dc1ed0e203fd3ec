package io.hotshard.storage.rows;

import static io.hotshard.storage.rows.NativeMemory.NULL;
import static io.hotshard.storage.rows.NativeMemory.getLong;

import java.util.Arrays;

/**
 * Loads the rows of a group of keys into the processor's cache. Finding a cold row takes one to five dependent cache
 * misses. Here all keys descend one level at a time, with the loads that miss in loops of their own, so the processor
 * overlaps the misses of different keys.
 */
final class RowPrefetcher {
    private static final int MAX_KEY_COUNT = 64;

    private final PartitionIndex partitionIndex;
    private final Search[] searches = new Search[MAX_KEY_COUNT];
    private int keyCount;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    private static final class Search {
        long partitionHash;
        int tableId;
        long firstKey;
        long secondKey;
        long bucket;
        /** The home entry, and then the node or the leaf that the search has reached. NULL once it has ended. */
        long position;
    }

    RowPrefetcher(PartitionIndex partitionIndex) {
        this.partitionIndex = partitionIndex;
        Arrays.setAll(searches, _ -> new Search());
    }

    void addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        Search search = searches[keyCount++];
        search.partitionHash = partitionHash;
        search.tableId = tableId;
        search.firstKey = firstKey;
        search.secondKey = secondKey;
        if (keyCount == MAX_KEY_COUNT) {
            loadRows();
        }
    }

    void loadRows() {
        // A single key has no other key's misses to overlap with.
        if (keyCount > 1) {
            loadPartitionEntries();
            for (int index = 0; index < keyCount; index++) {
                searches[index].position = findRootWord(searches[index]);
            }
            while (loadReachedLeaves()) {
                descendOneLevel();
            }
        }
        keyCount = 0;
    }

    private void loadPartitionEntries() {
        for (int index = 0; index < keyCount; index++) {
            Search search = searches[index];
            search.position = partitionIndex.findHomeEntry(search.partitionHash);
            search.bucket = partitionIndex.getSearchedBucket();
        }
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            Search search = searches[index];
            if (search.position != NULL) {
                // A probe often continues in the next cache line.
                long lastEntry = PartitionBucket.getEnd(search.bucket) - PartitionEntry.BYTES;
                sum += getLong(search.position)
                        + getLong(Math.min(search.position + 2 * PartitionEntry.BYTES, lastEntry));
            }
        }
        prefetchSink = sum;
    }

    private long findRootWord(Search search) {
        if (search.position == NULL) {
            return NULL;
        }
        long entry = PartitionBucket.probeEntries(search.bucket, search.position, search.partitionHash);
        return PartitionEntry.hasInlineKey(entry, search.tableId, search.firstKey, search.secondKey)
                ? NULL
                : Math.max(NULL, PartitionEntry.getRootWord(entry));
    }

    /** Ends the searches that have reached their leaf, and returns whether any remains. */
    private boolean loadReachedLeaves() {
        boolean hasNode = false;
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            long word = searches[index].position;
            if (EntryTree.isNode(word)) {
                hasNode = true;
            } else if (word != NULL) {
                sum += Leaf.prefetchLines(word);
                searches[index].position = NULL;
            }
        }
        prefetchSink = sum;
        return hasNode;
    }

    private void descendOneLevel() {
        for (int index = 0; index < keyCount; index++) {
            Search search = searches[index];
            if (search.position != NULL) {
                search.position = getLong(
                        LeafIndex.findEntryInNode(search.position, search.tableId, search.firstKey, search.secondKey));
            }
        }
    }
}
