package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * HOME loses a transaction in a recovery. Its effects on other shards must stay where their removal would split it, or
 * contradict a later transaction. See journal/bugs/recovery/lost-commits-overwritten.md.
 */
final class SurvivingEffectsTest {
    /** Exceeds an election, and the shards' comparison of their histories. */
    private static final int SETTLING_MS = 5000;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final List<ReplicaHost> hosts = scenario.getHosts(HOME);
    private final CounterId homeCounter = scenario.getCounterId(HOME, 0);
    private final CounterId ownerCounter = scenario.getCounterId(OWNER, 0);
    private final CounterId thirdCounter = scenario.getCounterId(THIRD, 0);

    @BeforeEach
    void stopSurvivingReplica() {
        incrementCounters(HOME, homeCounter, ownerCounter, thirdCounter);
        hosts.get(2).closeReplica();
    }

    @Test
    void keepsLostTransactionWholeOnTwoOwners() {
        incrementCounters(HOME, ownerCounter, thirdCounter);
        incrementCounters(THIRD, thirdCounter);

        recoverHome();

        assertEquals(List.of(2L, 3L), readCounters(ownerCounter, thirdCounter));
    }

    @Test
    void keepsLostChangeThatLaterTransactionHasRead() {
        incrementCounters(HOME, homeCounter, ownerCounter);
        assertEquals(List.of(3L, 2L), incrementCounters(OWNER, ownerCounter, thirdCounter));

        recoverHome();

        assertEquals(List.of(1L, 3L, 2L), readCounters(homeCounter, ownerCounter, thirdCounter));
    }

    @Test
    void keepsLostChangeIfThirdShardHasReadTheOtherHalf() {
        incrementCounters(HOME, homeCounter, ownerCounter);
        assertEquals(List.of(3L, 2L), incrementCounters(THIRD, homeCounter, thirdCounter));

        recoverHome();

        assertEquals(List.of(1L, 2L, 2L), readCounters(homeCounter, ownerCounter, thirdCounter));
    }

    private List<Long> incrementCounters(int shardId, CounterId... counterIds) {
        List<Long> counts = scenario.sendCall(INCREMENT, shardId, counterIds).awaitCounts();
        scenario.cluster.runFor(1000);
        return counts;
    }

    private List<Long> readCounters(CounterId... counterIds) {
        return scenario.sendCall(READ, OWNER, counterIds).awaitCounts();
    }

    /** One replica is emptied, one stays closed, and the third lacks the test's transactions. */
    private void recoverHome() {
        hosts.forEach(ReplicaHost::closeReplica);
        hosts.get(0).getFiles().restoreFiles(Map.of());
        hosts.get(0).openReplica();
        hosts.get(2).openReplica();
        scenario.cluster.runFor(SETTLING_MS);
        scenario.cluster.getShard(HOME).forceRecovery();
        scenario.cluster.runFor(SETTLING_MS);
    }
}
