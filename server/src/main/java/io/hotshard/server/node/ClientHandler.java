package io.hotshard.server.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.ReplyFrame;
import io.netty.channel.ChannelHandlerContext;

/** Serves an authenticated client. */
final class ClientHandler extends FrameHandler {
    private static final CallError EXPORT_REFUSAL =
            new CallError(ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, "an export requires the admin token");

    private final FrameRouter router;
    private final NodeRelay.Session session;

    ClientHandler(Connection connection, FrameRouter router, NodeRelay.Session session) {
        super(connection);
        this.router = router;
        this.session = session;
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        switch (type) {
            case CALLS -> session.receiveDirectCalls(frame);
            case RELAY -> session.relayCalls(frame);
            case DIRECTORY_REQUEST -> connection.sendFrame(router.getDirectoryFrame());
            case EXPORT -> {
                if (connection.isAdministrator()) {
                    router.routeClientFrame(connection, frame);
                } else {
                    connection.sendFrame(ReplyFrame.refuseFrame(frame, EXPORT_REFUSAL));
                }
            }
            default -> throw createTypeError(type, "a frame that a client sends after HELLO");
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.updateReading();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        session.closeSession();
    }
}
