package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.MemoryLease;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LargePageAdmissionTest {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(LargePageAdmission.TIMEOUT_SECONDS);

    private final LargePageAdmission admission = new LargePageAdmission();

    @BeforeEach
    void startWaiting() {
        admission.setLease(new MemoryLease() {
            @Override
            public boolean tryAcquireBytes(long byteCount) {
                return false;
            }

            @Override
            public void releaseBytes(long byteCount) {
                throw new AssertionError("nothing was acquired");
            }
        });
        admission.recordRefusal(0);
        assertFalse(admission.tryStartRequest(0, 0));
    }

    @Test
    void timesOutAfterContinuousRefusals() {
        for (long nowNs = 0; nowNs <= TIMEOUT_NS; nowNs += LargePageAdmission.RETRY_INTERVAL_NS) {
            assertFalse(admission.tryStartRequest(0, nowNs));
        }
        assertTrue(admission.hasTimedOut(TIMEOUT_NS));
    }

    /** A consumer makes no attempt while its buffer is full. */
    @Test
    void ignoresTimeWithoutAttempts() {
        assertFalse(admission.tryStartRequest(0, 2 * TIMEOUT_NS));
        assertFalse(admission.hasTimedOut(2 * TIMEOUT_NS));
    }
}
