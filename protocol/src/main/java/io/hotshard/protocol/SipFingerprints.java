package io.hotshard.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The fingerprint that results have from cluster version 3: SipHash-1-3 with the function ID as its key. Unlike
 * {@link Fingerprints}, it cannot be solved for arguments that match a given result. The hash function is a storage format.
 */
public final class SipFingerprints {
    private static final int FINAL_ROUND_COUNT = 3;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private SipFingerprints() {}

    public static long computeFingerprint(int functionId, byte[] arguments, int offset, int length) {
        int byteCount = Fingerprints.countSignificantBytes(arguments, offset, length);
        int fullWordCount = byteCount / Long.BYTES;
        long lastWord = (long) byteCount << (Long.SIZE - Byte.SIZE);
        for (int index = fullWordCount * Long.BYTES; index < byteCount; index++) {
            lastWord |= Byte.toUnsignedLong(arguments[offset + index]) << (index % Long.BYTES * Byte.SIZE);
        }
        long v0 = 0x736F6D6570736575L ^ functionId;
        long v1 = 0x646F72616E646F6DL;
        long v2 = 0x6C7967656E657261L ^ functionId;
        long v3 = 0x7465646279746573L;
        for (int round = 0; round <= fullWordCount + FINAL_ROUND_COUNT; round++) {
            long word = round < fullWordCount
                    ? (long) LONG.get(arguments, offset + round * Long.BYTES)
                    : round == fullWordCount ? lastWord : 0;
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32) ^ (round == fullWordCount ? 0xFF : 0);
            v0 ^= word;
        }
        return (v0 ^ v1 ^ v2 ^ v3) | Fingerprints.WIDE_FLAG;
    }
}
