package io.hotshard.transport.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** For 20 s, each relay sends a frame every 5 ms unless it is paused. */
final class RelayPauseMonitorTest {
    @Test
    void dismissesOnlyPausingRelayOnce() {
        assertEquals(List.of(1), listDismissedNodeIds(4, true, (nodeId, timeMs) -> nodeId == 1 && timeMs % 1000 > 800));
    }

    @Test
    void ignoresShortPauses() {
        assertEquals(List.of(), listDismissedNodeIds(4, true, (nodeId, timeMs) -> nodeId == 1 && timeMs % 1000 > 880));
    }

    @Test
    void ignoresPausesOfLeader() {
        assertEquals(List.of(), listDismissedNodeIds(4, true, (nodeId, timeMs) -> timeMs % 1000 > 800));
    }

    @Test
    void keepsRelaysThatPauseInTurn() {
        assertEquals(List.of(), listDismissedNodeIds(4, true, (nodeId, timeMs) -> timeMs / 200 % 5 == nodeId));
    }

    @Test
    void ignoresRelayWithoutHighFanIn() {
        assertEquals(List.of(), listDismissedNodeIds(4, false, (nodeId, timeMs) -> nodeId == 1 && timeMs % 1000 > 800));
    }

    @Test
    void keepsOneOfTwoRelays() {
        assertEquals(List.of(), listDismissedNodeIds(2, true, (nodeId, timeMs) -> nodeId == 1 && timeMs % 1000 > 800));
    }

    private static List<Integer> listDismissedNodeIds(
            int relayCount, boolean hasHighFanIn, BiPredicate<Integer, Integer> isPaused) {
        RelayPauseMonitor monitor = new RelayPauseMonitor();
        List<Integer> dismissedNodeIds = new ArrayList<>();
        for (int timeMs = 0; timeMs < 20_000; timeMs += 5) {
            for (int nodeId = 0; nodeId < relayCount; nodeId++) {
                if (!isPaused.test(nodeId, timeMs) && monitor.recordFrame(nodeId, hasHighFanIn, timeMs * 1_000_000L)) {
                    dismissedNodeIds.add(nodeId);
                }
            }
        }
        return dismissedNodeIds;
    }
}
