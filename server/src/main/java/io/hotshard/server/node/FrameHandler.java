package io.hotshard.server.node;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** The last handler of a pipeline. An exception ends the connection and nothing else. */
abstract class FrameHandler extends ChannelInboundHandlerAdapter {
    final Connection connection;
    private final Queue<byte[]> delayedFrames = new ArrayDeque<>(0);

    FrameHandler(Connection connection) {
        this.connection = connection;
    }

    abstract void handleFrame(FrameType type, byte[] frame);

    /** Returns the injected delay of a frame that arrives now. */
    long getInjectedDelayNs() {
        return 0;
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        long delayNs = getInjectedDelayNs();
        if (delayNs == 0 && delayedFrames.isEmpty()) {
            deliverFrame((byte[]) message);
        } else {
            delayedFrames.add((byte[]) message);
            var _ = context.executor().schedule(() -> deliverDelayedFrame(context), delayNs, TimeUnit.NANOSECONDS);
        }
    }

    /** Takes the oldest frame, so that a change of the delay reorders none. Those of a closed connection are lost. */
    private void deliverDelayedFrame(ChannelHandlerContext context) {
        byte[] frame = delayedFrames.remove();
        try {
            if (context.channel().isActive()) {
                deliverFrame(frame);
            }
        } catch (RuntimeException e) {
            exceptionCaught(context, e);
        }
    }

    private void deliverFrame(byte[] frame) {
        if (!connection.isClosing()) {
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
