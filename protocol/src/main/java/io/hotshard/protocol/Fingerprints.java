package io.hotshard.protocol;

import static io.hotshard.api.codec.BitMixer.mixBits;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Computes what a stored result keeps of its call before cluster version 3, to detect a reused request ID. The hash function is
 * a storage format. Later results have {@link SipFingerprints}.
 */
public final class Fingerprints {
    /** Set in every fingerprint. It lies where a result with a 32-bit fingerprint has the first byte of its reply. */
    public static final long WIDE_FLAG = 0x80L << Integer.SIZE;

    private static final long SEED = 0xD6E8FEB86659FD93L;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Fingerprints() {}

    public static long computeFingerprint(int functionId, byte[] arguments, int offset, int length) {
        int byteCount = countSignificantBytes(arguments, offset, length);
        long hash = multiplyAndFold(SEED ^ ((long) functionId << Integer.SIZE | byteCount));
        int lastWordOffset = offset + byteCount - Long.BYTES;
        for (int wordOffset = offset; wordOffset < lastWordOffset; wordOffset += Long.BYTES) {
            hash = multiplyAndFold(hash ^ (long) LONG.get(arguments, wordOffset));
        }
        long lastWord = byteCount >= Long.BYTES
                ? (long) LONG.get(arguments, lastWordOffset)
                : readPartialWord(arguments, offset, byteCount);
        return mixBits(hash ^ lastWord) | WIDE_FLAG;
    }

    /** Omits trailing zeros, so that a retry still matches after an optional argument has been added. */
    public static int countSignificantBytes(byte[] arguments, int offset, int length) {
        int byteCount = length;
        while (byteCount > 0 && arguments[offset + byteCount - 1] == 0) {
            byteCount--;
        }
        return byteCount;
    }

    /** A signed product would map bits and -bits to values that differ only in their lowest bits. */
    private static long multiplyAndFold(long bits) {
        // Math.unsignedMultiplyHigh, which Java 17 lacks, for a MULTIPLIER whose sign bit is set.
        long highBits = Math.multiplyHigh(bits, MULTIPLIER) + (bits + (bits >> (Long.SIZE - 1) & MULTIPLIER));
        return highBits ^ (bits * MULTIPLIER);
    }

    private static long readPartialWord(byte[] bytes, int offset, int byteCount) {
        long word = 0;
        for (int index = 0; index < byteCount; index++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[offset + index]);
        }
        return word;
    }
}
