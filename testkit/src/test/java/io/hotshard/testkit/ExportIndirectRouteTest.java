package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client exports a constant table while it is cut off from one node after another, so its indirect routes begin and fail. */
final class ExportIndirectRouteTest {
    private static final int NODE_COUNT = 4;
    private static final int ROW_COUNT = 60;
    private static final int CUT_COUNT = 60;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void returnsEachRowOnce(long seed) {
        ShardOptions shardOptions = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30);
        ClusterOptions options =
                new ClusterOptions(NODE_COUNT, NODE_COUNT, 3, 1, 1, 1, shardOptions).withRelayThreshold(1000);
        try (SimulatedCluster cluster = new SimulatedCluster(seed, new CounterApplication(), options)) {
            cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            Requests requests = cluster.getRequests();
            for (int partitionId = 0; partitionId < ROW_COUNT; partitionId++) {
                requests.executeRequest(
                        INCREMENT, new Command(partitionId, List.of(new CounterId(partitionId, 0)), ""));
            }
            List<Counter> expectedRows = requests.exportTable(COUNTERS);

            long endNs = cluster.getEvents().getMonotonicNs() + scheduleCuts(cluster, new SplittableRandom(seed));

            while (cluster.getEvents().getMonotonicNs() < endNs) {
                assertEquals(expectedRows, requests.exportTable(COUNTERS));
            }
        }
    }

    /** Returns the delay of the last cut's end. */
    private static long scheduleCuts(SimulatedCluster cluster, SplittableRandom random) {
        int clientEndpoint = cluster.getClientEndpoints().getFirst();
        long delayNs = 0;
        for (int count = 0; count < CUT_COUNT; count++) {
            int nodeEndpoint =
                    cluster.getNodes().get(random.nextInt(NODE_COUNT)).getEndpoint();
            cluster.getEvents().schedule(delayNs, () -> {
                cluster.getNetwork().unblockAllLinks();
                cluster.getNetwork().blockLink(clientEndpoint, nodeEndpoint);
                cluster.getNetwork().blockLink(nodeEndpoint, clientEndpoint);
            });
            delayNs += random.nextLong(500, 1000) * EventQueue.MS;
        }
        cluster.getEvents().schedule(delayNs, cluster.getNetwork()::unblockAllLinks);
        return delayNs;
    }
}
