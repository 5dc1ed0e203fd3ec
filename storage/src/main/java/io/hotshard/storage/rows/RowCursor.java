package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.getLong;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a partition and then a row. It remembers two leaves of each recently used table of a large partition, so that
 * appends and repeated accesses descend no tree.
 *
 * <p>A cached leaf holds addresses of tree entries, which move when their tree changes. It is valid while it has the
 * tree's version. Trees whose hashes collide share a version.
 */
final class RowCursor {
    private static final int CACHE_BITS = 7;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final class CachedLeaf {
        long partitionHash;
        long treeVersion = -1;
        long entry;
        /** An entry that holds the leaf's exclusive upper bound, or NULL for the last leaf. */
        long successor;
        /** Only a hint, so it requires no invalidation. */
        int rowIndex;

        boolean containsKey(int tableId, long firstKey, long secondKey) {
            return !LeafIndex.startsAfter(entry, tableId, firstKey, secondKey)
                    && (successor == NULL || LeafIndex.startsAfter(successor, tableId, firstKey, secondKey));
        }
    }

    private final PartitionIndex partitionIndex;
    private final LeafIndex leafIndex;
    private final long[] treeVersions = new long[1 << CACHE_BITS];
    /** The leaves in which a search ended after the last row, and those of all other searches. */
    private final CachedLeaf[] appendedLeaves = new CachedLeaf[1 << CACHE_BITS];

    private final CachedLeaf[] searchedLeaves = new CachedLeaf[1 << CACHE_BITS];

    /** The size of a recently searched leaf of each table. */
    private final int[] rowCountsByTable = new int[RowScanner.MAX_TABLE_ID + 1];

    private long partitionHash;
    private long partitionEntry = NULL;
    private long lastTreeHash;
    private long leafWordAddress;
    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    RowCursor(PartitionIndex partitionIndex, LeafIndex leafIndex) {
        this.partitionIndex = partitionIndex;
        this.leafIndex = leafIndex;
        Arrays.setAll(appendedLeaves, _ -> new CachedLeaf());
        Arrays.setAll(searchedLeaves, _ -> new CachedLeaf());
    }

    /** Selects a partition and returns its {@link PartitionEntry}, or NULL if it is absent. */
    long seekPartition(long hash) {
        if (hash != partitionHash || partitionEntry == NULL) {
            partitionHash = hash;
            partitionEntry = partitionIndex.findEntry(hash);
        }
        return partitionEntry;
    }

    /** Like {@link #seekPartition}, but adds an absent partition. The caller must then add a row to it. */
    long seekOrInsertPartition(long hash) {
        if (seekPartition(hash) == NULL) {
            partitionEntry = partitionIndex.insertPartition(hash);
        }
        return partitionEntry;
    }

    void removePartitionIfEmpty() {
        if (PartitionEntry.getRootWord(partitionEntry) == PartitionEntry.NO_LEAF
                && !PartitionEntry.hasInlineRow(partitionEntry)) {
            partitionIndex.removePartition(partitionEntry);
            partitionEntry = NULL;
        }
    }

    /** Selects the key's leaf in the selected partition, if that has a leaf. Returns as {@link Leaf#findRow} does. */
    int seekRow(int tableId, long firstKey, long secondKey) {
        long rootWord = PartitionEntry.getRootWord(partitionEntry);
        if (EntryTree.isNode(rootWord)) {
            return seekRowInTree(rootWord, tableId, firstKey, secondKey);
        }
        leafWordAddress = partitionEntry;
        return rootWord == PartitionEntry.NO_LEAF
                ? ~0
                : Leaf.findRow(Leaf.getAddress(rootWord), Integer.MAX_VALUE, tableId, firstKey, secondKey);
    }

    /** Returns whether the key's leaf was used recently. Table 0 stands for any row of a partition with a tree. */
    boolean isLeafCached(long hash, int tableId, long firstKey, long secondKey) {
        return hash == lastTreeHash && (tableId == 0 || findCachedLeaf(hash, tableId, firstKey, secondKey) != null);
    }

    long getRootAddress() {
        return partitionEntry;
    }

    /** Returns the address of the word that refers to the selected leaf. */
    long getLeafWordAddress() {
        return leafWordAddress;
    }

    long getLeaf() {
        return Leaf.getAddress(getLong(leafWordAddress));
    }

    /** Must follow each insertion or removal of a leaf in the selected partition. */
    void invalidateLeaves() {
        treeVersions[getCacheIndex(partitionHash)]++;
    }

    private int seekRowInTree(long root, int tableId, long firstKey, long secondKey) {
        lastTreeHash = partitionHash;
        CachedLeaf cached = findCachedLeaf(partitionHash, tableId, firstKey, secondKey);
        if (cached == null) {
            return descendToRow(root, tableId, firstKey, secondKey);
        }
        leafWordAddress = cached.entry;
        int index = Leaf.findRow(getLeaf(), cached.rowIndex, tableId, firstKey, secondKey);
        cached.rowIndex = index < 0 ? ~index : index;
        return index;
    }

    private int descendToRow(long root, int tableId, long firstKey, long secondKey) {
        leafWordAddress = leafIndex.findEntry(root, tableId, firstKey, secondKey);
        long successor = leafIndex.findSuccessor(root);
        int expectedRowCount = rowCountsByTable[tableId];
        int expectedIndex = successor == NULL || expectedRowCount == 0
                ? -1
                : LeafIndex.interpolateIndex(leafWordAddress, successor, expectedRowCount, firstKey);
        prefetchSink = expectedIndex < 0
                ? Leaf.prefetchLines(getLong(leafWordAddress))
                : Leaf.prefetchRow(getLong(leafWordAddress), expectedIndex, expectedRowCount);
        int rowCount = Leaf.getRowCount(getLeaf());
        int hintIndex = successor == NULL
                ? rowCount
                : LeafIndex.interpolateIndex(leafWordAddress, successor, rowCount, firstKey);
        int index = Leaf.findRow(getLeaf(), hintIndex < 0 ? rowCount : hintIndex, tableId, firstKey, secondKey);

        if (expectedIndex >= 0 || expectedRowCount == 0) {
            rowCountsByTable[tableId] = rowCount;
        }
        CachedLeaf[] cache = ~index == rowCount ? appendedLeaves : searchedLeaves;
        CachedLeaf cached = cache[getLeafCacheIndex(partitionHash, tableId, firstKey, secondKey)];
        cached.partitionHash = partitionHash;
        cached.treeVersion = treeVersions[getCacheIndex(partitionHash)];
        cached.entry = leafWordAddress;
        cached.successor = successor;
        cached.rowIndex = index < 0 ? ~index : index;
        return index;
    }

    private @Nullable CachedLeaf findCachedLeaf(long hash, int tableId, long firstKey, long secondKey) {
        int cacheIndex = getLeafCacheIndex(hash, tableId, firstKey, secondKey);
        CachedLeaf cached = appendedLeaves[cacheIndex];
        if (isValid(cached, hash) && cached.containsKey(tableId, firstKey, secondKey)) {
            return cached;
        }
        cached = searchedLeaves[cacheIndex];
        return isValid(cached, hash) && cached.containsKey(tableId, firstKey, secondKey) ? cached : null;
    }

    private boolean isValid(CachedLeaf cached, long hash) {
        return cached.partitionHash == hash && cached.treeVersion == treeVersions[getCacheIndex(hash)];
    }

    /** In a two-part key, each firstKey usually has its own active leaf. */
    private static int getLeafCacheIndex(long hash, int tableId, long firstKey, long secondKey) {
        return getCacheIndex(hash + tableId + (secondKey == 0 ? 0 : firstKey << Byte.SIZE));
    }

    private static int getCacheIndex(long tag) {
        return (int) ((tag * HASH_MULTIPLIER) >>> (Long.SIZE - CACHE_BITS));
    }
}
