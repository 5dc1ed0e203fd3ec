package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.protocol.ShardRange;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For one second, a leader cannot read the stored result that a retry needs. Its files are intact. */
final class LeaderReadFaultTest {
    /** The results of this many writes exceed the result memory of a Scenario. */
    private static final int WRITE_COUNT = 1_000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(Scenario.HOUR_MS, 16 * 1024);

    private final DirectCall firstRequest = createIncrement();

    @BeforeEach
    void writeResultFiles() {
        firstRequest.sendTo(scenario.getLeader(HOME)).awaitCount();
        for (int count = 1; count < WRITE_COUNT; count++) {
            createIncrement().sendTo(scenario.getLeader(HOME)).awaitCount();
        }
        scenario.cluster.runFor(5_000);
    }

    @Test
    void servesAfterReadFaultIfFollowersAreIntact() throws IOException {
        retryDuringReadFault();

        assertShardServes();
    }

    @Test
    void servesAfterReadFaultIfOneFollowerIsEmpty() throws IOException {
        ReplicaHost follower = scenario.getHosts(HOME).getLast();
        requireState(follower != scenario.getLeader(HOME), "the last replica is the leader");
        follower.closeReplica();
        ShardReplica.deleteFiles(follower.getFiles());

        retryDuringReadFault();
        follower.openReplica();

        assertShardServes();
    }

    @Test
    void restartsNoLeaderWhoseMoveCannotReadResults() throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        int openCount = leader.getOpenCount();
        ShardRange range = leader.findStatus().ranges().owned().getFirst().withShardId(Scenario.THIRD);
        leader.failReads("results-");
        leader.deliverInput(replica -> replica.startMove(range));
        scenario.cluster.runFor(3_000);

        assertNotNull(leader.findStatus(), "the replica is closed");
        assertEquals(openCount, leader.getOpenCount());
        assertNotEquals(leader, scenario.getLeader(HOME));
        assertShardServes();
    }

    @ParameterizedTest(name = "hasWrongChecksum={0}")
    @ValueSource(booleans = {false, true})
    void rebuildsReplicaWhoseRetryFindsLastingFault(boolean hasWrongChecksum) throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        if (hasWrongChecksum) {
            for (String name : leader.getFiles().listFiles()) {
                if (name.startsWith("results-")) {
                    leader.flipBits(name, 256);
                }
            }
        } else {
            leader.failReads("results-");
        }
        firstRequest.sendTo(leader);
        scenario.cluster.runFor(200);
        assertNotNull(leader.findStatus(), "the replica has closed without a permit");
        assertEquals(1, leader.getOpenCount());

        scenario.cluster.runFor(80_000);
        scenario.cluster.restartAfterPowerLoss();

        assertShardServes();
    }

    @Test
    void closesOnlyOneReplicaIfAllHaveUnreadableResultFiles() throws IOException {
        for (ReplicaHost host : scenario.getHosts(HOME)) {
            host.failReads("results-");
        }
        for (int count = 0; count < 3; count++) {
            firstRequest.sendTo(scenario.getLeader(HOME));
            scenario.cluster.runFor(300);
        }
        scenario.cluster.runFor(30_000);

        assertEquals(
                1,
                scenario.getHosts(HOME).stream()
                        .filter(host -> host.findStatus() == null)
                        .count());
        scenario.getHosts(HOME).forEach(host -> host.getFiles().cancelReadFailures());
        assertShardServes();
    }

    private void retryDuringReadFault() throws IOException {
        ReplicaHost leader = scenario.getLeader(HOME);
        for (String name : leader.getFiles().listFiles()) {
            if (name.startsWith("results-")) {
                leader.getFiles().failReads(name);
            }
        }
        DirectCall retry = firstRequest.sendTo(leader);
        scenario.cluster.runFor(1_000);
        requireState(!retry.hasResult(), "the retry has read no result file");
        leader.getFiles().cancelReadFailures();
    }

    private void assertShardServes() {
        scenario.cluster.runFor(60_000);
        assertTrue(scenario.isServing(HOME), scenario.cluster::describeShards);
        requireState(firstRequest.sendTo(scenario.getLeader(HOME)).awaitCount() == 1, "the retry has another result");
        long count = createIncrement().sendTo(scenario.getLeader(HOME)).awaitCount();
        requireState(count == WRITE_COUNT + 1, "count=" + count + " after WRITE_COUNT + 1 writes");
    }

    private DirectCall createIncrement() {
        return scenario.createCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
    }
}
