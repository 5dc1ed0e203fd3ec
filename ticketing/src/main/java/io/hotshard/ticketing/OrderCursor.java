package io.hotshard.ticketing;

import io.hotshard.api.InvalidArgumentException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The key of the first order of a page of listOrders. Its text is both components in hexadecimal. */
record OrderCursor(long eventId, long orderId) {
    private static final OrderCursor FIRST_PAGE = new OrderCursor(Long.MIN_VALUE, Long.MIN_VALUE);
    private static final int DIGITS_PER_LONG = 16;

    static OrderCursor parse(@Nullable String text) {
        if (text == null) {
            return FIRST_PAGE;
        }
        if (text.length() != 2 * DIGITS_PER_LONG || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw new InvalidArgumentException("cursor is not a nextCursor of listOrders");
        }
        return new OrderCursor(
                HexFormat.fromHexDigitsToLong(text, 0, DIGITS_PER_LONG),
                HexFormat.fromHexDigitsToLong(text, DIGITS_PER_LONG, text.length()));
    }

    String format() {
        return HexFormat.of().toHexDigits(eventId) + HexFormat.of().toHexDigits(orderId);
    }
}
