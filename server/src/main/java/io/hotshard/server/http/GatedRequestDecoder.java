package io.hotshard.server.http;

import io.hotshard.server.net.InputLimit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes at most one request ahead of the one in progress, since a decoded request takes many times its encoded size.
 * It charges the input that the connection holds to an {@link InputLimit}.
 */
final class GatedRequestDecoder extends HttpRequestDecoder {
    /** The objects of one header field, without its text. */
    static final int HEADER_OVERHEAD_BYTES = 128;
    /** The parts of a body, and the read buffers that they retain, take about this many bytes for each encoded one. */
    private static final int BODY_EXPANSION_FACTOR = 40;

    private final HttpConnectionHandler connection;
    private final HttpMemory memory;
    private @Nullable ChannelHandlerContext context;
    private boolean isDecoding;

    /** The request whose header fields are being decoded. */
    private @Nullable HttpRequest incompleteHead;

    /** The estimated memory of the incomplete request without the objects of incompleteHead, and of the last complete one. */
    private long partialRequestBytes;

    private long lastRequestBytes;

    /** The encoded sizes of the incomplete request, and of the largest. */
    private long encodedBytes;

    private long maxEncodedBytes;
    private boolean isDecodingBody;

    private InputLimit.@Nullable Account account;
    private boolean isAccountAuthenticated;

    GatedRequestDecoder(HttpConnectionHandler connection, HttpMemory memory) {
        this.connection = connection;
        this.memory = memory;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
        context = newContext;
        account = memory.getInputLimit(false).openAccount(newContext.channel());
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
        if (connection.isDiscardingInput() || !readContext.channel().isOpen()) {
            input.skipBytes(input.readableBytes());
        } else if (!connection.hasWaitingMessage()) {
            int initialBytes = input.readableBytes();
            super.decode(readContext, input, output);
            recordDecodedBytes(initialBytes - input.readableBytes());
            if (!output.isEmpty() && output.getFirst() instanceof HttpRequest request) {
                incompleteHead = null;
                isDecodingBody = true;
                partialRequestBytes += estimateHeaderOverhead(request);
                connection.detectToken(readContext.channel(), request);
            } else if (incompleteHead != null) {
                connection.detectToken(readContext.channel(), incompleteHead);
            }
            if (!output.isEmpty() && output.getLast() instanceof LastHttpContent) {
                lastRequestBytes = partialRequestBytes;
                partialRequestBytes = 0;
                encodedBytes = 0;
                isDecodingBody = false;
            }
        }
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        HttpRequest request = (HttpRequest) super.createMessage(initialLine);
        incompleteHead = request;
        return request;
    }

    private void recordDecodedBytes(long byteCount) {
        partialRequestBytes += isDecodingBody ? BODY_EXPANSION_FACTOR * byteCount : byteCount;
        encodedBytes += byteCount;
        maxEncodedBytes = Math.max(maxEncodedBytes, encodedBytes);
    }

    private static long estimateHeaderOverhead(@Nullable HttpRequest request) {
        return request == null
                ? 0
                : (long) HEADER_OVERHEAD_BYTES * request.headers().size();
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
        if (connection.hasPresentedToken() && !isAccountAuthenticated) {
            releaseCharge();
            isAccountAuthenticated = true;
            account = memory.getInputLimit(true).openAccount(readContext.channel());
        }
        Objects.requireNonNull(account).setHeldBytes(readContext.channel().isOpen() ? estimateHeldBytes() : 0);
    }

    /** With a token, {@link BodyLimiter} and the limit of connections bound the decoded input. */
    private long estimateHeldBytes() {
        if (connection.hasPresentedToken()) {
            return connection.hasWaitingMessage() ? actualReadableBytes() : 0;
        }
        long bufferBytes = actualReadableBytes() > 0 ? internalBuffer().capacity() : 0;
        long decodedBytes = partialRequestBytes + (connection.hasWaitingMessage() ? lastRequestBytes : 0);
        // The parser's buffer never shrinks.
        return bufferBytes + decodedBytes + estimateHeaderOverhead(incompleteHead) + maxEncodedBytes;
    }

    private void releaseCharge() {
        Objects.requireNonNull(account).setHeldBytes(0);
    }
}
