package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Scenario.HOME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.hotshard.api.ErrorCode;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SourceCost;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The large pages of the change feed observe the node's limit of unsent replies. */
final class FeedReplyMemoryTest implements ClientConnection {
    @AutoClose
    private final Scenario scenario = Scenario.startWithChangeRetention(new ChangeRetention(60_000, Long.MAX_VALUE));

    private final ReplicaHost leader = scenario.getLeader(HOME);
    private final List<ChangeMessage> replies = new ArrayList<>();
    private boolean hasMemory;
    private long reservedBytes;

    @Test
    void refusesOnlyLargePagesWhileRepliesFillTheirMemory() {
        var present = (ChangeMessage.Present) sendRequest(new ChangeMessage.Locate(0));
        RangeCursor cursor = RangeCursor.createUnlocated(
                        leader.findStatus().ranges().owned().getFirst(), false)
                .withPosition(present.logIndex(), present.position());
        BitSet tableIds = new BitSet();
        tableIds.set(COUNTERS.getId());
        ChangeMessage read = new ChangeMessage.Read(0, tableIds, List.of(cursor), 1 << 20, 20, SourceCost.LEADER);

        writeRows(1);
        assertInstanceOf(ChangeMessage.Page.class, sendRequest(read));

        writeRows(4);
        assertEquals(
                ErrorCode.UNAVAILABLE,
                assertInstanceOf(ChangeMessage.Failure.class, sendRequest(read))
                        .error()
                        .code());

        hasMemory = true;
        assertInstanceOf(ChangeMessage.Page.class, sendRequest(read));
        assertEquals(0, reservedBytes);
    }

    @Override
    public void sendFrame(byte[] frame) {
        replies.add(ChangeMessage.decodeFrame(frame));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public boolean tryReserveBytes(int byteCount) {
        reservedBytes += hasMemory ? byteCount : 0;
        return hasMemory;
    }

    @Override
    public void releaseReservedBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    private void writeRows(int rowCount) {
        scenario.sendPaddedCall(INCREMENT, HOME, scenario.getCounterIds(HOME, 0, rowCount), 60_000)
                .awaitResult();
    }

    private ChangeMessage sendRequest(ChangeMessage request) {
        leader.deliverInput(replica -> replica.receiveClientFrame(this, request.encodeFrame(HOME)));
        scenario.waitUntil(() -> !replies.isEmpty());
        return replies.removeFirst();
    }
}
