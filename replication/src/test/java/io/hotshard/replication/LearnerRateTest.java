package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.TestCluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How fast a leader sends to a learner. All durations are simulated. */
final class LearnerRateTest {
    private static final List<Integer> TARGET = List.of(0, 1, 3);

    private TestCluster cluster;
    private TestNode leader;
    private TestNode learner;

    private void startCluster(long learnerBytesPerSecond, long maxRetainedLogBytes) {
        cluster = new TestCluster(1, 3);
        cluster.learnerBytesPerSecond = learnerBytesPerSecond;
        cluster.maxRetainedLogBytes = maxRetainedLogBytes;
        cluster.nodes.forEach(TestNode::startProcess);
        cluster.waitUntilConverged();
        leader = cluster.waitForLeader();
        learner = cluster.addLearner();
    }

    private void compactLog() {
        cluster.commitBatches(50);
        cluster.waitUntilConverged();
        leader.writeCheckpoint();
        cluster.waitUntil(300, () -> leader.log.getStartPosition().index() > 0);
    }

    @Test
    void limitsLogRateOnIdleShard() {
        startCluster(10_000, 0);
        cluster.commitBatches(500);
        cluster.waitUntilConverged();
        leader.requestChange(1, TARGET);
        cluster.runForMs(2_000);
        // An entry takes 113 bytes of a frame.
        assertEquals(2 * 10_000, learner.log.getLastIndex() * 113.0, 4_000);
        cluster.changeMembership(1, TARGET);
    }

    @Test
    void limitsCheckpointRate() {
        startCluster(200, 0);
        compactLog();
        List<Packet> chunks =
                cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof Message.CheckpointChunk);
        leader.requestChange(1, TARGET);
        cluster.runForMs(2_000);
        int chunkBytes = leader.durableCheckpoint.encodeChunk(0).length;
        // The learner's registration follows the checkpoint, and the log's growth counts twice.
        long logBytes =
                leader.log.getBytesAfter(leader.durableCheckpoint.position().index());
        assertEquals(2 * 200 + 2.0 * logBytes, chunks.size() * chunkBytes, 1.5 * chunkBytes);
        cluster.changeMembership(1, TARGET);
    }

    @Test
    void outrunsLogThatGrowsFasterThanTheLimit() {
        startCluster(1_000, 0);
        cluster.commitBatches(1_000);
        cluster.waitUntilConverged();
        leader.requestChange(1, TARGET);
        for (int count = 0; count < 1_500; count++) {
            leader.appendBatch(100);
            cluster.runForMs(1);
        }
        assertEquals(1, leader.getMembership().committedVersion());
    }

    @Test
    void promotesLearnerWhoseRoundTripKeepsItManyEntriesBehind() {
        startCluster(1 << 20, 0);
        cluster.addedDelayMs = packet -> packet.senderNodeId() == learner.nodeId ? 100 : 0;
        for (int timeMs = 0; timeMs < 3_000; timeMs++) {
            if (timeMs == 200) {
                leader.requestChange(1, TARGET);
            }
            for (int count = 0; count < 4; count++) {
                leader.appendBatch(10);
            }
            cluster.runForMs(1);
        }
        assertEquals(1, leader.getMembership().committedVersion());
        ReplicaStatus.FollowerStatus status = leader.replica.getStatus().followers().stream()
                .filter(follower -> follower.nodeId() == learner.nodeId)
                .findFirst()
                .orElseThrow();
        assertTrue(status.lagBounded(), status::toString);
        assertFalse(status.caughtUp(), status::toString);
    }

    @Test
    void retainsAsMuchLogAsTheCheckpointThatItSends() {
        startCluster(200, 0);
        compactLog();
        leader.requestChange(1, TARGET);
        cluster.runForMs(3_000);
        assertEquals(0, learner.store.installCount);
        learner.setPaused(true);
        cluster.commitBatches(3);
        cluster.runForMs(10);
        leader.writeCheckpoint();
        cluster.runForMs(300);
        learner.setPaused(false);
        cluster.changeMembership(1, TARGET);
        assertEquals(1, learner.store.installCount);
    }
}
