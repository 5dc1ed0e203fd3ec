package io.hotshard.engine.execution;

import io.hotshard.engine.call.TransactionCall;

/** Learns which of a function's integer arguments is the key of one of its accesses. A prediction affects only speed. */
final class KeyPredictor {
    /** A miss subtracts 1, so a prediction survives if it is right for more than a third of the calls. */
    private static final int CONFIDENCE_PER_HIT = 2;

    private static final int MIN_CONFIDENCE = 3;
    private static final int MAX_CONFIDENCE = 16;

    private int tableId = TransactionCall.NO_TABLE;
    private int argumentIndex;
    private int confidence;

    boolean isConfident() {
        return confidence >= MIN_CONFIDENCE;
    }

    int getTableId() {
        return tableId;
    }

    long predictKey(long[] arguments) {
        return arguments[argumentIndex];
    }

    /** accessedTableId is NO_TABLE if the call made no such access. */
    void recordAccess(long[] arguments, int argumentCount, int accessedTableId, long key) {
        if (confidence > 0) {
            boolean isHit = accessedTableId == tableId && predictKey(arguments) == key;
            confidence = Math.min(MAX_CONFIDENCE, confidence + (isHit ? CONFIDENCE_PER_HIT : -1));
            return;
        }
        for (int index = 0; index < argumentCount && accessedTableId != TransactionCall.NO_TABLE; index++) {
            if (arguments[index] == key) {
                tableId = accessedTableId;
                argumentIndex = index;
                confidence = 1;
                return;
            }
        }
    }
}
