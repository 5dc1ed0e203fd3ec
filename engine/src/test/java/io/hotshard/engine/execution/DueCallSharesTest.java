package io.hotshard.engine.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ScheduledCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.DueCall.Admission;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DueCallSharesTest {
    /** Fills a share while the heap has no capacity. */
    private static final int CALL_BYTES = 16 * 1024;

    private final DueCallShares shares = new DueCallShares();
    private final List<DueCall> parkedCalls = new ArrayList<>();

    @Test
    void givesEachSetOfShardsItsOwnShare() {
        for (int mask = 1; mask < 256; mask++) {
            int shardMask = mask;
            int[] shardIds = IntStream.range(0, 8)
                    .filter(shardId -> (shardMask >> shardId & 1) != 0)
                    .toArray();
            assertTrue(tryParkCall(shardIds), "shardMask=" + shardMask);
            assertFalse(tryParkCall(shardIds), "shardMask=" + shardMask);
        }
    }

    @Test
    void ignoresOrderAndRepetitionOfShards() {
        assertTrue(tryParkCall(0, 3));
        assertFalse(tryParkCall(3, 0, 3));
    }

    @Test
    void limitsShareCountAndReusesDrainedShares() {
        for (int shardId = 1; shardId < 1_000; shardId++) {
            var _ = tryParkCall(0, shardId);
        }
        assertEquals(257, parkedCalls.size());
        assertTrue(tryParkCall(1));

        parkedCalls.forEach(call -> shares.addBytes(call.shareId, -CALL_BYTES));
        assertTrue(shares.pollDrainedShare());
        assertTrue(tryParkCall(1, 2));
        assertTrue(tryParkCall(1, 3));
    }

    private boolean tryParkCall(int... shardIds) {
        DueCall call = new DueCall(new ScheduledCall(0, 0), Admission.PACE, 0);
        if (!shares.tryAssignShare(call, DueCallShares.computeShareId(shardIds), false, false)) {
            return false;
        }
        shares.addBytes(call.shareId, CALL_BYTES);
        parkedCalls.add(call);
        return true;
    }
}
