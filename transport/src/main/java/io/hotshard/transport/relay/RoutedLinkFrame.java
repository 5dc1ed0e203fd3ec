package io.hotshard.transport.relay;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.List;

/**
 * A LOANS frame on its way through other nodes. A RELAY frame of kind LINKS holds any number of them:
 *
 * <pre>
 * { sourceNodeId:var targetNodeId:var reason:1 hopCount:1 usesAlternatePath:1 length:var frame }*
 * </pre>
 *
 * @param hopCount the number of nodes that have forwarded the frame
 * @param usesAlternatePath whether the relay must prefer the second of its two common neighbors with the target
 */
@SuppressWarnings("ArrayRecordComponent") // frame is immutable once sent, and is not compared.
record RoutedLinkFrame(
        int sourceNodeId, int targetNodeId, Reason reason, int hopCount, boolean usesAlternatePath, byte[] frame) {
    private static final Reason[] REASONS = Reason.values();

    /** Why the source did not send the frame directly. */
    enum Reason {
        /** The target is busy, and chose the relay. */
        TARGET_BUSY,
        /** The source is busy, and expects the target's frames through the same relay. */
        SOURCE_BUSY,
        /** The two nodes have no connection. */
        UNCONNECTED,
        /** Likewise, and the source asks the target to open one. */
        CONNECT_REQUEST,
        /** Their connection may have failed, so the target should avoid it too. */
        SUSPECTED,
        /** The source has too many targets for a packet each. A busy intermediary may hold the frame to merge it. */
        MERGED
    }

    RoutedLinkFrame(int sourceNodeId, int targetNodeId, Reason reason, int hopCount, byte[] frame) {
        this(sourceNodeId, targetNodeId, reason, hopCount, false, frame);
    }

    /** Returns whether a busy node has sent this frame to its relay, which has yet to forward it. */
    boolean startsAtBusyNode() {
        return reason == Reason.SOURCE_BUSY && hopCount == 0;
    }

    RoutedLinkFrame addHop() {
        return new RoutedLinkFrame(sourceNodeId, targetNodeId, reason, hopCount + 1, usesAlternatePath, frame);
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(sourceNodeId);
        writer.writeVarLong(targetNodeId);
        writer.writeByte(reason.ordinal());
        writer.writeByte(hopCount);
        writer.writeBoolean(usesAlternatePath);
        writer.writeSizedBytes(frame);
    }

    static List<RoutedLinkFrame> decodeAll(byte[] payload) {
        List<RoutedLinkFrame> frames = new ArrayList<>();
        for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
            RoutedLinkFrame routed = new RoutedLinkFrame(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readEnum(REASONS),
                    reader.readByte(),
                    reader.readBoolean(),
                    reader.readSizedBytes());
            if (routed.frame.length < Frames.HEADER_BYTES || Frames.getType(routed.frame) != FrameType.LOANS) {
                throw new MalformedDataException(
                        "a relayed frame of sourceNodeId=" + routed.sourceNodeId + " is not of type=LOANS");
            }
            frames.add(routed);
        }
        return frames;
    }
}
