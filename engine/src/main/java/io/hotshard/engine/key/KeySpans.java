package io.hotshard.engine.key;

/**
 * The extent of a {@link KeyInterval}: one signed byte for each of the two key components, packed in an int. A span of n
 * includes the 2^n values from the interval's key upward, and a span of -n those downward, without wrapping around.
 */
public final class KeySpans {
    /** The spans of an interval of one key. */
    public static final int NONE = 0;

    /** The span that includes every value of its component. */
    public static final int UNBOUNDED = Long.SIZE;

    private KeySpans() {}

    public static int packSpans(int firstSpan, int secondSpan) {
        return (firstSpan & 0xFF) | (secondSpan & 0xFF) << Byte.SIZE;
    }

    public static int getFirstSpan(int spans) {
        return (byte) spans;
    }

    public static int getSecondSpan(int spans) {
        return (byte) (spans >> Byte.SIZE);
    }

    public static boolean isValid(int spans) {
        int firstSpan = getFirstSpan(spans);
        int secondSpan = getSecondSpan(spans);
        return Math.min(firstSpan, secondSpan) > -UNBOUNDED && Math.max(firstSpan, secondSpan) <= UNBOUNDED;
    }

    /** Returns a span in the direction of step that includes at least 2^stepCountBits such steps, or 0 if step is 0. */
    public static int computeSpan(long step, int stepCountBits) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(Math.abs(step)) + stepCountBits;
        return bitCount >= UNBOUNDED ? UNBOUNDED : Long.signum(step) * bitCount;
    }

    public static long computeMinValue(long start, int span) {
        if (span >= 0) {
            return span == UNBOUNDED ? Long.MIN_VALUE : start;
        }
        long minValue = start - ((1L << -span) - 1);
        return minValue > start ? Long.MIN_VALUE : minValue;
    }

    public static long computeMaxValue(long start, int span) {
        long maxValue = start + ((1L << Math.max(span, 0)) - 1);
        return span == UNBOUNDED || maxValue < start ? Long.MAX_VALUE : maxValue;
    }

    public static boolean containsValue(long start, int span, long value) {
        return value == start
                || (span != 0 && value >= computeMinValue(start, span) && value <= computeMaxValue(start, span));
    }
}
