package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.engine.LinkFrame;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.RepeatRequest;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.loan.LoanMessage.ReturnAck;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.storage.rows.RowStore;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import io.hotshard.testkit.ScriptedNetwork.PeerFrame;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An acknowledgement covers only the returns that were applied, even if an error is swallowed. */
final class InterruptedDeliveryTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId firstCounter = scenario.getCounterId(OWNER, 0);
    private final CounterId secondCounter = scenario.getCounterId(OWNER, 1);

    @Test
    void requestsReturnThatWasDroppedFromItsSegment() {
        PeerFrame frame = commitIncrementAndTakeReturn();
        deliverFrame(frame, new ReturnAck(0));
        scenario.sendCall(INCREMENT, HOME, secondCounter).awaitResult();
        scenario.cluster.runFor(1_000);
        scenario.crashLeader(OWNER);

        assertEquals(
                List.of(1L, 1L),
                scenario.sendCall(READ, OWNER, firstCounter, secondCounter).awaitCounts());
        scenario.checkConvergence();
    }

    @Test
    void stopsLeaderWhoseHandlerHasThrown() {
        PeerFrame frame = commitIncrementAndTakeReturn();
        ShardReplica replica = scenario.getLeader(OWNER).findReplica();
        assertThrows(IllegalArgumentException.class, () -> {
            deliverFrame(frame, createUnstorableReturn());
            replica.poll();
        });

        assertThrows(IllegalStateException.class, replica::poll);
        scenario.crashLeader(OWNER);
        assertEquals(1, scenario.sendCall(READ, OWNER, firstCounter).awaitCount());
        scenario.checkConvergence();
    }

    /** The window holds the repetitions back until their originals are acknowledged, and so are gone from the outbox. */
    @Test
    void continuesStreamAfterRepetitionsOfAcknowledgedReturns() {
        HeldFrames acknowledgements = scenario.network.holdMessages(ReturnAck.class);
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        List<DirectCall> calls = IntStream.range(0, 6)
                .mapToObj(index -> scenario.sendPaddedCall(
                        INCREMENT, HOME, scenario.getCounterIds(OWNER, 64L * index, 64), 60_000))
                .toList();
        scenario.runForRoundTrip();
        grants.releaseFrames();
        calls.forEach(DirectCall::awaitResult);
        acknowledgements.waitForFrames(1);
        deliverFrame(acknowledgements.getFrames().getFirst(), new RepeatRequest());
        acknowledgements.releaseFrames();

        assertEquals(2, scenario.sendCall(INCREMENT, HOME, firstCounter).awaitCount());
        scenario.checkConvergence();
        assertTrue(scenario.network.findSentFrames(Return.class).stream()
                .anyMatch(frame -> frame.messages().stream()
                        .allMatch(message -> message instanceof Return loanReturn && loanReturn.entryNumber() == 0)));
    }

    private PeerFrame commitIncrementAndTakeReturn() {
        HeldFrames returns = scenario.network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, firstCounter).awaitResult();
        returns.waitForFrames(1);
        returns.dropFrames();
        return returns.getFrames().getFirst();
    }

    /** Returns the granted row with a value that the row store rejects. */
    private Return createUnstorableReturn() {
        Grant grant = (Grant) scenario.network
                .findSentFrames(Grant.class)
                .getFirst()
                .messages()
                .getFirst();
        ByteWriter rows = new ByteWriter();
        rows.writeBytes(new byte[] {0, (byte) 0xc0});
        rows.writeVarLong(grant.loanId());
        rows.writeVarLong(RowStore.MAX_VALUE_BYTES + 2);
        rows.reserveBytes(RowStore.MAX_VALUE_BYTES + 1);
        return new Return(1, 0, rows.toByteArray());
    }

    /** Delivers frame with message in place of its own. */
    private void deliverFrame(PeerFrame frame, LinkMessage message) {
        int shardId = Frames.getShardId(frame.bytes());
        ByteWriter writer = new ByteWriter();
        Frames.writeHeader(writer, FrameType.LOANS, shardId);
        LinkFrame.decodeFrame(frame.bytes()).header().encode(writer);
        message.encode(writer);
        scenario.getLeader(shardId)
                .deliverInput(replica -> replica.receivePeerFrame(frame.senderNodeId(), writer.toByteArray()));
    }
}
