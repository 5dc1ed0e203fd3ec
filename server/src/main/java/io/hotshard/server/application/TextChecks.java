package io.hotshard.server.application;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the operations on text that would exceed the limits of a call. */
public final class TextChecks {
    private static final Pattern FIXED_POINT_CONVERSION = Pattern.compile("%[-#+ ,(<$.\\d]*+f");

    private static final long MAX_UNCHECKED_COMPARISON_COUNT = 200_000_000;
    private static final long COMPARISONS_PER_STEP = 4_000_000;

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
        AllocationChecks.chargeFieldWidths(format);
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

    @Precedes("contains")
    public static void checkSearch(String text, CharSequence target) {
        if (target instanceof String string) {
            checkSearch(text, string);
        }
    }

    @Precedes("indexOf")
    public static void checkSearch(String text, String target) {
        checkSearch(text, target, 0);
    }

    @Precedes("indexOf")
    public static void checkSearch(String text, String target, int fromIndex) {
        searchInSteps(text, target, Math.max(0, fromIndex));
    }

    @Precedes("replace")
    public static void checkReplacement(String text, CharSequence target, CharSequence replacement) {
        if (target instanceof String string) {
            AllocationChecks.chargeReplacement(text, string, replacement);
            for (int index = searchInSteps(text, string, 0); index >= 0; ) {
                index = searchInSteps(text, string, index + string.length());
            }
        }
    }

    /**
     * The time of a search depends on the content, so one that can be long first runs in interruptible steps. Returns the index
     * of the first match, or -1 if there is none or the search cannot be long.
     */
    private static int searchInSteps(String text, String target, int fromIndex) {
        long lastIndex = (long) text.length() - target.length();
        if ((lastIndex - fromIndex) * target.length() <= MAX_UNCHECKED_COMPARISON_COUNT) {
            return -1;
        }
        long stepLength = COMPARISONS_PER_STEP / target.length() + 1;
        for (long index = fromIndex; index <= lastIndex; index += stepLength) {
            ExecutionGuard.countStep();
            int matchIndex = text.indexOf(
                    target, (int) index, (int) Math.min(text.length(), index + stepLength + target.length()));
            if (matchIndex >= 0) {
                return matchIndex;
            }
        }
        return -1;
    }
}
