package io.hotshard.server.node;

import io.hotshard.protocol.FrameType;
import io.hotshard.transport.relay.RelayRouter;
import io.netty.channel.ChannelHandlerContext;

/** Serves an authenticated client. */
final class ClientHandler extends FrameHandler {
    private final FrameRouter router;
    private final RelayRouter relay;

    ClientHandler(Connection connection, FrameRouter router, RelayRouter relay) {
        super(connection);
        this.router = router;
        this.relay = relay;
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        switch (type) {
            case CALLS -> {
                // Only an application's crowd is redirected. An administrator uses a relay only as a detour.
                if (!connection.isAdministrator()) {
                    relay.recordDirectCalls(connection, frame);
                }
                router.routeClientFrame(connection, frame);
            }
            case RELAY -> relay.receiveClientFrame(connection, frame, connection::closeForException);
            case DIRECTORY_REQUEST -> connection.sendFrame(router.getDirectoryFrame());
            case EXPORT -> router.routeClientFrame(connection, frame);
            default -> throw createTypeError(type, "a frame that a client sends after HELLO");
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.updateReading();
    }
}
