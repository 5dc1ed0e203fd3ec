package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.REQUIRE_COUNTER;
import static io.hotshard.testkit.CounterApplication.THROW_LATER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.protocol.CallError;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Request IDs, shard time and scheduled calls. */
final class RequestScenarioTest {
    private static final int RETENTION_MS = 5000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS);

    private final CounterId counter = scenario.getCounterId(HOME, 0);
    private final CounterId remoteCounter = scenario.getCounterId(OWNER, 0);

    @Test
    void repeatsRejectionAfterItsCauseIsGoneAndLeaderChanges() {
        DirectCall call = scenario.sendCall(REQUIRE_COUNTER, HOME, counter);
        assertEquals("ABSENT", call.awaitResult().getStatus());
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.crashLeader(HOME);

        assertEquals("ABSENT", retryCall(call).awaitResult().getStatus());
    }

    @Test
    void repeatsResultFromDiskAfterPowerLoss() {
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        assertEquals(1, call.awaitCount());
        for (int count = 2; count <= 600; count++) {
            assertEquals(count, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        }
        assertEquals(1, retryCall(call).awaitCount());
        scenario.cluster.restartAfterPowerLoss();

        assertEquals(1, retryCall(call).awaitCount());
    }

    @Test
    void attachesRetryToParkedOriginal() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall original = scenario.sendCall(INCREMENT, HOME, remoteCounter);
        grants.waitForFrames(1);
        DirectCall retry = retryCall(original);
        scenario.runForRoundTrip();
        grants.releaseFrames();

        assertEquals(1, original.awaitCount());
        assertEquals(1, retry.awaitCount());
    }

    @Test
    void reportsConflictOfRequestIdOnlyOnceOriginalHasResult() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall original = scenario.sendCall(INCREMENT, HOME, remoteCounter);
        grants.waitForFrames(1);
        assertEquals(
                ErrorCode.OVERLOADED,
                sendIncrement(original.getRequestId()).awaitError().code());
        grants.releaseFrames();
        original.awaitResult();

        assertEquals(
                ErrorCode.REQUEST_ID_CONFLICT,
                sendIncrement(original.getRequestId()).awaitError().code());
        assertEquals(0, readCounter());
    }

    @Test
    void refusesIdsOutsideRetentionAndFarAhead() {
        CallError error =
                sendIncrement(scenario.createRequestId(-2 * RETENTION_MS)).awaitError();
        assertEquals(ErrorCode.REQUEST_EXPIRED, error.code());
        assertEquals(Outcome.UNKNOWN, error.outcome());
        assertEquals(
                ErrorCode.INVALID_REQUEST_ID,
                sendIncrement(scenario.createRequestId(HOUR_MS)).awaitError().code());
        assertEquals(
                1, sendIncrement(scenario.createRequestId(-RETENTION_MS / 2)).awaitCount());
    }

    @Test
    void executesNoCallThatExpiredWhileParked() {
        HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, remoteCounter);
        scenario.cluster.runFor(2 * RETENTION_MS);
        acquires.dropFrames();

        assertEquals(ErrorCode.REQUEST_EXPIRED, call.awaitError().code());
        assertEquals(0, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
    }

    @Test
    void executesNoIdThatEarlierLeaderReportedAsExpired() {
        DirectCall call = scenario.createCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(2 * RETENTION_MS);
        assertEquals(ErrorCode.REQUEST_EXPIRED, retryCall(call).awaitError().code());
        scenario.crashLeader(HOME);

        assertEquals(ErrorCode.REQUEST_EXPIRED, retryCall(call).awaitError().code());
    }

    @Test
    void keepsResultWhenAllClocksJumpAhead() {
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        call.awaitResult();
        scenario.setWallOffsetMs(HOUR_MS);
        scenario.cluster.runFor(RETENTION_MS / 4);

        assertEquals(1, retryCall(call).awaitCount());
    }

    @Test
    void ignoresOneClockThatIsAhead() {
        scenario.getLeader(HOME).getNode().setWallOffsetMs(8 * HOUR_MS);
        scenario.cluster.runFor(1000);

        assertEquals((double) scenario.cluster.getEvents().getWallTimeMs(), (double) readTimeMs(), 100);
    }

    @Test
    void showsNoEarlierTimeAfterFailoverThanReadSaw() {
        scenario.cluster.runFor(1000);
        long timeMs = readTimeMs();
        scenario.setWallOffsetMs(-HOUR_MS);
        scenario.crashLeader(HOME);

        assertEquals(timeMs, readTimeMs());
    }

    @Test
    void runsScheduledCallOnceWhetherOrNotItsBatchCommits() {
        scenario.sendCall(INCREMENT_LATER, HOME, remoteCounter).awaitResult();
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        grants.waitForFrames(1);
        HeldFrames replication = scenario.network.holdReplication(HOME);
        grants.releaseFrames();
        scenario.waitUntil(() -> scenario.getStatistics(HOME).unacknowledgedReturnCount() == 1);
        scenario.crashLeader(HOME);
        replication.dropFrames();
        scenario.cluster.runFor(DELAY_MS);
        scenario.checkConvergence();
        scenario.crashLeader(HOME);
        scenario.cluster.runFor(DELAY_MS);

        assertEquals(1, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
    }

    @Test
    void keepsFailedScheduledCallThroughFailoverAndDiscardsItsWrites() {
        scenario.sendCall(THROW_LATER, HOME, counter).awaitResult();
        scenario.cluster.runFor(DELAY_MS + DELAY_MS / 2);
        assertEquals(1, scenario.getStatistics(HOME).failedScheduledCallCount());

        scenario.crashLeader(HOME);
        scenario.cluster.runFor(DELAY_MS);
        assertEquals(1, scenario.getStatistics(HOME).failingScheduledCalls().callCount());
        assertEquals(0, readCounter());
    }

    @Test
    void addsNoRowWhenScheduledCallFailsAgain() {
        scenario.sendPaddedCall(THROW_LATER, HOME, scenario.getCounterIds(HOME, 0, 10), 0)
                .awaitResult();
        long rowCount = scenario.getLeader(HOME).findStatus().rowCount();
        scenario.waitUntil(() -> scenario.getStatistics(HOME).failedScheduledCallCount() == 30);
        assertEquals(rowCount, scenario.getLeader(HOME).findStatus().rowCount());
    }

    private DirectCall sendIncrement(RequestId requestId) {
        Command command = scenario.createCommand(HOME, List.of(counter), 0);
        return retryCall(new DirectCall(scenario.cluster, INCREMENT, command, requestId));
    }

    private DirectCall retryCall(DirectCall call) {
        return call.sendTo(scenario.getLeader(HOME));
    }

    private long readCounter() {
        return scenario.sendCall(READ, HOME, counter).awaitCount();
    }

    private long readTimeMs() {
        return scenario.sendCall(GET_TIME, HOME).awaitCount();
    }
}
