package io.hotshard.storage.rows;

import static io.hotshard.storage.rows.NativeMemory.NULL;
import static io.hotshard.storage.rows.NativeMemory.getLong;

import java.util.Arrays;

/**
 * Maps each partitionHash, in signed order, to the partition's root word: an {@link InlineRow}, a reference to a {@link
 * Leaf}, or the root node of a {@link LeafIndex}.
 *
 * <p>Hashes are uniform within the shard's range, so a search interpolates between the bounds that the parent supplies
 * and reads only the cache lines near the result. Clustered hashes cost at most one linear scan of a node per level.
 */
final class PartitionIndex extends EntryTree {
    private static final int ENTRY_BYTES = 16;
    /** About the error of a corrected estimate. */
    private static final int PREFETCH_RADIUS_BYTES = 2 * ENTRY_BYTES;

    private final long[] newEntry = new long[ENTRY_BYTES / Long.BYTES];
    /** The state of each search of {@link #findFloors}. */
    private final long[] groupNodes = new long[RowPrefetcher.MAX_KEY_COUNT];

    private final long[] groupLowHashes = new long[RowPrefetcher.MAX_KEY_COUNT];
    private final long[] groupHighHashes = new long[RowPrefetcher.MAX_KEY_COUNT];

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    private long root = NULL;
    /** The node at height 0 in which a search last found an entry. */
    private long lastSearchedNode = NULL;

    PartitionIndex(BlockAllocator allocator) {
        super(allocator, ENTRY_BYTES);
    }

    static long getHash(long entry) {
        return getLong(entry + KEY_OFFSET);
    }

    /** Returns the address of the partition's entry, which starts with its root word, or NULL. */
    long findEntry(long partitionHash) {
        long entry = findFloor(partitionHash);
        return entry != NULL && getHash(entry) == partitionHash ? entry : NULL;
    }

    /** Returns the first entry whose hash is at least partitionHash, or NULL. */
    long findCeiling(long partitionHash) {
        long entry = findEntry(partitionHash);
        if (entry != NULL || root == NULL) {
            return entry;
        }
        long successor = findSuccessor(root);
        return successor == NULL ? NULL : findFloor(getHash(successor));
    }

    /** Returns the entry that follows entry, or NULL. The index must be unchanged since the search that found entry. */
    long findNext(long entry) {
        long next = findNextInNode(entry);
        return next != NULL || getHash(entry) == Long.MAX_VALUE ? next : findCeiling(getHash(entry) + 1);
    }

    /** Like {@link #findNext}, but returns NULL where that would require a search. */
    long findNextInNode(long entry) {
        boolean hasNext = entry >= getAddress(lastSearchedNode) && entry < getLastEntry(lastSearchedNode);
        return hasNext ? entry + ENTRY_BYTES : NULL;
    }

    /** The last search must have been for partitionHash, and have found no entry. */
    void insertAfterSearch(long partitionHash, long rootWord) {
        newEntry[0] = rootWord;
        newEntry[1] = partitionHash;
        if (root == NULL) {
            root = allocateNode(0, 1);
            writeEntry(getAddress(root), newEntry);
        } else {
            root = insertAfterPath(root, newEntry);
        }
    }

    /** partitionHash must exceed all present hashes. */
    void appendPartition(long partitionHash, long rootWord) {
        for (long node = root; node != NULL; node = getHeight(node) == 0 ? NULL : getLong(getLastEntry(node))) {
            recordPath(node, getLastEntry(node));
        }
        insertAfterSearch(partitionHash, rootWord);
    }

    /** The partition must be present. */
    void removePartition(long partitionHash) {
        findFloor(partitionHash);
        root = removeAtPath(root);
    }

    /**
     * Descends for the first count hashes in step, and sets each element of entries to the partition's entry, or to a
     * neighbor if it is absent. Returns false if the index is empty.
     */
    boolean findFloors(long[] hashes, int count, long[] entries) {
        if (root == NULL) {
            return false;
        }
        long firstHash = getHash(getAddress(root));
        Arrays.fill(groupNodes, 0, count, root);
        Arrays.fill(groupLowHashes, 0, count, firstHash);
        Arrays.fill(groupHighHashes, 0, count, getHash(getLastEntry(root)));
        for (int height = getHeight(root); height >= 0; height--) {
            for (int index = 0; index < count; index++) {
                long hash = Math.max(hashes[index], firstHash);
                entries[index] = estimateEntry(groupNodes[index], hash, groupLowHashes[index], groupHighHashes[index]);
            }
            if (height == 0) {
                prefetchEstimates(hashes, count, entries);
            }
            for (int index = 0; index < count; index++) {
                long node = groupNodes[index];
                long entry = scanToFloor(node, entries[index], Math.max(hashes[index], firstHash));
                entries[index] = entry;
                groupNodes[index] = getLong(entry);
                groupLowHashes[index] = getHash(entry);
                if (entry != getLastEntry(node)) {
                    groupHighHashes[index] = getHash(entry + ENTRY_BYTES);
                }
            }
        }
        return true;
    }

    /**
     * Loads the estimated entries, corrects each by the hash that it holds, and loads those too. The loops that miss
     * are short, so that many iterations fit in the processor's reorder buffer.
     */
    private void prefetchEstimates(long[] hashes, int count, long[] entries) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getHash(entries[index]);
        }
        for (int index = 0; index < count; index++) {
            long node = groupNodes[index];
            float halfRange = (groupHighHashes[index] - groupLowHashes[index]) >>> 1 | 1;
            float halfError = (hashes[index] >> 1) - (getHash(entries[index]) >> 1);
            long entry = entries[index] + (long) (int) (halfError / halfRange * getEntryCount(node)) * ENTRY_BYTES;
            entries[index] = Math.clamp(entry, getAddress(node), getLastEntry(node));
        }
        for (int index = 0; index < count; index++) {
            long node = groupNodes[index];
            sum += getHash(Math.max(entries[index] - PREFETCH_RADIUS_BYTES, getAddress(node)))
                    + getHash(Math.min(entries[index] + PREFETCH_RADIUS_BYTES, getLastEntry(node)));
        }
        prefetchSink = sum;
    }

    private long findFloor(long partitionHash) {
        long node = root;
        if (node == NULL) {
            return NULL;
        }
        long lowHash = getHash(getAddress(node));
        if (partitionHash < lowHash) {
            recordPathBeforeFirstEntry();
            return NULL;
        }
        long highHash = getHash(getLastEntry(node));
        while (true) {
            long entry = scanToFloor(node, estimateEntry(node, partitionHash, lowHash, highHash), partitionHash);
            recordPath(node, entry);
            if (getHeight(node) == 0) {
                lastSearchedNode = node;
                return entry;
            }
            long child = getLong(entry);
            lowHash = getHash(entry);
            highHash = getHash(entry == getLastEntry(node) ? getLastEntry(child) : entry + ENTRY_BYTES);
            node = child;
        }
    }

    /** lowHash is the node's first hash, and is at most partitionHash. highHash only guides the estimate. */
    private static long estimateEntry(long node, long partitionHash, long lowHash, long highHash) {
        // The differences are unsigned, and the shifts make them fit a signed long.
        float fraction = (float) ((partitionHash - lowHash) >>> 1) / (float) ((highHash - lowHash) >>> 1 | 1);
        int estimate = Math.min((int) (fraction * getEntryCount(node)), getEntryCount(node) - 1);
        return getAddress(node) + (long) estimate * ENTRY_BYTES;
    }

    /** Returns the node's last entry whose hash is at most partitionHash, searching from entry. */
    private static long scanToFloor(long node, long entry, long partitionHash) {
        long lastEntry = getLastEntry(node);
        if (getHash(entry) > partitionHash) {
            do {
                entry -= ENTRY_BYTES;
            } while (getHash(entry) > partitionHash);
            return entry;
        }
        while (entry != lastEntry && getHash(entry + ENTRY_BYTES) <= partitionHash) {
            entry += ENTRY_BYTES;
        }
        return entry;
    }

    private void recordPathBeforeFirstEntry() {
        long node = root;
        while (getHeight(node) > 0) {
            recordPath(node, getAddress(node));
            node = getLong(getAddress(node));
        }
        recordPath(node, getAddress(node) - ENTRY_BYTES);
    }

    private static long getLastEntry(long node) {
        return getAddress(node) + (getEntryCount(node) - 1L) * ENTRY_BYTES;
    }
}
