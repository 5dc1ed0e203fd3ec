package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimestampSetTest {
    private static final long HOUR_MS = 3_600_000;

    @Test
    void isExactUntilItIsFullAndNeverLosesATimestamp() {
        SplittableRandom random = new SplittableRandom(1);
        BitSet expected = new BitSet();
        TimestampSet set = TimestampSet.EMPTY;
        for (int addedCount = 1; addedCount <= 300; addedCount++) {
            int startMs = random.nextInt(5000);
            int endMs = startMs + random.nextInt(10);
            expected.set(startMs, endMs);
            set = set.withInterval(startMs, endMs);
            assertTrue(set.intervals().size() <= TimestampSet.MAX_INTERVAL_COUNT);
            for (int timestampMs = 0; timestampMs < 5010; timestampMs++) {
                if (expected.get(timestampMs) || addedCount <= TimestampSet.MAX_INTERVAL_COUNT) {
                    assertEquals(expected.get(timestampMs), set.containsTimestamp(timestampMs));
                }
            }
        }
    }

    @Test
    void keepsGapOfClockStepAfterManyLongerGaps() {
        TimestampSet set = TimestampSet.EMPTY;
        long nowMs = 0;
        for (int day = 0; day < 1000; day++) {
            nowMs += 24 * HOUR_MS;
            set = set.withInterval(nowMs - HOUR_MS, nowMs);
        }
        for (long elapsedMs = 0; elapsedMs < HOUR_MS; elapsedMs += 5000) {
            set = set.withInterval(nowMs + 2 * HOUR_MS + elapsedMs, nowMs + 2 * HOUR_MS + elapsedMs + 1000);
        }

        assertFalse(set.containsTimestamp(nowMs + HOUR_MS));
    }
}
