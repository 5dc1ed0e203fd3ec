package io.hotshard.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes of the incomplete frames of one port's clients. Above the limit, it closes the connections that have
 * sent nothing for the longest time. Thread-safe.
 */
public final class PartialFrameLimit {
    /** The connection limit bounds the sum of such frames. */
    private static final int MAX_UNCHARGED_BYTES = 4 * 1024;

    private final LongSupplier limitBytes;
    /** In the order of their last reads. */
    private final SequencedMap<Channel, Integer> byteCountsByChannel = new LinkedHashMap<>();

    private long usedBytes;

    public PartialFrameLimit(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns a handler that follows a channel's decoder, whose undecoded input has bufferedBytes. */
    public ChannelHandler createHandler(IntSupplier bufferedBytes) {
        return new ChannelInboundHandlerAdapter() {
            private boolean charged;

            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                int byteCount = bufferedBytes.getAsInt();
                if (charged || byteCount > MAX_UNCHARGED_BYTES) {
                    charged = byteCount > MAX_UNCHARGED_BYTES;
                    setBytes(context.channel(), charged ? byteCount : 0);
                }
                context.fireChannelReadComplete();
            }

            @Override
            public void handlerRemoved(ChannelHandlerContext context) {
                setBytes(context.channel(), 0);
            }
        };
    }

    private synchronized void setBytes(Channel channel, int byteCount) {
        Integer previousCount = byteCountsByChannel.remove(channel);
        usedBytes += byteCount - (previousCount == null ? 0 : previousCount);
        if (byteCount > 0) {
            byteCountsByChannel.put(channel, byteCount);
        }
        while (usedBytes > limitBytes.getAsLong()) {
            Map.Entry<Channel, Integer> oldest = byteCountsByChannel.pollFirstEntry();
            usedBytes -= oldest.getValue();
            var _ = oldest.getKey().close();
        }
    }
}
