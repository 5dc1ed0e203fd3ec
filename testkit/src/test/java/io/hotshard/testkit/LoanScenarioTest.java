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
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Recall;
import io.hotshard.engine.loan.LoanMessage.RepeatRequest;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** HOME borrows a counter of OWNER. A lost update shows as a count that is too low. */
final class LoanScenarioTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final ScriptedNetwork network = scenario.network;
    private final CounterId counter = scenario.getCounterId(OWNER, 0);
    private final CounterId higherCounter = scenario.getCounterId(THIRD, 0);

    @Test
    void reclaimsNoRowOnTimeout() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        DirectCall read = scenario.sendCall(READ, OWNER, counter);
        DirectCall scan = scenario.sendCall(SCAN, OWNER);
        scenario.cluster.runFor(30_000);
        assertFalse(read.isAnswered() || scan.isAnswered());

        returns.dropFrames();
        assertEquals(1, read.awaitCount());
        assertEquals(List.of(1L), scan.awaitCounts());
        scenario.checkConvergence();
    }

    @Test
    void appliesNoPartOfMalformedFrame() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        returns.waitForFrames(1);
        PeerFrame original = returns.getFrames().getFirst();
        ByteWriter frame = new ByteWriter();
        frame.writeBytes(original.bytes());
        frame.writeByte(LinkMessage.FIRST_MOVE_TYPE);

        assertThrows(
                MalformedDataException.class,
                () -> scenario.getLeader(OWNER)
                        .deliverInput(
                                replica -> replica.receivePeerFrame(original.senderNodeId(), frame.toByteArray())));
        assertEquals(1, scenario.getStatistics(OWNER).lentRowCount());
        returns.releaseFrames();
        assertEquals(1, readAtOwner());
    }

    @Test
    void grantsOnlyCommittedLoan() {
        HeldFrames replication = network.holdReplication(OWNER);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        assertEquals(1, scenario.getStatistics(OWNER).lentRowCount());
        scenario.crashLeader(OWNER);
        replication.dropFrames();

        assertEquals(1, increment.awaitCount());
        assertEquals(1, readAtOwner());
    }

    @Test
    void returnsOnlyCommittedValue() {
        HeldFrames replication = network.holdReplication(HOME);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        assertEquals(1, scenario.getStatistics(HOME).unacknowledgedReturnCount());
        scenario.crashLeader(HOME);
        replication.dropFrames();

        assertEquals(0, readAtOwner());
        assertFalse(increment.isAnswered());
    }

    @Test
    void keepsOutboxRowUntilOwnerCommitsReturn() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        returns.waitForFrames(1);
        HeldFrames replication = network.holdReplication(OWNER);
        returns.releaseFrames();
        scenario.runForRoundTrip();
        scenario.crashLeader(OWNER);
        replication.dropFrames();

        assertEquals(1, readAtOwner());
    }

    @Test
    void ignoresReturnOfSuccessorsLoanAsDeposedOwner() {
        ReplicaHost staleLeader = scenario.getLeader(HOME);
        int staleNodeId = staleLeader.getNode().getNodeId();
        CounterId first = scenario.getCounterId(HOME, 0);
        CounterId second = scenario.getCounterId(HOME, 1);
        scenario.isolateHomeLeader();
        // The stale leader lends one row to THIRD, and its successor two rows to OWNER, under the same loan ID.
        network.holdFrames(
                frame -> (frame.isFromShardToShard(Scenario.THIRD, HOME) && frame.receiverNodeId() != staleNodeId)
                        || (frame.isFromShardToShard(OWNER, HOME) && frame.receiverNodeId() == staleNodeId));
        scenario.sendCall(INCREMENT, Scenario.THIRD, first);
        scenario.waitForSuccessor(staleLeader);
        scenario.sendCall(INCREMENT, OWNER, first, second).awaitResult();
        scenario.cluster.runFor(50);

        network.deliverFrame(network.findSentFrames(Return.class).getFirst(), staleNodeId);
        scenario.cluster.runFor(50);
        assertEquals(1, staleLeader.findStatus().engine().lentRowCount());
        assertEquals(1, scenario.sendCall(READ, HOME, first).awaitCount());
    }

    @Test
    void answersNoRecallAsDeposedLeader() {
        ReplicaHost staleLeader = scenario.getLeader(HOME);
        int staleNodeId = staleLeader.getNode().getNodeId();
        scenario.isolateHomeLeader();
        scenario.waitForSuccessor(staleLeader);
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();

        // The owner's next leader hears only the stale leader, which knows nothing of the loan.
        HeldFrames successorFrames = network.holdFrames(
                frame -> frame.isFromShardToShard(HOME, OWNER) && frame.senderNodeId() != staleNodeId);
        returns.dropFrames();
        scenario.crashLeader(OWNER);
        DirectCall read = scenario.sendCall(READ, OWNER, counter);
        scenario.cluster.runFor(1000);
        assertTrue(staleLeader.findStatus().serving());
        assertTrue(
                network.findSentFrames(Recall.class).stream().anyMatch(frame -> frame.receiverNodeId() == staleNodeId));

        successorFrames.dropFrames();
        assertEquals(1, read.awaitCount());
    }

    @Test
    void answersNoRecallWithoutQuorum() {
        int isolatedNodeId = scenario.getLeader(HOME).getNode().getNodeId();
        HeldFrames grants = network.holdMessages(Grant.class);
        scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        HeldFrames recalls = holdRecallsOfNextOwner();
        network.holdReplication(HOME);
        recalls.releaseFrames();
        scenario.runForRoundTrip();

        assertEquals(isolatedNodeId, recalls.getFrames().getFirst().receiverNodeId());
        assertEquals(List.of(), network.findSentFrames(Return.class));
    }

    @Test
    void ignoresGrantThatArrivesAfterItsRecall() {
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        // HOME answers the recall, but does not acquire the row again before OWNER has changed it.
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(200));
        scenario.crashLeader(OWNER);
        assertEquals(1, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());
        grants.releaseFrames();

        assertEquals(2, increment.awaitCount());
        assertEquals(2, readAtOwner());
    }

    @Test
    void ignoresGrantOfEarlierTermWithSameAcquireNumber() {
        HeldFrames grants = network.holdMessages(Grant.class);
        scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        scenario.crashLeader(HOME);
        assertEquals(1, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();
        PeerFrame earlierGrant = grants.getFrames().getFirst();
        PeerFrame grant = network.findSentSegments(Grant.class).getLast();
        network.deliverFrame(earlierGrant, grant.receiverNodeId());
        byte[] frame = grant.prependMessages(earlierGrant);
        scenario.getLeader(HOME).deliverInput(replica -> replica.receivePeerFrame(grant.senderNodeId(), frame));
        grants.releaseFrames();

        assertEquals(2, increment.awaitCount());
    }

    @Test
    void acceptsRepeatedGrantOnce() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        assertEquals(1, readAtOwner());
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        repeatFirstFrame(Grant.class);
        grants.releaseFrames();

        assertEquals(2, increment.awaitCount());
    }

    @Test
    void appliesRepeatedReturnOnce() {
        HeldFrames acknowledgements = network.holdMessages(ReturnAck.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        assertEquals(2, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());
        scenario.sendCall(READ, HOME, counter);
        scenario.waitUntil(() -> network.findSentFrames(Grant.class).size() == 2);

        // The next leader repeats the first return, while the row is in a later loan.
        scenario.crashLeader(HOME);
        acknowledgements.dropFrames();

        assertEquals(2, readAtOwner());
        assertEquals(3, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        repeatFirstFrame(Return.class);
        assertEquals(3, readAtOwner());
    }

    @Test
    void recallsAtOnceWhenBorrowerHasNewTerm() {
        HeldFrames grants = network.holdMessages(Grant.class);
        scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        grants.dropFrames();
        scenario.crashLeader(HOME);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.runForRoundTrip();

        assertTrue(increment.isAnswered());
        assertEquals(1, increment.awaitCount());
    }

    @Test
    void sharesOneLoanAmongParkedCalls() {
        HeldFrames grants = network.holdMessages(Grant.class);
        List<DirectCall> calls = Stream.generate(() -> scenario.sendCall(INCREMENT, HOME, counter))
                .limit(10)
                .toList();
        scenario.runForRoundTrip();
        grants.releaseFrames();

        assertEquals(
                LongStream.rangeClosed(1, 10).boxed().toList(),
                calls.stream().map(DirectCall::awaitCount).sorted().toList());
        assertEquals(1, network.findSentSegments(Grant.class).size());
        assertEquals(10, readAtOwner());
    }

    @Test
    void closesOpenLoanAtItsCommittedValueInNewTerm() {
        // The second call waits for THIRD, which keeps the shared loan open.
        network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.sendCall(INCREMENT, HOME, counter, higherCounter);
        assertEquals(1, increment.awaitCount());
        scenario.runForRoundTrip();
        assertEquals(1, scenario.getStatistics(HOME).borrowedRowCount());
        assertEquals(List.of(), network.findSentFrames(Return.class));
        scenario.crashLeader(HOME);

        assertEquals(1, readAtOwner());
    }

    @Test
    void answersNoRecallOfOpenLoan() {
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter);
        grants.waitForFrames(1);
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(200));
        grants.releaseFrames();

        holdRecallsOfNextOwner().releaseFrames();

        assertFalse(increment.isAnswered());
        assertEquals(1, increment.awaitCount());
        assertEquals(1, readAtOwner());
    }

    @Test
    void answersNoRecallOfLoanInOutbox() {
        CounterId nextCounter = scenario.getCounterId(OWNER, 1);
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall first = scenario.sendCall(INCREMENT, HOME, counter);
        DirectCall second = scenario.sendCall(INCREMENT, HOME, nextCounter);
        scenario.runForRoundTrip();
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.getLeader(HOME).deliverInput(replica -> replica.stallExecutor(10));
        grants.releaseFrames();
        assertEquals(List.of(1L, 1L), List.of(first.awaitCount(), second.awaitCount()));
        assertEquals(1, scenario.getStatistics(HOME).unacknowledgedReturnCount());

        // The next owner must get the changed rows before the answer to its recalls.
        HeldFrames recalls = holdRecallsOfNextOwner();
        returns.dropFrames();
        recalls.releaseFrames();
        assertEquals(
                List.of(1L, 1L),
                scenario.sendCall(READ, OWNER, counter, nextCounter).awaitCounts());
        assertEquals(List.of(), network.findSentFrames(RepeatRequest.class), "the owner found a gap in the returns");
    }

    @Test
    void completesOpposingCallsWithoutTimeout() {
        DirectCall ascending = scenario.sendCall(INCREMENT, OWNER, counter, higherCounter);
        DirectCall descending = scenario.sendCall(INCREMENT, THIRD, higherCounter, counter);
        scenario.runForRoundTrip();

        assertTrue(ascending.isAnswered() && descending.isAnswered());
        assertEquals(
                List.of(2L, 2L),
                scenario.sendCall(READ, HOME, counter, higherCounter).awaitCounts());
    }

    @Test
    void completesScanAndCallThatHoldsOneOfItsRowsWithoutTimeout() {
        CounterId nextCounter = scenario.getCounterId(OWNER, 1);
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, THIRD, nextCounter).awaitResult();
        DirectCall increment = scenario.sendCall(INCREMENT, HOME, counter, nextCounter);
        scenario.waitUntil(() -> network.findSentFrames(Grant.class).size() == 2);
        DirectCall scan = scenario.sendCall(SCAN, OWNER);
        scenario.waitUntil(() -> scenario.getStatistics(OWNER).parkedCallCount() == 1);
        returns.releaseFrames();
        scenario.runForRoundTrip();

        assertTrue(increment.isAnswered() && scan.isAnswered());
        assertEquals(List.of(1L, 2L), scan.awaitCounts());
    }

    @Test
    void returnsUnusedRowWhileAnotherOwnerIsUnreachable() {
        HeldFrames acquires = network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
        DirectCall blockedIncrement = scenario.sendCall(INCREMENT, HOME, counter, higherCounter);
        acquires.waitForFrames(1);
        assertEquals(1, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());

        acquires.dropFrames();
        assertEquals(List.of(2L, 1L), blockedIncrement.awaitCounts());
    }

    @Test
    void borrowsNoFurtherRowForAbandonedCall() {
        HeldFrames acquires = network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER));
        DirectCall abandoned = scenario.sendCall(INCREMENT, HOME, counter, higherCounter);
        DirectCall repeated = scenario.sendCall(INCREMENT, HOME, counter, higherCounter);
        scenario.cluster.runFor(Scenario.TIMEOUT_MS + 1000);
        DirectCall retry = repeated.sendTo(scenario.getLeader(HOME));
        scenario.cluster.runFor(Scenario.TIMEOUT_MS);
        acquires.dropFrames();

        assertEquals(Outcome.NOT_APPLIED, abandoned.awaitError().outcome());
        assertEquals(List.of(1L, 1L), retry.awaitCounts());
        assertEquals(1, readAtOwner());
    }

    @Test
    void servesLocalAndRemoteWaitersInArrivalOrder() {
        HeldFrames returns = network.holdMessages(Return.class);
        List<DirectCall> calls = new ArrayList<>();
        for (int homeShardId : List.of(HOME, THIRD, OWNER, HOME, OWNER)) {
            calls.add(scenario.sendCall(INCREMENT, homeShardId, counter));
            scenario.runForRoundTrip();
        }
        returns.releaseFrames();

        // The last call has the age of the older call of its shard.
        assertEquals(
                List.of(1L, 2L, 3L, 5L, 4L),
                calls.stream().map(DirectCall::awaitCount).toList());
    }

    @Test
    void exportsLentRowOnlyAfterItsReturn() {
        scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, -1), scenario.getCounterId(OWNER, 1))
                .awaitResult();
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.cluster.getEvents().schedule(500 * EventQueue.MS, returns::releaseFrames);

        assertEquals(
                List.of(-1L, 0L, 1L),
                scenario.cluster.getRequests().exportTable(COUNTERS).stream()
                        .map(Counter::key)
                        .toList());
    }

    @Test
    void deletesPartitionOnlyAfterTheReturnOfAnInsertedRow() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.cluster.getEvents().schedule(500 * EventQueue.MS, returns::releaseFrames);
        Requests requests = scenario.cluster.getRequests();

        requests.executeRequest(
                SystemFunctions.DELETE_ROWS,
                SystemFunctions.DeletionStep.createFirstStep(COUNTERS.getPartitionKind(), counter.partitionId(), null));

        assertEquals(List.of(), requests.exportTable(COUNTERS));
    }

    @Test
    void deletesPartitionOnAFullDiskOnceItsLentRowHasReturned() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        scenario.getHosts(OWNER)
                .forEach(
                        host -> host.getFiles().setCapacityBytes(host.getFiles().getUsedBytes() + 24 * 1024));
        scenario.cluster.runFor(5_000);
        assertEquals(
                ErrorCode.OVERLOADED,
                scenario.sendCall(INCREMENT, OWNER, scenario.getCounterId(OWNER, 1))
                        .awaitError()
                        .code());
        scenario.cluster.getEvents().schedule(500 * EventQueue.MS, returns::releaseFrames);
        Requests requests = scenario.cluster.getRequests();

        requests.executeRequest(
                        SystemFunctions.DELETE_ROWS,
                        SystemFunctions.DeletionStep.createFirstStep(
                                COUNTERS.getPartitionKind(), counter.partitionId(), null))
                .requireResult();

        assertEquals(List.of(), requests.exportTable(COUNTERS));
    }

    private HeldFrames holdRecallsOfNextOwner() {
        HeldFrames recalls = network.holdMessages(Recall.class);
        scenario.crashLeader(OWNER);
        recalls.waitForFrames(1);
        scenario.runForRoundTrip();
        return recalls;
    }

    private long readAtOwner() {
        return scenario.sendCall(READ, OWNER, counter).awaitCount();
    }

    private void repeatFirstFrame(Class<? extends LoanMessage> type) {
        PeerFrame frame = network.findSentFrames(type).getFirst();
        network.deliverFrame(frame, frame.receiverNodeId());
    }
}
