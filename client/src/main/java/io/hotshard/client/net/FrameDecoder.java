package io.hotshard.client.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/**
 * Splits a stream into byte[] frames. A length over the limit raises TooLongFrameException before the frame is
 * buffered, and all later input is discarded.
 */
public final class FrameDecoder extends ByteToMessageDecoder {
    private int maxFrameBytes;
    private boolean failed;

    public FrameDecoder(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    /** Sets the limit from the next frame on, for example once the peer has authenticated. */
    public void setMaxFrameBytes(int newMaxFrameBytes) {
        maxFrameBytes = newMaxFrameBytes;
    }

    /** Returns the received part of the next frame. */
    public int getBufferedBytes() {
        return actualReadableBytes();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (failed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        long frameBytes = input.getUnsignedIntLE(input.readerIndex());
        if (frameBytes > maxFrameBytes) {
            failed = true;
            throw new TooLongFrameException(
                    "frame of " + frameBytes + " bytes exceeds the limit of " + maxFrameBytes + " bytes");
        }
        if (input.readableBytes() - Integer.BYTES >= frameBytes) {
            byte[] frame = new byte[(int) frameBytes];
            input.skipBytes(Integer.BYTES).readBytes(frame);
            output.add(frame);
        }
    }
}
