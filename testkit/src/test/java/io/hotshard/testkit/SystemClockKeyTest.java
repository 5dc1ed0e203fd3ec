package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The key or the partition of a borrowed row comes from the system clock. Times are simulated. */
final class SystemClockKeyTest {
    private static final int DURATION_MS = 5_000;

    private static final int SEED_COUNT = 5;

    private boolean selectsPartition;

    private final TransactionFunction<Command, Counts> appendWithClockKey = CounterApplication.defineFunction(
                    "appendWithClockKey")
            .writes((context, command) -> {
                long systemTimeMs = this.cluster.getEvents().getWallTimeMs();
                long buyerId = Scenario.getNeighborId(command.buyerId(), selectsPartition ? systemTimeMs : 0);
                context.put(COUNTERS, new Counter(buyerId, systemTimeMs, 1, ""));
                return Result.ok(new Counts(List.of()));
            });

    private SimulatedCluster cluster;

    @Test
    void servesHomePartitionBesideStreamOfCalls() {
        assertLocalCallsContinue(100);
    }

    @Test
    void servesHomePartitionBesideOneCallThatCannotCommit() {
        selectsPartition = true;
        assertLocalCallsContinue(DURATION_MS);
    }

    @Test
    void servesHomePartitionBesideStreamOfCallsThatCannotCommit() {
        selectsPartition = true;
        assertLocalCallsContinue(100);
    }

    private void assertLocalCallsContinue(int remoteCallIntervalMs) {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            try (SimulatedCluster started = startCluster(seed)) {
                cluster = started;
                long homeId = findPartitionId(Scenario.HOME);
                Command arguments =
                        new Command(homeId, List.of(new CounterId(homeId, 0)), "", findPartitionId(Scenario.OWNER));
                int seedBaselineCount = countSequentialCalls(arguments);
                scheduleRemoteCalls(arguments, remoteCallIntervalMs);
                int seedCallCount = countSequentialCalls(arguments);
                assertTrue(
                        seedCallCount > seedBaselineCount * 3 / 4,
                        "seed=" + seed + ", callCount=" + seedCallCount + ", baselineCallCount=" + seedBaselineCount);
            }
        }
    }

    private SimulatedCluster startCluster(long seed) {
        SimulatedCluster started = new SimulatedCluster(
                seed,
                new CatalogUpdateTest.Version(List.of(COUNTERS), List.of(INCREMENT, appendWithClockKey)),
                new ClusterOptions(
                        3, 2, 3, 1, 2, 4, ClusterOptions.createUnreplicated(1).shardOptions()));
        started.waitUntilHealthy(Scenario.TIMEOUT_MS);
        return started;
    }

    private void scheduleRemoteCalls(Command arguments, int intervalMs) {
        Requests requests = cluster.getRequests();
        for (int delayMs = 0; delayMs < DURATION_MS; delayMs += intervalMs) {
            cluster.getEvents().schedule(delayMs * EventQueue.MS, () -> {
                var _ = requests.submitCall(
                        appendWithClockKey, arguments, requests.createRequestId(appendWithClockKey));
            });
        }
    }

    /** Returns how many local calls commit in DURATION_MS. */
    private int countSequentialCalls(Command arguments) {
        long endMs = cluster.getEvents().getWallTimeMs() + DURATION_MS;
        int callCount = 0;
        for (; cluster.getEvents().getWallTimeMs() < endMs; callCount++) {
            cluster.getRequests().executeRequest(INCREMENT, arguments);
        }
        return callCount;
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
