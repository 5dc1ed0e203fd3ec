package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The layout of results in native memory. Records are adjacent and unaligned.
 *
 * <pre>
 * 0  long requestIdLow
 * 8  long requestIdHigh
 * 16 long partitionHash
 * 24 int  resultLength
 * 28 result
 * </pre>
 */
record RecordArena(MemorySegment memory) {
    static final int HEADER_BYTES = 28;
    private static final int REQUEST_ID_HIGH_OFFSET = 8;
    private static final int PARTITION_HASH_OFFSET = 16;
    private static final int RESULT_LENGTH_OFFSET = 24;

    void writeRecord(
            long offset,
            long partitionHash,
            long requestIdHigh,
            long requestIdLow,
            byte[] result,
            int resultOffset,
            int length) {
        memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, requestIdLow);
        memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset + REQUEST_ID_HIGH_OFFSET, requestIdHigh);
        memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset + PARTITION_HASH_OFFSET, partitionHash);
        memory.set(ValueLayout.JAVA_INT_UNALIGNED, offset + RESULT_LENGTH_OFFSET, length);
        MemorySegment.copy(result, resultOffset, memory, ValueLayout.JAVA_BYTE, offset + HEADER_BYTES, length);
    }

    long getRequestIdLow(long offset) {
        return memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
    }

    long getRequestIdHigh(long offset) {
        return memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset + REQUEST_ID_HIGH_OFFSET);
    }

    long getPartitionHash(long offset) {
        return memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset + PARTITION_HASH_OFFSET);
    }

    int getResultLength(long offset) {
        return memory.get(ValueLayout.JAVA_INT_UNALIGNED, offset + RESULT_LENGTH_OFFSET);
    }

    boolean hasKey(long offset, long partitionHash, long requestIdHigh, long requestIdLow) {
        return getRequestIdLow(offset) == requestIdLow
                && getRequestIdHigh(offset) == requestIdHigh
                && getPartitionHash(offset) == partitionHash;
    }

    int getNextOffset(int offset) {
        return offset + HEADER_BYTES + getResultLength(offset);
    }

    long computeKeyHash(long hashSeed, long offset) {
        return KeyHash.compute(hashSeed, getPartitionHash(offset), getRequestIdHigh(offset), getRequestIdLow(offset));
    }

    void copyResult(long offset, ByteWriter output) {
        int length = getResultLength(offset);
        int outputOffset = output.reserveBytes(length);
        MemorySegment.copy(
                memory, ValueLayout.JAVA_BYTE, offset + HEADER_BYTES, output.getArray(), outputOffset, length);
    }
}
