package io.hotshard.server.node;

import io.hotshard.cluster.agent.RetransmissionRates;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/** Counts the writes of a peer's socket, and reads the kernel's count of its retransmissions, which only Linux provides. */
final class RetransmissionMeter extends ChannelOutboundHandlerAdapter {
    private static final int WRITES_PER_SAMPLE = 64;

    private final int peerNodeId;
    private final RetransmissionRates rates;
    private int writeCount;
    private long retransmissionCount;

    RetransmissionMeter(int peerNodeId, RetransmissionRates rates) {
        this.peerNodeId = peerNodeId;
        this.rates = rates;
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        if (++writeCount % WRITES_PER_SAMPLE == 0
                && context.channel() instanceof EpollSocketChannel socket
                && socket.isActive()) {
            long totalCount = socket.tcpInfo().totalRetrans();
            rates.addCounts(peerNodeId, WRITES_PER_SAMPLE, totalCount - retransmissionCount);
            retransmissionCount = totalCount;
        }
    }
}
