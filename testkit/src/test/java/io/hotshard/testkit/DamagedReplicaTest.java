package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardReplica;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose files are unreadable or removed is rebuilt, but only while a majority of others has its data. */
final class DamagedReplicaTest {
    private static final int WRITE_COUNT = 200;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(Scenario.HOUR_MS, 16 * 1024);

    @BeforeEach
    void writeCheckpoints() {
        for (int count = 0; count < WRITE_COUNT; count++) {
            incrementCounter();
        }
        scenario.cluster.runFor(5_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows-", "checkpoint", "log-", "vote"})
    void rebuildsReplicaWithUnreadableFile(String namePrefix) throws IOException {
        ReplicaHost host = scenario.getLeader(HOME);
        host.closeReplica();
        failReads(host, namePrefix);
        host.openReplica();
        assertNull(host.findStatus());

        scenario.cluster.runFor(55_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertEquals(WRITE_COUNT + 1, incrementCounter());
        scenario.checkConvergence();
    }

    @ParameterizedTest(name = "unreadableCount={0}")
    @ValueSource(ints = {2, 3})
    void keepsUnreadableFilesOfMajority(int unreadableCount) throws IOException {
        List<ReplicaHost> hosts = scenario.getHosts(HOME).stream()
                .sorted((first, second) ->
                        Boolean.compare(first == scenario.getLeader(HOME), second == scenario.getLeader(HOME)))
                .toList()
                .subList(0, unreadableCount);
        for (ReplicaHost host : hosts) {
            host.closeReplica();
            failReads(host, "rows-");
            host.openReplica();
        }
        scenario.cluster.runFor(60_000);

        hosts.forEach(host -> host.getFiles().cancelReadFailures());
        scenario.cluster.runFor(5_000);

        assertEquals(WRITE_COUNT + 1, incrementCounter());
        scenario.checkConvergence();
    }

    @Test
    void servesAfterShortReadFaultOfAllReplicas() throws IOException {
        assertServesAfterReadFault(30_000);
    }

    @Test
    void servesAfterLongReadFaultOfAllReplicas() throws IOException {
        assertServesAfterReadFault(90_000);
    }

    /** One follower restarts during the fault. */
    private void assertServesAfterReadFault(int durationMs) throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost follower = scenario.getHosts(HOME).stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        follower.closeReplica();
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            failReads(host, "rows-");
        }
        follower.openReplica();
        scenario.cluster.runFor(durationMs);

        scenario.getHosts(HOME).forEach(host -> host.getFiles().cancelReadFailures());
        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertEquals(WRITE_COUNT + 1, incrementCounter());
    }

    /** The leader's restart would leave no quorum, so the other follower must do the rebuild. */
    @ParameterizedTest
    @ValueSource(strings = {"rows-", "log-"})
    void rebuildsEmptiedFollowerIfFilesOfLeaderStayUnreadable(String namePrefix) throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        assertNotSame(leader, follower);
        follower.closeReplica();
        ShardReplica.deleteFiles(follower.getFiles());
        incrementCounter();
        scenario.cluster.runFor(1_000);
        for (String name : leader.getFiles().listFiles()) {
            if (name.startsWith(namePrefix)) {
                leader.getFiles().failReads(name);
            }
        }
        follower.openReplica();

        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        assertNotSame(leader, scenario.getLeader(HOME));
        assertEquals(WRITE_COUNT + 2, incrementCounter());
    }

    /** The restarted follower is unverified until it has caught up, so the leader's restart would leave no quorum. */
    @ParameterizedTest(name = "namePrefix={0}, missedWriteCount={1}")
    @CsvSource({"rows-, 200", "log-, 1"})
    void handsOverIfCatchUpFindsWrongChecksumOnLeader(String namePrefix, int missedWriteCount) throws IOException {
        ReplicaHost leader = catchUpFromDamagedLeader(namePrefix, missedWriteCount);

        assertNotSame(leader, scenario.getLeader(HOME));
        assertEquals(1, leader.getOpenCount());
        assertServesBeforeAndAfterPowerLoss(WRITE_COUNT + missedWriteCount);
    }

    @Test
    void rebuildsFormerLeaderWithDamagedResultFile() throws IOException {
        ReplicaHost leader = catchUpFromDamagedLeader("results-", 200);

        assertEquals(2, leader.getOpenCount());
        assertServesBeforeAndAfterPowerLoss(WRITE_COUNT + 200);
    }

    /** Returns the leader whose files it has damaged. */
    private ReplicaHost catchUpFromDamagedLeader(String namePrefix, int missedWriteCount) throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        assertNotSame(leader, follower);
        follower.closeReplica();
        for (int count = 0; count < missedWriteCount; count++) {
            incrementCounter();
        }
        scenario.cluster.runFor(1_000);
        for (String name : leader.getFiles().listFiles()) {
            if (name.startsWith(namePrefix)) {
                leader.flipBits(name, 256);
            }
        }
        follower.openReplica();

        scenario.cluster.runFor(10_000);

        assertTrue(scenario.cluster.isHealthy(), scenario.cluster::describeShards);
        return leader;
    }

    private void assertServesBeforeAndAfterPowerLoss(int writeCount) {
        assertEquals(writeCount + 1, incrementCounter());

        scenario.cluster.restartAfterPowerLoss();
        scenario.cluster.runFor(10_000);
        assertTrue(scenario.cluster.isHealthy(), "the former leader has kept its damaged file");
        assertEquals(writeCount + 2, incrementCounter());
    }

    @Test
    void rebuildsLeaderWhoseFilesAreRemoved() throws IOException {
        ReplicaHost host = scenario.getLeader(HOME);
        ShardReplica.deleteFiles(host.getFiles());

        scenario.cluster.runFor(20_000);

        assertEquals(2, host.getOpenCount());
        scenario.cluster.restartAfterPowerLoss();
        assertEquals(WRITE_COUNT + 1, incrementCounter());
        scenario.checkConvergence();
    }

    /** The counts cover one interval between checkpoints, late in which an incremental one could free a segment. */
    @ParameterizedTest(name = "extraWriteCount={0}")
    @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18, 21})
    void keepsRowsInMemoryIfFilesOfMajorityAreRemoved(int extraWriteCount) throws IOException {
        for (int count = 0; count < extraWriteCount; count++) {
            incrementCounter();
            scenario.cluster.runFor(500);
        }
        List<ReplicaHost> followers = scenario.getHosts(HOME).stream()
                .filter(host -> host != scenario.getLeader(HOME))
                .toList();
        for (ReplicaHost host : followers) {
            ShardReplica.deleteFiles(host.getFiles());
        }

        scenario.cluster.runFor(5_000);

        for (ReplicaHost host : followers) {
            assertEquals(1, host.getOpenCount());
            String refusal = String.valueOf(host.findStatus().writeRefusal());
            assertTrue(refusal.contains("files have been removed"), refusal);
        }
    }

    private static void failReads(ReplicaHost host, String namePrefix) throws IOException {
        host.getFiles()
                .failReads(host.getFiles().listFiles().stream()
                        .filter(name -> name.startsWith(namePrefix))
                        .findFirst()
                        .orElseThrow());
    }

    private long incrementCounter() {
        return scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, 1), 1024)
                .awaitCount();
    }
}
