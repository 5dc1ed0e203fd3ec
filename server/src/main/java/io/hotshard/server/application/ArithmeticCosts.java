package io.hotshard.server.application;

/**
 * Estimates the CPU time of the JDK's arithmetic, in nanoseconds, from the lengths of the operands. The factors are about two
 * thirds of what compiled code takes on a current x86 core, so that an operation that fits in the limit of a call passes.
 */
final class ArithmeticCosts {
    static final double BITS_PER_DIGIT = Math.log(10) / Math.log(2);

    private static final double SCHOOLBOOK_NS_PER_BIT_PAIR = 2e-4;
    private static final double TOOM_COOK_FACTOR_NS = 0.04;
    private static final double TOOM_COOK_EXPONENT = 0.465;
    /** Up to this length of the shorter factor, the schoolbook method is the faster one. */
    private static final double MAX_SCHOOLBOOK_BITS = 20_000;

    private static final double MULTIPLICATIONS_PER_DIVISION = 3;
    private static final double PARSE_NS_PER_DIGIT_PAIR = 0.012;
    private static final double GCD_NS_PER_BIT_PAIR = 0.015;
    private static final double MODULAR_PRODUCT_NS_PER_BIT_PAIR = 4e-4;
    private static final double BITS_PER_TESTED_PRIME_CANDIDATE = 32;

    private ArithmeticCosts() {}

    static double estimateProductNs(double leftBits, double rightBits) {
        double shorterBits = Math.max(0, Math.min(leftBits, rightBits));
        return Math.max(leftBits, rightBits)
                * (shorterBits <= MAX_SCHOOLBOOK_BITS
                        ? shorterBits * SCHOOLBOOK_NS_PER_BIT_PAIR
                        : Math.pow(shorterBits, TOOM_COOK_EXPONENT) * TOOM_COOK_FACTOR_NS);
    }

    static double estimateQuotientNs(double dividendBits, double divisorBits) {
        return MULTIPLICATIONS_PER_DIVISION * estimateProductNs(dividendBits - divisorBits, divisorBits);
    }

    /** The last squaring takes most of the time. */
    static double estimatePowerNs(double resultBits) {
        return estimateProductNs(resultBits / 2, resultBits / 2);
    }

    /** For appending digitCount decimal zeros to a number, or for dropping digits if digitCount is negative. */
    static double estimateRescalingNs(double bitCount, double digitCount) {
        double powerBits = Math.abs(digitCount) * BITS_PER_DIGIT;
        return estimatePowerNs(powerBits)
                + (digitCount < 0 ? estimateQuotientNs(bitCount, powerBits) : estimateProductNs(bitCount, powerBits));
    }

    static double estimateFormattingNs(double bitCount) {
        return estimateQuotientNs(2 * bitCount, bitCount);
    }

    static double estimateParsingNs(double validDigitCount, double digitCount) {
        return PARSE_NS_PER_DIGIT_PAIR * validDigitCount * digitCount;
    }

    static double estimateGcdNs(double leftBits, double rightBits) {
        double shorterBits = Math.min(leftBits, rightBits);
        return estimateQuotientNs(Math.max(leftBits, rightBits), shorterBits)
                + GCD_NS_PER_BIT_PAIR * shorterBits * shorterBits;
    }

    static double estimateModularPowerNs(double exponentBits, double modulusBits) {
        return MODULAR_PRODUCT_NS_PER_BIT_PAIR * exponentBits * modulusBits * modulusBits;
    }

    static double estimatePrimeSearchNs(double bitCount) {
        return bitCount / BITS_PER_TESTED_PRIME_CANDIDATE * estimateModularPowerNs(bitCount, bitCount);
    }
}
