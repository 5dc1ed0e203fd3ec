package io.hotshard.server.http;

import io.hotshard.server.net.TlsRecordScanner;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the TLS handler, and keeps close_notify from it until the earlier requests are answered. In TLS 1.3 that alert
 * ends only its sender's direction, but Netty's OpenSSL engine closes both. The alert is encrypted, and is a peer's last
 * record. So while a response is pending, this withholds the last byte of whichever record ends the input so far.
 */
final class CloseNotifyDelayer extends ChannelInboundHandlerAdapter {
    private static final int NO_BYTE = -1;

    private final HttpConnectionHandler connection;
    private final TlsRecordScanner scanner = new TlsRecordScanner();
    private @Nullable ChannelHandlerContext context;
    private int withheldByte = NO_BYTE;
    private boolean withholdsInputEnd;

    CloseNotifyDelayer(HttpConnectionHandler connection) {
        this.connection = connection;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object message) {
        releaseInput();
        ByteBuf input = (ByteBuf) message;
        int earlierRecordBytes = scanner.scanRecords(input);
        if (scanner.getIncompleteRecordBytes() == 0 && input.isReadable()) {
            if (earlierRecordBytes > 0) {
                // These can start a request.
                readContext.fireChannelRead(input.readRetainedSlice(earlierRecordBytes));
            }
            if (connection.hasPendingResponse()) {
                int lastIndex = input.writerIndex() - 1;
                int lastByte = input.getUnsignedByte(lastIndex);
                readContext.fireChannelRead(input.writerIndex(lastIndex));
                withheldByte = lastByte;
                return;
            }
        }
        readContext.fireChannelRead(input);
    }

    /** The TLS handler would discard the incomplete record at the end of the input. */
    @Override
    public void userEventTriggered(ChannelHandlerContext eventContext, Object event) {
        if (event instanceof ChannelInputShutdownEvent && isWithholdingInput()) {
            withholdsInputEnd = true;
            connection.handleInputEnd(eventContext);
        } else {
            eventContext.fireUserEventTriggered(event);
        }
    }

    boolean isWithholdingInput() {
        return withheldByte != NO_BYTE;
    }

    /** Must not be called within a read or write of the TLS handler, unless nothing is withheld. */
    void releaseInput() {
        if (!isWithholdingInput()) {
            return;
        }
        ChannelHandlerContext readContext = Objects.requireNonNull(context);
        int lastByte = withheldByte;
        withheldByte = NO_BYTE;
        if (readContext.channel().isActive()) {
            readContext.fireChannelRead(readContext.alloc().buffer(1).writeByte(lastByte));
            if (withholdsInputEnd) {
                readContext.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
            }
        }
    }
}
