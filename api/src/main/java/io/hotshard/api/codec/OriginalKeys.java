package io.hotshard.api.codec;

import io.hotshard.api.Limits;
import java.util.Arrays;

/**
 * Reads the prefix of a row's value in a table whose {@link KeyLayout} has digests, without that layout.
 *
 * <pre>
 * value = length:var original* columns     one original for each component that is stored as a digest, in key order
 * </pre>
 */
public final class OriginalKeys {
    private static final int MAX_PREFIX_BYTES = 2 + 3 * (2 + Limits.MAX_KEY_BYTES);

    private OriginalKeys() {}

    /** Returns the bytes of the prefix, including its length, or 0 if value cannot have one. It does not advance value. */
    public static int measurePrefix(ByteReader value) {
        byte[] array = value.getArray();
        int offset = value.getPosition();
        int valueLength = value.getRemainingBytes();
        if (valueLength < 2) {
            return 0;
        }
        // The length of a prefix takes one or two bytes.
        int length = array[offset] >= 0
                ? 1 + array[offset]
                : 2 + ((array[offset] & 0x7F) | ((array[offset + 1] & 0xFF) << 7));
        return length <= Math.min(valueLength, MAX_PREFIX_BYTES) ? length : 0;
    }

    /** Returns whether two values that are stored under the same integers belong to different rows. It advances neither. */
    public static boolean haveDifferentKeys(ByteReader value, ByteReader otherValue) {
        return !Arrays.equals(
                value.getArray(),
                value.getPosition(),
                value.getPosition() + measurePrefix(value),
                otherValue.getArray(),
                otherValue.getPosition(),
                otherValue.getPosition() + measurePrefix(otherValue));
    }
}
