package io.hotshard.replication;

import static io.hotshard.replication.TestCluster.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.replication.Message.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An election needs several voters, which respond at different times. */
final class SlowVoterTest {
    private static final long RUN_MS = 150;

    @ParameterizedTest(name = "voterCount={0}, firstNodeId={1}, secondNodeId={2}, pauseMs={3}")
    @CsvSource({"3, 1, 2, 550", "3, 0, 1, 550", "3, 0, 2, 550", "5, 3, 4, 550", "5, 0, 4, 550", "3, 1, 2, 2000"})
    void electsLeaderAfterFullRestartWhileVotersAlternatePauses(
            int voterCount, int firstNodeId, int secondNodeId, long pauseMs) {
        TestCluster cluster = TestCluster.startCluster(1, voterCount);
        cluster.nodes.forEach(TestNode::losePower);
        cluster.runForMs(10);
        cluster.nodes.forEach(TestNode::startProcess);

        schedulePauses(cluster.getNode(firstNodeId), pauseMs, pauseMs);
        schedulePauses(cluster.getNode(secondNodeId), (pauseMs - RUN_MS) / 2, pauseMs);

        cluster.waitUntil(20 * pauseMs, () -> cluster.findLeader() != null);
    }

    @Test
    void countsNoPreVoteOfDisconnectedVoter() {
        TestCluster cluster = TestCluster.startCluster(1, 5);
        TestNode candidate = cluster.getNode(1);
        List<TestNode> voters = cluster.nodes.subList(2, 5);
        voters.forEach(node -> node.replica.setElectable(false));
        cluster.dropFilter = packet -> packet.senderNodeId() > 2 && packet.decodeMessage() instanceof VoteResponse;
        cluster.getNode(0).crashProcess();
        cluster.runForMs(1_000);
        cluster.getNode(2).crashProcess();
        cluster.getNode(4).crashProcess();
        cluster.runForMs(10);

        cluster.healNetwork();
        cluster.runForMs(1_000);

        assertEquals(1, candidate.replica.getTerm());
    }

    private static void schedulePauses(TestNode node, long firstPauseMs, long pauseMs) {
        node.setPaused(true);
        node.cluster.scheduleEvent(firstPauseMs * MILLISECOND_NS, () -> {
            node.setPaused(false);
            node.cluster.scheduleEvent(RUN_MS * MILLISECOND_NS, () -> schedulePauses(node, pauseMs, pauseMs));
        });
    }
}
