package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.cluster.ShardOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's link to a follower is cut while writes are always in flight. */
final class LoadedTakeoverTest {
    @ParameterizedTest
    @CsvSource({"3, true", "5, false"})
    void replacesLeaderInOneElection(int replicaCount, boolean restartsFollower) {
        for (int seed = 1; seed <= 4; seed++) {
            ShardOptions options = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30);
            try (SimulatedCluster cluster = new SimulatedCluster(
                    seed,
                    new CounterApplication(),
                    new ClusterOptions(replicaCount, 1, replicaCount, 1, 0.2, 0.2, options))) {
                checkTakeover(cluster, restartsFollower);
            }
        }
    }

    private static void checkTakeover(SimulatedCluster cluster, boolean restartsFollower) {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
        SimulatedShard shard = cluster.getShard(0);
        ReplicaHost leader = shard.findLeader();
        SimulatedNode follower = shard.getHosts().stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow()
                .getNode();
        long term = shard.getTerm();
        cluster.getNetwork().blockLink(leader.getNode().getEndpoint(), follower.getEndpoint());
        cluster.getNetwork().blockLink(follower.getEndpoint(), leader.getNode().getEndpoint());
        if (restartsFollower) {
            follower.crashProcess(false);
            follower.startProcess();
        }

        Requests requests = cluster.getRequests();
        for (int callCount = 0; callCount < 10_000; callCount++) {
            requests.submitCall(INCREMENT, ImpairedLinkTest.createCommand(1, 0), requests.createRequestId(INCREMENT));
            cluster.runFor(1);
        }

        assertNotEquals(leader, shard.findLeader());
        assertEquals(1, shard.getTerm() - term, "electionCount");
    }
}
