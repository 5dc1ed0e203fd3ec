package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Cancels requests at each stage of their original calls. */
final class CancellationScenarioTest {
    private static final int RETENTION_MS = 30_000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS, 128 * 1024);

    private final CounterId counter = scenario.getCounterId(HOME, 0);
    private final CounterId remoteCounter = scenario.getCounterId(OWNER, 0);

    @Test
    void refusesDelayedOriginalAlsoAfterPowerLoss() {
        DirectCall original = scenario.createCall(INCREMENT, HOME, counter);
        assertCancelled(cancelRequest(original));
        assertCancelled(sendAttempt(original));
        scenario.cluster.restartAfterPowerLoss();

        assertCancelled(sendAttempt(original));
        assertCancelled(cancelRequest(original));
        assertEquals(0, readCounter(counter));
    }

    @Test
    void returnsResultOfUncommittedOriginalOnlyAfterItsCommit() {
        HeldFrames replication = scenario.network.holdReplication(HOME);
        DirectCall original = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        DirectCall cancellation = cancelRequest(original);
        scenario.runForRoundTrip();
        assertFalse(cancellation.isAnswered());
        replication.releaseFrames();

        assertEquals(1, cancellation.awaitCount());
        assertEquals(1, original.awaitCount());
    }

    @Test
    void endsParkedOriginalAndItsRetryWithTheCommitAndReturnsTheirLoan() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall original = scenario.sendCall(INCREMENT, HOME, remoteCounter);
        grants.waitForFrames(1);
        DirectCall retry = sendAttempt(original);
        scenario.runForRoundTrip();
        HeldFrames replication = scenario.network.holdReplication(HOME);
        DirectCall cancellation = cancelRequest(original);
        List<DirectCall> calls = List.of(original, retry, cancellation);
        scenario.runForRoundTrip();
        assertTrue(calls.stream().noneMatch(DirectCall::isAnswered));
        replication.releaseFrames();

        assertCancelled(cancellation);
        assertTrue(calls.stream().allMatch(DirectCall::isAnswered));
        calls.forEach(CancellationScenarioTest::assertCancelled);
        grants.releaseFrames();
        assertEquals(0, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
        scenario.checkConvergence();
    }

    @Test
    void releasesRowsOfCancelledOriginalWhileItsOtherOwnerStaysUnreachable() {
        HeldFrames frames = scenario.network.holdFrames(frame -> frame.isFromShardToShard(THIRD, HOME));
        DirectCall original = scenario.sendCall(INCREMENT, HOME, remoteCounter, scenario.getCounterId(THIRD, 0));
        frames.waitForFrames(1);

        assertCancelled(cancelRequest(original));
        assertEquals(1, scenario.sendCall(INCREMENT, OWNER, remoteCounter).awaitCount());
        frames.releaseFrames();
        scenario.checkConvergence();
    }

    @Test
    void reportsNoCancellationThatOnlyStaleLeaderStored() {
        ReplicaHost staleLeader = scenario.getLeader(HOME);
        HeldFrames partition = scenario.isolateHomeLeader();
        DirectCall original = scenario.createCall(INCREMENT, HOME, counter);
        DirectCall cancellation = original.sendCancellationTo(staleLeader);
        scenario.waitForSuccessor(staleLeader);
        assertEquals(1, sendAttempt(original).awaitCount());
        partition.dropFrames();

        assertEquals(ErrorCode.UNAVAILABLE, cancellation.awaitError().code());
        assertEquals(1, cancelRequest(original).awaitCount());
    }

    @Test
    void findsResultsAndCancellationsOnDisk() {
        DirectCall executed = scenario.sendCall(INCREMENT, HOME, counter);
        executed.awaitResult();
        DirectCall cancelled = scenario.createCall(INCREMENT, HOME, counter);
        assertCancelled(cancelRequest(cancelled));
        for (int count = 0; count < 600; count++) {
            scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        }

        // The second call of each pair arrives during the first one's lookup.
        List.of(sendAttempt(executed), cancelRequest(executed)).forEach(call -> assertEquals(1, call.awaitCount()));
        List.of(cancelRequest(executed), sendAttempt(executed)).forEach(call -> assertEquals(1, call.awaitCount()));
        assertCancelled(sendAttempt(cancelled));
    }

    @Test
    void movesCancellationWithItsPartition() {
        DirectCall cancelled = scenario.createCall(INCREMENT, HOME, counter);
        assertCancelled(cancelRequest(cancelled));
        ShardRange range = listOwnedRanges(HOME).getFirst().withShardId(THIRD);
        scenario.getLeader(HOME).deliverInput(replica -> replica.startMove(range));
        scenario.waitUntil(() -> listOwnedRanges(THIRD).contains(range));

        assertCancelled(cancelled.sendTo(scenario.getLeader(THIRD)));
        assertEquals(
                range,
                cancelRequest(scenario.createCall(INCREMENT, HOME, counter))
                        .awaitError()
                        .redirect());
    }

    @Test
    void leavesOutcomeOfExpiredIdUnknown() {
        DirectCall original = scenario.sendCall(INCREMENT, HOME, counter);
        original.awaitResult();
        scenario.cluster.runFor(2 * RETENTION_MS);

        CallError error = cancelRequest(original).awaitError();
        assertEquals(ErrorCode.REQUEST_EXPIRED, error.code());
        assertEquals(Outcome.UNKNOWN, error.outcome());
    }

    @Test
    void cancelsIdForAllArgumentsButReturnsNoResultOfOthers() {
        DirectCall cancelled = scenario.createCall(INCREMENT, HOME, counter);
        assertCancelled(cancelRequest(cancelled));
        assertCancelled(sendAttempt(changeArguments(cancelled)));

        DirectCall executed = scenario.sendCall(INCREMENT, HOME, counter);
        executed.awaitResult();
        assertEquals(
                ErrorCode.REQUEST_ID_CONFLICT,
                cancelRequest(changeArguments(executed)).awaitError().code());
    }

    @Test
    void returnsResultsButStoresNoCancellationWhileDisksAreFull() {
        DirectCall executed = scenario.sendCall(INCREMENT, HOME, counter);
        executed.awaitResult();
        scenario.getHosts(HOME)
                .forEach(
                        host -> host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + 8 * 1024));
        scenario.cluster.runFor(5000);

        DirectCall unsent = scenario.createCall(INCREMENT, HOME, counter);
        assertEquals(ErrorCode.OVERLOADED, cancelRequest(unsent).awaitError().code());
        assertEquals(1, cancelRequest(executed).awaitCount());

        scenario.getHosts(HOME).forEach(host -> host.getFiles().setCapacityBytes(Long.MAX_VALUE));
        scenario.cluster.runFor(5000);
        assertCancelled(cancelRequest(unsent));
    }

    private DirectCall changeArguments(DirectCall call) {
        return new DirectCall(
                scenario.cluster, INCREMENT, scenario.createCommand(HOME, List.of(counter), 1), call.getRequestId());
    }

    private List<ShardRange> listOwnedRanges(int shardId) {
        return scenario.getLeader(shardId).findStatus().ranges().owned();
    }

    private DirectCall cancelRequest(DirectCall call) {
        return call.sendCancellationTo(scenario.getLeader(HOME));
    }

    private DirectCall sendAttempt(DirectCall call) {
        return call.sendTo(scenario.getLeader(HOME));
    }

    private long readCounter(CounterId counterId) {
        return scenario.sendCall(READ, HOME, counterId).awaitCount();
    }

    private static void assertCancelled(DirectCall call) {
        CallError error = call.awaitError();
        assertEquals(ErrorCode.REQUEST_CANCELLED, error.code());
        assertEquals(Outcome.NOT_APPLIED, error.outcome());
        assertTrue(error.isFinal());
    }
}
