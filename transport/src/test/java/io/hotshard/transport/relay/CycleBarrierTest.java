package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CycleBarrierTest {
    private static final long MS = 1_000_000;
    private static final long INTERVAL_NS = 12 * MS;

    private final CycleBarrier barrier = new CycleBarrier();
    private final List<Integer> releasedNodeIds = new ArrayList<>();

    @Test
    void holdsNoFrameOfTheOnlyLeader() {
        assertEquals(List.of(1), sendReplies(1, INTERVAL_NS, 0));
        assertEquals(List.of(1), sendReplies(1, INTERVAL_NS, MS));
    }

    @Test
    void releasesFramesWhenEachLeaderHasSentOne() {
        startCycle();
        assertEquals(List.of(), sendReplies(2, INTERVAL_NS, MS));
        assertEquals(List.of(), sendReplies(2, INTERVAL_NS, 2 * MS));
        assertEquals(List.of(2, 2, 1), sendReplies(1, INTERVAL_NS, 3 * MS));
    }

    @Test
    void limitsTheWaitForStalledLeaderAndThenIgnoresIt() {
        startCycle();
        sendReplies(1, INTERVAL_NS, MS);
        assertEquals(15 * MS, barrier.releaseDueFrames(MS));
        assertEquals(List.of(1), releaseDueFrames(15 * MS));

        assertEquals(List.of(1), sendReplies(1, INTERVAL_NS, CycleBarrier.MEMBERSHIP_TIMEOUT_NS));
        assertEquals(List.of(1), sendReplies(1, INTERVAL_NS, CycleBarrier.MEMBERSHIP_TIMEOUT_NS + MS));
    }

    @Test
    void neitherHoldsNorAwaitsLeaderWithShortInterval() {
        startCycle();
        assertEquals(List.of(3), sendReplies(3, MS, MS));
        sendReplies(1, INTERVAL_NS, MS);
        assertEquals(List.of(1, 2), sendReplies(2, INTERVAL_NS, MS));
    }

    @Test
    void releasesFramesAtTheByteLimit() {
        startCycle();
        barrier.submitFrame(1, CycleBarrier.MAX_HELD_BYTES, () -> releasedNodeIds.add(1));
        assertEquals(List.of(1), releaseDueFrames(MS));
    }

    /** Makes nodes 1 and 2 members, with a release at time 0. */
    private void startCycle() {
        sendReplies(1, INTERVAL_NS, 0);
        assertEquals(List.of(2), sendReplies(2, INTERVAL_NS, 0));
    }

    private List<Integer> sendReplies(int nodeId, long intervalNs, long nowNs) {
        barrier.recordReplies(nodeId, intervalNs, nowNs);
        barrier.submitFrame(nodeId, 100, () -> releasedNodeIds.add(nodeId));
        return releaseDueFrames(nowNs);
    }

    private List<Integer> releaseDueFrames(long nowNs) {
        barrier.releaseDueFrames(nowNs);
        List<Integer> nodeIds = List.copyOf(releasedNodeIds);
        releasedNodeIds.clear();
        return nodeIds;
    }
}
