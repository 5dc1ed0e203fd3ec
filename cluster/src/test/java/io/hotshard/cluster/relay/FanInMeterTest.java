package io.hotshard.cluster.relay;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class FanInMeterTest {
    private static final int WINDOWS_PER_SECOND = 20;
    private static final int MAX_FRAMES_PER_SECOND = 5_000;

    private final FanInMeter meter = new FanInMeter(0);
    private long nowNs;

    @Test
    void ignoresBurstAfterNetworkDelay() {
        for (int window = 0; window < 100; window++) {
            assertFalse(measureWindow(2_000));
        }
        for (int window = 0; window < 4; window++) {
            assertFalse(measureWindow(0));
        }
        assertFalse(measureWindow(5 * 2_000));
    }

    @Test
    void detectsHighRateInFirstWindow() {
        assertTrue(measureWindow(80_000));
    }

    @Test
    void detectsSustainedRateSlightlyAboveLimit() {
        for (int window = 1; window < WINDOWS_PER_SECOND; window++) {
            measureWindow(6_000);
        }
        assertTrue(measureWindow(6_000));
    }

    private boolean measureWindow(int framesPerSecond) {
        for (int senderId = 0; senderId < framesPerSecond / WINDOWS_PER_SECOND; senderId++) {
            meter.countFrame(senderId);
        }
        nowNs += 1_000_000_000 / WINDOWS_PER_SECOND;
        return meter.closeWindow(nowNs, MAX_FRAMES_PER_SECOND);
    }
}
