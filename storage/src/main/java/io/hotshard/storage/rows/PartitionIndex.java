package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.storage.NativeMemory;
import java.util.Arrays;

/**
 * Maps each partitionHash, in signed order, to its {@link PartitionEntry}. The {@link BucketDirectory} is small enough to
 * stay in the processor's cache, so a search costs about one miss, in a {@link PartitionBucket}. A bucket grows to the
 * largest size and then splits in two, so no change moves more than one bucket's entries. Any insertion or removal can
 * move entries.
 */
final class PartitionIndex {
    /** A group of calls ends with a whole frame, so it has somewhat more than 64 keys. */
    static final int MAX_GROUP_SIZE = 128;

    private static final int CACHE_SLOT_COUNT = 8 * MAX_GROUP_SIZE;
    private static final long[] NO_ENTRIES = {};

    private final BlockAllocator allocator;
    private final BucketDirectory directory;
    private final long[] groupBuckets = new long[MAX_GROUP_SIZE];
    /** Addresses in the cache lines to load next. */
    private final long[] lines = new long[2 * MAX_GROUP_SIZE];

    /** A direct-mapped cache of found entries, so that an access does not repeat the search of its prefetch. */
    private final long[] cachedHashes = new long[CACHE_SLOT_COUNT];

    private final long[] cachedEntries = new long[CACHE_SLOT_COUNT];

    /** The last result of listEntries and its argument, since a scan that seeks often would sort one bucket repeatedly. */
    private long[] listedEntries = NO_ENTRIES;

    private long listedMinHash;
    private final long[] sortBuffer = new long[PartitionBucket.MAX_ENTRY_COUNT];

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    PartitionIndex(BlockAllocator allocator) {
        this.allocator = allocator;
        this.directory = new BucketDirectory(allocator);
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

    /**
     * Does {@link #findEntry} for the first count hashes, at most MAX_GROUP_SIZE. The loads that miss the cache are in
     * short loops of their own, so that many are in flight at once.
     */
    void findEntries(long[] hashes, int count, long[] entries) {
        int lineCount = 0;
        for (int index = 0; index < count; index++) {
            long slot = directory.findChildSlot(hashes[index]);
            lines[lineCount] = slot;
            lineCount += Long.signum(slot);
        }
        prefetchSink = NativeMemory.prefetchAddresses(lines, lineCount);
        lineCount = 0;
        for (int index = 0; index < count; index++) {
            long bucket = directory.findBucket(hashes[index]);
            long homeEntry = PartitionBucket.getHomeEntry(bucket, hashes[index]);
            groupBuckets[index] = bucket;
            entries[index] = homeEntry;
            if (bucket != NULL) {
                lines[lineCount++] = homeEntry;
                lines[lineCount++] = PartitionBucket.getSecondLine(bucket, homeEntry);
            }
        }
        prefetchSink += NativeMemory.prefetchAddresses(lines, lineCount);
        for (int index = 0; index < count; index++) {
            entries[index] = findInBucket(groupBuckets[index], entries[index], hashes[index]);
        }
    }

    /** Returns the entry of a new partition without rows. The partition must be absent. */
    long insertPartition(long partitionHash) {
        listedEntries = NO_ENTRIES;
        long bucket = directory.findBucket(partitionHash);
        while (bucket != NULL && PartitionBucket.isFull(bucket)) {
            replaceBucket(
                    bucket, partitionHash, PartitionBucket.getEntryCount(bucket) == PartitionBucket.MAX_ENTRY_COUNT);
            bucket = directory.findBucket(partitionHash);
        }
        if (bucket == NULL) {
            bucket = PartitionBucket.allocateBucket(allocator, directory.countSlotBits(partitionHash), 1);
        }
        long entry = PartitionBucket.probeEntries(
                bucket, PartitionBucket.getHomeEntry(bucket, partitionHash), partitionHash);
        PartitionEntry.initialize(entry, partitionHash);
        directory.setBucket(
                partitionHash, PartitionBucket.getPrefixBits(bucket), PartitionBucket.addToEntryCount(bucket, 1));
        return entry;
    }

    void removePartition(long entry) {
        long partitionHash = PartitionEntry.getHash(entry);
        long bucket = PartitionBucket.addToEntryCount(directory.findBucket(partitionHash), -1);
        PartitionBucket.vacateEntry(bucket, entry);
        if (PartitionBucket.isSparse(bucket)) {
            replaceBucket(bucket, partitionHash, false);
        } else {
            directory.setBucket(partitionHash, PartitionBucket.getPrefixBits(bucket), bucket);
            clearCache();
        }
    }

    /** Moves the bucket of an existing partition, and the directory's nodes above it, out of sparse slabs. */
    void compactBucket(long partitionHash) {
        directory.compactNodes(partitionHash);
        long bucket = directory.findBucket(partitionHash);
        long movedBucket = PartitionBucket.compactBucket(allocator, bucket);
        if (movedBucket != bucket) {
            directory.setBucket(partitionHash, PartitionBucket.getPrefixBits(bucket), movedBucket);
            clearCache();
        }
    }

    /** Moves the entries of the bucket of partitionHash to one of a fitting size, or to two if shouldSplit. */
    private void replaceBucket(long bucket, long partitionHash, boolean shouldSplit) {
        int prefixBits = PartitionBucket.getPrefixBits(bucket) + (shouldSplit ? 1 : 0);
        copyBucket(bucket, partitionHash, prefixBits);
        if (shouldSplit) {
            copyBucket(bucket, partitionHash ^ (1L << (Long.SIZE - prefixBits)), prefixBits);
        }
        PartitionBucket.freeBucket(allocator, bucket);
        clearCache();
    }

    private void copyBucket(long bucket, long hash, int prefixBits) {
        directory.setBucket(hash, prefixBits, PartitionBucket.copyEntries(allocator, bucket, hash, prefixBits));
    }

    /**
     * Returns consecutive entries in ascending order, among them the first whose hash is at least minHash, or none if there
     * is no such entry. The caller must not change the array.
     */
    long[] listEntries(long minHash) {
        if (listedEntries.length == 0
                || minHash < listedMinHash
                || minHash > PartitionEntry.getHash(listedEntries[listedEntries.length - 1])) {
            listedEntries = Arrays.copyOf(sortBuffer, directory.listEntries(minHash, sortBuffer));
            listedMinHash = minHash;
        }
        return listedEntries;
    }

    private long searchEntry(long partitionHash) {
        long bucket = directory.findBucket(partitionHash);
        return findInBucket(bucket, PartitionBucket.getHomeEntry(bucket, partitionHash), partitionHash);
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
        return entry;
    }

    /** Must accompany each change that moves or removes an entry. */
    private void clearCache() {
        Arrays.fill(cachedEntries, NULL);
        listedEntries = NO_ENTRIES;
    }

    private static int getCacheSlot(long partitionHash) {
        return (int) partitionHash & (CACHE_SLOT_COUNT - 1);
    }
}
