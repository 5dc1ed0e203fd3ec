package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Calls write 3.9 MB each, while every node leads two shards whose frames share its links. */
final class LargeWriteTest {
    private static final int WRITE_COUNT = 4;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                    3, 6, 3, 1, 0.2, 0.2, ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30)));

    @BeforeEach
    void waitForPreferredLeaders() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
    }

    @ParameterizedTest(name = "megabitsPerSecond={0}")
    @ValueSource(ints = {10, 30, 100, 300})
    void keepsLeadersOfAllShardsOnSlowLinks(int megabitsPerSecond) {
        assertWritesKeepTerms(megabitsPerSecond);
    }

    @Test
    @ExpectedToFail(
            value = "the minimum window takes longer than the election timeout to send",
            withExceptions = AssertionFailedError.class)
    void keepsLeadersOnLinksOfFiveMegabits() {
        assertWritesKeepTerms(5);
    }

    private void assertWritesKeepTerms(int megabitsPerSecond) {
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 1, megabitsPerSecond));
        List<Long> terms = listTerms();

        writeRows();

        assertEquals(terms, listTerms());
    }

    @ParameterizedTest(name = "megabitsPerSecond={0}")
    @ValueSource(ints = {7, 10, 15, 20, 30, 100, 300})
    void keepsLeadersWhileAllShardsSaturateSlowLinks(int megabitsPerSecond) {
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 1, megabitsPerSecond));
        List<Long> terms = listTerms();

        Requests requests = cluster.getRequests();
        for (long partitionId = 0; partitionId < 16; partitionId++) {
            requests.submitCall(INCREMENT, createLargeWrite(partitionId), requests.createRequestId(INCREMENT));
        }
        cluster.runFor(5000);

        assertEquals(terms, listTerms());
    }

    @Test
    void commitsAlthoughFragmentsAreLost() {
        SplittableRandom random = new SplittableRandom(1);
        cluster.getNetwork().setFrameFilter((_, _, frame) -> frame.length < 4096 || random.nextInt(25) > 0);

        writeRows();
    }

    private void writeRows() {
        for (int count = 0; count < WRITE_COUNT; count++) {
            cluster.getRequests().executeRequest(INCREMENT, createLargeWrite(0));
        }
        cluster.waitUntilIdle(Scenario.TIMEOUT_MS);
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
    }

    private static Command createLargeWrite(long partitionId) {
        List<CounterId> counterIds = LongStream.range(0, 60)
                .mapToObj(key -> new CounterId(partitionId, key))
                .toList();
        return new Command(partitionId, counterIds, "x".repeat(65_000));
    }

    private List<Long> listTerms() {
        return cluster.getShards().stream().map(SimulatedShard::getTerm).toList();
    }
}
