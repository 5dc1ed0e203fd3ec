package io.hotshard.storage.rows;

import static io.hotshard.storage.NativeMemory.copyBytes;
import static io.hotshard.storage.NativeMemory.getInt;
import static io.hotshard.storage.NativeMemory.getLong;
import static io.hotshard.storage.NativeMemory.getUnsignedShort;
import static io.hotshard.storage.NativeMemory.setInt;
import static io.hotshard.storage.NativeMemory.setLong;
import static io.hotshard.storage.NativeMemory.setUnsignedShort;

/**
 * The layout of a block of rows of one partition.
 *
 * <pre>
 * leaf:       | header | slots, in key order | free | heap of payloads, which grows downward |
 * header:     | capacity u16 | rowCount u16 | heapBytes u16 | garbageBytes u16 |
 * slot:       | descriptor u32 | firstKey i64 | secondKey i64 |
 * descriptor: | tableId: 8 bits | payload length: 8 bits | distance from the payload to the leaf's end: 16 bits |
 * </pre>
 *
 * A payload is the value itself, or the address and length of an external block that holds a long value.
 */
final class Leaf {
    static final int MAX_BYTES = 1024;
    static final int HEADER_BYTES = 8;
    static final int SLOT_BYTES = 20;

    static final int CACHE_LINE_BYTES = 64;
    private static final long LINE_COUNT_MASK = MAX_BYTES / CACHE_LINE_BYTES - 1;

    private static final int CAPACITY_OFFSET = 0;
    private static final int ROW_COUNT_OFFSET = 2;
    private static final int HEAP_BYTES_OFFSET = 4;
    private static final int GARBAGE_BYTES_OFFSET = 6;
    private static final int FIRST_KEY_OFFSET = 4;
    private static final int SECOND_KEY_OFFSET = 12;
    private static final int LENGTH_SHIFT = 8;
    private static final int DISTANCE_SHIFT = 16;

    /** The descriptor's length code for an external value. Shorter values are stored in the leaf. */
    private static final int EXTERNAL = 255;

    private static final int EXTERNAL_PAYLOAD_BYTES = Long.BYTES + Integer.BYTES;

    private Leaf() {}

    static boolean isExternal(int valueLength) {
        return valueLength >= EXTERNAL;
    }

    /** Accepts a value's length or a descriptor's length code. */
    static int getPayloadBytes(int valueLength) {
        return isExternal(valueLength) ? EXTERNAL_PAYLOAD_BYTES : valueLength;
    }

    static int getRowBytes(int valueLength) {
        return SLOT_BYTES + getPayloadBytes(valueLength);
    }

    static void initialize(long leaf, int capacity) {
        setLong(leaf, capacity);
    }

    /** Returns a word that refers to leaf. The low bits, which alignment leaves free, hold its size in cache lines. */
    static long packReference(long leaf) {
        return leaf | ((getCapacity(leaf) - 1) / CACHE_LINE_BYTES);
    }

    static long getAddress(long reference) {
        return reference & ~LINE_COUNT_MASK;
    }

    /** Loads each cache line of a leaf, so that the misses overlap. The caller must store the meaningless result. */
    static int prefetchLines(long reference) {
        long leaf = getAddress(reference);
        // Up to three lines need no branch, whose misprediction would end the overlap with other leaves.
        long lastLine = reference & LINE_COUNT_MASK;
        int sum = getInt(leaf)
                + getInt(leaf + Math.min(1, lastLine) * CACHE_LINE_BYTES)
                + getInt(leaf + lastLine * CACHE_LINE_BYTES);
        for (long line = 2; line < lastLine; line++) {
            sum += getInt(leaf + line * CACHE_LINE_BYTES);
        }
        return sum;
    }

    /**
     * Loads the header and the lines around one row of a full leaf that was filled in key order, given estimates of the
     * row's index and of rowCount. The caller must store the meaningless result.
     */
    static int prefetchRow(long reference, int index, int rowCount) {
        long leaf = getAddress(reference);
        int lastLineOffset = (int) (reference & LINE_COUNT_MASK) * CACHE_LINE_BYTES;
        int capacity = lastLineOffset + CACHE_LINE_BYTES;
        int slotOffset = HEADER_BYTES + index * SLOT_BYTES;
        int payloadOffset = capacity - (index + 1) * (capacity / rowCount - SLOT_BYTES);
        int radius = CACHE_LINE_BYTES / 2;
        return getInt(leaf)
                + getInt(leaf + Math.clamp(slotOffset - radius, 0, lastLineOffset))
                + getInt(leaf + Math.clamp(slotOffset + radius, 0, lastLineOffset))
                + getInt(leaf + Math.clamp(payloadOffset - radius, 0, lastLineOffset))
                + getInt(leaf + Math.clamp(payloadOffset + radius, 0, lastLineOffset));
    }

    static int getCapacity(long leaf) {
        return getUnsignedShort(leaf + CAPACITY_OFFSET);
    }

    static int getRowCount(long leaf) {
        return getUnsignedShort(leaf + ROW_COUNT_OFFSET);
    }

    static int getGarbageBytes(long leaf) {
        return getUnsignedShort(leaf + GARBAGE_BYTES_OFFSET);
    }

    static int getFreeBytes(long leaf) {
        return getCapacity(leaf) - HEADER_BYTES - getRowCount(leaf) * SLOT_BYTES - getHeapBytes(leaf);
    }

    /** Returns the capacity that a compacted copy requires. */
    static int getLiveBytes(long leaf) {
        return HEADER_BYTES + getRowCount(leaf) * SLOT_BYTES + getHeapBytes(leaf) - getGarbageBytes(leaf);
    }

    /** Returns the bytes of the slots and payloads of the rows from fromIndex to toIndex, exclusive. */
    static int countRowBytes(long leaf, int fromIndex, int toIndex) {
        int byteCount = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            byteCount += SLOT_BYTES + getPayloadBytes(getLengthCode(getSlot(leaf, index)));
        }
        return byteCount;
    }

    static long getSlot(long leaf, int index) {
        return leaf + HEADER_BYTES + (long) index * SLOT_BYTES;
    }

    static int getTableId(long slot) {
        return getInt(slot) & 0xFF;
    }

    static long getFirstKey(long slot) {
        return getLong(slot + FIRST_KEY_OFFSET);
    }

    static long getSecondKey(long slot) {
        return getLong(slot + SECOND_KEY_OFFSET);
    }

    static int getValueLength(long leaf, long slot) {
        int lengthCode = getLengthCode(slot);
        return lengthCode == EXTERNAL ? getInt(getPayload(leaf, slot) + Long.BYTES) : lengthCode;
    }

    static long getValueAddress(long leaf, long slot) {
        long payload = getPayload(leaf, slot);
        return getLengthCode(slot) == EXTERNAL ? getLong(payload) : payload;
    }

    static void setExternalValue(long leaf, long slot, long block, int valueLength) {
        long payload = getPayload(leaf, slot);
        setLong(payload, block);
        setInt(payload + Long.BYTES, valueLength);
    }

    /**
     * Returns the row's index, or the bitwise complement of its insertion index. The first two probes are at hintIndex,
     * which is not negative, and next to it. They suffice for repeated, ascending and queue-like access.
     */
    static int findRow(long leaf, int hintIndex, int tableId, long firstKey, long secondKey) {
        int low = 0;
        int high = getRowCount(leaf) - 1;
        int index = Math.min(hintIndex, high);
        for (boolean isFirstProbe = true; low <= high; isFirstProbe = false) {
            int comparison = compareKey(getSlot(leaf, index), tableId, firstKey, secondKey);
            if (comparison == 0) {
                return index;
            } else if (comparison < 0) {
                low = index + 1;
                index = isFirstProbe ? low : (low + high) >>> 1;
            } else {
                high = index - 1;
                index = isFirstProbe ? high : (low + high) >>> 1;
            }
        }
        return ~low;
    }

    /** Adds a row with an uninitialized payload and returns its slot. The leaf must have enough free bytes. */
    static long insertRow(long leaf, int index, int tableId, long firstKey, long secondKey, int valueLength) {
        int rowCount = getRowCount(leaf);
        long slot = getSlot(leaf, index);
        if (index < rowCount) {
            copyBytes(slot, slot + SLOT_BYTES, (long) (rowCount - index) * SLOT_BYTES);
        }
        setUnsignedShort(leaf + ROW_COUNT_OFFSET, rowCount + 1);
        setDescriptor(slot, tableId, valueLength, growHeap(leaf, getPayloadBytes(valueLength)));
        setLong(slot + FIRST_KEY_OFFSET, firstKey);
        setLong(slot + SECOND_KEY_OFFSET, secondKey);
        return slot;
    }

    /**
     * Gives a row an uninitialized payload for valueLength, or changes nothing and returns false if it does not fit.
     */
    static boolean tryResizeRow(long leaf, long slot, int valueLength) {
        int oldBytes = getPayloadBytes(getLengthCode(slot));
        int newBytes = getPayloadBytes(valueLength);
        int distance = getDistance(slot);
        if (newBytes <= oldBytes) {
            addGarbage(leaf, oldBytes - newBytes);
        } else if (newBytes <= getFreeBytes(leaf)) {
            addGarbage(leaf, oldBytes);
            distance = growHeap(leaf, newBytes);
        } else {
            return false;
        }
        setDescriptor(slot, getTableId(slot), valueLength, distance);
        return true;
    }

    static void removeRow(long leaf, int index) {
        int rowCount = getRowCount(leaf) - 1;
        long slot = getSlot(leaf, index);
        addGarbage(leaf, getPayloadBytes(getLengthCode(slot)));
        copyBytes(slot + SLOT_BYTES, slot, (long) (rowCount - index) * SLOT_BYTES);
        setUnsignedShort(leaf + ROW_COUNT_OFFSET, rowCount);
    }

    /** Copies the rows from fromIndex to toIndex, exclusive, into an empty leaf, without garbage. */
    static void copyRows(long source, int fromIndex, int toIndex, long target) {
        int rowCount = toIndex - fromIndex;
        setUnsignedShort(target + ROW_COUNT_OFFSET, rowCount);
        copyBytes(getSlot(source, fromIndex), getSlot(target, 0), (long) rowCount * SLOT_BYTES);
        long sourceEnd = source + getCapacity(source);
        long targetEnd = target + getCapacity(target);
        if (rowCount == getRowCount(source) && getGarbageBytes(source) == 0) {
            int heapBytes = growHeap(target, getHeapBytes(source));
            copyBytes(sourceEnd - heapBytes, targetEnd - heapBytes, heapBytes);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            long slot = getSlot(target, index);
            int lengthCode = getLengthCode(slot);
            int distance = growHeap(target, getPayloadBytes(lengthCode));
            copyBytes(sourceEnd - getDistance(slot), targetEnd - distance, getPayloadBytes(lengthCode));
            setDescriptor(slot, getTableId(slot), lengthCode, distance);
        }
    }

    static int compareKey(long slot, int tableId, long firstKey, long secondKey) {
        int slotTableId = getTableId(slot);
        if (slotTableId != tableId) {
            return slotTableId - tableId;
        }
        long slotFirstKey = getFirstKey(slot);
        return slotFirstKey != firstKey
                ? Long.compare(slotFirstKey, firstKey)
                : Long.compare(getSecondKey(slot), secondKey);
    }

    private static int getHeapBytes(long leaf) {
        return getUnsignedShort(leaf + HEAP_BYTES_OFFSET);
    }

    /** Returns the distance from the added bytes to the leaf's end. */
    private static int growHeap(long leaf, int byteCount) {
        int heapBytes = getHeapBytes(leaf) + byteCount;
        setUnsignedShort(leaf + HEAP_BYTES_OFFSET, heapBytes);
        return heapBytes;
    }

    private static void addGarbage(long leaf, int byteCount) {
        setUnsignedShort(leaf + GARBAGE_BYTES_OFFSET, getGarbageBytes(leaf) + byteCount);
    }

    private static int getLengthCode(long slot) {
        return getInt(slot) >>> LENGTH_SHIFT & 0xFF;
    }

    private static int getDistance(long slot) {
        return getInt(slot) >>> DISTANCE_SHIFT;
    }

    private static long getPayload(long leaf, long slot) {
        return leaf + getCapacity(leaf) - getDistance(slot);
    }

    private static void setDescriptor(long slot, int tableId, int valueLength, int distance) {
        setInt(slot, tableId | Math.min(valueLength, EXTERNAL) << LENGTH_SHIFT | distance << DISTANCE_SHIFT);
    }
}
