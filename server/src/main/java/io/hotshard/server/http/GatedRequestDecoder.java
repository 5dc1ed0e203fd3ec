package io.hotshard.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes at most one request ahead of the one in progress, since a decoded request takes many times its encoded size.
 * It charges the input that the connection holds to an {@link InputLimit}, and closes the connection beyond that.
 */
final class GatedRequestDecoder extends HttpRequestDecoder {
    /** The objects of a header or a chunk take up to this many bytes for each encoded one. */
    private static final int MAX_EXPANSION_FACTOR = 40;

    private final HttpConnectionHandler connection;
    private final HttpMemory memory;
    private @Nullable ChannelHandlerContext context;
    private boolean isDecoding;

    /** The encoded sizes of the incomplete request, of the last complete one, and of the largest. */
    private long partialRequestBytes;

    private long lastRequestBytes;
    private long maxRequestBytes;

    private InputLimit chargedLimit;
    private long chargedBytes;

    GatedRequestDecoder(HttpConnectionHandler connection, HttpMemory memory) {
        this.connection = connection;
        this.memory = memory;
        this.chargedLimit = memory.getInputLimit(false);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
        var _ = newContext.channel().closeFuture().addListener(_ -> releaseCharge());
    }

    @Override
    public void channelRead(ChannelHandlerContext readContext, Object bytes) throws Exception {
        isDecoding = true;
        try {
            super.channelRead(readContext, bytes);
        } finally {
            isDecoding = false;
        }
        updateCharge(readContext);
    }

    /** The superclass would discard the requests that wait. */
    @Override
    public void userEventTriggered(ChannelHandlerContext eventContext, Object event) throws Exception {
        if (event instanceof ChannelInputShutdownEvent && connection.hasWaitingMessage()) {
            eventContext.fireUserEventTriggered(event);
        } else {
            super.userEventTriggered(eventContext, event);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext readContext, ByteBuf input, List<Object> output) throws Exception {
        if (connection.isClosing() || !readContext.channel().isOpen()) {
            input.skipBytes(input.readableBytes());
        } else if (!connection.hasWaitingMessage()) {
            int initialBytes = input.readableBytes();
            super.decode(readContext, input, output);
            partialRequestBytes += initialBytes - input.readableBytes();
            maxRequestBytes = Math.max(maxRequestBytes, partialRequestBytes);
            if (!output.isEmpty() && output.getFirst() instanceof HttpRequest request) {
                connection.detectToken(readContext.channel(), request);
            }
            if (!output.isEmpty() && output.getLast() instanceof LastHttpContent) {
                lastRequestBytes = partialRequestBytes;
                partialRequestBytes = 0;
            }
        }
    }

    /** Continues with the buffered input, after the connection has taken its waiting message. */
    void resumeDecoding() {
        ChannelHandlerContext readContext = Objects.requireNonNull(context);
        if (isDecoding || readContext.isRemoved()) {
            return;
        }
        try {
            if (actualReadableBytes() > 0) {
                channelRead(readContext, Unpooled.EMPTY_BUFFER);
            } else {
                updateCharge(readContext);
            }
        } catch (Exception e) {
            readContext.fireExceptionCaught(e);
        }
    }

    private void updateCharge(ChannelHandlerContext readContext) {
        InputLimit limit = memory.getInputLimit(connection.hasPresentedToken());
        if (!limit.equals(chargedLimit)) {
            releaseCharge();
            chargedLimit = limit;
        }
        long previousBytes = chargedBytes;
        chargedBytes = readContext.channel().isOpen() ? estimateHeldBytes() : 0;
        if (chargedBytes != previousBytes && !limit.replaceCharge(previousBytes, chargedBytes)) {
            // The pipeline's close would continue to read while TLS sends close_notify behind the unsent bytes.
            readContext.channel().unsafe().close(readContext.channel().voidPromise());
        }
    }

    /** With a token, {@link BodyLimiter} and the limit of connections bound the decoded input. */
    private long estimateHeldBytes() {
        if (connection.hasPresentedToken()) {
            return connection.hasWaitingMessage() ? actualReadableBytes() : 0;
        }
        long bufferBytes = actualReadableBytes() > 0 ? internalBuffer().capacity() : 0;
        long decodedBytes = partialRequestBytes + (connection.hasWaitingMessage() ? lastRequestBytes : 0);
        // The parser's buffer never shrinks.
        return bufferBytes + MAX_EXPANSION_FACTOR * decodedBytes + maxRequestBytes;
    }

    private void releaseCharge() {
        chargedLimit.replaceCharge(chargedBytes, 0);
        chargedBytes = 0;
    }
}
