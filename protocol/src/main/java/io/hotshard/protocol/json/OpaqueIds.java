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
        if (text.length() != DIGIT_COUNT || !text.chars().allMatch(HexFormat::isHexDigit)) {
            return 0;
        }
        long id = HexFormat.fromHexDigitsToLong(text);
        return formatId(id).equals(text) ? id : 0;
    }
}
