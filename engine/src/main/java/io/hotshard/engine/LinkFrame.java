package io.hotshard.engine;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.engine.link.LineageMessage;
import io.hotshard.engine.link.LinkHeader;
import io.hotshard.engine.link.LinkMessage;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.engine.move.MoveMessage;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.List;

/**
 * A LOANS frame. It is decoded in full before any part is applied, so that a malformed one changes nothing.
 *
 * @param heapBytes about the size of the decoded messages, and at least that of the frame
 */
public record LinkFrame(LinkHeader header, List<LinkMessage> messages, int heapBytes) {
    private static final int USUAL_MESSAGE_COUNT = 3;

    public static LinkFrame decodeFrame(byte[] frame) {
        ByteReader reader = Frames.readBody(frame);
        LinkHeader header = LinkHeader.decode(reader);
        List<LinkMessage> messages = new ArrayList<>(USUAL_MESSAGE_COUNT);
        long heapBytes = frame.length;
        while (reader.hasRemaining()) {
            int type = reader.readByte();
            messages.add(
                    type < LinkMessage.FIRST_MOVE_TYPE
                            ? LoanMessage.decode(type, reader)
                            : type == LineageMessage.TYPE
                                    ? LineageMessage.decodeBody(reader)
                                    : MoveMessage.decode(type, reader));
            heapBytes += messages.getLast().getDecodingOverheadBytes();
        }
        return new LinkFrame(header, messages, Math.clamp(heapBytes, 0, Integer.MAX_VALUE));
    }
}
