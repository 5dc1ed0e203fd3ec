package io.hotshard.server.application;

import static io.hotshard.server.application.ArithmeticCosts.BITS_PER_DIGIT;
import static io.hotshard.server.application.ArithmeticCosts.estimateFormattingNs;
import static io.hotshard.server.application.ArithmeticCosts.estimatePowerNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateProductNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateQuotientNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateRescalingNs;
import static io.hotshard.server.application.ExecutionGuard.checkEstimate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.CharBuffer;

/**
 * Refuses the operations of BigDecimal that would exceed the limits of a call. A short text such as 1e99999999 is enough for one,
 * since most of them expand an operand to the other's scale.
 */
public final class DecimalChecks {
    private DecimalChecks() {}

    @Precedes(value = "<init>", allowsMoreArguments = true)
    public static void checkParsing(char[] text) {
        checkParsing(text, 0, text.length);
    }

    @Precedes(value = "<init>", allowsMoreArguments = true)
    public static void checkParsing(char[] text, int offset, int length) {
        // The JDK refuses an invalid range with its own exception.
        if (length > IntegerChecks.MAX_UNCHECKED_TEXT_LENGTH && offset >= 0 && offset <= text.length - length) {
            IntegerChecks.checkDigits(CharBuffer.wrap(text, offset, length), IntegerChecks.DECIMAL_RADIX);
        }
    }

    @Precedes({"add", "subtract"})
    public static void checkSum(BigDecimal left, BigDecimal right) {
        if (left.scale() != right.scale()) {
            checkScale(left.scale() < right.scale() ? left : right, Math.max(left.scale(), right.scale()));
        }
    }

    /** The JDK replaces an operand that is too small to matter. */
    @Precedes({"add", "subtract"})
    public static void checkSum(BigDecimal left, BigDecimal right, MathContext context) {
        if (context.getPrecision() == 0) {
            checkSum(left, right);
            return;
        }
        double bitCount = Math.max(countBits(left), countBits(right));
        double scaleDifference = Math.abs((double) left.scale() - right.scale());
        checkEstimate(estimateRescalingNs(
                bitCount, Math.min(scaleDifference, context.getPrecision() + bitCount / BITS_PER_DIGIT)));
    }

    @Precedes(value = "multiply", allowsMoreArguments = true)
    public static void checkProduct(BigDecimal left, BigDecimal right) {
        checkEstimate(estimateProductNs(countBits(left), countBits(right)));
    }

    /** The JDK computes about 3.3 digits for each digit of divisor, and then strips the zeros. */
    @Precedes("divide")
    public static void checkExactQuotient(BigDecimal dividend, BigDecimal divisor) {
        checkScaledQuotient(dividend, divisor, countBits(divisor));
    }

    @Precedes("divide")
    public static void checkQuotient(BigDecimal dividend, BigDecimal divisor, MathContext context) {
        checkScaledQuotient(
                dividend, divisor, context.getPrecision() == 0 ? countBits(divisor) : context.getPrecision());
    }

    @Precedes("divide")
    public static void checkQuotient(BigDecimal dividend, BigDecimal divisor, RoundingMode mode) {
        checkScaledQuotient(dividend, divisor, divisor.scale());
    }

    @Precedes("divide")
    public static void checkQuotient(BigDecimal dividend, BigDecimal divisor, int roundingMode) {
        checkScaledQuotient(dividend, divisor, divisor.scale());
    }

    @Precedes("divide")
    public static void checkQuotient(BigDecimal dividend, BigDecimal divisor, int scale, RoundingMode mode) {
        checkQuotient(dividend, divisor, scale, mode.ordinal());
    }

    @Precedes("divide")
    public static void checkQuotient(BigDecimal dividend, BigDecimal divisor, int scale, int roundingMode) {
        checkScaledQuotient(dividend, divisor, (double) scale + divisor.scale() - dividend.scale());
    }

    @Precedes({"divideToIntegralValue", "remainder", "divideAndRemainder"})
    public static void checkIntegralQuotient(BigDecimal dividend, BigDecimal divisor) {
        if (dividend.abs().compareTo(divisor.abs()) >= 0) {
            checkScaledQuotient(
                    dividend, divisor, countBits(divisor) + Math.abs((double) dividend.scale() - divisor.scale()));
        }
    }

    @Precedes({"divideToIntegralValue", "remainder", "divideAndRemainder"})
    public static void checkIntegralQuotient(BigDecimal dividend, BigDecimal divisor, MathContext context) {
        if (context.getPrecision() == 0) {
            checkIntegralQuotient(dividend, divisor);
        } else {
            checkQuotient(dividend, divisor, context);
        }
    }

    @Precedes("pow")
    public static void checkPower(BigDecimal base, int exponent, MathContext context) {
        double exactBits = Math.max(0, countBits(base) - 1) * Math.abs((double) exponent);
        double roundedBits = context.getPrecision() * BITS_PER_DIGIT;
        // Each further bit of exponent costs a product and a rounding at the full precision.
        checkEstimate(
                roundedBits == 0 || exactBits <= roundedBits
                        ? estimatePowerNs(exactBits)
                        : estimateQuotientNs(2 * roundedBits, roundedBits) * Math.log(exactBits / roundedBits + 2));
    }

    @Precedes("sqrt")
    public static void checkSquareRoot(BigDecimal value, MathContext context) {
        double bitCount = Math.max(countBits(value), 2.0 * context.getPrecision() * BITS_PER_DIGIT);
        checkEstimate(estimateProductNs(bitCount, bitCount) / 2);
    }

    @Precedes(value = "setScale", allowsMoreArguments = true)
    public static void checkScale(BigDecimal value, int scale) {
        if (value.signum() != 0 && scale != value.scale()) {
            checkEstimate(estimateRescalingNs(countBits(value), (double) scale - value.scale()));
        }
    }

    @Precedes({"toBigInteger", "toBigIntegerExact"})
    public static void checkIntegerConversion(BigDecimal value) {
        checkScale(value, 0);
    }

    @Precedes("movePointLeft")
    public static void checkLeftMove(BigDecimal value, int digitCount) {
        checkNewScale(value, (double) value.scale() + digitCount);
    }

    @Precedes("movePointRight")
    public static void checkRightMove(BigDecimal value, int digitCount) {
        checkNewScale(value, (double) value.scale() - digitCount);
    }

    /** Each counts the digits with a power of ten of the same length. */
    @Precedes(
            value = {"precision", "round", "plus"},
            allowsMoreArguments = true)
    public static void checkPrecision(BigDecimal value) {
        checkEstimate(estimatePowerNs(countBits(value)));
    }

    @Precedes("stripTrailingZeros")
    public static void checkZeroRemoval(BigDecimal value) {
        checkEstimate(estimateFormattingNs(Math.max(0, value.unscaledValue().getLowestSetBit())));
    }

    @Precedes({"toString", "toEngineeringString"})
    public static void checkFormatting(BigDecimal value) {
        checkEstimate(estimateFormattingNs(countBits(value)));
    }

    @Precedes("toPlainString")
    public static void checkPlainFormatting(BigDecimal value) {
        checkFormatting(value);
        if (value.signum() != 0 || value.scale() > 0) {
            // The zeros are in a StringBuilder and in its copy.
            ExecutionGuard.chargeArray(Math.clamp(Math.abs((long) value.scale()), 0, Integer.MAX_VALUE), 2);
        }
    }

    /** The JDK raises a negative scale to 0. */
    private static void checkNewScale(BigDecimal value, double scale) {
        if (scale < 0 && value.signum() != 0) {
            checkEstimate(estimateRescalingNs(countBits(value), -scale));
        }
    }

    /** The JDK appends digitCount zeros to dividend, or to divisor if digitCount is negative. */
    private static void checkScaledQuotient(BigDecimal dividend, BigDecimal divisor, double digitCount) {
        double powerBits = digitCount * BITS_PER_DIGIT;
        checkEstimate(estimatePowerNs(Math.abs(powerBits))
                + estimateQuotientNs(
                        countBits(dividend) + Math.max(0, powerBits), countBits(divisor) + Math.max(0, -powerBits)));
    }

    private static int countBits(BigDecimal value) {
        return value.unscaledValue().bitLength();
    }
}
