package io.hotshard.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Priority;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.CallFrame;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.PositionRuns;
import org.junit.jupiter.api.Test;

final class SplitFramePositionTest implements StreamConnection {
    private static final int CALL_COUNT = 600;

    @Test
    void keepsPositionOfEachCall() {
        ByteWriter frame = new ByteWriter();
        PositionRuns positions = new PositionRuns();
        CallFrame.writeHeader(frame, 0, Priority.NORMAL, 1_000);
        for (int callId = 0; callId < CALL_COUNT; callId++) {
            long partitionHash = callId % 2 == 0 ? 0 : callId;
            CallFrame.writeCall(frame, callId, 100, partitionHash, 0, 0, new byte[0]);
            positions.addCall(createPosition(callId));
        }
        positions.finishFrame(frame);
        StreamReceiver<StreamConnection> receiver = new StreamReceiver<>(0, 1 << 20, functionId -> false);

        receiver.offerFrame(this, frame.toByteArray(), 0);

        assertEquals(CALL_COUNT, receiver.getQueuedCallCount());
        while (!receiver.isEmpty()) {
            receiver.serveQuantum(16, 0, (connection, calls, arrivalNs) -> {
                assertEquals(CALL_COUNT / 2, calls.getCallCount());
                assertEquals(createPosition(calls.getCallId()), calls.getSeenPosition());
                return true;
            });
        }
    }

    private static HistoryPosition createPosition(int callId) {
        int term = callId / 3 % 4;
        return new HistoryPosition(term, term, term);
    }

    @Override
    public void sendFrame(byte[] frame) {}

    @Override
    public boolean isWritable() {
        return true;
    }
}
