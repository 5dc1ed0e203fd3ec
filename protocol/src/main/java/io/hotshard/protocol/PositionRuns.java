package io.hotshard.protocol;

import io.hotshard.api.codec.ByteWriter;

/**
 * Writes the trailer of a {@link CallFrame}: for each run of consecutive calls, the latest position of the shard that their
 * caller has seen. A client's frame has one run, and a relay's has one for each change of caller. Reusable.
 *
 * <pre>
 * run = endCallIndex:4 term:8 nonce:4 lastId:8
 * </pre>
 */
public final class PositionRuns {
    static final int RUN_BYTES = Integer.BYTES + HistoryPosition.FIXED_BYTES;

    private final ByteWriter runs = new ByteWriter();
    private HistoryPosition runPosition = HistoryPosition.NONE;
    private int callCount;

    /** Must be called for each call of the frame, in order. */
    public void addCall(HistoryPosition seenPosition) {
        if (callCount > 0 && !seenPosition.equals(runPosition)) {
            endRun();
        }
        runPosition = seenPosition;
        callCount++;
    }

    /** Appends the runs to frame, which must end with its last call, and empties this object. */
    public void finishFrame(ByteWriter frame) {
        if (callCount > 0 && !runPosition.equals(HistoryPosition.NONE)) {
            endRun();
        }
        frame.writeBytes(runs.getArray(), 0, runs.getLength());
        frame.setInt(CallFrame.RUN_COUNT_OFFSET, runs.getLength() / RUN_BYTES);
        runs.clear();
        callCount = 0;
    }

    private void endRun() {
        runs.writeInt(callCount);
        runPosition.encodeFixed(runs);
    }
}
