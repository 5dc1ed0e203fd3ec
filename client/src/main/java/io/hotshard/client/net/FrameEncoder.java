package io.hotshard.client.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToByteEncoder;

/** Writes a byte[] frame after its length. */
@ChannelHandler.Sharable
public final class FrameEncoder extends MessageToByteEncoder<byte[]> {
    public static final FrameEncoder INSTANCE = new FrameEncoder();

    private FrameEncoder() {
        super(byte[].class);
    }

    @Override
    protected ByteBuf allocateBuffer(ChannelHandlerContext context, byte[] frame, boolean preferDirect) {
        return context.alloc().ioBuffer(Integer.BYTES + frame.length);
    }

    @Override
    protected void encode(ChannelHandlerContext context, byte[] frame, ByteBuf output) {
        output.writeIntLE(frame.length).writeBytes(frame);
    }
}
