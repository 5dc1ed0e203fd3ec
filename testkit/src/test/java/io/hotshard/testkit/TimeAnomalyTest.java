package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Preconditions.callSetup;
import static io.hotshard.testkit.Preconditions.runSetup;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Times that calls see or store while clocks are wrong, and the expiry of results after an outage. */
final class TimeAnomalyTest {
    private static final int RETENTION_MS = 5000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS);

    @Test
    void correctsTimeButNotDueTimeOfCallThatWasScheduledWhileClocksWereAhead() {
        CounterId counter = scenario.getCounterId(HOME, 0);
        setWallOffsetMs(0, 2, HOUR_MS);
        runSetup(() -> scenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult());
        scenario.setWallOffsetMs(0);

        scenario.cluster.runFor(30 * DELAY_MS);

        long errorMs = executeCall(GET_TIME, HOME, counter)
                - scenario.cluster.getEvents().getWallTimeMs();
        assertTrue(Math.abs(errorMs) < 100, "the shard's time still has errorMs=" + errorMs);
        assertEquals(0, executeCall(READ, HOME, counter), "executionCount after 30 times the call's delay");
    }

    @Test
    void showsEachShardsOwnTimeOnLentRowBeyondOneSecondOfSkew() {
        CounterId counter = scenario.getCounterId(OWNER, 0);
        // These nodes are a majority only of THIRD.
        setWallOffsetMs(3, 5, 3000);

        long firstTimeMs = executeCall(INCREMENT_WITH_TIME, THIRD, counter);
        long secondTimeMs = executeCall(INCREMENT_WITH_TIME, HOME, counter);

        long decreaseMs = firstTimeMs - secondTimeMs;
        assertTrue(Math.abs(decreaseMs - 3000) < 100, "decreaseMs=" + decreaseMs);
    }

    @Test
    void runsCallNoEarlierThanItsStoredTimeAfterCorrection() {
        int clockErrorMs = 70_000;
        CounterId counter = scenario.getCounterId(HOME, 0);
        setWallOffsetMs(0, 2, clockErrorMs);
        scenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult();
        scenario.setWallOffsetMs(0);

        scenario.cluster.runFor(clockErrorMs + DELAY_MS - 100);
        assertEquals(0, executeCall(READ, HOME, counter), "executionCount before the stored time");
        scenario.cluster.runFor(200);
        assertEquals(1, executeCall(READ, HOME, counter), "executionCount after the stored time");
    }

    @Test
    void runsParkedCallNoEarlierThanItsStoredTimeAfterCorrection() {
        int clockErrorMs = 70_000;
        CounterId counter = scenario.getCounterId(OWNER, 0);
        setWallOffsetMs(0, 2, clockErrorMs);
        scenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult();
        ScriptedNetwork.HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
        acquires.waitForFrames(1);
        scenario.setWallOffsetMs(0);
        scenario.cluster.runFor(2000);
        acquires.releaseFrames();

        scenario.cluster.runFor(clockErrorMs - 3000);
        assertEquals(0, executeCall(READ, OWNER, counter), "executionCount before the stored time");
        scenario.cluster.runFor(2000);
        assertEquals(1, executeCall(READ, OWNER, counter), "executionCount after the stored time");
    }

    /** While the calls for THIRD fill their limit, the scheduler is not asked for due calls, and so misses the step. */
    @Test
    void runsWithdrawnCallAlthoughOtherParkedCallsFilledTheirLimit() {
        int clockErrorMs = 70_000;
        try (Scenario smallScenario = Scenario.startWithHeap(16 << 20)) {
            CounterId counter = smallScenario.getCounterId(OWNER, 0);
            smallScenario.setWallOffsetMs(clockErrorMs);
            smallScenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult();
            for (int key = 0; key < 20; key++) {
                smallScenario
                        .sendPaddedCall(INCREMENT_LATER, HOME, List.of(smallScenario.getCounterId(THIRD, key)), 60_000)
                        .awaitResult();
            }
            var ownerFrames = smallScenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER));
            var thirdFrames = smallScenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
            smallScenario.cluster.runFor(2 * DELAY_MS);
            smallScenario.setWallOffsetMs(0);
            smallScenario.cluster.runFor(2000);
            ownerFrames.dropFrames();
            smallScenario.cluster.runFor(clockErrorMs + 10 * DELAY_MS);
            thirdFrames.dropFrames();
            smallScenario.cluster.runFor(10_000);

            assertEquals(1, smallScenario.sendCall(READ, OWNER, counter).awaitCount());
        }
    }

    @Test
    void showsCorrectTimeOnRowThatWasLentToShardWithWrongClocks() {
        CounterId counter = scenario.getCounterId(OWNER, 0);
        setWallOffsetMs(3, 5, HOUR_MS);
        executeCall(INCREMENT_WITH_TIME, THIRD, counter);
        long sendTimeMs = scenario.cluster.getEvents().getWallTimeMs();

        long errorMs = executeCall(INCREMENT_WITH_TIME, HOME, counter) - sendTimeMs;

        assertTrue(Math.abs(errorMs) < 100, "errorMs=" + errorMs);
    }

    @Test
    void expiresResultOnTimeAfterOutage() {
        DirectCall call = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0));
        runSetup(call::awaitResult);
        List<ReplicaHost> hosts = scenario.getHosts(HOME);
        hosts.forEach(ReplicaHost::closeReplica);
        scenario.cluster.runFor(12 * RETENTION_MS);
        hosts.forEach(ReplicaHost::openReplica);
        DirectCall laterCall = callSetup(() -> {
            scenario.getLeader(HOME);
            return scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 1));
        });
        runSetup(laterCall::awaitResult);

        scenario.cluster.runFor(3 * RETENTION_MS);

        DirectCall retry = callSetup(() -> laterCall.sendTo(scenario.getLeader(HOME)));
        runSetup(() -> scenario.waitUntil(retry::isAnswered));
        assertFalse(retry.hasResult(), "a result from after the outage still exists after 3 times RETENTION_MS");
    }

    private void setWallOffsetMs(int firstNodeId, int endNodeId, long offsetMs) {
        scenario.cluster.getNodes().subList(firstNodeId, endNodeId).forEach(node -> node.setWallOffsetMs(offsetMs));
        scenario.cluster.runFor(200);
    }

    /** Returns the first count. */
    private long executeCall(TransactionFunction<Command, Counts> function, int shardId, CounterId counter) {
        return callSetup(() -> scenario.sendCall(function, shardId, counter).awaitCount());
    }
}
