package io.hotshard.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class ShardOptionsTest {
    @Test
    void retainsEightCheckpointIntervalsWithoutOverflow() {
        assertEquals(8 << 20, getMaxRetainedLogBytes(1 << 20));
        assertTrue(getMaxRetainedLogBytes(Long.MAX_VALUE) + (1L << 50) > 1L << 60);
    }

    private static long getMaxRetainedLogBytes(long minCheckpointIntervalBytes) {
        return new ShardOptions(0, 60_000, 1 << 30, 1 << 20, 1 << 20, 0, 1 << 20, minCheckpointIntervalBytes, 200, 0)
                .getMaxRetainedLogBytes();
    }
}
