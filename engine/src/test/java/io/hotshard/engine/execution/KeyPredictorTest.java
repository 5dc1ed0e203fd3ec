package io.hotshard.engine.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.call.TransactionCall;
import org.junit.jupiter.api.Test;

final class KeyPredictorTest {
    private static final int TABLE_ID = 5;

    private final KeyPredictor predictor = new KeyPredictor();

    @Test
    void followsArgumentThatIsTheKey() {
        for (int argumentIndex = 0; argumentIndex < 2; argumentIndex++) {
            recordAccesses(TABLE_ID, argumentIndex);

            assertTrue(predictor.isConfident());
            assertEquals(TABLE_ID, predictor.getTableId());
            assertEquals(70 + argumentIndex, predictor.predictKey(new long[] {70, 71}));
        }
    }

    @Test
    void ignoresCoincidentalMatches() {
        for (int callNumber = 0; callNumber < 100; callNumber++) {
            predictor.recordAccess(new long[] {1}, 1, TABLE_ID, callNumber % 4);

            assertFalse(predictor.isConfident(), "callNumber=" + callNumber);
        }
    }

    @Test
    void stopsPredictingAccessThatNoLongerOccurs() {
        recordAccesses(TABLE_ID, 0);
        recordAccesses(TransactionCall.NO_TABLE, 0);

        assertFalse(predictor.isConfident());
    }

    private void recordAccesses(int tableId, int argumentIndex) {
        for (int callNumber = 0; callNumber < 30; callNumber++) {
            long[] arguments = {callNumber, 1000 + callNumber};
            predictor.recordAccess(arguments, arguments.length, tableId, arguments[argumentIndex]);
        }
    }
}
