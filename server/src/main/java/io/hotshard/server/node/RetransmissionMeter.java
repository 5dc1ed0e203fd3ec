package io.hotshard.server.node;

import io.hotshard.cluster.agent.RetransmissionRates;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads the kernel's counts of a peer socket's segments and retransmissions, which only Linux provides. A retransmission that
 * the peer reports as a duplicate does not count, because a stall has caused it, and not a loss.
 */
final class RetransmissionMeter extends ChannelOutboundHandlerAdapter {
    private static final int WRITES_PER_SAMPLE = 64;

    // Offsets in struct tcp_info. Netty's EpollTcpInfo ends after the first.
    private static final int TOTAL_RETRANS_OFFSET = 100;
    private static final int DATA_SEGS_OUT_OFFSET = 156;
    private static final int DSACK_DUPS_OFFSET = 216;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final RawUnixChannelOption TCP_INFO_OPTION =
            new RawUnixChannelOption("RAW_TCP_INFO", IPPROTO_TCP, TCP_INFO, DSACK_DUPS_OFFSET + Integer.BYTES);

    private final int peerNodeId;
    private final RetransmissionRates rates;
    private int writeCount;
    private int segmentCount;
    private int lossCount;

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
            addSample(socket.config().getOption(TCP_INFO_OPTION).order(ByteOrder.nativeOrder()));
        }
    }

    /** The counters wrap around. A duplicate can be reported one sample after its retransmission. */
    private void addSample(ByteBuffer tcpInfo) {
        int newSegmentCount = tcpInfo.getInt(DATA_SEGS_OUT_OFFSET);
        int newLossCount = tcpInfo.getInt(TOTAL_RETRANS_OFFSET) - tcpInfo.getInt(DSACK_DUPS_OFFSET);
        rates.addCounts(peerNodeId, newSegmentCount - segmentCount, newLossCount - lossCount);
        segmentCount = newSegmentCount;
        lossCount = newLossCount;
    }
}
