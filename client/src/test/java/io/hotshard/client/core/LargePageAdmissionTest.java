package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.MemoryLease;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LargePageAdmissionTest {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(LargePageAdmission.TIMEOUT_SECONDS);

    @Test
    void countsOnlyTheTimeOfContinuousAttempts() {
        LargePageAdmission admission = new LargePageAdmission();
        admission.setLease(new MemoryLease() {
            @Override
            public boolean tryAcquireBytes(long byteCount) {
                return false;
            }

            @Override
            public void releaseBytes(long byteCount) {}
        });
        admission.recordRefusal(0);
        assertFalse(admission.tryStartRequest(0, 0));

        // The stream's own reader has been blocked since the first attempt.
        long startNs = 2 * TIMEOUT_NS;
        for (long nowNs = startNs; nowNs < startNs + TIMEOUT_NS; nowNs += LargePageAdmission.RETRY_INTERVAL_NS) {
            assertFalse(admission.tryStartRequest(0, nowNs));
            assertFalse(admission.hasTimedOut(nowNs));
        }

        assertFalse(admission.tryStartRequest(0, startNs + TIMEOUT_NS));
        assertTrue(admission.hasTimedOut(startNs + TIMEOUT_NS));
    }
}
