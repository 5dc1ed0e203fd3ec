package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setLong;

import java.util.Arrays;

/**
 * Maps each partitionHash, in signed order, to its {@link PartitionEntry}. It is a burst trie: each level consumes one
 * digit of the hash, and a {@link PartitionBucket} that outgrows the largest size becomes a node of smaller buckets. The
 * nodes are few enough to stay in the processor's cache, so a search costs about one miss. No change moves more than one
 * bucket per level, and clustered hashes cost at most a scan of one bucket.
 *
 * <p>A child word is NULL, a bucket reference, or the negated address of a node. Any insertion or removal can move
 * entries.
 */
final class PartitionIndex {
    static final int MAX_GROUP_SIZE = 64;

    private static final int CACHE_SLOT_COUNT = 8 * MAX_GROUP_SIZE;
    private static final int DIGIT_BITS = 4;
    private static final int CHILD_COUNT = 1 << DIGIT_BITS;
    private static final int NODE_BYTES = CHILD_COUNT * Long.BYTES;

    private final BlockAllocator allocator;
    private final long[] groupWords = new long[MAX_GROUP_SIZE];

    /** A direct-mapped cache of found entries, so that an access does not repeat the search of its prefetch. */
    private final long[] cachedHashes = new long[CACHE_SLOT_COUNT];

    private final long[] cachedEntries = new long[CACHE_SLOT_COUNT];
    private boolean hasCachedEntries;
    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    private long root = NULL;

    private long reservedEntry;

    PartitionIndex(BlockAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns the address of the partition's entry, or NULL. */
    long findEntry(long partitionHash) {
        int slot = getCacheSlot(partitionHash);
        return cachedHashes[slot] == partitionHash && cachedEntries[slot] != NULL
                ? cachedEntries[slot]
                : searchEntry(partitionHash);
    }

    /** Like {@link #findEntry}, but adds an absent partition. The caller must then add a row to it. */
    long findOrInsertEntry(long partitionHash) {
        long entry = findEntry(partitionHash);
        return entry != NULL ? entry : insertPartition(partitionHash);
    }

    private long searchEntry(long partitionHash) {
        long word = root;
        int prefixBits = 0;
        for (; isNode(word); prefixBits += DIGIT_BITS) {
            word = getLong(getChildAddress(word, getDigit(partitionHash, prefixBits)));
        }
        return findInBucket(word, PartitionBucket.getHomeEntry(word, prefixBits, partitionHash), partitionHash);
    }

    /**
     * Does {@link #findEntry} for the first count hashes, at most MAX_GROUP_SIZE. The loads that miss the cache are in
     * short loops of their own, so that many are in flight at once.
     */
    void findEntries(long[] hashes, int count, long[] entries) {
        findHomeEntries(hashes, count, entries);
        loadHomeEntries(count, entries);
        for (int index = 0; index < count; index++) {
            entries[index] = findInBucket(groupWords[index], entries[index], hashes[index]);
        }
    }

    private void findHomeEntries(long[] hashes, int count, long[] entries) {
        for (int index = 0; index < count; index++) {
            long word = root;
            int prefixBits = 0;
            for (; isNode(word); prefixBits += DIGIT_BITS) {
                word = getLong(getChildAddress(word, getDigit(hashes[index], prefixBits)));
            }
            groupWords[index] = word;
            entries[index] = PartitionBucket.getHomeEntry(word, prefixBits, hashes[index]);
        }
    }

    private void loadHomeEntries(int count, long[] entries) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += entries[index] == NULL ? 0 : PartitionBucket.prefetchProbe(groupWords[index], entries[index]);
        }
        prefetchSink = sum;
    }

    /** Returns the entry of a new partition without rows. The partition must be absent. */
    long insertPartition(long partitionHash) {
        root = reserveEntry(root, 0, partitionHash);
        PartitionEntry.initialize(reservedEntry, partitionHash);
        return reservedEntry;
    }

    void removePartition(long entry) {
        clearCache();
        root = removeEntry(root, 0, entry);
    }

    /**
     * Stores the first entries whose hash is at least minHash in ascending order, and returns their number. That is at
     * most PartitionBucket.MAX_ENTRY_COUNT, and 0 only if there is none.
     */
    int listEntries(long minHash, long[] entries) {
        return listSubtree(root, 0, minHash, true, entries);
    }

    private long findInBucket(long bucket, long homeEntry, long partitionHash) {
        if (bucket == NULL) {
            return NULL;
        }
        long entry = PartitionBucket.probeEntries(bucket, homeEntry, partitionHash);
        if (PartitionEntry.isVacant(entry)) {
            return NULL;
        }
        int slot = getCacheSlot(partitionHash);
        cachedHashes[slot] = partitionHash;
        cachedEntries[slot] = entry;
        hasCachedEntries = true;
        return entry;
    }

    /** Must accompany each change that moves or removes an entry. */
    private void clearCache() {
        if (hasCachedEntries) {
            Arrays.fill(cachedEntries, NULL);
            hasCachedEntries = false;
        }
    }

    private static int getCacheSlot(long partitionHash) {
        return (int) partitionHash & (CACHE_SLOT_COUNT - 1);
    }

    private static int listSubtree(long word, int prefixBits, long minHash, boolean hasPrefixOfMin, long[] entries) {
        if (!isNode(word)) {
            return PartitionBucket.listEntries(word, minHash, entries);
        }
        int firstDigit = hasPrefixOfMin ? getDigit(minHash, prefixBits) : 0;
        int count = 0;
        for (int digit = firstDigit; digit < CHILD_COUNT && count == 0; digit++) {
            long child = getLong(getChildAddress(word, digit));
            count = listSubtree(
                    child, prefixBits + DIGIT_BITS, minHash, hasPrefixOfMin && digit == firstDigit, entries);
        }
        return count;
    }

    /** Sets reservedEntry, which the caller must fill at once, and returns the subtree's new word. */
    private long reserveEntry(long word, int prefixBits, long partitionHash) {
        if (isNode(word)) {
            long childAddress = getChildAddress(word, getDigit(partitionHash, prefixBits));
            setLong(childAddress, reserveEntry(getLong(childAddress), prefixBits + DIGIT_BITS, partitionHash));
            return word;
        }
        if (PartitionBucket.isFull(word)) {
            int entryCount = PartitionBucket.getEntryCount(word) + 1;
            long target = entryCount > PartitionBucket.MAX_ENTRY_COUNT
                    ? allocateNode()
                    : PartitionBucket.allocateBucket(allocator, entryCount);
            return reserveEntry(
                    word == NULL ? target : moveEntries(word, target, prefixBits), prefixBits, partitionHash);
        }
        long homeEntry = PartitionBucket.getHomeEntry(word, prefixBits, partitionHash);
        reservedEntry = PartitionBucket.probeEntries(word, homeEntry, partitionHash);
        return PartitionBucket.addToEntryCount(word, 1);
    }

    /** Returns the subtree's new word. */
    private long removeEntry(long word, int prefixBits, long entry) {
        if (isNode(word)) {
            long childAddress = getChildAddress(word, getDigit(PartitionEntry.getHash(entry), prefixBits));
            setLong(childAddress, removeEntry(getLong(childAddress), prefixBits + DIGIT_BITS, entry));
            return freeNodeIfEmpty(word);
        }
        int entryCount = PartitionBucket.getEntryCount(word) - 1;
        if (entryCount == 0) {
            PartitionBucket.freeBucket(allocator, word);
            return NULL;
        }
        PartitionBucket.vacateEntry(word, prefixBits, entry);
        long bucket = PartitionBucket.addToEntryCount(word, -1);
        return PartitionBucket.isSparse(bucket)
                ? moveEntries(bucket, PartitionBucket.allocateBucket(allocator, entryCount), prefixBits)
                : bucket;
    }

    /** Moves the entries of bucket to an empty subtree, frees bucket, and returns the subtree's new word. */
    private long moveEntries(long bucket, long emptyWord, int prefixBits) {
        clearCache();
        long word = emptyWord;
        long end = PartitionBucket.getEnd(bucket);
        for (long entry = PartitionBucket.getStart(bucket); entry < end; entry += PartitionEntry.BYTES) {
            if (!PartitionEntry.isVacant(entry)) {
                word = reserveEntry(word, prefixBits, PartitionEntry.getHash(entry));
                PartitionEntry.copyEntry(entry, reservedEntry);
            }
        }
        PartitionBucket.freeBucket(allocator, bucket);
        return word;
    }

    private long allocateNode() {
        long node = -allocator.allocate(NODE_BYTES);
        for (int digit = 0; digit < CHILD_COUNT; digit++) {
            setLong(getChildAddress(node, digit), NULL);
        }
        return node;
    }

    private long freeNodeIfEmpty(long node) {
        for (int digit = 0; digit < CHILD_COUNT; digit++) {
            if (getLong(getChildAddress(node, digit)) != NULL) {
                return node;
            }
        }
        allocator.free(-node, NODE_BYTES);
        return NULL;
    }

    private static boolean isNode(long word) {
        return word < 0;
    }

    private static long getChildAddress(long node, int digit) {
        return (long) digit * Long.BYTES - node;
    }

    /** Inverting the sign bit turns signed order into the order of the digits. */
    private static int getDigit(long partitionHash, int prefixBits) {
        return (int) ((partitionHash ^ Long.MIN_VALUE) << prefixBits >>> (Long.SIZE - DIGIT_BITS));
    }
}
