package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.testkit.LedgerWorkload.KeyLayout;
import io.hotshard.testkit.LedgerWorkload.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Four shards keep inserting changing keys into two ledgers of one of them. Latencies are in simulated time. */
final class LedgerContentionTest {
    private static final int SHARD_COUNT = 4;
    private static final int DURATION_MS = 2_000;
    private static final long MAX_LATENCY_MS = DURATION_MS / 2;

    private final SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new LedgerWorkload(random).getApplication(),
            new ClusterOptions(
                    SHARD_COUNT,
                    SHARD_COUNT,
                    3,
                    1,
                    1,
                    1,
                    ClusterOptions.createUnreplicated(1).shardOptions()));

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SHOP_COUNTER")
    void starvesNoCall(KeyLayout layout) {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        Requests requests = cluster.getRequests();
        long firstLedgerId = findPartitionId(Scenario.OWNER);
        List<Supplier<CallOutcome<Empty>>> calls = new ArrayList<>();

        for (int ms = 0; ms < DURATION_MS; ms++) {
            for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
                List<Long> ledgerIds = random.longs(random.nextInt(1, 4), 0, 2)
                        .mapToObj(distance -> Scenario.getNeighborId(firstLedgerId, distance))
                        .toList();
                Order order = new Order(findPartitionId(shardId), ledgerIds, layout, random.nextInt(4) == 0);
                calls.add(requests.submitCall(
                        LedgerWorkload.ADD_UNITS, order, requests.createRequestId(LedgerWorkload.ADD_UNITS)));
            }
            cluster.runFor(1);
        }

        for (Supplier<CallOutcome<Empty>> call : calls) {
            CallOutcome<Empty> outcome = call.get();
            outcome.requireResult();
            long latencyMs = (outcome.endNs() - outcome.startNs()) / EventQueue.MS;
            assertTrue(latencyMs < MAX_LATENCY_MS, "latencyMs=" + latencyMs);
        }
        LedgerWorkload.checkIdOrder(requests);
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
