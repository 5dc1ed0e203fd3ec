package io.hotshard.testkit;

import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.BitSet;

/** Counts the control frames that one node sends and receives, and the peers with which it exchanges any frame. */
final class TrafficMeter {
    private final BitSet peerNodeIds = new BitSet();
    private long controlFrameCount;
    private long controlBytes;

    void countFrame(int nodeId, int peerNodeId, byte[] frame) {
        if (peerNodeId != nodeId) {
            peerNodeIds.set(peerNodeId);
            if (Frames.getType(frame) == FrameType.CONTROL) {
                controlFrameCount++;
                controlBytes += frame.length;
            }
        }
    }

    /** Connections stay open, so the peers are not reset. */
    void resetControlCounts() {
        controlFrameCount = 0;
        controlBytes = 0;
    }

    int getPeerCount() {
        return peerNodeIds.cardinality();
    }

    long getControlFrameCount() {
        return controlFrameCount;
    }

    long getControlBytes() {
        return controlBytes;
    }
}
