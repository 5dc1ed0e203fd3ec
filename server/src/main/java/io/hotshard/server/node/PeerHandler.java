package io.hotshard.server.node;

import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.transport.relay.RelayRouter;
import io.netty.channel.ChannelHandlerContext;

/** Receives the frames of one authenticated connection to a peer. */
final class PeerHandler extends FrameHandler {
    private final PeerLink link;
    private final FrameRouter router;
    private final RelayRouter relay;
    private String closeReason = "the connection closed";

    PeerHandler(Connection connection, PeerLink link, FrameRouter router, RelayRouter relay) {
        super(connection);
        this.link = link;
        this.router = router;
        this.relay = relay;
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        link.countFrame();
        if (link.isPartitioned()) {
            return;
        }
        if (type == FrameType.REPLICATION || type == FrameType.LOANS || type == FrameType.CONTROL) {
            if (type == FrameType.LOANS) {
                relay.recordDirectLinkFrame(link.getPeerNodeId(), frame);
            }
            router.routePeerFrame(link.getPeerNodeId(), connection, frame);
        } else if (type == FrameType.RELAY) {
            relay.receivePeerFrame(link.getPeerNodeId(), frame);
        } else if (type == FrameType.CONNECTION_ERROR) {
            closeReason = CallError.decode(Frames.readBody(frame)).message();
            connection.closeNow();
        } else {
            throw createTypeError(type, "a frame that a node sends now");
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
