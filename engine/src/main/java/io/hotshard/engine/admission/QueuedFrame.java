package io.hotshard.engine.admission;

import io.hotshard.protocol.CallFrame;

/** A well-formed frame, and how far it has been served. */
final class QueuedFrame {
    /** The heap that a queued frame occupies besides its content. */
    private static final int OVERHEAD_BYTES = 128;

    final CallFrame calls;
    /** One for each call, served or not. */
    final char[] partitionTags;

    final int byteCount;
    final long arrivalNs;
    int remainingCallCount;

    QueuedFrame(byte[] frame, long arrivalNs) {
        this.calls = new CallFrame(frame);
        this.partitionTags = CallFrame.readPartitionTags(frame);
        this.byteCount = frame.length + OVERHEAD_BYTES;
        this.arrivalNs = arrivalNs;
        this.remainingCallCount = partitionTags.length;
    }

    boolean hasSinglePartition() {
        int differingBits = 0;
        for (char tag : partitionTags) {
            differingBits |= tag ^ partitionTags[0];
        }
        return differingBits == 0;
    }
}
