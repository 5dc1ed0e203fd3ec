package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While rows are usually free, a call asks all its owners for them without waiting, and claims none. */
final class SeveralOwnersLoanTest {
    private static final int WARM_UP_CALL_COUNT = 20;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId homeCounter = scenario.getCounterId(HOME, 0);
    private final CounterId ownerCounter = scenario.getCounterId(OWNER, 0);
    private final CounterId thirdCounter = scenario.getCounterId(THIRD, 0);

    @BeforeEach
    void borrowFreeRows() {
        for (int key = 1; key <= WARM_UP_CALL_COUNT; key++) {
            scenario.sendCall(READ, HOME, scenario.getCounterId(OWNER, key), scenario.getCounterId(THIRD, key))
                    .awaitResult();
        }
        scenario.runForRoundTrip();
        scenario.network.getLinkFrames().clear();
    }

    @Test
    void borrowsFromTwoOwnersWithOneAcquireEach() {
        assertEquals(
                List.of(1L, 1L, 1L),
                scenario.sendCall(INCREMENT, HOME, ownerCounter, homeCounter, thirdCounter)
                        .awaitCounts());

        assertEquals(List.of(Long.MAX_VALUE, Long.MAX_VALUE), listAcquireTimestamps());
        assertEquals(1, scenario.sendCall(READ, OWNER, ownerCounter).awaitCount());
        assertEquals(1, scenario.sendCall(READ, THIRD, thirdCounter).awaitCount());
        scenario.checkConvergence();
    }

    @Test
    void returnsGrantedRowWhileOtherOwnerIsUnreachable() {
        HeldFrames acquires = holdFramesForThird();
        DirectCall call = scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
        scenario.runForRoundTrip();
        assertEquals(1, scenario.getStatistics(HOME).borrowedRowCount());

        DirectCall ownersCall = scenario.sendCall(INCREMENT, OWNER, ownerCounter);
        scenario.cluster.runFor(80);
        assertTrue(ownersCall.isAnswered());
        assertFalse(call.isAnswered());
        acquires.dropFrames();

        assertEquals(List.of(2L, 1L), call.awaitCounts());
        scenario.checkConvergence();
    }

    @Test
    void keepsUncontendedRowDuringStallOfOtherOwnerButNotDuringItsOutage() {
        holdFramesForThird();
        scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
        scenario.cluster.runFor(150);
        assertEquals(1, scenario.getStatistics(OWNER).lentRowCount());

        scenario.cluster.runFor(150);
        assertEquals(0, scenario.getStatistics(OWNER).lentRowCount());
    }

    @Test
    void retainsNoFinishedCallOfItsGroupDuringOutageOfOtherOwner() {
        holdFramesForThird();
        DirectCall waitingCall = scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
        WeakReference<DirectCall> finishedCall =
                new WeakReference<>(scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 1)));
        scenario.runForRoundTrip();
        assertEquals(2, scenario.network.findSentSegments(Acquire.class).size(), "one acquire for each owner");
        // The leader keeps an idle connection for 10 s, and later calls replace the finished one in its reusable
        // buffers.
        scenario.cluster.runFor(11_000);
        borrowFreeRowsOfOwner();

        System.gc();

        assertFalse(waitingCall.isAnswered());
        assertNull(finishedCall.get());
    }

    @Test
    void waitsForRowThatOneOwnerHasDeclined() {
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(OWNER, THIRD) && !frame.messages().isEmpty());
        scenario.sendCall(INCREMENT, THIRD, ownerCounter);
        grants.waitForFrames(1);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
        scenario.runForRoundTrip();
        assertFalse(call.isAnswered());
        grants.releaseFrames();

        assertEquals(List.of(2L, 1L), call.awaitCounts());
        scenario.checkConvergence();
    }

    @Test
    void returnsContendedRowDuringHandoverOfDeclinedRow() {
        CounterId grantedCounter = scenario.getCounterId(OWNER, 1);
        borrowWithDeclinedRow(grantedCounter);

        DirectCall ownersCall = scenario.sendCall(INCREMENT, OWNER, grantedCounter);
        scenario.cluster.runFor(60);

        assertTrue(ownersCall.isAnswered());
    }

    @Test
    void returnsUncontendedRowDuringOutageOfDeclinedRow() {
        borrowWithDeclinedRow(scenario.getCounterId(OWNER, 1));
        assertEquals(2, scenario.getStatistics(OWNER).lentRowCount());

        scenario.cluster.runFor(280);

        assertEquals(1, scenario.getStatistics(OWNER).lentRowCount());
    }

    @Test
    void waitsForOwnRowThatWasLentMeanwhile() {
        HeldFrames acquires = holdFramesForThird();
        DirectCall call = scenario.sendCall(INCREMENT, HOME, homeCounter, thirdCounter);
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(HOME, OWNER) && !frame.messages().isEmpty());
        scenario.sendCall(INCREMENT, OWNER, homeCounter);
        grants.waitForFrames(1);
        acquires.releaseFrames();
        scenario.runForRoundTrip();
        assertFalse(call.isAnswered());
        grants.releaseFrames();

        assertEquals(List.of(2L, 1L), call.awaitCounts());
        scenario.checkConvergence();
    }

    @Test
    void requestsWithTimestampsAfterManyCallsHaveMetBusyRow() {
        DirectCall lastCall = scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
        scenario.runForRoundTrip();
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(OWNER, THIRD) && !frame.messages().isEmpty());
        scenario.sendCall(READ, THIRD, ownerCounter);
        grants.waitForFrames(1);
        for (int count = 0; count < WARM_UP_CALL_COUNT; count++) {
            lastCall = scenario.sendCall(INCREMENT, HOME, ownerCounter, thirdCounter);
            scenario.cluster.runFor(1);
        }
        scenario.runForRoundTrip();
        scenario.network.getLinkFrames().clear();

        scenario.sendCall(READ, HOME, scenario.getCounterId(OWNER, 1), scenario.getCounterId(THIRD, 1))
                .awaitResult();

        assertEquals(
                2,
                listAcquireTimestamps().stream()
                        .filter(timestamp -> timestamp < Long.MAX_VALUE)
                        .count());
        grants.releaseFrames();
        lastCall.awaitResult();
        scenario.runForRoundTrip();
        assertEquals(
                List.of(WARM_UP_CALL_COUNT + 1L, WARM_UP_CALL_COUNT + 1L),
                scenario.sendCall(READ, HOME, ownerCounter, thirdCounter).awaitCounts());
    }

    /** Starts a call that gets grantedCounter, and waits for ownerCounter, which stays lent to another shard. */
    private void borrowWithDeclinedRow(CounterId grantedCounter) {
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(OWNER, THIRD) && !frame.messages().isEmpty());
        scenario.sendCall(INCREMENT, THIRD, ownerCounter);
        grants.waitForFrames(1);
        scenario.sendCall(INCREMENT, HOME, ownerCounter, grantedCounter);
        scenario.runForRoundTrip();
    }

    private void borrowFreeRowsOfOwner() {
        for (int key = 1; key <= WARM_UP_CALL_COUNT; key++) {
            scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, key))
                    .awaitResult();
        }
    }

    private HeldFrames holdFramesForThird() {
        return scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
    }

    private List<Long> listAcquireTimestamps() {
        return scenario.network.findSentSegments(Acquire.class).stream()
                .filter(frame -> frame.senderShardId() == HOME)
                .flatMap(frame -> frame.messages().stream())
                .filter(Acquire.class::isInstance)
                .map(message -> ((Acquire) message).timestamp())
                .toList();
    }
}
