package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.CACHE_LINE_BYTES;

/**
 * Operates on a small hash table of {@link PartitionEntry}s whose hashes share a prefix, with linear probing. The bits
 * after the prefix select the home entry, so the entries are nearly sorted. A bucket has no header; its reference is:
 *
 * <pre>
 * | 0: 1 bit | entryCount: 7 bits | capacity: 8 bits | address: 48 bits |
 * </pre>
 */
final class PartitionBucket {
    static final int MAX_CAPACITY = 128;
    static final int MAX_ENTRY_COUNT = getEntryLimit(MAX_CAPACITY);

    private static final int CAPACITY_SHIFT = BlockAllocator.ADDRESS_BITS;
    private static final int COUNT_SHIFT = CAPACITY_SHIFT + Byte.SIZE;

    private PartitionBucket() {}

    /** Returns an empty bucket that entryCount entries fill by about half. Its entries do not span cache lines. */
    static long allocateBucket(BlockAllocator allocator, int entryCount) {
        int byteCount = BlockAllocator.roundUpSize(Math.min(2 * entryCount, MAX_CAPACITY) * PartitionEntry.BYTES);
        long bucket = (long) (byteCount / PartitionEntry.BYTES) << CAPACITY_SHIFT | allocator.allocate(byteCount);
        for (long entry = getStart(bucket); entry < getEnd(bucket); entry += PartitionEntry.BYTES) {
            PartitionEntry.markVacant(entry);
        }
        return bucket;
    }

    static void freeBucket(BlockAllocator allocator, long bucket) {
        allocator.free(getStart(bucket), getCapacity(bucket) * PartitionEntry.BYTES);
    }

    static long getStart(long bucket) {
        return bucket & ((1L << CAPACITY_SHIFT) - 1);
    }

    static long getEnd(long bucket) {
        return getStart(bucket) + (long) getCapacity(bucket) * PartitionEntry.BYTES;
    }

    static int getEntryCount(long bucket) {
        return (int) (bucket >>> COUNT_SHIFT);
    }

    /** Also true of NULL. */
    static boolean isFull(long bucket) {
        return getEntryCount(bucket) == getEntryLimit(getCapacity(bucket));
    }

    static boolean isSparse(long bucket) {
        return getEntryCount(bucket) <= getCapacity(bucket) / 5;
    }

    static long getHomeEntry(long bucket, int prefixBits, long partitionHash) {
        long fraction = (partitionHash << prefixBits) >>> Integer.SIZE;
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

    /** Loads the two cache lines that a probe is likely to read. The caller must store the meaningless result. */
    static long prefetchProbe(long bucket, long homeEntry) {
        long lastEntry = getEnd(bucket) - PartitionEntry.BYTES;
        return PartitionEntry.getHash(homeEntry)
                + PartitionEntry.getHash(Math.min(homeEntry + CACHE_LINE_BYTES, lastEntry));
    }

    private static long getNextEntry(long bucket, long entry) {
        long next = entry + PartitionEntry.BYTES;
        return next == getEnd(bucket) ? getStart(bucket) : next;
    }

    static long addToEntryCount(long bucket, int delta) {
        return bucket + ((long) delta << COUNT_SHIFT);
    }

    /** Vacates an entry, and moves back the later ones that a probe could otherwise not reach. */
    static void vacateEntry(long bucket, int prefixBits, long removedEntry) {
        long gap = removedEntry;
        for (long entry = getNextEntry(bucket, gap);
                !PartitionEntry.isVacant(entry);
                entry = getNextEntry(bucket, entry)) {
            long home = getHomeEntry(bucket, prefixBits, PartitionEntry.getHash(entry));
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

    private static int getCapacity(long bucket) {
        return (int) (bucket >>> CAPACITY_SHIFT) & 0xFF;
    }

    private static int getEntryLimit(int capacity) {
        return capacity * 3 / 4;
    }
}
