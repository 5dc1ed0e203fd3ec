package io.hotshard.storage.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.NativeAllocator;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.agrona.collections.LongArrayQueue;

/**
 * A fixed-size, append-only set of results in native memory, with an open-addressed index. Shard thread only, except
 * that a disk task may read the committed records of a pinned generation.
 *
 * <p>An index slot has a one-byte tag from the key's hash, zero if the slot is empty, and in a separate array the
 * offset of its record. A probe examines a group of 8 tags as one long, and continues with the next group only if that
 * one is full. A miss followed by an add thus reads only tags, which are few enough to stay in the cache.
 */
final class Generation {
    static final int INDEX_BYTES_PER_SLOT = 1 + Integer.BYTES;
    private static final int GROUP_SIZE = Long.BYTES;
    private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;
    private static final long LOW_7_BITS_OF_EACH_BYTE = 0x7F * ONE_IN_EACH_BYTE;
    private static final int EMPTY_TAG = 0;
    private static final int NOT_FOUND = -1;
    private static final ValueLayout.OfLong GROUP = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment memory;
    private final MemorySegment tags;
    private final MemorySegment offsets;
    private final RecordArena arena;
    private final int arenaBytes;
    /** Reduces an integer to the first slot of a group. */
    private final int groupMask;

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

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Takes over sizeBytes of uninitialized memory from {@link NativeAllocator}. slotCount is a power of two, and at
     * least 8.
     */
    @SuppressWarnings("restricted")
    Generation(long address, long sizeBytes, int slotCount) {
        long indexBytes = (long) slotCount * INDEX_BYTES_PER_SLOT;
        this.memory = MemorySegment.ofAddress(address).reinterpret(sizeBytes);
        this.tags = memory.asSlice(0, slotCount);
        this.offsets = memory.asSlice(slotCount, indexBytes - slotCount);
        this.arena = new RecordArena(memory.asSlice(indexBytes));
        this.arenaBytes = Math.toIntExact(sizeBytes - indexBytes);
        this.groupMask = slotCount - GROUP_SIZE;
        this.maxRecordCount = slotCount * 5 / 8;
        clear();
    }

    /** Uses native memory once. Linking the first access takes about 100 ms, which no request should wait for. */
    static void linkNativeAccess() {
        int sizeBytes = 128;
        Generation generation = new Generation(NativeAllocator.allocate(sizeBytes, Long.BYTES), sizeBytes, GROUP_SIZE);
        generation.add(0, 0, 0, 0, new byte[1], 0, 1);
        generation.find(0, 0, 0, 0, new ByteWriter());
        generation.free();
    }

    /** Appends the key's result to output and returns true, or returns false. */
    boolean find(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter output) {
        long timestampMs = RequestId.getTimestampMs(requestIdHigh);
        if (timestampMs > maxTimestampMs || timestampMs < minTimestampMs) {
            return false;
        }
        int slot = findSlot(keyHash, partitionHash, requestIdHigh, requestIdLow);
        if (slot == NOT_FOUND) {
            return false;
        }
        arena.copyResult(getOffset(slot), output);
        return true;
    }

    /** Loads the tags and offsets of the home groups of the first count hashes. */
    void prefetchSlots(long[] keyHashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int group = getHomeGroup(keyHashes[index]);
            sum += tags.get(GROUP, group) + getOffset(group);
        }
        prefetchSink = sum;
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
        int slot = findEmptySlot(keyHash);
        tags.set(ValueLayout.JAVA_BYTE, slot, (byte) getTag(keyHash));
        offsets.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, slot, usedBytes);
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

    /** Needs no tombstones: the probe sequence of a record passes only through groups that older records filled. */
    void rollBackUncommitted(long hashSeed) {
        for (int offset = committedBytes; offset < usedBytes; offset = arena.getNextOffset(offset)) {
            int slot = getHomeGroup(arena.computeKeyHash(hashSeed, offset));
            while (tags.get(ValueLayout.JAVA_BYTE, slot) == EMPTY_TAG || getOffset(slot) != offset) {
                slot = (slot + 1) & (groupMask + GROUP_SIZE - 1);
            }
            tags.set(ValueLayout.JAVA_BYTE, slot, (byte) EMPTY_TAG);
            recordCount--;
        }
        batchEnds.clear();
        usedBytes = committedBytes;
        closedBytes = committedBytes;
    }

    /** Empties this generation, whose records must all be committed, for reuse. */
    void clear() {
        // The offsets need no reset, but one sequential pass loads them into the cache faster than random stores do.
        offsets.fill((byte) 0);
        tags.fill((byte) EMPTY_TAG);
        recordCount = 0;
        usedBytes = 0;
        closedBytes = 0;
        committedBytes = 0;
        minTimestampMs = Long.MAX_VALUE;
        maxTimestampMs = Long.MIN_VALUE;
    }

    void free() {
        NativeAllocator.free(memory.address());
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

    private int findSlot(long keyHash, long partitionHash, long requestIdHigh, long requestIdLow) {
        for (int group = getHomeGroup(keyHash); ; group = (group + GROUP_SIZE) & groupMask) {
            long groupTags = tags.get(GROUP, group);
            for (long matches = matchTag(groupTags, getTag(keyHash)); matches != 0; matches &= matches - 1) {
                int slot = group + getFirstMatch(matches);
                if (arena.hasKey(getOffset(slot), partitionHash, requestIdHigh, requestIdLow)) {
                    return slot;
                }
            }
            if (matchTag(groupTags, EMPTY_TAG) != 0) {
                return NOT_FOUND;
            }
        }
    }

    private int findEmptySlot(long keyHash) {
        for (int group = getHomeGroup(keyHash); ; group = (group + GROUP_SIZE) & groupMask) {
            long matches = matchTag(tags.get(GROUP, group), EMPTY_TAG);
            if (matches != 0) {
                return group + getFirstMatch(matches);
            }
        }
    }

    private int getHomeGroup(long keyHash) {
        return (int) (keyHash >>> Integer.SIZE) & groupMask;
    }

    private int getOffset(int slot) {
        return offsets.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, slot);
    }

    private static int getTag(long keyHash) {
        return Math.max(EMPTY_TAG + 1, (int) keyHash & 0xFF);
    }

    /** Returns a word with the top bit set in exactly the bytes of groupTags that equal tag. */
    private static long matchTag(long groupTags, int tag) {
        long difference = groupTags ^ (tag * ONE_IN_EACH_BYTE);
        long lowBitsNonZero = (difference & LOW_7_BITS_OF_EACH_BYTE) + LOW_7_BITS_OF_EACH_BYTE;
        return ~(lowBitsNonZero | difference | LOW_7_BITS_OF_EACH_BYTE);
    }

    private static int getFirstMatch(long matches) {
        return Long.numberOfTrailingZeros(matches) / Byte.SIZE;
    }
}
