package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ZoneAvoidanceTest {
    @AutoClose
    private final ControlledCluster test = new ControlledCluster(1, 6, 0, 3, ControlOptions.createDefault(1L << 32));

    @ParameterizedTest(name = "zoneIndex={0}")
    @ValueSource(ints = {0, 2})
    void movesAllLeadersOutOfAZoneThatLosesPackets(int zoneIndex) {
        test.waitUntilSettled();
        for (int second = 0; second < 30; second++) {
            for (SimulatedNode node : listZoneNodes(zoneIndex)) {
                test.cluster
                        .getNodes()
                        .forEach(peer ->
                                node.getRuntime().getRetransmissionRates().addCounts(peer.getNodeId(), 200, 2));
            }
            test.events.runFor(1_000);
        }
        assertLeadersStayOutOf(zoneIndex);
    }

    /** Zone 2 has the first controller, which the first outage replaces. */
    @ParameterizedTest(name = "zoneIndex={0}")
    @ValueSource(ints = {0, 2})
    void returnsNoLeaderToAZoneAfterItsSecondOutage(int zoneIndex) {
        for (int outageCount = 0; outageCount < 2; outageCount++) {
            test.waitUntilSettled();
            assertTrue(hasLeader(zoneIndex));
            listZoneNodes(zoneIndex).forEach(node -> node.crashProcess(true));
            test.events.runFor(8_000);
            listZoneNodes(zoneIndex).forEach(SimulatedNode::startProcess);
        }
        test.waitUntilSettled();
        assertLeadersStayOutOf(zoneIndex);
    }

    private void assertLeadersStayOutOf(int zoneIndex) {
        for (int second = 0; second < 30; second++) {
            assertFalse(hasLeader(zoneIndex), "second=" + second);
            test.events.runFor(1_000);
        }
    }

    private boolean hasLeader(int zoneIndex) {
        return test.cluster.getShards().stream()
                .anyMatch(shard ->
                        listZoneNodes(zoneIndex).contains(shard.findLeader().getNode()));
    }

    private List<SimulatedNode> listZoneNodes(int zoneIndex) {
        return List.of(test.getNode(zoneIndex), test.getNode(zoneIndex + 3));
    }
}
