package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;
import static io.hotshard.storage.NativeMemory.copyBytes;
import static io.hotshard.storage.NativeMemory.getInt;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.setInt;
import static io.hotshard.storage.NativeMemory.setLong;

import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;

/**
 * Allocates uninitialized blocks of native memory, which have no header: the caller passes the size to {@link #free}.
 *
 * <p>A small or medium block comes from a slab, an aligned range that holds blocks of one size class. An empty slab returns
 * to its {@link SlabPool} and can be reused for another class, which matters because partitions tend to grow through the
 * classes together. A large block comes directly from the C allocator, and never moves.
 */
final class BlockAllocator implements AutoCloseable {
    static final int MAX_SMALL_BYTES = 8192;

    /** This many bytes after a small block are mapped, so a load may pass its end. */
    static final int MAX_OVERREAD_BYTES = 32;
    /** Every address fits in this many bits. */
    static final int ADDRESS_BITS = 48;

    /** Every address and block size is a multiple of this. */
    static final int GRANULE_BYTES = 16;

    private static final int SLAB_BYTES = 64 * 1024;
    private static final int MEDIUM_SLAB_BYTES = 256 * 1024;
    /** A slab is sparse if more than this fraction of it is not live. No full slab of any size class is. */
    private static final int SPARSE_SLAB_DIVISOR = SLAB_BYTES / MAX_SMALL_BYTES;

    private static final int MAX_RECENT_COUNT = 16;
    /** Blocks of up to this size move between the stacks and the slabs in groups, so that their cache misses overlap. */
    private static final int MAX_GROUPED_BYTES = 256;

    // Slabs and large blocks start with the links of a doubly linked list.
    private static final int NEXT_OFFSET = 0;
    private static final int PREVIOUS_OFFSET = 8;
    private static final int LARGE_HEADER_BYTES = 16;
    private static final int FREE_BLOCK_OFFSET = 16;
    private static final int LIVE_BYTES_OFFSET = 24;
    private static final int SLAB_HEADER_BYTES = 64;

    private static final int MEDIUM_SLAB_USABLE_BYTES = MEDIUM_SLAB_BYTES - SLAB_HEADER_BYTES - MAX_OVERREAD_BYTES;

    /** A gap between large blocks keeps 4 KiB resident on average, which is less than a fifth of this size. */
    static final int MAX_MEDIUM_BYTES = (MEDIUM_SLAB_USABLE_BYTES / 12) & -GRANULE_BYTES;

    private static final int LARGE_BLOCK_LIST = 0;
    private static final int LIST_COUNT = MAX_SMALL_BYTES / GRANULE_BYTES + 1;

    /** After LARGE_BLOCK_LIST, index blockBytes / GRANULE_BYTES lists the partly used slabs of that size. */
    private final long[] listHeads = new long[MAX_MEDIUM_BYTES / GRANULE_BYTES + 1];

    /**
     * By small size class, a stack of freed blocks that their slabs still count as live. Such a block is probably in the
     * processor's cache, unlike a slab's header: aligned addresses all compete for one cache set.
     */
    private final long[] recentBlocks = new long[LIST_COUNT * MAX_RECENT_COUNT];

    private final int[] recentCounts = new int[LIST_COUNT];
    private final SlabPool smallSlabs = new SlabPool(SLAB_BYTES, true);
    /** Not prefaulted, since a store with few medium blocks uses only the start of each slab. */
    private final SlabPool mediumSlabs = new SlabPool(MEDIUM_SLAB_BYTES, false);

    private long largeBlockBytes;
    private long usedBytes;
    private boolean movesAllBlocks;
    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Returns the usable size of a block of byteCount bytes. There are 8 small size classes per power of two, and one
     * medium class for each number of blocks in a slab.
     */
    static int roundUpSize(int byteCount) {
        if (byteCount <= MAX_SMALL_BYTES) {
            int step = Math.max(GRANULE_BYTES, Integer.highestOneBit(byteCount) >> 3);
            return (byteCount + step - 1) & -step;
        }
        int alignedBytes = (byteCount + GRANULE_BYTES - 1) & -GRANULE_BYTES;
        return alignedBytes > MAX_MEDIUM_BYTES
                ? alignedBytes
                : (MEDIUM_SLAB_USABLE_BYTES / (MEDIUM_SLAB_USABLE_BYTES / alignedBytes)) & -GRANULE_BYTES;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the size of the slabs that are not empty, and of the large blocks. */
    long getResidentBytes() {
        return smallSlabs.getAllocatedBytes() + mediumSlabs.getAllocatedBytes() + largeBlockBytes;
    }

    long allocate(int byteCount) {
        int blockBytes = roundUpSize(byteCount);
        long block = blockBytes <= MAX_SMALL_BYTES ? allocateSmall(blockBytes) : allocateMediumOrLarge(blockBytes);
        usedBytes += blockBytes;
        return block;
    }

    /** Also loads the block, because its cache misses then overlap, whereas those of later stores would not. */
    long allocateCached(int byteCount) {
        long block = allocate(byteCount);
        prefetchSink = NativeMemory.prefetchLines(block, byteCount);
        return block;
    }

    /** byteCount is in the same size class as the argument of {@link #allocate}. */
    void free(long block, int byteCount) {
        int blockBytes = roundUpSize(byteCount);
        usedBytes -= blockBytes;
        if (blockBytes <= MAX_SMALL_BYTES) {
            freeSmall(block, blockBytes);
        } else if (blockBytes <= MAX_MEDIUM_BYTES) {
            returnToSlab(block, blockBytes / GRANULE_BYTES, blockBytes);
        } else {
            freeLarge(block - LARGE_HEADER_BYTES);
            largeBlockBytes -= blockBytes;
        }
    }

    /**
     * Moves the bytes from tailOffset to endOffset by distance, and changes the block's size from oldBytes to newBytes.
     * Returns its new address. A block of 0 bytes is NULL.
     */
    long moveTail(long block, int oldBytes, int newBytes, int tailOffset, int endOffset, int distance) {
        long target =
                roundUpSize(oldBytes) == roundUpSize(newBytes) ? block : newBytes == 0 ? NULL : allocate(newBytes);
        if (tailOffset < endOffset) {
            copyBytes(block + tailOffset, target + tailOffset + distance, endOffset - tailOffset);
        }
        if (target != block && block != NULL) {
            copyBytes(block, target, tailOffset + Math.min(0, distance));
            free(block, oldBytes);
        }
        return target;
    }

    /** Moves a block out of a sparse slab, into the slab that its size class fills next. Returns its address, new or not. */
    long compactBlock(long block, int byteCount) {
        int blockBytes = roundUpSize(byteCount);
        int listIndex = blockBytes / GRANULE_BYTES;
        if (blockBytes > MAX_MEDIUM_BYTES || !(movesAllBlocks || shouldEmptySlab(block, listIndex, blockBytes))) {
            return block;
        }
        long target = takeFromSlab(listIndex, blockBytes);
        copyBytes(block, target, blockBytes);
        returnToSlab(block, listIndex, blockBytes);
        return target;
    }

    private boolean shouldEmptySlab(long block, int listIndex, int blockBytes) {
        int slabBytes = getSlabBytes(blockBytes);
        long slab = block & -slabBytes;
        return slab != listHeads[listIndex]
                && getInt(slab + LIVE_BYTES_OFFSET) < slabBytes - slabBytes / SPARSE_SLAB_DIVISOR;
    }

    /** For tests, whose small stores have few sparse slabs: makes {@link #compactBlock} move every block of a slab. */
    void setMovesAllBlocks(boolean movesAllBlocks) {
        this.movesAllBlocks = movesAllBlocks;
    }

    /** Empties the stacks of freed blocks, each of which could keep a slab resident. */
    void flushRecentBlocks() {
        for (int listIndex = 0; listIndex < LIST_COUNT; listIndex++) {
            while (recentCounts[listIndex] > 0) {
                long block = recentBlocks[listIndex * MAX_RECENT_COUNT + --recentCounts[listIndex]];
                returnToSlab(block, listIndex, listIndex * GRANULE_BYTES);
            }
        }
    }

    @Override
    public void close() {
        while (listHeads[LARGE_BLOCK_LIST] != NULL) {
            freeLarge(listHeads[LARGE_BLOCK_LIST]);
        }
        smallSlabs.close();
        mediumSlabs.close();
        usedBytes = 0;
        largeBlockBytes = 0;
    }

    private long allocateSmall(int blockBytes) {
        int listIndex = blockBytes / GRANULE_BYTES;
        if (recentCounts[listIndex] == 0) {
            refillStack(listIndex, blockBytes);
        }
        return recentBlocks[listIndex * MAX_RECENT_COUNT + --recentCounts[listIndex]];
    }

    private void refillStack(int listIndex, int blockBytes) {
        int blockCount = blockBytes <= MAX_GROUPED_BYTES ? MAX_RECENT_COUNT / 2 : 1;
        int firstIndex = listIndex * MAX_RECENT_COUNT;
        for (int index = firstIndex; index < firstIndex + blockCount; index++) {
            recentBlocks[index] = takeFromSlab(listIndex, blockBytes);
        }
        for (int index = firstIndex; index < firstIndex + blockCount; index++) {
            prefetchSink += getLong(recentBlocks[index]) + getLong(recentBlocks[index] + blockBytes - Long.BYTES);
        }
        recentCounts[listIndex] = blockCount;
    }

    private long takeFromSlab(int listIndex, int blockBytes) {
        if (listHeads[listIndex] == NULL) {
            addToList(listIndex, allocateSlab(blockBytes));
        }
        long slab = listHeads[listIndex];
        int liveBytes = getInt(slab + LIVE_BYTES_OFFSET);
        long block = getLong(slab + FREE_BLOCK_OFFSET);
        if (block == NULL) {
            // With no free block, the live blocks are contiguous.
            block = slab + SLAB_HEADER_BYTES + liveBytes;
        } else {
            setLong(slab + FREE_BLOCK_OFFSET, getLong(block));
        }
        setInt(slab + LIVE_BYTES_OFFSET, liveBytes + blockBytes);
        if (isSlabFull(liveBytes + blockBytes, blockBytes)) {
            removeFromList(listIndex, slab);
        }
        return block;
    }

    private void freeSmall(long block, int blockBytes) {
        int listIndex = blockBytes / GRANULE_BYTES;
        if (recentCounts[listIndex] == MAX_RECENT_COUNT) {
            halveStack(listIndex, blockBytes);
        }
        recentBlocks[listIndex * MAX_RECENT_COUNT + recentCounts[listIndex]++] = block;
    }

    private void halveStack(int listIndex, int blockBytes) {
        int endIndex = (listIndex + 1) * MAX_RECENT_COUNT;
        for (int index = endIndex - MAX_RECENT_COUNT / 2; index < endIndex; index++) {
            prefetchSink += getLong(recentBlocks[index] & -SLAB_BYTES);
        }
        for (int index = endIndex - MAX_RECENT_COUNT / 2; index < endIndex; index++) {
            returnToSlab(recentBlocks[index], listIndex, blockBytes);
        }
        recentCounts[listIndex] = MAX_RECENT_COUNT / 2;
    }

    private void returnToSlab(long block, int listIndex, int blockBytes) {
        long slab = block & -getSlabBytes(blockBytes);
        int liveBytes = getInt(slab + LIVE_BYTES_OFFSET);
        setLong(block, getLong(slab + FREE_BLOCK_OFFSET));
        setLong(slab + FREE_BLOCK_OFFSET, block);
        setInt(slab + LIVE_BYTES_OFFSET, liveBytes - blockBytes);
        if (isSlabFull(liveBytes, blockBytes)) {
            addToList(listIndex, slab);
        } else if (liveBytes == blockBytes) {
            removeFromList(listIndex, slab);
            getSlabPool(blockBytes).freeSlab(slab);
        }
    }

    private static int getSlabBytes(int blockBytes) {
        return blockBytes <= MAX_SMALL_BYTES ? SLAB_BYTES : MEDIUM_SLAB_BYTES;
    }

    private SlabPool getSlabPool(int blockBytes) {
        return blockBytes <= MAX_SMALL_BYTES ? smallSlabs : mediumSlabs;
    }

    private static boolean isSlabFull(int liveBytes, int blockBytes) {
        return SLAB_HEADER_BYTES + liveBytes + blockBytes > getSlabBytes(blockBytes) - MAX_OVERREAD_BYTES;
    }

    private long allocateSlab(int blockBytes) {
        long slab = getSlabPool(blockBytes).allocateSlab();
        setLong(slab + FREE_BLOCK_OFFSET, NULL);
        setInt(slab + LIVE_BYTES_OFFSET, 0);
        return slab;
    }

    private long allocateMediumOrLarge(int blockBytes) {
        if (blockBytes <= MAX_MEDIUM_BYTES) {
            return takeFromSlab(blockBytes / GRANULE_BYTES, blockBytes);
        }
        long header = NativeAllocator.allocate((long) LARGE_HEADER_BYTES + blockBytes, GRANULE_BYTES);
        addToList(LARGE_BLOCK_LIST, header);
        largeBlockBytes += blockBytes;
        checkAddress(header + LARGE_HEADER_BYTES);
        return header + LARGE_HEADER_BYTES;
    }

    static void checkAddress(long address) {
        if (address >>> ADDRESS_BITS != 0) {
            throw new IllegalStateException("address=" + address + " exceeds " + ADDRESS_BITS + " bits");
        }
    }

    private void freeLarge(long header) {
        removeFromList(LARGE_BLOCK_LIST, header);
        NativeAllocator.free(header);
    }

    private void addToList(int listIndex, long element) {
        long head = listHeads[listIndex];
        setLong(element + NEXT_OFFSET, head);
        setLong(element + PREVIOUS_OFFSET, NULL);
        if (head != NULL) {
            setLong(head + PREVIOUS_OFFSET, element);
        }
        listHeads[listIndex] = element;
    }

    private void removeFromList(int listIndex, long element) {
        long next = getLong(element + NEXT_OFFSET);
        long previous = getLong(element + PREVIOUS_OFFSET);
        if (next != NULL) {
            setLong(next + PREVIOUS_OFFSET, previous);
        }
        if (previous != NULL) {
            setLong(previous + NEXT_OFFSET, next);
        } else {
            listHeads[listIndex] = next;
        }
    }
}
