package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Message.Append;
import io.hotshard.replication.TestCluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower that no commit waits for gets fewer frames, and replaces a replica that becomes slow. */
class DeferredFollowerTest {
    private static final int BATCH_COUNT = 120;

    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);
    private final List<Packet> appends = cluster.capturePackets(
            false,
            packet -> packet.decodeMessage() instanceof Append append
                    && !append.entries().isEmpty());

    @Test
    void mergesFramesForOneFollowerOnly() {
        // With equal disks, jitter can make the followers exchange their positions.
        cluster.getNode(1).diskStepNs /= 2;
        cluster.commitBatches(1);
        appends.clear();
        assertEquals(0, appendOneBatchPerMs(), "late commits");
        List<Long> frameCounts =
                List.of(countAppends(1), countAppends(2)).stream().sorted().toList();
        assertEquals(BATCH_COUNT, frameCounts.getLast());
        assertTrue(frameCounts.getFirst() <= BATCH_COUNT / 4, "frameCounts=" + frameCounts);
        cluster.runForMs(EntrySender.DEFERRAL_NS / TestCluster.MILLISECOND_NS + 1);
        cluster.nodes.forEach(node -> assertEquals(leader.log.getLastIndex(), node.log.getDurableIndex()));
    }

    @Test
    void replacesFollowerWhoseLogStalls() {
        appendOneBatchPerMs();
        cluster.getNode(countAppends(1) > countAppends(2) ? 1 : 2).setLogStalled(true);
        assertFewLateCommits();
    }

    @Test
    void defersFollowerOnBusyNodeUntilItIsNeeded() {
        appendOneBatchPerMs();
        int busyNodeId = countAppends(1) > countAppends(2) ? 1 : 2;
        cluster.getNode(busyNodeId).replica.setCompetingLoad(100_000);
        cluster.runForMs(100);
        appends.clear();
        assertEquals(0, appendOneBatchPerMs(), "late commits");
        assertTrue(countAppends(busyNodeId) <= BATCH_COUNT / 15, "frameCount=" + countAppends(busyNodeId));

        cluster.getNode(3 - busyNodeId).setLogStalled(true);
        assertFewLateCommits();
    }

    @Test
    void defersNoSuccessorBehindLastResort() {
        cluster.getNode(1).diskStepNs /= 2;
        appendOneBatchPerMs();
        cluster.getNode(1).replica.setLastResort(true);
        cluster.runForMs(100);
        appends.clear();

        appendOneBatchPerMs();

        assertEquals(BATCH_COUNT, countAppends(2));
    }

    @Test
    void defersNoFollowerWhileOwnLogStalls() {
        appendOneBatchPerMs();
        leader.setLogStalled(true);
        assertFewLateCommits();
    }

    @Test
    void measuresCommitLatency() {
        cluster.nodes.forEach(node -> node.diskStepNs = 2 * TestCluster.MILLISECOND_NS);
        for (int count = 0; count < 4; count++) {
            appendOneBatchPerMs();
        }
        long latencyNs = leader.replica.getCommitLatencyNs();
        assertTrue(latencyNs > 2_000_000 && latencyNs < 10_000_000, "latencyNs=" + latencyNs);
    }

    private void assertFewLateCommits() {
        int lateCount = appendOneBatchPerMs();
        assertTrue(lateCount <= 3, "lateCount=" + lateCount);
    }

    /** Returns the number of batches that took more than 2 ms to commit. */
    private int appendOneBatchPerMs() {
        int lateCount = 0;
        for (int count = 0; count < BATCH_COUNT; count++) {
            long index = leader.appendBatch(10);
            cluster.runForMs(1);
            lateCount += leader.replica.getCommitIndex() < index - 1 ? 1 : 0;
        }
        return lateCount;
    }

    private long countAppends(int nodeId) {
        return appends.stream()
                .filter(packet -> packet.receiverNodeId() == nodeId)
                .count();
    }
}
