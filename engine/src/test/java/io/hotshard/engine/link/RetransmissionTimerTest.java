package io.hotshard.engine.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts after a first contact, which is urgent until the other leader has answered its probe. */
final class RetransmissionTimerTest {
    private static final long MS = 1_000_000;

    private final LinkTimeouts timeouts = new LinkTimeouts(() -> 1_000);
    private final RetransmissionTimer timer = new RetransmissionTimer(timeouts);
    private final long initialTimeoutNs = timeouts.getTimeoutNs(LinkWait.URGENT);

    @BeforeEach
    void completeFirstContact() {
        completeFirstContact(timer);
    }

    @Test
    void takesNoSampleFromDeferredAcknowledgements() {
        for (int linkIndex = 0; linkIndex < 100; linkIndex++) {
            RetransmissionTimer linkTimer = new RetransmissionTimer(timeouts);
            completeFirstContact(linkTimer);
            linkTimer.recordResponse(500 * MS);
        }
        assertEquals(initialTimeoutNs, timeouts.getTimeoutNs(LinkWait.URGENT));
    }

    @Test
    void givesTheNextUrgentWaitItsWholeTimeout() {
        assertFalse(timer.checkExpiry(LinkWait.URGENT, 500 * MS));
        assertTrue(timer.checkExpiry(LinkWait.URGENT, 500 * MS + initialTimeoutNs));
    }

    private static void completeFirstContact(RetransmissionTimer linkTimer) {
        linkTimer.checkExpiry(LinkWait.URGENT, 0);
        linkTimer.checkExpiry(LinkWait.DEFERRED, 5 * MS);
    }
}
