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
    void replicatesToFollowerThatReachesOnlyTheOtherFollower() {
        ReplicaHost leader = shard.findLeader();
        ReplicaHost follower = listFollowers().getFirst();
        long rowCount = follower.findStatus().rowCount();
        cutLink(leader, follower);

        runSetup(() -> requests.executeRequest(INCREMENT, createCommand(60, 0)).requireResult());
        cluster.runFor(60_000);

        long addedRowCount = follower.findStatus().rowCount() - rowCount;
        assertTrue(addedRowCount >= 60, "the follower has addedRowCount=" + addedRowCount);
    }

    @Test
    void replicatesToCutFollowerWhileAnotherOfFiveIsDown() {
        ShardOptions options = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30);
        try (SimulatedCluster fiveNodes =
                new SimulatedCluster(1, new CounterApplication(), new ClusterOptions(5, 1, 5, 1, 0.2, 0.2, options))) {
            fiveNodes.waitUntilHealthy(Scenario.TIMEOUT_MS);
            fiveNodes.runFor(Scenario.TIMEOUT_MS);
            ReplicaHost leader = fiveNodes.getShard(0).findLeader();
            List<ReplicaHost> followers = fiveNodes.getShard(0).getHosts().stream()
                    .filter(host -> host != leader)
                    .toList();
            long rowCount = followers.getFirst().findStatus().rowCount();
            followers.getLast().getNode().crashProcess(false);
            cutLink(fiveNodes, leader, followers.getFirst());

            fiveNodes.getRequests().executeRequest(INCREMENT, createCommand(60, 0));
            fiveNodes.runFor(30_000);

            long addedRowCount = followers.getFirst().findStatus().rowCount() - rowCount;
            assertTrue(addedRowCount >= 60, "the follower has addedRowCount=" + addedRowCount);
        }
    }

    @Test
    @ExpectedToFail("a follower that receives its leader's frames causes no takeover")
    void regainsRedundancyIfFollowerReceivesButCannotAnswerItsLeader() {
        cluster.getNetwork()
                .blockLink(
                        listFollowers().getFirst().getNode().getEndpoint(),
                        shard.findLeader().getNode().getEndpoint());

        cluster.runFor(30_000);

        assertEquals(
                List.of(true, true),
                shard.findLeader().findStatus().replica().followers().stream()
                        .map(follower -> follower.reachable())
                        .toList());
    }

    @Test
    void backsOffWhileLinkIsCutAndThenRestoresPreferredLeader() {
        ReplicaHost preferredLeader = shard.findLeader();
        long term = shard.getTerm();
        cutLink(preferredLeader, listFollowers().getFirst());

        cluster.runFor(400_000);

        // The takeovers are followed by backoffs of 60, 120 and 240 s, and each backoff by a transfer.
        assertEquals(5, shard.getTerm() - term, "electionCount");
        cluster.getNetwork().unblockAllLinks();
        cluster.runFor(90_000);
        assertEquals(preferredLeader, shard.findLeader());
    }

    @Test
    void toleratesCrashOfFormerLeaderAfterCutUnderLoad() {
        ReplicaHost leader = shard.findLeader();
        List<ReplicaHost> followers = listFollowers();
        cutLink(leader, followers.getFirst());
        for (int callCount = 0; callCount < 2_000; callCount++) {
            requests.submitCall(INCREMENT, createCommand(1, 0), requests.createRequestId(INCREMENT));
            cluster.runFor(5);
        }
        assertEquals(followers.getLast(), shard.findLeader());
        long term = shard.getTerm();

        leader.getNode().crashProcess(false);

        requests.executeRequest(INCREMENT, createCommand(1, 0)).requireResult();
        assertEquals(0, shard.getTerm() - term, "electionCount");
    }

    @Test
    void replicatesToFollowerThatRestartsDuringCut() {
        ReplicaHost follower = listFollowers().getFirst();
        cutLink(shard.findLeader(), follower);
        follower.getNode().crashProcess(false);
        follower.getNode().startProcess();

        cluster.runFor(10_000);

        assertTrue(follower.findStatus().replica().verified(), "the restarted follower is unverified");
    }

    @Test
    void keepsLeaderIfFollowerSendsButReceivesNothing() {
        long term = shard.getTerm();
        int endpoint = listFollowers().getFirst().getNode().getEndpoint();
        shard.getHosts().stream()
                .map(host -> host.getNode().getEndpoint())
                .filter(senderEndpoint -> senderEndpoint != endpoint)
                .forEach(senderEndpoint -> cluster.getNetwork().blockLink(senderEndpoint, endpoint));

        cluster.runFor(30_000);

        assertEquals(0, shard.getTerm() - term, "electionCount");
    }

    @Test
    void keepsLeaderIfItsLinkRecoversShortlyAfterTheOther() {
        long term = shard.getTerm();
        int leaderNodeId = shard.findLeader().getNode().getNodeId();
        int followerNodeId = listFollowers().getFirst().getNode().getNodeId();
        cluster.getNetwork().setFrameFilter((_, receiverNodeId, _) -> receiverNodeId != followerNodeId);
        cluster.runFor(10_000);

        cluster.getNetwork()
                .setFrameFilter((senderNodeId, receiverNodeId, _) ->
                        senderNodeId != leaderNodeId || receiverNodeId != followerNodeId);
        cluster.runFor(500);
        cluster.getNetwork().setFrameFilter((_, _, _) -> true);
        cluster.runFor(5_000);

        assertEquals(0, shard.getTerm() - term, "electionCount");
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
    void startsIndirectRouteForExportAlone() {
        requests.executeRequest(INCREMENT, createCommand(20, 60_000));
        List<Counter> expectedRows = requests.exportTable(COUNTERS);
        int leaderEndpoint = shard.findLeader().getNode().getEndpoint();

        cluster.getClientEndpoints().forEach(endpoint -> cluster.getNetwork().blockLink(endpoint, leaderEndpoint));

        assertEquals(expectedRows, requests.exportTable(COUNTERS));
    }

    private List<ReplicaHost> listFollowers() {
        ReplicaHost leader = shard.findLeader();
        return shard.getHosts().stream().filter(host -> host != leader).toList();
    }

    private void cutLink(ReplicaHost host, ReplicaHost otherHost) {
        cutLink(cluster, host, otherHost);
    }

    private static void cutLink(SimulatedCluster cluster, ReplicaHost host, ReplicaHost otherHost) {
        cluster.getNetwork()
                .blockLink(host.getNode().getEndpoint(), otherHost.getNode().getEndpoint());
        cluster.getNetwork()
                .blockLink(otherHost.getNode().getEndpoint(), host.getNode().getEndpoint());
    }

    static Command createCommand(int rowCount, int paddingLength) {
        return new Command(
                0,
                LongStream.range(0, rowCount)
                        .mapToObj(key -> new CounterId(0, key))
                        .toList(),
                "x".repeat(paddingLength));
    }
}
