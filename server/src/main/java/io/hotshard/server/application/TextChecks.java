package io.hotshard.server.application;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the operations on text that would exceed the limits of a call. */
public final class TextChecks {
    private static final Pattern FIXED_POINT_CONVERSION = Pattern.compile("%[-#+ ,(<$.\\d]*+f");

    private TextChecks() {}

    /** A concatenation calls this for each object. */
    @Precedes("valueOf")
    public static void checkConversion(@Nullable Object value) {
        if (value instanceof BigInteger integer) {
            IntegerChecks.checkFormatting(integer);
        } else if (value instanceof BigDecimal decimal) {
            DecimalChecks.checkFormatting(decimal);
        }
    }

    @Precedes("append")
    public static void checkAppend(StringBuilder builder, @Nullable Object value) {
        checkConversion(value);
    }

    @Precedes({"format", "formatted"})
    public static void checkFormat(String format, @Nullable Object @Nullable [] arguments) {
        for (int index = 0; arguments != null && index < arguments.length; index++) {
            checkConversion(arguments[index]);
            if (arguments[index] instanceof BigDecimal decimal
                    && Math.abs((long) decimal.scale()) > Short.MAX_VALUE
                    && FIXED_POINT_CONVERSION.matcher(format).find()) {
                DecimalChecks.checkIntegerConversion(decimal);
            }
        }
    }

    @Precedes("format")
    public static void checkFormat(@Nullable Locale locale, String format, @Nullable Object @Nullable [] arguments) {
        checkFormat(format, arguments);
    }
}
