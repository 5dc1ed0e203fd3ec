package io.hotshard.server.node;

import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.netty.channel.ChannelHandlerContext;

/** Receives the frames of one authenticated connection to a peer. */
final class PeerHandler extends FrameHandler {
    private final PeerLink link;
    private final FrameDispatcher dispatcher;
    private String closeReason = "the connection closed";

    PeerHandler(Connection connection, PeerLink link, FrameDispatcher dispatcher) {
        super(connection);
        this.link = link;
        this.dispatcher = dispatcher;
    }

    @Override
    long getInjectedDelayNs() {
        return link.getInjectedDelayNs();
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        link.countFrame();
        if (link.isPartitioned()) {
            return;
        }
        if (type == FrameType.CONNECTION_ERROR) {
            closeReason = CallError.decode(Frames.readBody(frame)).message();
            connection.closeNow();
        } else {
            dispatcher.receivePeerFrame(link.getPeerNodeId(), connection, frame);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        FatalFailures.reportIfOutOfMemory(cause);
        closeReason = ConnectionFailures.describeFailure(cause);
        // A peer's failure must be known at once, so the connection does not linger.
        connection.closeForException(cause);
        connection.closeNow();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        link.removeConnection(connection, closeReason);
    }
}
