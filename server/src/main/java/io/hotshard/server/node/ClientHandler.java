package io.hotshard.server.node;

import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.FrameType;
import io.netty.channel.ChannelHandlerContext;

/** Serves an authenticated client. */
final class ClientHandler extends FrameHandler {
    private final FrameDispatcher dispatcher;
    private final InjectedFaults faults;

    ClientHandler(Connection connection, FrameDispatcher dispatcher, InjectedFaults faults) {
        super(connection);
        this.dispatcher = dispatcher;
        this.faults = faults;
    }

    @Override
    long getInjectedDelayNs() {
        return faults.getClientDelayNs();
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
