package io.hotshard.client.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Makes Linux delay the acknowledgement of a response, so that the next request can carry it. After a pause, Linux otherwise sends it
 * at once in a packet of its own. See journal/design/busy-machines.md.
 */
public final class AckDelayer extends ChannelOutboundHandlerAdapter {
    /** Linux returns to immediate acknowledgements only when one has waited for this long. */
    private static final long ACK_DELAY_NS = 40_000_000;

    private long lastFlushNs = SystemClock.INSTANCE.getMonotonicNs();

    @Override
    public void flush(ChannelHandlerContext context) {
        long nowNs = SystemClock.INSTANCE.getMonotonicNs();
        if (nowNs - lastFlushNs >= ACK_DELAY_NS && context.channel().isActive()) {
            context.channel().config().setOption(EpollChannelOption.TCP_QUICKACK, false);
        }
        lastFlushNs = nowNs;
        context.flush();
    }
}
