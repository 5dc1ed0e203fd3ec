package io.hotshard.engine.transaction;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.OriginalKeys;
import java.nio.charset.StandardCharsets;

/** Recognizes a key that a function has computed from its transaction ID, without another execution. */
final class IdKeys {
    /** A greater multiple of an ID from a correct clock overflows. */
    private static final int MAX_FACTOR_BITS = 16;

    private IdKeys() {}

    /**
     * Returns whether key is {@code n * id + k} with {@code 0 <= k < n}, the negation of that, or {@code Long.MAX_VALUE} minus
     * that. With the same n, no other ID gives such a key. id must be positive.
     */
    static boolean isKeyOfId(long key, long id) {
        return isMultipleOfId(Math.abs(key), id) || (key > id && isMultipleOfId(Long.MAX_VALUE - key, id));
    }

    /** Returns whether a string key of the row with value has the decimal digits of id. Its table must store originals. */
    static boolean hasIdInStringKey(ByteReader value, long id) {
        return new String(
                        value.getArray(),
                        value.getPosition(),
                        OriginalKeys.measurePrefix(value),
                        StandardCharsets.ISO_8859_1)
                .contains(Long.toString(id));
    }

    private static boolean isMultipleOfId(long value, long id) {
        return value == id || (value >> 1 >= id && value >> MAX_FACTOR_BITS < id && value % id < value / id);
    }
}
