package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.NativeAllocator;
import io.hotshard.storage.NativeMemory;
import org.agrona.collections.LongArrayQueue;

/**
 * A fixed-size, append-only set of results in native memory, with a {@link RecordIndex}. Shard thread only, except
 * that a disk task may read the committed records of a pinned generation.
 */
final class Generation {
    private final long address;
    private final long sizeBytes;
    private final RecordIndex index;
    private final RecordArena arena;
    private final int arenaBytes;
    private final int maxRecordCount;
    private int recordLimit;
    /** Pairs of logIndex and the value of usedBytes at the end of that batch, for the uncommitted batches. */
    private final LongArrayQueue batchEnds = new LongArrayQueue();

    private int recordCount;
    /** committedBytes <= closedBytes <= usedBytes; the records from closedBytes on are in the open batch. */
    private int usedBytes;

    private int closedBytes;
    private int committedBytes;
    /** Bounds on the records' timestamps, which a rollback does not narrow. */
    private long minTimestampMs = Long.MAX_VALUE;

    private long maxTimestampMs = Long.MIN_VALUE;
    private int pinCount;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Takes over sizeBytes of uninitialized memory from {@link NativeAllocator}. slotCount is a power of two, and at
     * least 8.
     */
    Generation(long address, long sizeBytes, int slotCount) {
        long indexBytes = (long) slotCount * RecordIndex.BYTES_PER_SLOT;
        this.address = address;
        this.sizeBytes = sizeBytes;
        this.arena = new RecordArena(address + indexBytes);
        this.index = new RecordIndex(address, slotCount, arena);
        this.arenaBytes = Math.toIntExact(sizeBytes - indexBytes);
        this.maxRecordCount = slotCount * 5 / 8;
        clear();
    }

    /** Uses native memory once. Linking the first access takes about 100 ms, which no request should wait for. */
    static void linkNativeAccess() {
        int sizeBytes = 128;
        Generation generation =
                new Generation(NativeAllocator.allocate(sizeBytes, Long.BYTES), sizeBytes, RecordIndex.GROUP_SIZE);
        generation.add(0, 0, 0, 0, new byte[1], 0, 1);
        generation.find(0, 0, 0, 0, new ByteWriter());
        generation.free();
    }

    /** Appends the key's result to output and returns true, or returns false. */
    boolean find(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        if (!coversTime(RequestId.getTimestampMs(requestIdHigh))) {
            return false;
        }
        int offset = index.findOffset(keyHash, partitionHash, requestIdHigh, requestIdLow);
        if (offset == RecordIndex.NOT_FOUND) {
            return false;
        }
        arena.copyResult(offset, output);
        return true;
    }

    boolean mayContain(long keyHash) {
        return index.mayContain(keyHash);
    }

    boolean coversTime(long timestampMs) {
        return timestampMs >= minTimestampMs && timestampMs <= maxTimestampMs;
    }

    void prefetchSlots(long[] keyHashes, int count) {
        index.prefetchGroups(keyHashes, count);
    }

    /** Loads the memory to which about addedCount small records will be written. */
    void prefetchFreeSpace(int addedCount) {
        int byteCount = Math.min(addedCount * NativeMemory.CACHE_LINE_BYTES, arenaBytes - usedBytes);
        prefetchSink = NativeMemory.prefetchLines(arena.address() + usedBytes, byteCount);
    }

    /** Until it is cleared, the generation holds only 50 to 100% of its records, as randomBits selects. */
    void reduceCapacity(long randomBits) {
        recordLimit = maxRecordCount - Math.floorMod(randomBits, maxRecordCount / 2);
    }

    boolean hasCapacity(int resultLength) {
        return recordCount < recordLimit && RecordArena.HEADER_BYTES + resultLength <= arenaBytes - usedBytes;
    }

    boolean isHalfFull() {
        return recordCount >= recordLimit / 2 || usedBytes >= arenaBytes / 2;
    }

    void add(
            long keyHash,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] result,
            int offset,
            int length) {
        arena.writeRecord(usedBytes, partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        index.addOffset(keyHash, usedBytes);
        usedBytes += RecordArena.HEADER_BYTES + length;
        recordCount++;
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        minTimestampMs = Math.min(minTimestampMs, timestampMs);
        maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
    }

    void closeBatch(long logIndex) {
        if (usedBytes > closedBytes) {
            batchEnds.offerLong(logIndex);
            batchEnds.offerLong(usedBytes);
            closedBytes = usedBytes;
        }
    }

    void commitThrough(long logIndex) {
        while (!batchEnds.isEmpty() && batchEnds.peekLong() <= logIndex) {
            batchEnds.pollLong();
            committedBytes = (int) batchEnds.pollLong();
        }
    }

    void rollBackUncommitted(long hashSeed) {
        for (int offset = committedBytes; offset < usedBytes; offset = arena.getNextOffset(offset)) {
            index.removeOffset(arena.computeKeyHash(hashSeed, offset), offset);
            recordCount--;
        }
        batchEnds.clear();
        usedBytes = committedBytes;
        closedBytes = committedBytes;
    }

    /** Empties this generation, whose records must all be committed, for reuse. */
    void clear() {
        recordLimit = maxRecordCount;
        index.clear();
        recordCount = 0;
        usedBytes = 0;
        closedBytes = 0;
        committedBytes = 0;
        minTimestampMs = Long.MAX_VALUE;
        maxTimestampMs = Long.MIN_VALUE;
    }

    void free() {
        NativeAllocator.free(address);
    }

    /** Keeps the memory from being reused or freed until {@link #unpin}. */
    void pin() {
        pinCount++;
    }

    void unpin() {
        pinCount--;
    }

    boolean isPinned() {
        return pinCount > 0;
    }

    RecordArena getArena() {
        return arena;
    }

    int getUsedBytes() {
        return usedBytes;
    }

    int getCommittedBytes() {
        return committedBytes;
    }

    long getMemoryBytes() {
        return sizeBytes;
    }

    long getMinTimestampMs() {
        return minTimestampMs;
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }
}
