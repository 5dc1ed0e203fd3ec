package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica gives up its copy only on proof that others store it. {@link CopyChecker} checks each such step too. */
final class CopyDestructionTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 12);
    private static final int WRITE_COUNT = 40;

    /** Exceeds the duration of read errors after which a replica asks for a permit. */
    private static final int READ_FAULT_MS = 55_000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(Scenario.HOUR_MS, 16 * 1024);

    private final ReplicaHost leader = scenario.getLeader(HOME);
    private final ReplicaHost firstFollower = scenario.getHosts(HOME).get(1);
    private final ReplicaHost secondFollower = scenario.getHosts(HOME).get(2);

    @BeforeEach
    void writeCheckpoints() {
        incrementCounter(WRITE_COUNT);
        scenario.cluster.runFor(1_000);
    }

    @Test
    void keepsUnreadableCopyOfCommitsThatFollowerWithHungFsyncLacks() throws IOException {
        firstFollower.setFsyncHung(true);
        incrementCounter(WRITE_COUNT);
        reopenWithReadErrors(secondFollower, "");
        scenario.cluster.runFor(READ_FAULT_MS);
        assertNull(secondFollower.findStatus());

        leader.closeReplica();
        leader.restoreFiles(ReplicaImage.EMPTY);
        firstFollower.closeReplica();
        endFaults();
        scenario.cluster.runFor(6_000);
        scenario.cluster
                .getShard(HOME)
                .declareDestroyedNodes(List.of(leader.getNode().getNodeId()));

        assertEquals(2 * WRITE_COUNT + 1, incrementCounter(1));
    }

    @Test
    void rebuildsUnreadableReplicaOnceTheHungFsyncEnds() throws IOException {
        firstFollower.setFsyncHung(true);
        incrementCounter(WRITE_COUNT);
        reopenWithReadErrors(secondFollower, "");
        scenario.cluster.runFor(READ_FAULT_MS);
        assertNull(secondFollower.findStatus());

        firstFollower.setFsyncHung(false);
        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertFalse(hasAbandonedFiles(secondFollower));
    }

    @Test
    void renamesUnreadableFilesWithCommitsThatARecoveryHasLost() throws IOException {
        firstFollower.closeReplica();
        incrementCounter(1);
        reopenWithReadErrors(secondFollower, "log-");
        leader.closeReplica();
        leader.restoreFiles(ReplicaImage.EMPTY);
        List.of(leader, firstFollower).forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(1_000);
        scenario.cluster.getShard(HOME).forceRecovery();

        scenario.cluster.runFor(READ_FAULT_MS);

        assertNotNull(secondFollower.findStatus());
        assertTrue(hasAbandonedFiles(secondFollower));
    }

    @Test
    void deletesUnreadableFilesOfTheCurrentTimelineAfterPowerLoss() throws IOException {
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        reopenWithReadErrors(secondFollower, "log-");

        scenario.cluster.runFor(READ_FAULT_MS);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertFalse(hasAbandonedFiles(secondFollower));
    }

    /** The writes need a new segment or a checkpoint before the next measurement of the disk finds the removal. */
    @ParameterizedTest(name = "extraWriteCount={0}")
    @ValueSource(ints = {0, 3, 6, 9, 12, 15})
    void keepsRowsInMemoryIfDiskTaskPrecedesDetectionOfRemovedFiles(int extraWriteCount) throws IOException {
        incrementCounter(extraWriteCount);
        List<ReplicaHost> followers = List.of(firstFollower, secondFollower);
        for (ReplicaHost host : followers) {
            ShardReplica.deleteFiles(host.getFiles());
        }

        for (int count = 0; count < WRITE_COUNT; count++) {
            sendIncrement();
        }
        scenario.cluster.runFor(5_000);

        followers.forEach(host -> assertEquals(1, host.getOpenCount()));
    }

    @ParameterizedTest(name = "restartsOtherFollower={0}")
    @ValueSource(booleans = {false, true})
    void resumesWithoutRunningReplicaWhoseFilesWereRemoved(boolean restartsOtherFollower) throws IOException {
        removeFilesAndRestartLeader(List.of(firstFollower));
        if (restartsOtherFollower) {
            secondFollower.closeReplica();
            secondFollower.openReplica();
        }
        scenario.cluster.runFor(6_000);
        SimulatedShard shard = scenario.cluster.getShard(HOME);
        List<Integer> nodeIds = List.of(firstFollower.getNode().getNodeId());
        assertEquals(nodeIds, shard.createDestroyedNodesPlan().getMissingNodeIds());
        assertEquals(1, firstFollower.getOpenCount());

        shard.declareDestroyedNodes(nodeIds);
        scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);

        assertEquals(WRITE_COUNT + 1, incrementCounter(1));
    }

    @Test
    void forcesRecoveryWithRunningReplicasWhoseFilesWereRemoved() throws IOException {
        removeFilesAndRestartLeader(List.of(firstFollower, secondFollower));
        scenario.cluster.runFor(6_000);

        scenario.cluster.getShard(HOME).forceRecovery();
        scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);

        assertEquals(WRITE_COUNT + 1, incrementCounter(1));
    }

    @Test
    void reportsRenamedFilesWhoseTimelineIsUnreadable() throws IOException {
        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        reopenWithReadErrors(secondFollower, "");

        scenario.cluster.runFor(READ_FAULT_MS);

        List<String> names = secondFollower.findStatus().abandonedLogFiles();
        assertTrue(names.contains(AbandonedFiles.NAME_PREFIX + "0-vote"), names::toString);
    }

    @Test
    void refusesRemovalWithoutSuccessorsWhileItOwnsARange() {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            assertFalse(host.findReplica().checkRemoval(List.of()));
        }
    }

    static LongStream generateSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsAllCommitsUnderRandomHungFsyncsAndReadErrors(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        long count = WRITE_COUNT;
        for (int round = 0; round < 2; round++) {
            List<ReplicaHost> hosts = new ArrayList<>(scenario.getHosts(HOME));
            ReplicaHost unreadableHost = hosts.remove(random.nextInt(hosts.size()));
            ReplicaHost hungHost = hosts.get(random.nextInt(hosts.size()));
            hungHost.setFsyncHung(random.nextInt(4) != 0);
            List<DirectCall> calls = new ArrayList<>();
            for (int remainingCount = random.nextInt(WRITE_COUNT); remainingCount > 0; remainingCount--) {
                calls.add(sendIncrement());
                scenario.cluster.runFor(random.nextInt(20));
            }
            reopenWithReadErrors(unreadableHost, List.of("", "log-", "vote").get(random.nextInt(3)));
            scenario.cluster.runFor(random.nextInt(40_000, 65_000));
            hungHost.setFsyncHung(false);
            scenario.cluster.runFor(random.nextInt(8_000));

            endFaults();
            scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            for (DirectCall call : calls) {
                call.sendTo(scenario.getLeader(HOME)).awaitCount();
            }
            count += calls.size() + 1;
            assertEquals(count, incrementCounter(1));
        }
        scenario.checkConvergence();
    }

    private void removeFilesAndRestartLeader(List<ReplicaHost> followers) throws IOException {
        leader.closeReplica();
        for (ReplicaHost host : followers) {
            ShardReplica.deleteFiles(host.getFiles());
        }
        leader.openReplica();
    }

    private void endFaults() {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.setFsyncHung(false);
            host.getFiles().cancelReadFailures();
            host.openReplica();
        }
    }

    private static void reopenWithReadErrors(ReplicaHost host, String namePrefix) throws IOException {
        host.closeReplica();
        host.failReads(namePrefix);
        host.openReplica();
    }

    private static boolean hasAbandonedFiles(ReplicaHost host) throws IOException {
        return host.getFiles().listFiles().stream().anyMatch(name -> name.startsWith(AbandonedFiles.NAME_PREFIX));
    }

    /** Returns the last count. */
    private long incrementCounter(int callCount) {
        long count = 0;
        for (int index = 0; index < callCount; index++) {
            count = sendIncrement().awaitCount();
        }
        return count;
    }

    private DirectCall sendIncrement() {
        return scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 1), 1024);
    }
}
