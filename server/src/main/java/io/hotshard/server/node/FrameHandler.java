package io.hotshard.server.node;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** The last handler of a pipeline. An exception ends the connection and nothing else. */
abstract class FrameHandler extends ChannelInboundHandlerAdapter {
    final Connection connection;

    FrameHandler(Connection connection) {
        this.connection = connection;
    }

    abstract void handleFrame(FrameType type, byte[] frame);

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        if (!connection.isClosing()) {
            byte[] frame = (byte[]) message;
            handleFrame(Frames.getType(frame), frame);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        connection.closeForException(cause);
    }

    static MalformedDataException createTypeError(FrameType type, String expectation) {
        return new MalformedDataException("type=" + type + " is not " + expectation);
    }
}
