package io.hotshard.protocol.legacy;

import io.hotshard.protocol.Fingerprints;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The {@link Fingerprints} of results that layout 3 has stored. Layouts 1 and 2 stored only their low 32 bits. */
public final class LegacyFingerprints {
    private LegacyFingerprints() {}

    public static long computeFingerprint(int functionId, byte[] arguments) {
        int byteCount = Fingerprints.countSignificantBytes(arguments, 0, arguments.length);
        int lowBits = computeChecksum(new CRC32C(), arguments, byteCount) * 31 + functionId;
        long highBits = computeChecksum(new CRC32(), arguments, byteCount);
        return highBits << Integer.SIZE | Fingerprints.WIDE_FLAG | Integer.toUnsignedLong(lowBits);
    }

    private static int computeChecksum(Checksum checksum, byte[] bytes, int byteCount) {
        checksum.update(bytes, 0, byteCount);
        return (int) checksum.getValue();
    }
}
