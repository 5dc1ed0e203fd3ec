package io.hotshard.protocol;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Computes what a stored result keeps of its call, to detect a reused request ID. The low 32 bits are the whole
 * fingerprint of a result that layout 1 or 2 has stored. Not thread-safe.
 */
public final class Fingerprinter {
    /** Set in every fingerprint. It lies where a result with a 32-bit fingerprint has the first byte of its reply. */
    public static final long WIDE_FLAG = 0x80L << Integer.SIZE;

    private final Checksum lowChecksum = new CRC32C();
    private final Checksum highChecksum = new CRC32();

    /** Ignores trailing zeros, so that a retry still matches after an optional argument has been added. */
    public long computeFingerprint(int functionId, byte[] arguments, int offset, int length) {
        int significantLength = length;
        while (significantLength > 0 && arguments[offset + significantLength - 1] == 0) {
            significantLength--;
        }
        int lowBits = computeChecksum(lowChecksum, arguments, offset, significantLength) * 31 + functionId;
        long highBits = computeChecksum(highChecksum, arguments, offset, significantLength);
        return highBits << Integer.SIZE | WIDE_FLAG | Integer.toUnsignedLong(lowBits);
    }

    private static int computeChecksum(Checksum checksum, byte[] bytes, int offset, int length) {
        checksum.reset();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
