package io.hotshard.transport.relay;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.List;

/**
 * A LOANS frame on its way through a relay. A RELAY frame of kind LINKS holds any number of them:
 *
 * <pre>
 * { sourceNodeId:var targetNodeId:var isSourceBusy:1 length:var frame }*
 * </pre>
 *
 * @param isSourceBusy whether the source chose the relay, and expects the target's frames through it
 */
@SuppressWarnings("ArrayRecordComponent") // frame is immutable once sent, and is not compared.
record RoutedLinkFrame(int sourceNodeId, int targetNodeId, boolean isSourceBusy, byte[] frame) {
    void encode(ByteWriter writer) {
        writer.writeVarLong(sourceNodeId);
        writer.writeVarLong(targetNodeId);
        writer.writeBoolean(isSourceBusy);
        writer.writeSizedBytes(frame);
    }

    static List<RoutedLinkFrame> decodeAll(byte[] payload) {
        List<RoutedLinkFrame> frames = new ArrayList<>();
        for (ByteReader reader = new ByteReader(payload); reader.hasRemaining(); ) {
            RoutedLinkFrame routed = new RoutedLinkFrame(
                    reader.readVarInt(), reader.readVarInt(), reader.readBoolean(), reader.readSizedBytes());
            if (routed.frame.length < Frames.HEADER_BYTES || Frames.getType(routed.frame) != FrameType.LOANS) {
                throw new MalformedDataException(
                        "a relayed frame of sourceNodeId=" + routed.sourceNodeId + " is not of type=LOANS");
            }
            frames.add(routed);
        }
        return frames;
    }
}
