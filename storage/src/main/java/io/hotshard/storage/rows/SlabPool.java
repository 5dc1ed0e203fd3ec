package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.NULL;

import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.Prefaulter;
import org.agrona.collections.LongArrayList;

/**
 * Allocates aligned slabs of one size for a {@link BlockAllocator}. Slabs come from chunks, which are kept until
 * {@link #close}, but the pages of empty slabs return to the kernel.
 */
final class SlabPool implements AutoCloseable {
    private static final int MIN_CHUNK_SLAB_COUNT = 4;
    private static final long MAX_CHUNK_BYTES = 16L * 1024 * 1024;
    /** Beyond one huge page, a chunk is at most this part of all. A node's equal shards map their next chunks together. */
    private static final int TOTAL_TO_CHUNK_RATIO = 8;

    /** Empty slabs of this total size keep their pages, so that rows which come and go cause no page faults. */
    private static final long MIN_SPARE_BYTES = 4L * 1024 * 1024;

    private static final int USED_SLABS_PER_SPARE_SLAB = 64;

    private final int slabBytes;
    private final boolean prefaultsChunks;
    private final LongArrayList chunks = new LongArrayList();
    /** A stack, of which the first releasedSlabCount have no pages. */
    private final LongArrayList emptySlabs = new LongArrayList();

    private int releasedSlabCount;
    private long allocatedBytes;
    private long totalChunkBytes;
    private long nextSlab;
    private long chunkEnd;
    private long spareChunk;
    private long chunkBytes;

    /** slabBytes is a power of two. */
    SlabPool(int slabBytes, boolean prefaultsChunks) {
        this.slabBytes = slabBytes;
        this.prefaultsChunks = prefaultsChunks;
        this.chunkBytes = (long) MIN_CHUNK_SLAB_COUNT * slabBytes;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns an uninitialized slab. */
    long allocateSlab() {
        allocatedBytes += slabBytes;
        if (!emptySlabs.isEmpty()) {
            long slab = emptySlabs.removeAt(emptySlabs.size() - 1);
            releasedSlabCount = Math.min(releasedSlabCount, emptySlabs.size());
            return slab;
        }
        if (nextSlab == chunkEnd) {
            advanceChunk();
        }
        long slab = nextSlab;
        nextSlab += slabBytes;
        return slab;
    }

    void freeSlab(long slab) {
        allocatedBytes -= slabBytes;
        emptySlabs.addLong(slab);
        long spareSlabCount = (MIN_SPARE_BYTES + allocatedBytes / USED_SLABS_PER_SPARE_SLAB) / slabBytes;
        while (emptySlabs.size() - releasedSlabCount > spareSlabCount) {
            NativeAllocator.releasePages(emptySlabs.getLong(releasedSlabCount++), slabBytes);
        }
    }

    @Override
    public void close() {
        chunks.forEachOrderedLong(NativeAllocator::free);
        chunks.clear();
        allocatedBytes = 0;
    }

    /** Continues in the spare chunk, and allocates the next, so that its pages are mapped by the time it is needed. */
    private void advanceChunk() {
        if (spareChunk == NULL) {
            allocateSpareChunk();
        }
        nextSlab = spareChunk;
        chunkEnd = spareChunk + chunkBytes;
        totalChunkBytes += chunkBytes;
        if (chunkBytes < Prefaulter.HUGE_PAGE_BYTES || 2 * chunkBytes <= totalChunkBytes / TOTAL_TO_CHUNK_RATIO) {
            chunkBytes = Math.min(2 * chunkBytes, MAX_CHUNK_BYTES);
        }
        spareChunk = NULL;
        if (prefaultsChunks && chunkBytes >= Prefaulter.HUGE_PAGE_BYTES) {
            allocateSpareChunk();
        }
    }

    private void allocateSpareChunk() {
        spareChunk = prefaultsChunks
                ? NativeAllocator.allocateAhead(chunkBytes)
                : NativeAllocator.allocate(chunkBytes, slabBytes);
        chunks.addLong(spareChunk);
        BlockAllocator.checkAddress(spareChunk + chunkBytes);
    }
}
