package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A shard gets 5,000 calls/s, of which a slow executor with a small queue refuses nearly all. */
final class RefusedHotPartitionTest {
    private static final int KIB = 1024;
    private static final long GIB = 1L << 30;
    private static final int CALLS_PER_MS = 5;
    private static final int STALL_MS = 100;
    private static final int DURATION_MS = 3000;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                    3,
                    1,
                    3,
                    1,
                    0.2,
                    0.2,
                    new ShardOptions(
                            EventQueue.START_WALL_TIME_MS,
                            Scenario.HOUR_MS,
                            GIB,
                            KIB * KIB,
                            16 * KIB,
                            0,
                            KIB * KIB,
                            GIB,
                            1_000,
                            1_000)));

    @Test
    void reportsHotPartitionWhoseCallsAreRefused() {
        assertEquals(1, countHotPartitions(1));
    }

    @Test
    void reportsNoneIfManyPartitionsShareTheCalls() {
        assertEquals(0, countHotPartitions(50));
    }

    private int countHotPartitions(int partitionCount) {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
        ReplicaHost leader = cluster.getShard(0).findLeader();

        for (int elapsedMs = 0; elapsedMs < DURATION_MS; elapsedMs++) {
            if (elapsedMs % (STALL_MS + 2) == 0) {
                leader.deliverInput(replica -> replica.stallExecutor(STALL_MS));
            }
            for (int index = 0; index < CALLS_PER_MS; index++) {
                long partitionId = ((long) elapsedMs * CALLS_PER_MS + index) % partitionCount;
                var command = new CounterApplication.Command(
                        partitionId, List.of(new CounterId(partitionId, 0)), "x".repeat(200));
                new DirectCall(
                                cluster,
                                INCREMENT,
                                command,
                                cluster.getRequests().createRequestId(INCREMENT))
                        .sendTo(leader);
            }
            cluster.runFor(1);
        }

        EngineStatistics statistics = leader.findStatus().engine();
        requireState(
                statistics.refusedCallCount() > 0.8 * CALLS_PER_MS * DURATION_MS,
                "refusedCallCount=" + statistics.refusedCallCount());
        return statistics.hotPartitions().size();
    }
}
