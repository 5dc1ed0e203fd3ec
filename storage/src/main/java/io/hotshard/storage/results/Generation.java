package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.agrona.collections.LongArrayQueue;

/**
 * A fixed-size, append-only set of results in native memory, with a linear-probing index. Shard thread only, except
 * that a disk task may read the committed records of a pinned generation.
 *
 * <p>An index slot is an int: zero if it is empty, and otherwise 9 bits of the key's hash above 23 bits of the record's
 * offset plus one. The tag lets a miss skip nearly every record, and the small slots keep the index in cache.
 */
final class Generation {
    private static final int OFFSET_BITS = 23;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    static final int MAX_ARENA_BYTES = OFFSET_MASK;

    private final MemorySegment memory;
    private final MemorySegment index;
    private final RecordArena arena;
    private final int arenaBytes;
    private final int slotMask;
    private final int maxRecordCount;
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

    /** slotCount is a power of two. */
    Generation(int slotCount, int arenaBytes) {
        long indexBytes = (long) slotCount * Integer.BYTES;
        this.memory = ZeroPages.allocateSegment(indexBytes + arenaBytes);
        this.index = memory.asSlice(0, indexBytes);
        this.arena = new RecordArena(memory.asSlice(indexBytes));
        this.arenaBytes = arenaBytes;
        this.slotMask = slotCount - 1;
        this.maxRecordCount = slotCount * 5 / 8;
    }

    /** Appends the key's result to output and returns true, or returns false. */
    boolean find(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        if (timestampMs > maxTimestampMs || timestampMs < minTimestampMs) {
            return false;
        }
        int tag = getTag(keyHash);
        for (int slot = getHomeSlot(keyHash); ; slot = (slot + 1) & slotMask) {
            int entry = getEntry(slot);
            if (entry == 0) {
                return false;
            }
            int offset = (entry & OFFSET_MASK) - 1;
            if ((entry & ~OFFSET_MASK) == tag
                    && arena.getRequestIdLow(offset) == requestIdLow
                    && arena.getRequestIdHigh(offset) == requestIdHigh
                    && arena.getPartitionHash(offset) == partitionHash) {
                arena.copyResult(offset, output);
                return true;
            }
        }
    }

    boolean hasCapacity(int resultLength) {
        return recordCount < maxRecordCount && RecordArena.HEADER_BYTES + resultLength <= arenaBytes - usedBytes;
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
        setEntry(findSlot(keyHash, 0), createEntry(keyHash, usedBytes));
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

    /** Needs no tombstones: the probe sequence of a record passes only through the slots of older records. */
    void rollBackUncommitted(long hashSeed) {
        for (int offset = committedBytes; offset < usedBytes; offset = arena.getNextOffset(offset)) {
            long keyHash = arena.computeKeyHash(hashSeed, offset);
            setEntry(findSlot(keyHash, createEntry(keyHash, offset)), 0);
            recordCount--;
        }
        batchEnds.clear();
        usedBytes = committedBytes;
        closedBytes = committedBytes;
    }

    /** Empties this generation, whose records must all be committed, for reuse. */
    void clear() {
        index.fill((byte) 0);
        recordCount = 0;
        usedBytes = 0;
        closedBytes = 0;
        committedBytes = 0;
        minTimestampMs = Long.MAX_VALUE;
        maxTimestampMs = Long.MIN_VALUE;
    }

    void free() {
        ZeroPages.freeSegment(memory);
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
        return memory.byteSize();
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    private int findSlot(long keyHash, int expectedEntry) {
        int slot = getHomeSlot(keyHash);
        while (getEntry(slot) != expectedEntry) {
            slot = (slot + 1) & slotMask;
        }
        return slot;
    }

    private int getHomeSlot(long keyHash) {
        return (int) (keyHash >>> Integer.SIZE) & slotMask;
    }

    private int getEntry(int slot) {
        return index.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, slot);
    }

    private void setEntry(int slot, int entry) {
        index.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, slot, entry);
    }

    private static int createEntry(long keyHash, int offset) {
        return getTag(keyHash) | (offset + 1);
    }

    private static int getTag(long keyHash) {
        return (int) keyHash & ~OFFSET_MASK;
    }
}
