package io.hotshard.server.application;

import static io.hotshard.server.application.ArithmeticCosts.estimateFormattingNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateGcdNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateModularPowerNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateParsingNs;
import static io.hotshard.server.application.ArithmeticCosts.estimatePrimeSearchNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateProductNs;
import static io.hotshard.server.application.ArithmeticCosts.estimateQuotientNs;
import static io.hotshard.server.application.ExecutionGuard.checkEstimate;

import java.math.BigInteger;
import java.util.Random;

/** Refuses the operations of BigInteger that would exceed the limits of a call, since nothing can interrupt them. */
public final class IntegerChecks {
    static final int DECIMAL_RADIX = 10;
    static final int MAX_UNCHECKED_TEXT_LENGTH = 1000;

    private IntegerChecks() {}

    /** It also precedes the constructors of BigDecimal. */
    @Precedes(value = "<init>", allowsMoreArguments = true)
    public static void checkParsing(String text) {
        checkDigits(text, DECIMAL_RADIX);
    }

    @Precedes("<init>")
    public static void checkParsing(String text, int radix) {
        checkDigits(text, radix);
    }

    /** The JDK skips leading zeros, and makes one pass over the number for each group of digits before an invalid character. */
    static void checkDigits(CharSequence text, int radix) {
        if (text.length() <= MAX_UNCHECKED_TEXT_LENGTH) {
            return;
        }
        int startIndex = 0;
        while (startIndex < text.length() && "+-0.".indexOf(text.charAt(startIndex)) >= 0) {
            startIndex++;
        }
        int endIndex = startIndex;
        while (endIndex < text.length()
                && (text.charAt(endIndex) == '.' || Character.digit(text.charAt(endIndex), radix) >= 0)) {
            endIndex++;
        }
        double decimalDigitsPerDigit = Math.log10(radix);
        checkEstimate(estimateParsingNs(
                (endIndex - startIndex) * decimalDigitsPerDigit, (text.length() - startIndex) * decimalDigitsPerDigit));
    }

    @Precedes("<init>")
    public static void checkRandomPrime(int bitCount, int certainty, Random random) {
        checkProbablePrime(bitCount, random);
    }

    @Precedes("probablePrime")
    public static void checkProbablePrime(int bitCount, Random random) {
        checkEstimate(estimatePrimeSearchNs(Math.max(0, bitCount)));
    }

    @Precedes("nextProbablePrime")
    public static void checkNextPrime(BigInteger value) {
        checkEstimate(estimatePrimeSearchNs(value.bitLength()));
    }

    @Precedes("isProbablePrime")
    public static void checkPrimalityTest(BigInteger value, int certainty) {
        checkEstimate(value.testBit(0) ? estimateModularPowerNs(value.bitLength(), value.bitLength()) : 0);
    }

    @Precedes({"multiply", "parallelMultiply"})
    public static void checkProduct(BigInteger left, BigInteger right) {
        checkEstimate(estimateProductNs(left.bitLength(), right.bitLength()));
    }

    @Precedes({"divide", "remainder", "mod", "divideAndRemainder"})
    public static void checkQuotient(BigInteger dividend, BigInteger divisor) {
        checkEstimate(estimateQuotientNs(dividend.bitLength(), divisor.bitLength()));
    }

    @Precedes({"gcd", "modInverse"})
    public static void checkGcd(BigInteger left, BigInteger right) {
        checkEstimate(estimateGcdNs(left.bitLength(), right.bitLength()));
    }

    @Precedes("modPow")
    public static void checkModularPower(BigInteger base, BigInteger exponent, BigInteger modulus) {
        checkEstimate(estimateQuotientNs(base.bitLength(), modulus.bitLength())
                + estimateModularPowerNs(exponent.bitLength(), modulus.bitLength())
                + (exponent.signum() < 0 ? estimateGcdNs(modulus.bitLength(), modulus.bitLength()) : 0));
    }

    @Precedes({"sqrt", "sqrtAndRemainder"})
    public static void checkSquareRoot(BigInteger value) {
        checkEstimate(estimateProductNs(value.bitLength(), value.bitLength()) / 2);
    }

    @Precedes({"shiftLeft", "setBit", "clearBit", "flipBit"})
    public static void checkExtension(BigInteger value, int bitCount) {
        ExecutionGuard.chargeArray(bitCount / Byte.SIZE, Byte.BYTES);
    }

    @Precedes(value = "toString", allowsMoreArguments = true)
    public static void checkFormatting(BigInteger value) {
        checkEstimate(estimateFormattingNs(value.bitLength()));
    }
}
