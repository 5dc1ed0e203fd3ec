package io.hotshard.server.application;

import java.lang.reflect.Array;
import java.util.BitSet;
import java.util.Collection;

/** Charges what one instruction or JDK method is about to allocate in a call, if that can be far more than its operands. */
public final class AllocationChecks {
    private static final int MIN_ARRAY_BYTES = 16;
    /** Smaller allocations accumulate slowly enough for the watchdog. */
    private static final int MIN_CHARGED_BYTES = 1 << 22;

    private AllocationChecks() {}

    public static void chargeBytes(long byteCount) {
        if (byteCount >= MIN_CHARGED_BYTES && ExecutionGuard.isInCall()) {
            ExecutionGuard.chargeArray(Math.clamp(byteCount, 0, Integer.MAX_VALUE), Byte.BYTES);
        }
    }

    public static void chargeElements(int count, int elementBits) {
        chargeBytes((long) count * elementBits / Byte.SIZE);
    }

    /** A list does not reveal its capacity, so the call can allocate nothing. */
    public static void chargeListCapacity(int count, int elementBits) {
        long byteCount = (long) count * elementBits / Byte.SIZE;
        if (byteCount >= MIN_CHARGED_BYTES && ExecutionGuard.isInCall()) {
            ExecutionGuard.chargeCapacity(byteCount);
        }
    }

    /** Returns the least memory of an array and the reference to it, up to Integer.MAX_VALUE. */
    public static long addDimension(long elementBytes, int length) {
        return Math.clamp(MIN_ARRAY_BYTES + elementBytes * length, MIN_ARRAY_BYTES, Integer.MAX_VALUE);
    }

    public static void chargeRange(Object array, int startIndex, int endIndex) {
        chargeBytes(((long) endIndex - startIndex)
                * getElementBytes(array.getClass().componentType()));
    }

    @Precedes("allocateDirect")
    public static void chargeDirectBuffer(int capacity) {
        chargeBytes(capacity);
    }

    @Precedes({"set", "flip"})
    public static void chargeBit(BitSet bits, int index) {
        if (index / Byte.SIZE >= MIN_CHARGED_BYTES && index > bits.size()) {
            chargeElements(index, 1);
        }
    }

    @Precedes("set")
    public static void chargeBit(BitSet bits, int index, boolean value) {
        chargeBit(bits, value ? index : 0);
    }

    @Precedes({"set", "flip"})
    public static void chargeBits(BitSet bits, int startIndex, int endIndex) {
        chargeBit(bits, endIndex, startIndex < endIndex);
    }

    @Precedes("set")
    public static void chargeBits(BitSet bits, int startIndex, int endIndex, boolean value) {
        chargeBit(bits, endIndex, value && startIndex < endIndex);
    }

    @Precedes("newInstance")
    public static void chargeArray(Class<?> elementType, int length) {
        chargeBytes(addDimension(getElementBytes(elementType), length));
    }

    /** Precedes {@link Array#newInstance(Class, int...)}. */
    @Precedes("newInstance")
    public static void chargeArray(Class<?> elementType, int[] lengths) {
        long byteCount = getElementBytes(elementType);
        for (int index = lengths.length - 1; index >= 0; index--) {
            byteCount = addDimension(byteCount, lengths[index]);
        }
        chargeBytes(byteCount);
    }

    @Precedes("repeat")
    public static void chargeRepetition(String text, int count) {
        chargeBytes((long) text.length() * count);
    }

    @Precedes("repeat")
    public static void chargeRepetition(StringBuilder builder, int codePoint, int count) {
        chargeBytes(count);
    }

    @Precedes("repeat")
    public static void chargeRepetition(StringBuilder builder, CharSequence text, int count) {
        chargeBytes(text instanceof String string ? (long) string.length() * count : count);
    }

    @Precedes({"setLength", "ensureCapacity"})
    public static void chargeCapacity(StringBuilder builder, int length) {
        chargeBytes(length > builder.capacity() ? length : 0);
    }

    @Precedes({"setLength", "ensureCapacity"})
    public static void chargeCapacity(StringBuffer buffer, int length) {
        chargeBytes(length > buffer.capacity() ? length : 0);
    }

    @Precedes("indent")
    public static void chargeIndentation(String text, int width) {
        if ((long) text.length() * width >= MIN_CHARGED_BYTES) {
            chargeBytes(text.lines().count() * width);
        }
    }

    @Precedes("join")
    public static void chargeJoin(CharSequence delimiter, CharSequence[] elements) {
        if (delimiter instanceof String string) {
            chargeBytes(string.length() * (elements.length - 1L));
        }
    }

    @Precedes("join")
    public static void chargeJoin(CharSequence delimiter, Iterable<?> elements) {
        if (delimiter instanceof String string && elements instanceof Collection<?> collection) {
            chargeBytes(string.length() * (collection.size() - 1L));
        }
    }

    static void chargeReplacement(String text, String target, CharSequence replacement) {
        long addedLength = replacement instanceof String string ? string.length() - target.length() : 0;
        if (addedLength * text.length() < MIN_CHARGED_BYTES) {
            return;
        }
        long matchCount = 0;
        int index = text.indexOf(target);
        while (index >= 0 && index < text.length()) {
            ExecutionGuard.countStep();
            matchCount++;
            index = text.indexOf(target, index + Math.max(1, target.length()));
        }
        chargeBytes(matchCount * addedLength);
    }

    /** Charges the padding and the fraction digits that the specifiers of a format string request. */
    static void chargeFieldWidths(String format) {
        long totalWidth = 0;
        int index = format.indexOf('%');
        while (index >= 0) {
            long width = 0;
            long widthBeforeDot = -1;
            for (index++;
                    index < format.length() && "-#+ ,(<$.0123456789".indexOf(format.charAt(index)) >= 0;
                    index++) {
                widthBeforeDot = format.charAt(index) == '.' ? width : widthBeforeDot;
                int digit = Character.digit(format.charAt(index), 10);
                width = digit < 0 ? 0 : Math.min(width * 10 + digit, Integer.MAX_VALUE);
            }
            // The precision of other conversions only truncates.
            boolean isFloatingPoint = index < format.length() && "aAeEfgG".indexOf(format.charAt(index)) >= 0;
            totalWidth += widthBeforeDot < 0 || isFloatingPoint ? Math.max(width, widthBeforeDot) : widthBeforeDot;
            index = format.indexOf('%', index + 1);
        }
        chargeBytes(totalWidth);
    }

    private static int getElementBytes(Class<?> elementType) {
        return GuardInserter.getElementBytes(elementType.descriptorString().charAt(0));
    }
}
