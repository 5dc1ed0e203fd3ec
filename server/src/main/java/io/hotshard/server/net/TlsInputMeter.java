package io.hotshard.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;

/**
 * Precedes the TLS handler until the connection has authenticated, and charges the input that TLS holds: the unfinished
 * handshake, and then the incomplete record. BoringSSL does not report those, so it follows the record headers (RFC 8446, 5.1).
 */
public final class TlsInputMeter extends ChannelInboundHandlerAdapter {
    private static final int HEADER_BYTES = 5;
    /** The header ends in the length of the record's payload. */
    private static final int LENGTH_MASK = 0xFFFF;

    private final InputLimit.Account account;
    private final Future<?> handshake;
    private long receivedBytes;

    // These describe the incomplete record.
    private int recordBytes;
    private int payloadLength;

    public TlsInputMeter(InputLimit.Account account, Future<?> handshake) {
        this.account = account;
        this.handshake = handshake;
    }

    /** Follows the authentication of channel, which need not use TLS. */
    public static void removeFromChannel(Channel channel) {
        TlsInputMeter meter = channel.pipeline().get(TlsInputMeter.class);
        if (meter != null) {
            channel.pipeline().remove(meter);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        scanRecords((ByteBuf) message);
        context.fireChannelRead(message);
        if (!context.isRemoved()) {
            account.setHeldBytes(handshake.isSuccess() ? recordBytes : receivedBytes);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        account.setHeldBytes(0);
    }

    private void scanRecords(ByteBuf input) {
        receivedBytes += input.readableBytes();
        for (int index = input.readerIndex(); index < input.writerIndex(); ) {
            int byteCount = 1;
            if (recordBytes < HEADER_BYTES) {
                payloadLength = ((payloadLength << Byte.SIZE) | input.getUnsignedByte(index)) & LENGTH_MASK;
            } else {
                byteCount = Math.min(input.writerIndex() - index, HEADER_BYTES + payloadLength - recordBytes);
            }
            index += byteCount;
            recordBytes += byteCount;
            if (recordBytes == HEADER_BYTES + payloadLength) {
                recordBytes = 0;
            }
        }
    }
}
