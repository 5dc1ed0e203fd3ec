package io.hotshard.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Registers a half-closed socket again before each flush. Netty 4.2.21 deletes a socket that awaits no event from its epoll
 * set, and later modifies the missing entry. That closes the connection as soon as a write must wait.
 */
// A failed registration closes the channel, which fails its writes.
@SuppressWarnings("FutureReturnValueIgnored")
final class HalfCloseFlusher extends ChannelOutboundHandlerAdapter {
    private boolean isRegistering;

    /** At writeSpinCount, Netty would stop awaiting the socket, and continue the write without a call of flush. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setWriteSpinCount(Integer.MAX_VALUE);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (isRegistering) {
            return;
        }
        Channel channel = context.channel();
        if (!(channel instanceof EpollSocketChannel socket && socket.isActive() && socket.isInputShutdown())) {
            context.flush();
            return;
        }
        isRegistering = true;
        context.deregister()
                .addListener(_ -> channel.eventLoop().register(channel).addListener(_ -> {
                    isRegistering = false;
                    context.flush();
                }));
    }
}
