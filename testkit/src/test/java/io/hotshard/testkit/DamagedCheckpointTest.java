package io.hotshard.testkit;

import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.replication.ReplicaStatus.Role;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A follower's checkpoint is damaged while its log is complete, so it rejoins without writing a checkpoint. */
final class DamagedCheckpointTest {
    @Test
    void restartsUndamagedAfterVerification() {
        try (Scenario scenario = Scenario.startCluster()) {
            ReplicaHost follower = damageFollowerCheckpoint(scenario);
            follower.openReplica();
            assertEquals(Role.REJOINING, getRole(follower));
            scenario.waitUntil(() -> follower.findStatus().replica().verified());

            reopenAfterPowerLoss(follower);
            assertEquals(Role.FOLLOWER, getRole(follower));
            scenario.checkConvergence();
        }
    }

    @Test
    void rejoinsAfterPowerLossAtEveryFileOperationOfOpening() {
        boolean opened = false;
        for (int allowedCount = 0; !opened; allowedCount++) {
            assertTrue(allowedCount < 100, "the replica does not open with allowedCount=" + allowedCount);
            try (Scenario scenario = Scenario.startCluster()) {
                ReplicaHost follower = damageFollowerCheckpoint(scenario);
                follower.getFiles().crashAfterOperations(allowedCount);
                follower.openReplica();
                opened = follower.findReplica() != null;

                reopenAfterPowerLoss(follower);
                assertEquals(Role.REJOINING, getRole(follower), "allowedCount=" + allowedCount);
            }
        }
    }

    /** Returns the follower, which is closed. */
    private static ReplicaHost damageFollowerCheckpoint(Scenario scenario) {
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        follower.closeReplica();
        MemoryFileSystem files = follower.getFiles();
        Map<String, byte[]> contents = files.copyFiles();
        contents.put("checkpoint", new byte[1]);
        files.restoreFiles(contents);
        return follower;
    }

    private static void reopenAfterPowerLoss(ReplicaHost host) {
        host.closeReplica();
        host.getFiles().losePower();
        host.openReplica();
    }

    private static Role getRole(ReplicaHost host) {
        return host.findStatus().replica().role();
    }
}
