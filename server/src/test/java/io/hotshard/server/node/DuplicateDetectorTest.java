package io.hotshard.server.node;

import static io.hotshard.server.node.DuplicateDetector.REFUSAL_TIMEOUT_NS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DuplicateDetectorTest {
    private final DuplicateDetector detector = new DuplicateDetector();

    @BeforeEach
    void setPeerCount() {
        detector.setPeerCount(2);
    }

    @Test
    void stopsNodeWithDataOnlyAfterRecentRefusalsOfMajority() {
        assertFalse(detector.recordRefusal(1, 0));
        assertFalse(detector.recordRefusal(1, REFUSAL_TIMEOUT_NS));
        assertFalse(detector.recordRefusal(2, 2 * REFUSAL_TIMEOUT_NS));
        detector.recordAcceptance(2);
        assertFalse(detector.recordRefusal(1, 2 * REFUSAL_TIMEOUT_NS));
        assertTrue(detector.recordRefusal(2, 2 * REFUSAL_TIMEOUT_NS));
    }

    @Test
    void stopsSoleReplicaAtTheFirstRefusal() {
        detector.setHasSoleReplica(true);
        detector.recordAcceptance(2);
        assertTrue(detector.recordRefusal(1, 0));
    }

    @Test
    void stopsNodeWithDataThatNoPeerAccepts() {
        assertFalse(detector.recordRefusal(1, 0));
        assertFalse(detector.recordRefusal(1, DuplicateDetector.STORED_DATA_TIMEOUT_NS - 1));
        assertTrue(detector.recordRefusal(1, DuplicateDetector.STORED_DATA_TIMEOUT_NS));
    }

    @Test
    void stopsNodeOnceNoPeerAcceptsItAnyMore() {
        long timeoutNs = DuplicateDetector.STORED_DATA_TIMEOUT_NS;
        detector.recordAcceptance(1);
        detector.recordAcceptance(2);
        assertFalse(detector.recordRefusal(1, 0));
        assertFalse(detector.recordRefusal(1, timeoutNs));

        detector.recordFailedDial(2);
        assertFalse(detector.recordRefusal(1, 2 * timeoutNs));
        assertTrue(detector.recordRefusal(1, 3 * timeoutNs));
    }

    @Test
    void stopsEmptyNodeThatNoPeerAccepts() {
        detector.setHasStoredData(false);
        assertFalse(detector.recordRefusal(1, 0));
        assertTrue(detector.recordRefusal(1, REFUSAL_TIMEOUT_NS));
    }

    @Test
    void keepsEmptyNodeThatOnePeerHasAccepted() {
        detector.setHasStoredData(false);
        assertFalse(detector.recordRefusal(1, 0));
        detector.recordAcceptance(2);
        assertFalse(detector.recordRefusal(1, REFUSAL_TIMEOUT_NS));
    }
}
