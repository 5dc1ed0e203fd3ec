package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** How many rows a leader borrows while it lacks CPU time. */
final class SaturatedBorrowerTest {
    private static final int PERIOD_MS = 100;
    private static final int PAUSE_MS = 90;
    private static final int BURST_CALL_COUNT = 300;

    @Test
    void limitsLoansOfThrottledLeaderWhileOwnerWaitsForThem() {
        try (Scenario scenario = Scenario.startCluster()) {
            runContendedCalls(scenario, 40, PAUSE_MS);
            HeldFrames grants = scenario.network.holdMessages(Grant.class);
            List<DirectCall> calls = sendBurst(scenario, PAUSE_MS);
            assertLoansLimited(scenario);

            // The calls that await an unavailable owner must not stop the others.
            DirectCall localCall = scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 1));
            for (int period = 0; period < 25; period++) {
                runPeriod(scenario, PAUSE_MS);
            }
            assertTrue(localCall.hasResult());

            grants.releaseFrames();
            calls.forEach(call -> assertEquals(1, call.awaitCount()));
        }
    }

    @Test
    @ExpectedToFail(value = "the limit starts after 24 late ticks", withExceptions = AssertionFailedError.class)
    void limitsLoansWithinOneSecondOfThrottling() {
        try (Scenario scenario = Scenario.startCluster()) {
            runContendedCalls(scenario, 10, PAUSE_MS);
            scenario.network.holdMessages(Grant.class);
            sendBurst(scenario, PAUSE_MS);
            assertLoansLimited(scenario);
        }
    }

    @Test
    void keepsBorrowingOnLeaderWithBriefStalls() {
        try (Scenario scenario = Scenario.startCluster()) {
            runContendedCalls(scenario, 10, PAUSE_MS);
            runContendedCalls(scenario, 40, 20);
            assertWholeBurstBorrows(scenario, 0);
        }
    }

    @Test
    void keepsBorrowingOnThrottledLeaderThatDelaysNoOtherShard() {
        try (Scenario scenario = Scenario.startCluster()) {
            for (int period = 0; period < 40; period++) {
                scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, period));
                runPeriod(scenario, PAUSE_MS);
            }
            assertWholeBurstBorrows(scenario, PAUSE_MS);
        }
    }

    private static void assertLoansLimited(Scenario scenario) {
        int lentRowCount = scenario.getStatistics(OWNER).lentRowCount();
        assertTrue(lentRowCount > 0 && lentRowCount <= 128, "lentRowCount=" + lentRowCount);
    }

    private static void assertWholeBurstBorrows(Scenario scenario, int pauseMs) {
        scenario.network.holdMessages(Grant.class);
        sendBurst(scenario, pauseMs);
        int lentRowCount = scenario.getStatistics(OWNER).lentRowCount();
        assertTrue(lentRowCount >= BURST_CALL_COUNT, "lentRowCount=" + lentRowCount);
    }

    /** In each period, a call of OWNER needs the row that HOME has requested. */
    private static void runContendedCalls(Scenario scenario, int periodCount, int pauseMs) {
        for (int period = 0; period < periodCount; period++) {
            CounterId counterId = scenario.getCounterId(OWNER, period);
            HeldFrames grants = scenario.network.holdMessages(Grant.class);
            scenario.sendCall(INCREMENT, HOME, counterId);
            runPeriod(scenario, pauseMs);
            scenario.sendCall(INCREMENT, OWNER, counterId);
            grants.releaseFrames();
        }
    }

    private static List<DirectCall> sendBurst(Scenario scenario, int pauseMs) {
        List<DirectCall> calls = scenario.getCounterIds(OWNER, 1000, BURST_CALL_COUNT).stream()
                .map(counterId -> scenario.sendCall(INCREMENT, HOME, counterId))
                .toList();
        runPeriod(scenario, pauseMs);
        runPeriod(scenario, pauseMs);
        return calls;
    }

    private static void runPeriod(Scenario scenario, int pauseMs) {
        SimulatedNode node = scenario.getLeader(HOME).getNode();
        node.pauseProcess();
        scenario.cluster.runFor(pauseMs);
        node.resumeProcess();
        scenario.cluster.runFor(PERIOD_MS - pauseMs);
    }
}
