package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowRelayMonitorTest {
    @Test
    void dismissesOneSlowRelayPerInterval() {
        assertEquals(List.of(2), collectDismissals(true, 5, 6, 60, 4, 40));
    }

    @Test
    void keepsRelaysThatAreAllSlowOrOnlySlightlySlower() {
        assertEquals(List.of(), collectDismissals(true, 50, 60, 90, 40, 40));
        assertEquals(List.of(), collectDismissals(true, 1, 1, 15, 1, 1));
    }

    @Test
    void keepsRelaysThatWaitForCallsOrHaveFewPeers() {
        assertEquals(List.of(), collectDismissals(false, 5, 6, 60, 4, 5));
        assertEquals(List.of(), collectDismissals(true, 5, 6, 60));
    }

    /** Runs for 20 s, in which each relay is answered as soon as its calls arrive. */
    private static List<Integer> collectDismissals(boolean hasHighFanIn, int... turnaroundsMs) {
        SlowRelayMonitor monitor = new SlowRelayMonitor();
        List<Integer> dismissedNodeIds = new ArrayList<>();
        for (long timeMs = 0; timeMs < 20_000; timeMs++) {
            for (int nodeId = 0; nodeId < turnaroundsMs.length; nodeId++) {
                if (timeMs % turnaroundsMs[nodeId] == 0) {
                    dismissedNodeIds.add(monitor.recordCalls(nodeId, hasHighFanIn, timeMs * 1_000_000));
                    monitor.recordReplies(nodeId, timeMs * 1_000_000);
                }
            }
        }
        return dismissedNodeIds.stream()
                .filter(nodeId -> nodeId != Frames.NO_NODE)
                .toList();
    }
}
