package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Catalog;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A retry finds a damaged result file on a replica that can get no rebuild permit. */
final class ResultFileRepairTest {
    /** The results of this many writes exceed the result memory. */
    private static final int WRITE_COUNT = 1_000;

    private static final int CHECKPOINT_INTERVAL_BYTES = 512 * 1024;
    private static final int PADDING_LENGTH = 8 * 1024;
    private static final int PADDED_WRITE_COUNT = 2 * CHECKPOINT_INTERVAL_BYTES / PADDING_LENGTH;

    @AutoClose
    private SimulatedCluster cluster;

    private DirectCall firstRequest;

    /** The writes that make a checkpoint due arrive before the file has been verified. */
    @ParameterizedTest(name = "replicaCount={0}, clusterVersion={1}, hasWrongChecksum={2}")
    @CsvSource({"1, 3, true", "1, 3, false", "3, 2, true"})
    void rewritesUnlistedFileFromLog(int replicaCount, int clusterVersion, boolean hasWrongChecksum)
            throws IOException {
        writeResultFiles(replicaCount, clusterVersion);
        requireState(!hasCheckpoint(getLeader()), "a checkpoint lists the result files");
        ReplicaHost host = retryWithDamagedFiles(hasWrongChecksum);
        writePaddedRows();

        cluster.runFor(80_000);

        assertEquals(2, host.getOpenCount());
        assertTrue(hasCheckpoint(host));
        assertServesAfterPowerLoss();
    }

    @Test
    @ExpectedToFail(
            value = "only version 3 can rebuild one of several replicas",
            withExceptions = AssertionFailedError.class)
    void rewritesUnreadableFileInClusterVersion2() throws IOException {
        rewritesUnlistedFileFromLog(3, ClusterVersions.V2, false);
    }

    @Test
    void keepsServingWithUnreadableFileWhileAFollowerIsDown() throws IOException {
        writeResultFiles(3, ClusterVersions.V3);
        ReplicaHost leader = retryWithDamagedFiles(false);
        cluster.getShards().getFirst().getHosts().stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow()
                .getNode()
                .crashProcess(false);

        cluster.runFor(80_000);

        assertEquals(1, leader.getOpenCount());
        assertTrue(cluster.getShards().getFirst().findLeader() != null, cluster::describeShards);
    }

    @ParameterizedTest(name = "namePrefix={0}")
    @ValueSource(strings = {"log-", "rows-", "checkpoint"})
    void keepsSoleReplicaOpenWhileItsReplayCannotReadAFile(String namePrefix) throws IOException {
        writeResultFiles(1, ClusterVersions.V3);
        writeCheckpoint();
        ReplicaHost host = getLeader();
        List<String> listedNames = host.getFiles().listFiles();
        DirectCall request = createIncrement(0);
        request.sendTo(host).awaitCount();
        for (int count = 1; count < WRITE_COUNT; count++) {
            createIncrement(0).sendTo(host).awaitCount();
        }
        cluster.runFor(1_000);
        for (String name : host.getFiles().listFiles()) {
            if (name.startsWith(namePrefix) || (name.startsWith("results-") && !listedNames.contains(name))) {
                host.getFiles().failReads(name);
            }
        }
        DirectCall retry = request.sendTo(host);
        cluster.runFor(50);
        requireState(!retry.hasResult(), "the retry has read no result file");

        cluster.runFor(200_000);

        assertEquals(1, host.getOpenCount());
        assertEquals(
                2 * WRITE_COUNT + PADDED_WRITE_COUNT + 1,
                createIncrement(0).sendTo(host).awaitCount());
    }

    /** CopyChecker fails if the follower drops a commit that only it and the leader store. */
    @ParameterizedTest(name = "hangIntervalMs={0}")
    @ValueSource(ints = {7, 13, 29, 61})
    void rebuildsFollowerThatStoresEntriesBeforeTheOtherOne(int hangIntervalMs) throws IOException {
        rebuildFollowerUnderLoad(2_000, (host, elapsedMs) -> host.setFsyncHung(elapsedMs % hangIntervalMs != 0));
    }

    /** Each step of the other follower's disk takes 1.2 s, so it lags by more than ten election timeouts. */
    @Test
    void rebuildsFollowerBesideOneWithASlowDisk() throws IOException {
        rebuildFollowerUnderLoad(30_000, (host, elapsedMs) -> {
            if (elapsedMs % 1_200 == 0) {
                host.setFsyncHung(false);
                host.setFsyncHung(true);
            }
        });
    }

    @Test
    @ExpectedToFail(value = "no leader grants a permit before version 3", withExceptions = AssertionError.class)
    void keepsCommitsThatTheOtherFollowerLacksInClusterVersion2() throws IOException {
        writeResultFiles(3, ClusterVersions.V2);
        writeCheckpoint();
        ReplicaHost leader = getLeader();
        ReplicaHost slowHost = findOtherHost(leader, leader);
        slowHost.setFsyncHung(true);
        createIncrement(0).sendTo(leader).awaitCount();
        retryWithDamagedFiles(true);

        cluster.runFor(5_000);
    }

    private void rebuildFollowerUnderLoad(int durationMs, ObjIntConsumer<ReplicaHost> otherFollowerFault)
            throws IOException {
        writeResultFiles(3, ClusterVersions.V3);
        writeCheckpoint();
        ReplicaHost damagedHost = retryWithDamagedFiles(true);
        ReplicaHost leader = null;
        while (leader == null || leader == damagedHost) {
            cluster.runFor(1);
            leader = cluster.getShards().getFirst().findLeader();
        }
        ReplicaHost slowHost = findOtherHost(leader, damagedHost);
        requireState(damagedHost.getOpenCount() == 1, "the replica was rebuilt before the load");

        for (int elapsedMs = 0; elapsedMs < durationMs && damagedHost.getOpenCount() == 1; elapsedMs++) {
            otherFollowerFault.accept(slowHost, elapsedMs);
            createIncrement(0).sendTo(leader);
            cluster.runFor(1);
        }

        assertEquals(2, damagedHost.getOpenCount());
    }

    private ReplicaHost findOtherHost(ReplicaHost first, ReplicaHost second) {
        return cluster.getShards().getFirst().getHosts().stream()
                .filter(host -> host != first && host != second)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void rebuildsListedFileInClusterVersion2() throws IOException {
        writeResultFiles(3, ClusterVersions.V2);
        writeCheckpoint();
        ReplicaHost host = retryWithDamagedFiles(true);

        cluster.runFor(20_000);

        assertEquals(2, host.getOpenCount());
        assertServesAfterPowerLoss();
    }

    @Test
    @ExpectedToFail(value = "the status omits a damaged result file", withExceptions = AssertionFailedError.class)
    void reportsListedFileOfSoleReplica() throws IOException {
        writeResultFiles(1, ClusterVersions.V3);
        writeCheckpoint();
        ReplicaHost host = retryWithDamagedFiles(true);

        cluster.runFor(20_000);

        assertTrue(!cluster.isHealthy() || host.findStatus().writeRefusal() != null);
    }

    private void writeResultFiles(int replicaCount, int clusterVersion) {
        var shardOptions = Scenario.createShardOptions(Scenario.HOUR_MS, 1L << 30, CHECKPOINT_INTERVAL_BYTES);
        var options = new ClusterOptions(replicaCount, 1, replicaCount, 1, 0.2, 0.2, shardOptions);
        cluster = new SimulatedCluster(1, new Catalog(new CounterApplication()), options, clusterVersion);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        firstRequest = createIncrement(0);
        firstRequest.sendTo(getLeader()).awaitCount();
        for (int count = 1; count < WRITE_COUNT; count++) {
            createIncrement(0).sendTo(getLeader()).awaitCount();
        }
        cluster.runFor(5_000);
    }

    private void writeCheckpoint() throws IOException {
        writePaddedRows();
        cluster.runFor(5_000);
        requireState(hasCheckpoint(getLeader()), "the leader has no checkpoint");
    }

    private void writePaddedRows() {
        for (int count = 0; count < PADDED_WRITE_COUNT; count++) {
            createIncrement(PADDING_LENGTH).sendTo(getLeader()).awaitCount();
        }
    }

    /** Returns the replica whose files it has damaged. */
    private ReplicaHost retryWithDamagedFiles(boolean hasWrongChecksum) throws IOException {
        ReplicaHost leader = getLeader();
        if (hasWrongChecksum) {
            for (String name : leader.getFiles().listFiles()) {
                if (name.startsWith("results-")) {
                    leader.flipBits(name, 256);
                }
            }
        } else {
            leader.failReads("results-");
        }
        DirectCall retry = firstRequest.sendTo(leader);
        cluster.runFor(50);
        requireState(!retry.hasResult(), "the retry has read no result file");
        return leader;
    }

    private void assertServesAfterPowerLoss() {
        cluster.restartAfterPowerLoss();
        cluster.runFor(10_000);
        assertTrue(cluster.isHealthy(), cluster::describeShards);
        assertEquals(1, firstRequest.sendTo(getLeader()).awaitCount());
        assertEquals(
                WRITE_COUNT + PADDED_WRITE_COUNT + 1,
                createIncrement(0).sendTo(getLeader()).awaitCount());
    }

    private static boolean hasCheckpoint(ReplicaHost host) throws IOException {
        return host.getFiles().listFiles().contains("checkpoint");
    }

    private ReplicaHost getLeader() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        return cluster.getShards().getFirst().getHosts().stream()
                .filter(host -> host.findStatus().serving())
                .findFirst()
                .orElseThrow();
    }

    private DirectCall createIncrement(int paddingLength) {
        var command = new Command(0, List.of(new CounterId(0, 0)), "x".repeat(paddingLength));
        return new DirectCall(cluster, INCREMENT, command, cluster.getRequests().createRequestId(INCREMENT));
    }
}
