package io.hotshard.storage.results;

/**
 * A result file is an immutable hash table whose buckets are blocks. A lookup reads two offsets and then one block.
 * Integers are encoded as by {@link io.hotshard.api.codec.ByteWriter}; the parameters are in the file's {@link
 * ResultFileDescriptor}.
 *
 * <pre>
 * file:   int magic, int version, block[blockCount], int blockOffset[blockCount + 1]
 * block:  int checksum of the records, salted with hashSeed and the block's index; record*
 * record: varint resultLength * 2 + hasPartition
 *         long   partitionHash, only if hasPartition; otherwise that of the previous record in the block
 *         varint requestIdHigh - (minTimestampMs &lt;&lt; 16)
 *         long   requestIdLow
 *         result
 * </pre>
 *
 * The offsets need no checksum of their own, because a wrong offset fails the checksum of the block.
 */
final class ResultFileFormat {
    static final int MAGIC = 0x53525348; // "HSRS"
    static final int VERSION = 1;

    private ResultFileFormat() {}

    static int getBlockIndex(long keyHash, int blockCount) {
        return (int) Math.unsignedMultiplyHigh(keyHash, blockCount);
    }

    static long getBlockSalt(long hashSeed, int blockIndex) {
        return KeyHash.compute(hashSeed, blockIndex, MAGIC, VERSION);
    }

    static long getBaseRequestIdHigh(long minTimestampMs) {
        return minTimestampMs << 16;
    }
}
