package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Decline;
import io.hotshard.engine.loan.LoanMessage.Fence;
import io.hotshard.engine.loan.LoanMessage.FenceReply;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** OWNER loses its leader during a lending epoch, and the next leader recovers the loans whose records are lost. */
final class FenceScenarioTest extends EarlyGrantScenario {
    private static final int OUTAGE_MS = 5000;

    @Test
    void restoresLostLoanOfSeveralRows() {
        CounterId second = scenario.getCounterId(OWNER, 1);
        sendIncrement(OWNER, second);
        openEpoch(HOME, OWNER);

        loseOwnerBatches(() -> assertTrue(sendIncrement(HOME, counter, second).hasResult()));

        assertEquals(
                List.of(1L, 2L), scenario.sendCall(READ, OWNER, counter, second).awaitCounts());
        assertEquals(1, getEarlyGrants(OWNER).restoredLoanCount());
        scenario.checkConvergence();
    }

    @Test
    void restoresLoanAndRepeatsResultAfterBothLeadersFail() {
        DirectCall increment = scenario.createCall(INCREMENT, HOME, counter);
        openEpoch(HOME, OWNER);

        loseOwnerBatches(() -> {
            increment.sendTo(scenario.getLeader(HOME)).awaitResult();
            scenario.crashLeader(HOME);
        });

        assertEquals(1, increment.sendTo(scenario.getLeader(HOME)).awaitCount());
        assertEquals(1, readAtOwner());
        scenario.checkConvergence();
    }

    @Test
    void restoresLoanThatIsStillOpen() {
        openEpoch(HOME, OWNER);
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);

        loseOwnerBatches(() -> {
            grants.waitForFrames(1);
            scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(1000));
            grants.releaseFrames();
        });

        assertEquals(2, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());
        assertEquals(1, increment.awaitCount());
        assertEquals(1, getEarlyGrants(OWNER).restoredLoanCount());
    }

    @Test
    void keepsCopyWhenEarlierReturnIsAcknowledged() {
        openEpoch(HOME, OWNER);
        // The followers store the first loan's return, but not the second loan.
        int leaderNodeId = scenario.getLeader(OWNER).getNode().getNodeId();
        HeldFrames responses =
                network.holdFrames(frame -> frame.isReplicationOf(OWNER) && frame.receiverNodeId() == leaderNodeId);
        sendIncrement(HOME, scenario.getCounterId(OWNER, 1));

        loseOwnerBatches(() -> {
            assertTrue(sendIncrement(HOME, counter).hasResult());
            responses.releaseFrames();
            scenario.waitUntil(() -> scenario.getStatistics(HOME).unacknowledgedReturnCount() < 2);
            assertEquals(1, scenario.getStatistics(HOME).unacknowledgedReturnCount());
        });

        assertEquals(1, readAtOwner());
    }

    @Test
    void restoresNoEndedLoan() {
        openEpoch(HOME, OWNER);
        HeldFrames acknowledgements = network.holdMessages(ReturnAck.class);
        sendIncrement(HOME, counter);
        assertEquals(2, sendIncrement(OWNER, counter).awaitCount());

        scenario.crashLeader(OWNER);
        acknowledgements.dropFrames();

        assertEquals(2, readAtOwner());
    }

    @Test
    void restoresLoanAfterSecondFailoverDuringFence() {
        HeldFrames replies = network.holdMessages(FenceReply.class);
        loseLoanRecord();
        replies.waitForFrames(1);
        restartOwnerReplicas();

        scenario.crashLeader(OWNER);
        replies.dropFrames();

        assertEquals(1, readAtOwner());
    }

    @Test
    void ignoresReplyToEarlierFence() {
        loseLoanRecord();
        assertEquals(1, readAtOwner());
        PeerFrame earlierReply = network.findSentFrames(FenceReply.class).getLast();
        restartOwnerReplicas();
        loseLoanRecord();

        HeldFrames replies = network.holdMessages(FenceReply.class);
        replies.waitForFrames(1);
        scenario.runForRoundTrip();
        PeerFrame reply = replies.getFrames().getFirst();
        byte[] frame = reply.prependMessages(earlierReply);
        scenario.getLeader(OWNER).deliverInput(replica -> replica.receivePeerFrame(reply.senderNodeId(), frame));
        replies.dropFrames();

        assertEquals(2, readAtOwner());
    }

    @Test
    void ignoresGrantOfFencedLeader() {
        openEpoch(HOME, OWNER);
        HeldFrames answers = network.holdFrames(frame -> frame.isFromShardToShard(OWNER, HOME)
                && (frame.hasMessage(Grant.class) || frame.hasMessage(Decline.class)));
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        loseOwnerBatches(() -> answers.waitForFrames(1));

        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);
        DirectCall otherIncrement = scenario.sendCall(INCREMENT, THIRD, counter);
        scenario.cluster.runFor(500);
        borrowerFrames.dropFrames();
        assertEquals(1, otherIncrement.awaitCount());
        answers.releaseFrames();

        assertEquals(2, increment.awaitCount());
    }

    @Test
    void answersNoFenceWithoutQuorum() {
        HeldFrames fences = network.holdMessages(Fence.class);
        loseLoanRecord();
        scenario.cluster.runFor(500);

        HeldFrames replication = network.holdReplication(HOME);
        fences.releaseFrames();
        scenario.runForRoundTrip();

        assertEquals(List.of(), network.findSentFrames(FenceReply.class));
        replication.releaseFrames();
        scenario.runForRoundTrip();
        assertEquals(List.of(), getEarlyGrants(OWNER).awaitedShardIds());
    }

    @Test
    void usesNoLendableRowUntilBorrowerReplies() {
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);

        List<DirectCall> calls = List.of(
                scenario.sendCall(READ, OWNER, counter),
                scenario.sendCall(SCAN, OWNER),
                scenario.sendCall(READ, THIRD, counter),
                scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, -2)));
        scenario.sendCall(Cells.EDIT_CELLS, OWNER, Cells.Operation.INCREMENT.onKey(0))
                .awaitResult();
        scenario.cluster.runFor(OUTAGE_MS);

        assertFalse(calls.stream().anyMatch(DirectCall::isAnswered));
        assertEquals(List.of(HOME), getEarlyGrants(OWNER).awaitedShardIds());
        borrowerFrames.dropFrames();
        calls.forEach(call -> assertEquals(List.of(1L), call.awaitCounts()));
    }

    @Test
    void exportsNothingUntilBorrowerReplies() {
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);

        scenario.cluster.getEvents().schedule(1000 * EventQueue.MS, borrowerFrames::dropFrames);

        assertEquals(
                List.of(1L),
                scenario.cluster.getRequests().exportTable(COUNTERS).stream()
                        .map(Counter::count)
                        .toList());
    }

    @Test
    void movesNoRangeUntilBorrowerReplies() {
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);
        scenario.runForRoundTrip();

        ShardRange range = startMove(OWNER, THIRD);
        scenario.cluster.runFor(500);
        borrowerFrames.dropFrames();
        scenario.waitUntil(() -> isMoved(range));

        assertEquals(1, scenario.sendCall(READ, THIRD, counter).awaitCount());
    }

    @Test
    void answersFenceAfterBorrowerHasGivenItsRangeAway() {
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);

        ShardRange range = startMove(HOME, THIRD);
        scenario.waitUntil(() -> isMoved(range));
        scenario.cluster.runFor(500);
        scenario.crashLeader(HOME);
        borrowerFrames.dropFrames();

        assertEquals(1, readAtOwner());
        scenario.checkConvergence();
    }

    @Test
    void waitsForEveryBorrower() {
        openEpoch(THIRD, OWNER);
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);

        DirectCall read = scenario.sendCall(READ, OWNER, counter);
        scenario.cluster.runFor(500);

        assertEquals(List.of(HOME), getEarlyGrants(OWNER).awaitedShardIds());
        borrowerFrames.dropFrames();
        assertEquals(1, read.awaitCount());
    }

    @Test
    void answersFenceWhileFencedBySameShard() {
        CounterId homeCounter = scenario.getCounterId(HOME, 0);
        openEpoch(HOME, OWNER);
        openEpoch(OWNER, HOME);
        scenario.crashLeader(HOME);
        scenario.crashLeader(OWNER);

        // Each shard must park the other's acquire, and still read the fence and the reply behind it.
        DirectCall homeCall = scenario.sendCall(INCREMENT, HOME, counter);
        DirectCall ownerCall = scenario.sendCall(INCREMENT, OWNER, homeCounter);

        assertEquals(List.of(1L, 1L), List.of(homeCall.awaitCount(), ownerCall.awaitCount()));
        scenario.checkConvergence();
    }

    @Test
    void grantsNoDeferredAcquireOfEarlierTerm() {
        CounterId otherCounter = scenario.getCounterId(OWNER, 1);
        sendIncrement(OWNER, otherCounter);
        loseLoanRecord();
        HeldFrames borrowerFrames = holdLinkFrames(HOME, OWNER);
        scenario.sendCall(READ, THIRD, otherCounter);
        scenario.cluster.runFor(500);

        // The next leader's acquire has the same number.
        scenario.crashLeader(THIRD);
        DirectCall read = scenario.sendCall(READ, THIRD, scenario.getCounterId(OWNER, 2));
        scenario.cluster.runFor(500);
        borrowerFrames.dropFrames();

        assertEquals(0, read.awaitCount());
    }
}
