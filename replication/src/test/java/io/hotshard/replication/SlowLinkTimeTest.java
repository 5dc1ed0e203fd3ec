package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader has a time for as long as it leads, however long its round trips take. */
final class SlowLinkTimeTest {
    private static final int RAMP_STEP_MS = 10;

    private final TestCluster cluster = TestCluster.startCluster(1, 3);
    private final TestNode leader = cluster.getNode(0);

    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {320, 1000})
    void hasTimeWhileLinksOfLeaderAreSlow(int delayMs) {
        raiseDelay(leader, delayMs);

        assertEquals(0, countSamplesWithoutTime(0));
    }

    @ParameterizedTest(name = "delayMs={0}, clockOffsetMs={1}")
    @CsvSource({"400, -100", "400, 100", "3000, -100"})
    void hasTimeWithOneSlowFollowerAndSkew(int delayMs, int clockOffsetMs) {
        cluster.getNode(1).wallClockOffsetMs = clockOffsetMs;
        raiseDelay(cluster.getNode(2), delayMs);

        assertEquals(0, countSamplesWithoutTime(Math.abs(clockOffsetMs)));
    }

    /** Until its second report, the follower's round trip cannot be told from a pause of the leader. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {1000, 3000})
    void waitsOnlyBrieflyForFollowerThatIsSuddenlySlow(int delayMs) {
        cluster.getNode(1).wallClockOffsetMs = -100;
        cluster.runForMs(100);
        cluster.addedDelayMs = packet -> packet.involvesNode(cluster.getNode(2)) ? delayMs : 0;

        assertTrue(countSamplesWithoutTime(100) <= 2 * TestCluster.ELECTION_TIMEOUT_MS);
    }

    /** The restarted follower has no confirmed time, so only the slow one can confirm the leader's clock. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {1000, 3000})
    void usesFirstReportOfSlowFollowerIfOtherClockIsBehind(int delayMs) {
        cluster.addedDelayMs = packet -> packet.involvesNode(cluster.getNode(2)) ? delayMs : 0;
        cluster.runForMs(2L * delayMs + TestCluster.ELECTION_TIMEOUT_MS);
        TestNode follower = cluster.getNode(1);
        follower.crashProcess();
        follower.wallClockOffsetMs = -3_600_000;
        follower.startProcess();

        assertTrue(countSamplesWithoutTime(delayMs + 10) <= 2 * TestCluster.ELECTION_TIMEOUT_MS);
    }

    /** Each round trip then looks like a suspension of the leader. */
    @Test
    void hasTimeWithSlowLinksWhileLeadersWallClockOutrunsItsMonotonicClock() {
        raiseDelay(leader, 320);
        int unknownCount = 0;
        for (int sample = 0; sample < 20_000; sample++) {
            leader.wallClockOffsetMs += 3;
            cluster.runForMs(1);
            if (leader.replica.getQuorumTimeMs() == Replica.UNKNOWN_TIME && sample >= 5_000) {
                unknownCount++;
            }
        }

        assertTrue(unknownCount < 1_500, "unknownCount=" + unknownCount);
    }

    /** The delay grows as a queue fills, so that no node misses its peer for an election timeout. */
    private void raiseDelay(TestNode node, int maxDelayMs) {
        for (int stepMs = RAMP_STEP_MS; stepMs <= maxDelayMs; stepMs += RAMP_STEP_MS) {
            int delayMs = stepMs;
            cluster.addedDelayMs = packet -> packet.involvesNode(node) ? delayMs : 0;
            cluster.runForMs(10 * RAMP_STEP_MS);
        }
        cluster.runForMs(6L * maxDelayMs);
    }

    /** Reads the time every millisecond for 20 s. */
    private int countSamplesWithoutTime(long maxErrorMs) {
        int unknownCount = 0;
        for (int sample = 0; sample < 20_000; sample++) {
            cluster.runForMs(1);
            long timeMs = leader.replica.getQuorumTimeMs();
            if (timeMs == Replica.UNKNOWN_TIME) {
                unknownCount++;
            } else {
                assertEquals((double) leader.getWallTimeMs(), (double) timeMs, maxErrorMs + 2.0);
            }
        }
        return unknownCount;
    }
}
