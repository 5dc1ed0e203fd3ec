package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.transport.relay.RelayRouter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition becomes hot at different offsets from its node's periodic CPU measurement, with default settings. */
final class IsolationDelayTest {
    private static final int NODE_COUNT = 6;
    private static final int RESERVED_NODE_COUNT = 3;
    private static final long EVENT_ID = 1;
    private static final int CALLS_PER_MS = 8;

    /** The calls use 60% of the leader's CPU, and nothing else uses any. */
    private static final CpuCosts COSTS = new CpuCosts(75 * EventQueue.US, 0, 0, 0, 0, 1_000_000);

    /** Up to 1.4 s to measure the rate, 0.9 s to report it, 2 s of getMinIsolationDelayMs, and 0.2 s to plan. */
    private static final int MAX_DELAY_MS = 4_500;

    private final CrowdApplication application = new CrowdApplication(this::chargeCall);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, application, createOptions());

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000, 2_000})
    void startsIsolationWithoutWaitingForPeriodicCpuMeasurement(int offsetMs) {
        cluster.waitUntilHealthy(ControlledCluster.TIMEOUT_MS);
        cluster.runFor(4_000 + offsetMs);
        cluster.getNodes().forEach(node -> node.getCpu().setCosts(COSTS, new SplittableRandom(1)));

        for (int elapsedMs = 0; elapsedMs < MAX_DELAY_MS; elapsedMs++) {
            for (int index = 0; index < CALLS_PER_MS; index++) {
                cluster.getRequests()
                        .submitCall(
                                application.countOrders,
                                new CrowdApplication.Request(EVENT_ID, elapsedMs * CALLS_PER_MS + index),
                                null);
            }
            cluster.runFor(1);
        }

        assertNotNull(cluster.getLatestState().findIsolatingShard(CrowdApplication.EVENT.hashPartition(EVENT_ID)));
    }

    private void chargeCall() {
        cluster.chargeCall();
    }

    private static ClusterOptions createOptions() {
        return new ClusterOptions(
                NODE_COUNT,
                NODE_COUNT - RESERVED_NODE_COUNT,
                3,
                1,
                1,
                0.5,
                CrowdScenario.createShardOptions(128 * 1024),
                new ClusterOptions.ControlPlane(
                        NODE_COUNT, RESERVED_NODE_COUNT, NODE_COUNT, ControlOptions.createDefault(1L << 32)),
                RelayRouter.DEFAULT_FRAMES_PER_SECOND,
                HeapBudget.DEFAULT_BYTES,
                true);
    }
}
