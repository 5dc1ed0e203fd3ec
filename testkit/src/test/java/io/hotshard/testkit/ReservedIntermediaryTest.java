package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.testkit.CrowdApplication.Request;
import io.hotshard.transport.relay.RelayRouter;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader of an isolated event reaches only its followers, which are reserved and so no relay candidates. */
final class ReservedIntermediaryTest {
    private static final long EVENT_ID = 42;
    private static final int REPLICA_COUNT = 3;
    private static final int PURCHASE_COUNT = 50;
    private static final long MAX_DURATION_NS = 3_000 * EventQueue.MS;

    private final CrowdApplication application = new CrowdApplication(() -> {});

    /** The durations are simulated. */
    @ParameterizedTest(name = "nodeCount={0}, seed={1}")
    @CsvSource({"6, 1", "6, 2", "16, 1", "32, 1", "70, 1"})
    void routesLoansThroughFollowers(int nodeCount, long seed) {
        try (ControlledCluster test = new ControlledCluster(createCluster(nodeCount, seed))) {
            long hash = CrowdApplication.EVENT.hashPartition(EVENT_ID);
            assertNull(test.runCommand(0, new Command.Isolate("event:" + EVENT_ID)));
            test.waitForState(state -> state.isPartitionPlaced(hash), ControlledCluster.TIMEOUT_MS);
            test.waitUntilSettled();
            ShardRecord shard = test.getState().getOwner(hash);
            ReplicaHost leader = test.cluster.getShard(shard.shardId()).findLeader();
            for (SimulatedNode node : test.cluster.getNodes()) {
                if (!shard.replicas().getNodeIds().contains(node.getNodeId())) {
                    test.cluster.getNetwork().blockLink(leader.getNode().getEndpoint(), node.getEndpoint());
                    test.cluster
                            .getNetwork()
                            .blockLink(node.getEndpoint(), leader.getNode().getEndpoint());
                }
            }

            // The later rounds follow the expiry of the routes and of the record of failed intermediaries.
            for (int round = 0; round < 3; round++) {
                long startNs = test.events.getMonotonicNs();
                executePurchases(test.cluster.getRequests(), (long) round * PURCHASE_COUNT);
                long durationNs = test.events.getMonotonicNs() - startNs;
                assertTrue(durationNs < MAX_DURATION_NS, "round=" + round + ", durationNs=" + durationNs);
                test.events.runFor(6_000);
            }
            assertEquals(leader, test.cluster.getShard(shard.shardId()).findLeader());
        }
    }

    private SimulatedCluster createCluster(int nodeCount, long seed) {
        ClusterOptions options = new ClusterOptions(
                nodeCount,
                nodeCount - REPLICA_COUNT,
                REPLICA_COUNT,
                1,
                1,
                1,
                CrowdScenario.createShardOptions(1 << 16),
                new ClusterOptions.ControlPlane(
                        nodeCount, REPLICA_COUNT, nodeCount, ControlOptions.createDefault(1L << 32)),
                RelayRouter.DEFAULT_FRAMES_PER_SECOND,
                HeapBudget.DEFAULT_BYTES,
                true);
        return new SimulatedCluster(seed, application, options);
    }

    private void executePurchases(Requests requests, long firstFanId) {
        LongStream.range(firstFanId, firstFanId + PURCHASE_COUNT)
                .mapToObj(fanId -> requests.submitCall(
                        application.purchase,
                        new Request(EVENT_ID, fanId),
                        requests.createRequestId(application.purchase)))
                .toList()
                .forEach(outcome -> TicketingScenario.requireOk(outcome.get()));
    }
}
