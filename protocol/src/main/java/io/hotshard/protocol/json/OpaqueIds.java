package io.hotshard.protocol.json;

import java.util.HexFormat;

/** The text of an {@link io.hotshard.api.OpaqueId}: 16 lower-case hexadecimal digits. */
final class OpaqueIds {
    private static final int DIGIT_COUNT = 16;

    private OpaqueIds() {}

    static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Returns 0 for any text that formatId cannot produce, so that a function treats it as an unknown ID. */
    static long parseId(String text) {
        if (text.length() != DIGIT_COUNT) {
            return 0;
        }
        long id = 0;
        for (int index = 0; index < DIGIT_COUNT; index++) {
            char digit = text.charAt(index);
            if (!HexFormat.isHexDigit(digit) || (digit >= 'A' && digit <= 'F')) {
                return 0;
            }
            id = id << 4 | HexFormat.fromHexDigit(digit);
        }
        return id;
    }
}
