package io.hotshard.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;

/**
 * Precedes the TLS handler until the connection has authenticated, and charges the input that TLS holds: the unfinished
 * handshake, and then the incomplete record.
 */
public final class TlsInputMeter extends ChannelInboundHandlerAdapter {
    private final InputLimit.Account account;
    private final Future<?> handshake;
    private final Runnable onAuthenticated;
    private final TlsRecordScanner scanner = new TlsRecordScanner();
    private long receivedBytes;

    public TlsInputMeter(InputLimit.Account account, Future<?> handshake, Runnable onAuthenticated) {
        this.account = account;
        this.handshake = handshake;
        this.onAuthenticated = onAuthenticated;
    }

    /** Follows the authentication of channel, which need not use TLS. */
    public static void removeFromChannel(Channel channel) {
        TlsInputMeter meter = channel.pipeline().get(TlsInputMeter.class);
        if (meter != null) {
            channel.pipeline().remove(meter);
            meter.onAuthenticated.run();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        receivedBytes += input.readableBytes();
        scanner.scanRecords(input);
        context.fireChannelRead(input);
        if (!context.isRemoved()) {
            account.setHeldBytes(handshake.isSuccess() ? scanner.getIncompleteRecordBytes() : receivedBytes);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        account.setHeldBytes(0);
    }
}
