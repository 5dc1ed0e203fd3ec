package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's only replica has no other copy that could tell damage at the end of its log from a torn write. */
final class SoleVoterDamageTest {
    private final TestCluster cluster = TestCluster.startCluster(1, 1);
    private final TestNode node = cluster.getNode(0);

    /** With the longer delay, the damage also covers the commit record. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {0, 1_000})
    void refusesToServeWithoutLastCommit(int delayMs) {
        // The log's segments have 1 KiB, so some of these entries start one.
        for (int batchCount = 0; batchCount < 10; batchCount++) {
            cluster.runForMs(1_000);
            Map<String, byte[]> earlierFiles = node.files.copyFiles();
            long index = cluster.commitBatches(1);
            cluster.runForMs(delayMs);
            node.losePower();
            TestNode.Backup intactBackup = node.createBackup();

            node.restartFrom(
                    new TestNode.Backup(revertSegments(intactBackup.files(), earlierFiles), intactBackup.checkpoint()));

            assertEquals(index - 1, node.log.getLastIndex());
            assertTrue(node.isRejoining(), cluster::describeNodes);
            cluster.assertNoLeaderForMs(1_000);
            node.losePower();
            node.startProcess();
            assertTrue(node.isRejoining(), cluster::describeNodes);
            node.restartFrom(intactBackup);
            cluster.waitUntilConverged();
        }
    }

    @Test
    void refusesToServeIfLastCommitAndDurableEndAreBothDamaged() throws IOException {
        cluster.runForMs(1_000);
        Map<String, byte[]> earlierFiles = node.files.copyFiles();
        long index = cluster.commitBatches(1);
        node.losePower();
        for (Map.Entry<String, byte[]> file : node.files.copyFiles().entrySet()) {
            byte[] bytes = file.getValue();
            byte[] earlierBytes = Arrays.copyOf(earlierFiles.getOrDefault(file.getKey(), new byte[0]), bytes.length);
            int offset = bytes.length - 1;
            while (offset >= 0 && bytes[offset] == earlierBytes[offset]) {
                offset--;
            }
            if (offset >= 0) {
                node.files.flipBit(file.getKey(), (long) offset * Byte.SIZE);
            }
        }

        node.startProcess();

        assertEquals(index - 1, node.log.getLastIndex());
        assertTrue(node.isRejoining(), cluster::describeNodes);
    }

    @Test
    void servesAfterForcedVerificationAndRestart() {
        cluster.runForMs(1_000);
        Map<String, byte[]> earlierFiles = node.files.copyFiles();
        long index = cluster.commitBatches(1);
        node.losePower();
        node.files.restoreFiles(revertSegments(node.files.copyFiles(), earlierFiles));
        cluster.checker.forgetCommitsAfter(index - 1);
        node.startProcess();
        assertTrue(node.isRejoining());

        node.runInput(node.replica::forceVerification);
        cluster.commitBatches(1);
        node.losePower();
        node.startProcess();

        cluster.waitUntilConverged();
    }

    @Test
    void reportsNoDamageAfterPowerLossUnderLoad() {
        cluster.startLoad();
        for (int lossCount = 0; lossCount < 500; lossCount++) {
            cluster.waitForLeader();
            cluster.runForMs(cluster.random.nextInt(20));
            node.appendBatch(300);
            long lossTimeNs = cluster.getNowNs() + cluster.random.nextLong(2 * TestCluster.MILLISECOND_NS);
            cluster.runUntil(10, () -> cluster.getNowNs() >= lossTimeNs);
            node.losePower();
            node.startProcess();
            assertFalse(node.isRejoining(), "lossCount=" + lossCount);
        }
    }

    /** Returns files, in whose segments every byte that was written since earlierFiles is lost. */
    private static Map<String, byte[]> revertSegments(Map<String, byte[]> files, Map<String, byte[]> earlierFiles) {
        Map<String, byte[]> damagedFiles = new TreeMap<>(files);
        damagedFiles.replaceAll((name, bytes) -> name.startsWith("log-")
                ? Arrays.copyOf(earlierFiles.getOrDefault(name, new byte[0]), bytes.length)
                : bytes);
        return damagedFiles;
    }
}
