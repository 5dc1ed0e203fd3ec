package io.hotshard.server.node;

import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.protocol.FrameType;
import io.hotshard.server.access.FrameFilter;
import io.netty.channel.ChannelHandlerContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes an authenticated client's frames to the {@link FrameDispatcher}, unless its token's scope forbids them. */
final class ClientHandler extends FrameHandler {
    private final @Nullable FrameFilter filter;
    private final Consumer<byte[]> auditor;
    private final FrameDispatcher dispatcher;
    private final InjectedFaults faults;

    /** filter is null if the shards' own checks enforce the token's scope. auditor gets each frame that passes it. */
    ClientHandler(
            Connection connection,
            @Nullable FrameFilter filter,
            Consumer<byte[]> auditor,
            FrameDispatcher dispatcher,
            InjectedFaults faults) {
        super(connection);
        this.filter = filter;
        this.auditor = auditor;
        this.dispatcher = dispatcher;
        this.faults = faults;
    }

    @Override
    long getInjectedDelayNs() {
        return faults.getClientDelayNs();
    }

    @Override
    void handleFrame(FrameType type, byte[] frame) {
        byte[] allowedFrame = filter == null ? frame : filter.filterFrame(frame);
        if (allowedFrame != null) {
            auditor.accept(allowedFrame);
            dispatcher.receiveClientFrame(connection, allowedFrame);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        connection.updateReading();
    }
}
