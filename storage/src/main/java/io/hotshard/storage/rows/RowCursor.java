package io.hotshard.storage.rows;

import static io.hotshard.storage.rows.NativeMemory.NULL;
import static io.hotshard.storage.rows.NativeMemory.getLong;

import java.util.Arrays;

/**
 * Finds a partition and then a row, through two direct-mapped caches, so that interleaved accesses to several hot
 * partitions and tables descend no tree.
 *
 * <p>The caches hold addresses of tree entries, which move when their tree changes. Versions from one counter
 * invalidate them in constant time: a cached partition is valid if it is newer than the last change to the partition
 * index, and a cached leaf is valid if it has its cached partition's version.
 */
final class RowCursor {
    private static final int CACHE_BITS = 8;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final class CachedPartition {
        long partitionHash;
        long version;
        long rootAddress;
    }

    private static final class CachedLeaf {
        long tag;
        long version;
        long entry;
        /** An entry that holds the leaf's exclusive upper bound, or NULL for the last leaf. */
        long successor;
        /** Only a hint, so it requires no invalidation. */
        int rowIndex;
    }

    private final PartitionIndex partitionIndex;
    private final LeafIndex leafIndex;
    private final CachedPartition[] cachedPartitions = new CachedPartition[1 << CACHE_BITS];
    private final CachedLeaf[] cachedLeaves = new CachedLeaf[1 << CACHE_BITS];
    private long lastVersion;
    private long partitionIndexVersion;
    /** An index, since storing a reference would execute a garbage collector barrier. */
    private int partitionCacheIndex;

    private long leafWordAddress;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    RowCursor(PartitionIndex partitionIndex, LeafIndex leafIndex) {
        this.partitionIndex = partitionIndex;
        this.leafIndex = leafIndex;
        Arrays.setAll(cachedPartitions, _ -> new CachedPartition());
        Arrays.setAll(cachedLeaves, _ -> new CachedLeaf());
    }

    /** Selects a partition and returns the address of its root word, or NULL after a failed search of the index. */
    long seekPartition(long partitionHash) {
        partitionCacheIndex = getCacheIndex(partitionHash);
        CachedPartition partition = cachedPartitions[partitionCacheIndex];
        if (isValid(partition, partitionHash)) {
            return partition.rootAddress;
        }
        long rootAddress = partitionIndex.findEntry(partitionHash);
        if (rootAddress != NULL) {
            cachePartition(rootAddress);
            prefetchSink = Leaf.prefetchIfLeaf(getLong(rootAddress));
        }
        return rootAddress;
    }

    /** Spares a later {@link #seekPartition} the search for this entry of the partition index. */
    void cachePartition(long entry) {
        long partitionHash = PartitionIndex.getHash(entry);
        CachedPartition partition = cachedPartitions[getCacheIndex(partitionHash)];
        if (!isValid(partition, partitionHash)) {
            partition.partitionHash = partitionHash;
            partition.version = ++lastVersion;
            partition.rootAddress = entry;
        }
    }

    /** Selects the key's leaf in the selected partition, which is not inline. Returns as {@link Leaf#findRow} does. */
    int seekRow(int tableId, long firstKey, long secondKey) {
        CachedPartition partition = cachedPartitions[partitionCacheIndex];
        // In a two-part key, each firstKey usually has its own active leaf.
        long tag = partition.partitionHash + tableId + (secondKey == 0 ? 0 : firstKey << Byte.SIZE);
        CachedLeaf cached = cachedLeaves[getCacheIndex(tag)];
        if (cached.tag != tag) {
            cached.tag = tag;
            cached.rowIndex = (firstKey | secondKey) == 0 ? 0 : Integer.MAX_VALUE;
        }
        leafWordAddress = partition.rootAddress;
        long rootWord = getLong(leafWordAddress);
        if (EntryTree.isNode(rootWord)) {
            if (cached.version != partition.version || !containsKey(cached, tableId, firstKey, secondKey)) {
                cached.version = partition.version;
                cached.entry = leafIndex.findEntry(rootWord, tableId, firstKey, secondKey);
                cached.successor = leafIndex.findSuccessor(rootWord);
                prefetchSink = Leaf.prefetchLines(getLong(cached.entry));
            }
            leafWordAddress = cached.entry;
        }
        int index = Leaf.findRow(getLeaf(), cached.rowIndex, tableId, firstKey, secondKey);
        cached.rowIndex = index < 0 ? ~index : index;
        return index;
    }

    boolean isCached(long partitionHash) {
        return isValid(cachedPartitions[getCacheIndex(partitionHash)], partitionHash);
    }

    long getRootAddress() {
        return cachedPartitions[partitionCacheIndex].rootAddress;
    }

    /** Returns the address of the word that refers to the selected leaf. */
    long getLeafWordAddress() {
        return leafWordAddress;
    }

    long getLeaf() {
        return Leaf.getAddress(getLong(leafWordAddress));
    }

    /** Must follow each insertion into or removal from the partition index. */
    void invalidatePartitions() {
        partitionIndexVersion = lastVersion;
    }

    /** Must follow each insertion or removal of a leaf in the selected partition. */
    void invalidateLeaves() {
        cachedPartitions[partitionCacheIndex].version = ++lastVersion;
    }

    private boolean isValid(CachedPartition partition, long partitionHash) {
        return partition.partitionHash == partitionHash && partition.version > partitionIndexVersion;
    }

    private static boolean containsKey(CachedLeaf cached, int tableId, long firstKey, long secondKey) {
        return !LeafIndex.startsAfter(cached.entry, tableId, firstKey, secondKey)
                && (cached.successor == NULL || LeafIndex.startsAfter(cached.successor, tableId, firstKey, secondKey));
    }

    private static int getCacheIndex(long tag) {
        return (int) ((tag * HASH_MULTIPLIER) >>> (Long.SIZE - CACHE_BITS));
    }
}
