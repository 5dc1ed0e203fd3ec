package io.hotshard.server.node;

import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.FrameType;
import io.netty.channel.ChannelHandlerContext;

/** Serves an authenticated client. */
final class ClientHandler extends FrameHandler {
    private final FrameDispatcher dispatcher;

    ClientHandler(Connection connection, FrameDispatcher dispatcher) {
        super(connection);
        this.dispatcher = dispatcher;
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        dispatcher.receiveClientFrame(connection, frame);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.updateReading();
    }
}
