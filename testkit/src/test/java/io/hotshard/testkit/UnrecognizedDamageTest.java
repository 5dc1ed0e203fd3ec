package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.ReplicaStatus.Role;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Damage that resembles a normal state: a missing manifest, and an unreadable end of the log. */
final class UnrecognizedDamageTest {
    private static final String MANIFEST_NAME = "checkpoint";

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(Scenario.HOUR_MS, 128 * 1024);

    private final List<ReplicaHost> hosts = scenario.getHosts(HOME);

    @Test
    void keepsRowsFilesUntilDeletedManifestsAreRestored() {
        for (int key = 0; key < 400; key++) {
            scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, key, 1), 1024)
                    .awaitResult();
        }
        scenario.cluster.runFor(5_000);
        hosts.forEach(ReplicaHost::closeReplica);
        Map<ReplicaHost, byte[]> manifestsByHost = new HashMap<>();
        for (ReplicaHost host : hosts) {
            SortedMap<String, byte[]> files = host.getFiles().copyFiles();
            manifestsByHost.put(host, files.remove(MANIFEST_NAME));
            assertNotNull(manifestsByHost.get(host));
            host.getFiles().restoreFiles(files);
        }
        hosts.forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(5_000);
        assertFalse(scenario.isServing(HOME));

        hosts.forEach(ReplicaHost::closeReplica);
        for (ReplicaHost host : hosts) {
            SortedMap<String, byte[]> files = host.getFiles().copyFiles();
            assertTrue(files.keySet().stream().anyMatch(name -> name.startsWith("rows-")), files.keySet()::toString);
            files.put(MANIFEST_NAME, manifestsByHost.get(host));
            host.getFiles().restoreFiles(files);
        }
        hosts.forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(5_000);
        scenario.cluster.getShard(HOME).forceRecovery();

        assertEquals(1, readCounter(0));
        assertEquals(1, readCounter(399));
    }

    @Test
    void recognizesDamagedLastEntryByLaterCommitRecord() {
        ReplicaHost damagedHost = damageLastEntry(1_000);

        assertEquals(Role.REJOINING, damagedHost.findStatus().replica().role());
        scenario.cluster.getShard(HOME).forceRecovery();
        assertEquals(1, readCounter(0));
    }

    /** The damage equals a torn write, and the quorum of all replicas includes the other copy. */
    @Test
    void keepsWriteWhoseEntryIsDamagedBeforeItsCommitRecord() {
        ReplicaHost damagedHost = damageLastEntry(0);

        assertTrue(damagedHost.findStatus().replica().verified(), scenario.cluster::describeShards);
        assertEquals(1, readCounter(0));
    }

    /** Commits a write on two replicas, stops them after delayMs, damages the follower's copy, and opens all three. */
    private ReplicaHost damageLastEntry(int delayMs) {
        ReplicaHost leader = scenario.getLeader(HOME);
        List<ReplicaHost> followers =
                hosts.stream().filter(host -> host != leader).toList();
        followers.getLast().closeReplica();
        ReplicaHost damagedHost = followers.getFirst();
        scenario.cluster.runFor(1_000);
        SortedMap<String, byte[]> earlierFiles = damagedHost.getFiles().copyFiles();
        scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0)).awaitResult();
        scenario.cluster.runFor(delayMs);
        leader.closeReplica();
        damagedHost.closeReplica();

        SortedMap<String, byte[]> files = damagedHost.getFiles().copyFiles();
        List<String> changedNames = earlierFiles.keySet().stream()
                .filter(name -> !Arrays.equals(earlierFiles.get(name), files.get(name)))
                .toList();
        assertEquals(1, changedNames.size(), changedNames::toString);
        byte[] segment = files.get(changedNames.getFirst());
        segment[Arrays.mismatch(earlierFiles.get(changedNames.getFirst()), segment)] ^= 1;
        damagedHost.getFiles().restoreFiles(files);
        hosts.forEach(ReplicaHost::openReplica);
        scenario.cluster.runFor(5_000);
        return damagedHost;
    }

    private long readCounter(long key) {
        return scenario.sendCall(READ, HOME, scenario.getCounterId(HOME, key)).awaitCount();
    }
}
