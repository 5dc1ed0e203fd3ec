package io.hotshard.ticketing;

import io.hotshard.api.InvalidArgumentException;
import org.jspecify.annotations.Nullable;

/** Range checks whose errors name the argument's field. */
final class Arguments {
    private Arguments() {}

    static void requireRange(String field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new InvalidArgumentException(field + "=" + value + " is outside " + minimum + ".." + maximum);
        }
    }

    static void requireRangeIfPresent(String field, @Nullable Number value, long minimum, long maximum) {
        if (value != null) {
            requireRange(field, value.longValue(), minimum, maximum);
        }
    }
}
