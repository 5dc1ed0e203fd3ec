package io.hotshard.server.application;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Replaces the JDK's exact powers, with the receiver as the first parameter. Each multiplication is a step. */
public final class GuardedPowers {
    /** The JDK computes a result of this length within about a millisecond. */
    private static final int MAX_UNGUARDED_BITS = 1 << 16;

    /** A longer result exceeds the CPU limit anyway, and its last multiplication alone would count as blocking the node. */
    private static final int MAX_MULTIPLIED_BITS = 1 << 22;

    private GuardedPowers() {}

    public static BigInteger pow(BigInteger base, int exponent) {
        long minResultBits = computeMinResultBits(base, exponent);
        if (minResultBits <= MAX_UNGUARDED_BITS) {
            return base.pow(exponent);
        }
        ExecutionGuard.chargeArray(Math.clamp(minResultBits / Byte.SIZE, 0, Integer.MAX_VALUE), Byte.BYTES);
        int zeroCount = base.getLowestSetBit();
        BigInteger oddFactor = base.shiftRight(zeroCount);
        if (computeMinResultBits(oddFactor, exponent) > MAX_MULTIPLIED_BITS) {
            ExecutionGuard.checkEstimate(Double.POSITIVE_INFINITY);
        }
        BigInteger result = BigInteger.ONE;
        for (int bit = Integer.highestOneBit(exponent); bit != 0; bit >>>= 1) {
            ExecutionGuard.countStep();
            result = result.multiply(result);
            if ((exponent & bit) != 0) {
                ExecutionGuard.countStep();
                result = result.multiply(oddFactor);
            }
        }
        return result.shiftLeft(Math.multiplyExact(zeroCount, exponent));
    }

    public static BigDecimal pow(BigDecimal base, int exponent) {
        BigInteger unscaledBase = base.unscaledValue();
        return computeMinResultBits(unscaledBase, exponent) <= MAX_UNGUARDED_BITS
                ? base.pow(exponent)
                : new BigDecimal(pow(unscaledBase, exponent), Math.multiplyExact(base.scale(), exponent));
    }

    /** Returns 0 for a negative exponent, which the JDK refuses. */
    private static long computeMinResultBits(BigInteger base, int exponent) {
        return Math.max(0L, base.abs().bitLength() - 1) * Math.max(0, exponent);
    }
}
