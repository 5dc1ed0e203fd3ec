package io.hotshard.storage.files;

import java.util.zip.CRC32C;

/**
 * The checksum of one block of a file. It is stored before the block: the CRC of data followed by its own CRC is a
 * constant, which would make the {@link FileDigest} independent of the block's content.
 */
public final class BlockChecksum {
    private BlockChecksum() {}

    /** Returns the CRC32C of the bytes, exclusive-or a salt that tells this block from blocks at other positions. */
    public static int compute(long salt, byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue() ^ Long.hashCode(salt);
    }
}
