package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.TestCluster.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction, checkpoint transfer, and checkpoints that disagree with their logs. */
final class CatchUpTest {
    private TestCluster cluster;
    private TestNode leader;
    private TestNode follower;

    private void startCluster(long seed, long maxRetainedLogBytes) {
        cluster = TestCluster.startCluster(seed, 3, maxRetainedLogBytes);
        leader = cluster.getNode(0);
        follower = cluster.getNode(1);
    }

    private void commitAndCheckpoint(TestNode node) {
        cluster.commitBatches(50);
        cluster.waitUntilConverged();
        node.writeCheckpoint();
        cluster.runForMs(200);
    }

    private void restartFollowerBehindCheckpoint() {
        follower.crashProcess();
        commitAndCheckpoint(leader);
        follower.startProcess();
    }

    @Test
    void retainsLogForStoppedFollowerWithinLimit() {
        startCluster(1, 1 << 20);
        long followerIndex = follower.log.getLastIndex();
        restartFollowerBehindCheckpoint();
        assertTrue(leader.log.getStartPosition().index() <= followerIndex);
        cluster.waitUntilConverged();
        assertEquals(0, follower.store.installCount);
        cluster.waitUntil(200, () -> leader.log.getStartPosition().index() > followerIndex);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void transfersCheckpointDespiteLossDuplicationAndReordering(long seed) {
        startCluster(seed, 0);
        follower.crashProcess();
        commitAndCheckpoint(leader);
        // The losses can cause an election, and the new leader must not have the missing entries either.
        commitAndCheckpoint(cluster.getNode(2));
        follower.startProcess();
        cluster.lossProbability = 0.15;
        cluster.duplicationProbability = 0.2;
        cluster.delayProbability = 0.2;
        cluster.waitUntilConverged();
        assertEquals(1, follower.store.installCount);
    }

    @Test
    void sendsEachChunkOnceToSlowDiskAndRetainsLogMeanwhile() {
        startCluster(1, 16_000);
        follower.crashProcess();
        for (int count = 0; count < 4; count++) {
            commitAndCheckpoint(leader);
        }
        List<Packet> chunks =
                cluster.capturePackets(false, packet -> packet.decodeMessage() instanceof CheckpointChunk);
        follower.diskStepNs = 50 * TestCluster.MILLISECOND_NS;
        follower.startProcess();
        cluster.runForMs(80);
        assertEquals(4, chunks.size(), "window");
        cluster.commitBatches(50);
        leader.writeCheckpoint();
        cluster.waitUntilConverged();
        assertEquals(1, follower.store.installCount);
        assertEquals(TestStore.CHUNK_COUNT + 1, chunks.size());
    }

    @Test
    void repeatsTransferAfterFailedInstallation() {
        startCluster(1, 0);
        restartFollowerBehindCheckpoint();
        follower.store.nextInstallFails = true;
        cluster.waitUntilConverged();
        assertFalse(follower.store.nextInstallFails);
        assertEquals(1, follower.store.installCount);
    }

    @ParameterizedTest(name = "afterCallback={0}")
    @ValueSource(booleans = {false, true})
    void resetsLogAfterCrashDuringInstallation(boolean afterCallback) {
        startCluster(1, 0);
        restartFollowerBehindCheckpoint();
        cluster.waitUntil(
                500,
                () -> afterCallback
                        ? follower.store.installCount == 1
                        : follower.durableCheckpoint.position().index() > 0);
        follower.losePower();
        follower.startProcess();
        assertEquals(ReplicaStatus.Role.FOLLOWER, follower.getRole());
        assertEquals(leader.store.getCheckpointPosition(), follower.log.getStartPosition());
        cluster.waitUntilConverged();
        assertEquals(0, follower.store.installCount);
    }

    @Test
    void rejoinsWhenLogStartsAfterCheckpoint() {
        startCluster(1, 0);
        commitAndCheckpoint(follower);
        long lastIndex = follower.log.getLastIndex();
        follower.restartFrom(new TestNode.Backup(follower.files.copyFiles(), TestStore.Checkpoint.NONE));
        assertEquals(ReplicaStatus.Role.REJOINING, follower.getRole());
        assertEquals(lastIndex, follower.log.getLastIndex(), "the log is kept until a leader supersedes it");
        cluster.waitUntilConverged();
        assertEquals(ReplicaStatus.Role.FOLLOWER, follower.getRole());
    }

    @Test
    void neverLeadsWithoutTheEndOfItsCheckpoint() {
        TestCluster singleCluster = TestCluster.startCluster(1, 1);
        TestNode node = singleCluster.getNode(0);
        singleCluster.commitBatches(1);
        TestNode.Backup backup = node.createBackup();
        node.store.advanceCheckpoint();
        singleCluster.commitBatches(1);
        node.store.advanceCheckpoint();
        node.store.advanceCheckpoint();
        node.restartFrom(new TestNode.Backup(backup.files(), node.durableCheckpoint));
        node.runInput(node.replica::forceVerification);
        singleCluster.assertNoLeaderForMs(2_000);
    }
}
