package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** All replicas of one shard run with the default settings, and some of their links are slow or cut. */
final class ImpairedLinkTest {
    private static final int RELAY_FRAMES_PER_SECOND = 1000;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                            3, 1, 3, 1, 0.2, 0.2, ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30))
                    .withRelayThreshold(RELAY_FRAMES_PER_SECOND));

    private final Requests requests = cluster.getRequests();
    private final SimulatedShard shard = cluster.getShard(0);

    @BeforeEach
    void waitForPreferredLeader() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
    }

    @Test
    void keepsLeaderDuringLargeWriteOnSlowLinks() {
        cluster.getNetwork().setFrameFilter(new SlowNetwork(cluster, 1, 100));
        long term = shard.getTerm();
        requests.executeRequest(INCREMENT, createCommand(6, 65_000));
        Preconditions.requireState(shard.getTerm() == term, "a write of 6 rows caused an election");

        requests.submitCall(INCREMENT, createCommand(60, 65_000), requests.createRequestId(INCREMENT));
        cluster.runFor(3000);

        assertEquals(0, shard.getTerm() - term, "electionCount");
    }

    @Test
    @ExpectedToFail(value = "replication takes no detour", withExceptions = AssertionFailedError.class)
    void replicatesToFollowerThatReachesOnlyTheOtherFollower() {
        ReplicaHost leader = shard.findLeader();
        ReplicaHost follower = shard.getHosts().stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        long rowCount = follower.findStatus().rowCount();
        cluster.getNetwork()
                .blockLink(leader.getNode().getEndpoint(), follower.getNode().getEndpoint());
        cluster.getNetwork()
                .blockLink(follower.getNode().getEndpoint(), leader.getNode().getEndpoint());

        runSetup(() -> requests.executeRequest(INCREMENT, createCommand(60, 0)).requireResult());
        cluster.runFor(60_000);

        long addedRowCount = follower.findStatus().rowCount() - rowCount;
        assertTrue(addedRowCount >= 60, "the follower has addedRowCount=" + addedRowCount);
    }

    @Test
    void exportsWhileClientReachesOnlyFollowers() {
        requests.executeRequest(INCREMENT, createCommand(1, 0));
        List<Counter> expectedRows = requests.exportTable(COUNTERS);
        int clientEndpoint = cluster.getClientEndpoints().getFirst();
        int leaderEndpoint = shard.findLeader().getNode().getEndpoint();

        cluster.getNetwork().blockLink(clientEndpoint, leaderEndpoint);
        cluster.getNetwork().blockLink(leaderEndpoint, clientEndpoint);
        // An ordinary call reaches the leader through another node.
        requests.executeRequest(CounterApplication.READ, createCommand(1, 0));

        assertEquals(expectedRows, assertDoesNotThrow(() -> requests.exportTable(COUNTERS)));
    }

    @Test
    void startsDetourForExportAlone() {
        requests.executeRequest(INCREMENT, createCommand(20, 60_000));
        List<Counter> expectedRows = requests.exportTable(COUNTERS);
        int leaderEndpoint = shard.findLeader().getNode().getEndpoint();

        cluster.getClientEndpoints().forEach(endpoint -> cluster.getNetwork().blockLink(endpoint, leaderEndpoint));

        assertEquals(expectedRows, requests.exportTable(COUNTERS));
    }

    private static Command createCommand(int rowCount, int paddingLength) {
        return new Command(
                0,
                LongStream.range(0, rowCount)
                        .mapToObj(key -> new CounterId(0, key))
                        .toList(),
                "x".repeat(paddingLength));
    }
}
