package io.hotshard.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class LoanCycleTest {
    private static final long INTERVAL_NS = 10_000_000;

    private final LoanCycle cycle = new LoanCycle();

    @Test
    void isActiveWithFewCallsOnlyWhileTheNodeIsCongested() {
        cycle.recordFlush(1, true, INTERVAL_NS, 0);
        assertTrue(cycle.isActive());
        cycle.recordFlush(1, false, INTERVAL_NS, INTERVAL_NS);
        assertFalse(cycle.isActive());
    }

    @Test
    void flushesAtTheNextCommitOrAfterTwoIntervals() {
        cycle.recordFlush(LoanCycle.MIN_CALL_COUNT, false, INTERVAL_NS, 0);
        assertTrue(cycle.isActive());
        assertEquals(2 * INTERVAL_NS, cycle.getFlushTimeNs());
        cycle.recordCommit(5);
        assertEquals(5, cycle.getFlushTimeNs());
    }

    @Test
    void ignoresCallsThatStayParkedForAnUnavailableOwner() {
        cycle.recordFlush(1_000, false, INTERVAL_NS, 0);
        cycle.recordFlush(1_001, false, INTERVAL_NS, INTERVAL_NS);
        assertFalse(cycle.isActive());
    }

    @Test
    void letsNewCallsOvertakeOnlyUntilTheNextFlush() {
        cycle.recordFlush(100, false, INTERVAL_NS, 0);
        assertTrue(cycle.prefersNewCalls(false));
        assertTrue(cycle.prefersNewCalls(true));
        cycle.recordFlush(200, false, INTERVAL_NS, INTERVAL_NS);
        assertFalse(cycle.prefersNewCalls(true));
    }
}
