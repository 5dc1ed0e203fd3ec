package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;
import static io.hotshard.storage.NativeMemory.NULL;

/**
 * Operates on a small hash table of {@link PartitionEntry}s whose hashes share a prefix, with linear probing. The bits
 * after the prefix select the home entry, so the entries are nearly sorted. A bucket has no header; its reference is:
 *
 * <pre>
 * | 0: 1 bit | entryCount: 8 bits | cache lines: 7 bits | address / 64: 42 bits | prefixBits: 6 bits |
 * </pre>
 */
final class PartitionBucket {
    /** The largest size class that wastes little of a slab. */
    private static final int MAX_CAPACITY = 224;

    static final int MAX_ENTRY_COUNT = getEntryLimit(MAX_CAPACITY);

    private static final int ENTRIES_PER_LINE = CACHE_LINE_BYTES / PartitionEntry.BYTES;
    private static final int LINE_COUNT_SHIFT = BlockAllocator.ADDRESS_BITS;
    private static final int LINE_COUNT_BITS = 7;
    private static final int COUNT_SHIFT = LINE_COUNT_SHIFT + LINE_COUNT_BITS;

    private PartitionBucket() {}

    /** Returns an empty bucket that entryCount entries fill by about half. Its entries do not span cache lines. */
    static long allocateBucket(BlockAllocator allocator, int prefixBits, int entryCount) {
        int byteCount = BlockAllocator.roundUpSize(Math.min(2 * entryCount, MAX_CAPACITY) * PartitionEntry.BYTES);
        long bucket =
                (long) (byteCount / CACHE_LINE_BYTES) << LINE_COUNT_SHIFT | allocator.allocate(byteCount) | prefixBits;
        for (long entry = getStart(bucket); entry < getEnd(bucket); entry += PartitionEntry.BYTES) {
            PartitionEntry.markVacant(entry);
        }
        return bucket;
    }

    /** Returns a new bucket with the entries whose hashes start with the prefixBits of hash, or NULL if none does. */
    static long copyEntries(BlockAllocator allocator, long bucket, long hash, int prefixBits) {
        int entryCount = 0;
        for (long entry = getStart(bucket); entry < getEnd(bucket); entry += PartitionEntry.BYTES) {
            entryCount += hasPrefix(entry, hash, prefixBits) ? 1 : 0;
        }
        if (entryCount == 0) {
            return NULL;
        }
        long copy = allocateBucket(allocator, prefixBits, entryCount + 1);
        for (long entry = getStart(bucket); entry < getEnd(bucket); entry += PartitionEntry.BYTES) {
            if (hasPrefix(entry, hash, prefixBits)) {
                long entryHash = PartitionEntry.getHash(entry);
                PartitionEntry.copyEntry(entry, probeEntries(copy, getHomeEntry(copy, entryHash), entryHash));
            }
        }
        return addToEntryCount(copy, entryCount);
    }

    static void freeBucket(BlockAllocator allocator, long bucket) {
        allocator.free(getStart(bucket), getCapacity(bucket) * PartitionEntry.BYTES);
    }

    /** Returns the bucket's reference after {@link BlockAllocator#compactBlock}. */
    static long compactBucket(BlockAllocator allocator, long bucket) {
        long start = getStart(bucket);
        return bucket - start + allocator.compactBlock(start, getCapacity(bucket) * PartitionEntry.BYTES);
    }

    static long getStart(long bucket) {
        return bucket & ((1L << LINE_COUNT_SHIFT) - CACHE_LINE_BYTES);
    }

    static long getEnd(long bucket) {
        return getStart(bucket) + (long) getCapacity(bucket) * PartitionEntry.BYTES;
    }

    static int getEntryCount(long bucket) {
        return (int) (bucket >>> COUNT_SHIFT);
    }

    /** Returns the number of leading bits that all of the bucket's hashes share. */
    static int getPrefixBits(long bucket) {
        return (int) bucket & (Long.SIZE - 1);
    }

    static boolean isFull(long bucket) {
        return getEntryCount(bucket) == getEntryLimit(getCapacity(bucket));
    }

    static boolean isSparse(long bucket) {
        return getEntryCount(bucket) <= getCapacity(bucket) / 5;
    }

    static long getHomeEntry(long bucket, long partitionHash) {
        long fraction = ((partitionHash ^ Long.MIN_VALUE) << getPrefixBits(bucket)) >>> Integer.SIZE;
        return getStart(bucket) + ((fraction * getCapacity(bucket)) >>> Integer.SIZE) * PartitionEntry.BYTES;
    }

    /** Returns the partition's entry, or else the vacant one that it would take. */
    static long probeEntries(long bucket, long homeEntry, long partitionHash) {
        long entry = homeEntry;
        while (PartitionEntry.getHash(entry) != partitionHash && !PartitionEntry.isVacant(entry)) {
            entry = getNextEntry(bucket, entry);
        }
        return entry;
    }

    /** Returns an address in the cache line that a probe reads after that of homeEntry, unless it wraps around. */
    static long getSecondLine(long bucket, long homeEntry) {
        return Math.min(homeEntry + CACHE_LINE_BYTES, getEnd(bucket) - PartitionEntry.BYTES);
    }

    private static long getNextEntry(long bucket, long entry) {
        long next = entry + PartitionEntry.BYTES;
        return next == getEnd(bucket) ? getStart(bucket) : next;
    }

    static long addToEntryCount(long bucket, int delta) {
        return bucket + ((long) delta << COUNT_SHIFT);
    }

    /** Vacates an entry, and moves back the later ones that a probe could otherwise not reach. */
    static void vacateEntry(long bucket, long removedEntry) {
        long gap = removedEntry;
        for (long entry = getNextEntry(bucket, gap);
                !PartitionEntry.isVacant(entry);
                entry = getNextEntry(bucket, entry)) {
            long home = getHomeEntry(bucket, PartitionEntry.getHash(entry));
            boolean isHomeAfterGap = gap < entry ? gap < home && home <= entry : gap < home || home <= entry;
            if (!isHomeAfterGap) {
                PartitionEntry.copyEntry(entry, gap);
                gap = entry;
            }
        }
        PartitionEntry.markVacant(gap);
    }

    /** Stores the entries whose hash is at least minHash in ascending order, and returns their number. */
    static int listEntries(long bucket, long minHash, long[] entries) {
        int count = 0;
        for (long entry = getStart(bucket); entry < getEnd(bucket); entry += PartitionEntry.BYTES) {
            long hash = PartitionEntry.getHash(entry);
            if (!PartitionEntry.isVacant(entry) && hash >= minHash) {
                int index = count++;
                for (; index > 0 && PartitionEntry.getHash(entries[index - 1]) > hash; index--) {
                    entries[index] = entries[index - 1];
                }
                entries[index] = entry;
            }
        }
        return count;
    }

    private static boolean hasPrefix(long entry, long hash, int prefixBits) {
        return !PartitionEntry.isVacant(entry)
                && Long.numberOfLeadingZeros(PartitionEntry.getHash(entry) ^ hash) >= prefixBits;
    }

    private static int getCapacity(long bucket) {
        return ((int) (bucket >>> LINE_COUNT_SHIFT) & ((1 << LINE_COUNT_BITS) - 1)) * ENTRIES_PER_LINE;
    }

    private static int getEntryLimit(int capacity) {
        return capacity * 3 / 4;
    }
}
