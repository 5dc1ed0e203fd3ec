package io.hotshard.cluster.node;

import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the frames between nodes that this node has refused or discarded. Thread-safe. */
public final class DroppedFrames {
    public enum Reason {
        /** Too many bytes waited for the peer. */
        SEND_QUEUE_FULL,
        /** The peer could not be reached. */
        NO_CONNECTION,
        /** Too many bytes waited for the thread of the local replica or agent. */
        RECEIVE_QUEUE_FULL,
        /** This node has no replica of the frame's shard. */
        NO_REPLICA
    }

    private final AtomicLongArray frameCounts = new AtomicLongArray(Reason.values().length);

    @SuppressWarnings("EnumOrdinal") // The indexes never leave this class.
    public long getFrameCount(Reason reason) {
        return frameCounts.get(reason.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    public void countFrames(Reason reason, int frameCount) {
        frameCounts.addAndGet(reason.ordinal(), frameCount);
    }
}
