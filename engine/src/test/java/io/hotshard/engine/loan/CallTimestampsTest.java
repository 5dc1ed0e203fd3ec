package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later call must not count as older than a waiting one. A timestamp has 43 bits for the time. */
final class CallTimestampsTest implements Clock {
    private static final long CORRECT_TIME_MS = 1_800_000_000_000L;

    private final CallTimestamps timestamps = new CallTimestamps(1, this);
    private long wallTimeMs = CORRECT_TIME_MS;
    private long nowNs;
    private long lastTimestamp;

    @ParameterizedTest
    @ValueSource(longs = {1L << 42, (1L << 43) - 1, 1L << 43, (1L << 44) + 1, Long.MAX_VALUE})
    void increasesWhileAndAfterClockIsFarAhead(long wrongTimeMs) {
        assertTimestampsIncrease();
        wallTimeMs = wrongTimeMs;
        assertTimestampsIncrease();
        wallTimeMs = CORRECT_TIME_MS;
        assertTimestampsIncrease();
    }

    @ParameterizedTest
    @ValueSource(longs = {(1L << 43) - 1, 1L << 43, Long.MAX_VALUE})
    void increasesAfterOwnerHasSentTimeThatIsFarAhead(long wrongTimeMs) {
        assertTimestampsIncrease();
        timestamps.observeTimeMs(wrongTimeMs);
        assertTimestampsIncrease();
    }

    private void assertTimestampsIncrease() {
        for (int index = 0; index < 3; index++) {
            long timestamp = timestamps.issueTimestamp(++nowNs).value();
            assertTrue(timestamp > lastTimestamp, "timestamp=" + timestamp + " follows " + lastTimestamp);
            lastTimestamp = timestamp;
        }
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getWallTimeMs() {
        return wallTimeMs;
    }
}
