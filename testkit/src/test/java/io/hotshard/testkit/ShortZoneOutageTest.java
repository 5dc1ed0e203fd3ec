package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Restores the zone of {@link TourTest} after 3 s, while the controller is still placing arbiters. */
final class ShortZoneOutageTest {
    private static final int MAX_GAP_MS = 1_500;
    private static final int MAX_LATENCY_MS = 500;

    @AutoClose
    private final ScaleScenario scenario = new ScaleScenario(1, 39, true, new TourDates(0.01));

    @Test
    void keepsSellingEveryDateWhileTheZoneReturns() {
        List<SimulatedNode> lostNodes = scenario.listNodesInLeaderZone();
        runLoadWithoutLongGaps(1);
        lostNodes.forEach(node -> node.crashProcess(true));
        runLoadWithoutLongGaps(2);
        runLoadWithoutLongGaps(1);

        lostNodes.forEach(SimulatedNode::startProcess);

        runLoadWithoutLongGaps(2).assertPromptAnswers(MAX_LATENCY_MS);
        scenario.auditOrders();
    }

    private ScaleReport runLoadWithoutLongGaps(int secondCount) {
        ScaleReport report = scenario.runLoad(1, secondCount);
        PaidOrderGaps.Maximums gaps = scenario.gaps.takeMaximums();
        assertEquals(TourDates.COUNT, gaps.gapsMsByEventId().size(), gaps::toString);
        assertTrue(Math.max(gaps.eventGapMs(), gaps.walletShardGapMs()) <= MAX_GAP_MS, gaps::toString);
        return report;
    }
}
