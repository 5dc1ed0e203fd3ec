package io.hotshard.engine.execution;

import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.Codec;

/** The values from which a call's keys are predicted: its integer arguments, its transaction ID and zero. Reusable. */
final class Operands {
    static final int NOT_FOUND = -1;
    static final int TRANSACTION_ID_INDEX = Codec.MAX_COMPONENTS;
    private static final int ZERO_INDEX = TRANSACTION_ID_INDEX + 1;

    private final long[] values = new long[ZERO_INDEX + 1];
    private int argumentCount;

    <A extends Record> void readCall(TransactionFunction<A, ?> function, Record arguments, long transactionId) {
        argumentCount = function.getArgumentCodec()
                .copyIntegers(function.getArgumentType().cast(arguments), values);
        values[TRANSACTION_ID_INDEX] = transactionId;
    }

    /** Returns an array that starts with the arguments. */
    long[] getValues() {
        return values;
    }

    int getArgumentCount() {
        return argumentCount;
    }

    /** Returns an index of value in {@link #getValues}, or NOT_FOUND. */
    int findIndex(long value) {
        if (value == 0) {
            return ZERO_INDEX;
        }
        for (int index = 0; index < argumentCount; index++) {
            if (values[index] == value) {
                return index;
            }
        }
        return value == values[TRANSACTION_ID_INDEX] ? TRANSACTION_ID_INDEX : NOT_FOUND;
    }
}
