package io.hotshard.storage.results;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;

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
public final class ResultFileFormat {
    static final int MAGIC = 0x53525348; // "HSRS"
    static final int VERSION = 1;

    private static final int VERSION_OFFSET = Integer.BYTES;

    private ResultFileFormat() {}

    /** Throws UnsupportedFormatException for another version. The caller has verified the file's digest. Blocks. */
    public static void checkVersion(FileSystem files, String fileName) throws IOException {
        byte[] version = new byte[Integer.BYTES];
        try (FileSystem.OpenFile file = files.openFile(fileName)) {
            file.read(VERSION_OFFSET, ByteBuffer.wrap(version));
        }
        UnsupportedFormatException.checkVersion(fileName, new ByteReader(version).readInt(), VERSION, VERSION);
    }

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
