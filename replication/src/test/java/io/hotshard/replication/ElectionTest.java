package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.VoteRequest;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Elections, failover and leadership transfer. All durations are simulated. */
final class ElectionTest {
    static LongStream generateSeeds() {
        return LongStream.range(0, 20);
    }

    private static int getVoterCount(long seed) {
        return seed % 2 == 0 ? 3 : 5;
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void electsPreferredLeaderWhicheverNodeStartsLast(long seed) {
        TestCluster cluster = new TestCluster(seed, getVoterCount(seed));
        for (TestNode node : cluster.nodes) {
            cluster.scheduleEvent(cluster.random.nextLong(3_000 * TestCluster.MILLISECOND_NS), node::startProcess);
        }
        cluster.waitUntil(3_000, () -> cluster.nodes.stream().allMatch(TestNode::isRunning));
        assertEquals(0, cluster.waitForLeader().nodeId);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void replacesDisconnectedLeaderWithoutSplitVote(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, getVoterCount(seed));
        cluster.getNode(0).crashProcess();
        cluster.waitUntil(20, () -> cluster.findLeader() != null);
        assertEquals(2, cluster.findLeader().replica.getTerm());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void electsFollowerWithLongerLogDespiteItsRank(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, 3);
        cluster.isolateNode(cluster.getNode(1));
        cluster.commitBatches(1);
        cluster.getNode(0).crashProcess();
        cluster.healNetwork();
        cluster.waitUntil(20, cluster.getNode(2)::isServing);
        assertEquals(2, cluster.getNode(2).replica.getTerm());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void replacesUnresponsiveLeaderWithoutSplitVote(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, getVoterCount(seed));
        cluster.runForMs(cluster.random.nextLong(100));
        cluster.getNode(0).losePower();
        cluster.waitUntil(250, () -> cluster.findLeader() != null);
        assertEquals(2, cluster.findLeader().replica.getTerm());
    }

    @Test
    void keepsLeaderWhenOneFollowerDisconnectsOrIsIsolated() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.reportDisconnect(cluster.getNode(1), cluster.getNode(0));
        cluster.runForMs(500);
        cluster.isolateNode(cluster.getNode(1));
        cluster.runForMs(2_000);
        cluster.healNetwork();
        assertFirstTermContinues(cluster);
    }

    @Test
    void keepsLeaderWhoseOnlyFollowerStalls() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(2).losePower();
        cluster.runForMs(1_000);
        for (int stallCount = 0; stallCount < 5; stallCount++) {
            cluster.getNode(1).setPaused(true);
            cluster.runForMs(1_500);
            cluster.getNode(1).setPaused(false);
            cluster.commitBatches(1);
        }
        assertEquals(1, cluster.getNode(0).replica.getTerm());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void electsLeaderOfTwoReplicasWhoseRoundTripExceedsTheElectionTimeout(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, 3);
        cluster.addedDelayMs = _ -> 300;
        cluster.getNode(0).losePower();
        cluster.waitUntil(
                10_000,
                () -> cluster.getNode(1).isServing() || cluster.getNode(2).isServing());
        TestNode leader = cluster.findLeader();
        long term = leader.replica.getTerm();
        cluster.runForMs(5_000);
        assertEquals(term, leader.replica.getTerm());
    }

    @Test
    void stepsDownIfItsOnlyFollowerStaysSilent() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(2).losePower();
        cluster.runForMs(1_000);
        cluster.getNode(1).losePower();
        cluster.waitUntil(3_100, () -> cluster.findLeader() == null);
    }

    @Test
    void keepsLeaderWhenAllNodesPauseTogether() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.nodes.forEach(node -> node.setPaused(true));
        cluster.runForMs(5_000);
        cluster.getNode(1).setPaused(false);
        cluster.getNode(2).setPaused(false);
        cluster.runForMs(10);
        cluster.getNode(0).setPaused(false);
        assertFirstTermContinues(cluster);
    }

    @Test
    void keepsLeaderWhileFollowersWaitForFsync() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(1).setLogStalled(true);
        cluster.getNode(2).setLogStalled(true);
        for (int count = 0; count < 100; count++) {
            cluster.getNode(0).appendBatch(10);
            cluster.runForMs(10);
        }
        cluster.nodes.forEach(node -> node.setLogStalled(false));
        assertFirstTermContinues(cluster);
    }

    private static void assertFirstTermContinues(TestCluster cluster) {
        cluster.runForMs(500);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(node -> assertEquals(1, node.replica.getTerm(), "term of nodeId=" + node.nodeId));
    }

    @Test
    void replacesLeaderThatSendsButCannotReceive() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.dropFilter = packet -> packet.receiverNodeId() == 0;
        cluster.waitUntil(300, () -> !cluster.getNode(0).isServing());
        cluster.waitUntil(300, () -> cluster.findLeader() != null);
        assertNotEquals(0, cluster.findLeader().nodeId);
        assertEquals(2, cluster.findLeader().replica.getTerm());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void electsTheOnlyNodeThatReachesMajorityDespiteBetterRankedCandidates(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, 5);
        cluster.getNode(0).crashProcess();
        cluster.getNode(3).crashProcess();
        cluster.dropFilter = packet -> !packet.involvesNode(cluster.getNode(4));
        cluster.waitUntil(1_000, cluster.getNode(4)::isServing);
    }

    @Test
    void electsLeaderWhenVoterFsyncOutlastsElectionTimeout() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(2).diskStepNs = 300 * TestCluster.MILLISECOND_NS;
        cluster.getNode(0).crashProcess();
        assertEquals(2, cluster.waitForLeader().replica.getTerm());
    }

    @Test
    void keepsWinnerWhenVoterWithLongerLogDeniesItsVote() {
        TestCluster cluster = TestCluster.startCluster(1, 5);
        cluster.dropFilter = packet -> packet.senderNodeId() == 0 && packet.receiverNodeId() != 4;
        cluster.getNode(0).appendBatch(10);
        cluster.runForMs(5);
        cluster.getNode(1).diskStepNs = 10 * TestCluster.MILLISECOND_NS;
        cluster.getNode(0).crashProcess();
        cluster.dropFilter = packet -> packet.receiverNodeId() == 4
                && packet.decodeMessage() instanceof VoteRequest request
                && request.preVote();
        cluster.runForMs(500);
        assertEquals(2, cluster.waitForLeader().replica.getTerm());
    }

    @Test
    void transfersLeadershipAfterCommittingPendingBatches() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        TestNode leader = cluster.getNode(0);
        long index = leader.appendBatch(10);
        leader.runInput(() -> assertTrue(leader.replica.transferLeadership(2)));
        assertTrue(leader.replica.isTransferringLeadership());
        cluster.waitUntil(10, () -> !leader.isServing());
        assertEquals(index, leader.replica.getCommitIndex());
        cluster.waitUntil(10, cluster.getNode(2)::isServing);
    }

    @Test
    void refusesTransferToUnelectableOrUnreachableFollower() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(1).replica.setElectable(false);
        cluster.getNode(2).crashProcess();
        cluster.runForMs(100);
        assertFalse(cluster.getNode(0).replica.transferLeadership(Frames.NO_NODE));
    }

    @Test
    void abortsTransferThatTargetNeverCompletes() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        TestNode leader = cluster.getNode(0);
        cluster.getNode(1).losePower();
        leader.runInput(() -> assertTrue(leader.replica.transferLeadership(1)));
        cluster.waitUntil(250, () -> !leader.replica.isTransferringLeadership());
        assertTrue(leader.isServing());
    }

    @Test
    void letsUnelectableFollowerVoteButNotStand() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(1).replica.setElectable(false);
        cluster.getNode(0).crashProcess();
        assertEquals(2, cluster.waitForLeader().nodeId);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void electsLastResortOnlyIfNoOtherReplicaStands(long seed) {
        TestCluster cluster = TestCluster.startCluster(seed, 3);
        cluster.getNode(1).replica.setLastResort(true);
        cluster.runForMs(100);
        assertFalse(cluster.getNode(0).replica.transferLeadership(1));
        cluster.getNode(0).crashProcess();
        assertEquals(2, cluster.waitForLeader().nodeId);

        cluster.getNode(0).startProcess();
        cluster.runForMs(1_000);
        cluster.getNode(0).replica.setElectable(false);
        cluster.getNode(2).crashProcess();
        assertEquals(1, cluster.waitForLeader().nodeId);
    }

    @Test
    void handsOverAtOnceIfItWinsWhileItReplaysItsLog() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        TestNode replayingNode = cluster.getNode(1);
        replayingNode.store.backlogged = true;
        for (int count = 0; count < 40; count++) {
            cluster.getNode(0).appendBatch(256 * 1024);
            cluster.runForMs(20);
        }
        assertFalse(cluster.getNode(0).replica.transferLeadership(1));
        cluster.dropFilter = packet -> packet.receiverNodeId() == 2;
        cluster.commitBatches(1);
        cluster.getNode(0).crashProcess();
        cluster.healNetwork();

        cluster.waitUntil(500, () -> replayingNode.getRole() == ReplicaStatus.Role.LEADER);
        cluster.waitUntil(100, cluster.getNode(2)::isServing);
    }

    @Test
    void transfersLeadershipAwayFromStalledDisk() {
        TestCluster cluster = TestCluster.startCluster(1, 3);
        cluster.getNode(0).setLogStalled(true);
        cluster.commitBatches(1);
        cluster.runForMs(300);
        assertTrue(cluster.getNode(0).isServing(), "a short stall is tolerated");
        cluster.runForMs(200);
        assertNotEquals(0, cluster.waitForLeader().nodeId);
    }
}
