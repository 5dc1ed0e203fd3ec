package io.hotshard.server.http;

import io.hotshard.protocol.ReplyFrame;
import io.hotshard.server.net.UnsentByteLimit;
import io.hotshard.server.node.FatalFailures;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests one at a time, so that pipelined writes take effect in order (RFC 9112, 9.3.2).
 * A request starts once the previous response is in the socket, and reading stops while a request waits for that, so
 * a peer that does not read holds a bounded amount of memory.
 */
// A failed write or close means that the connection is gone, which needs no further handling.
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnectionHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnectionHandler.class);
    private static final int LINGER_SECONDS = 2;
    /** An estimate for the ordinary headers and the futures of a request in progress. */
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** The kernel would otherwise hold megabytes for each connection without a token that does not read. */
    private static final int ANONYMOUS_SEND_BUFFER_BYTES = 64 * 1024;

    private enum State {
        IDLE,
        EXECUTING,
        WRITING,
        /** The last response has been written, and input is discarded. */
        CLOSING
    }

    private final HttpRouter router;
    private final HttpAdmission admission;
    private final HttpMemory memory;
    private final GatedRequestDecoder decoder;
    /** Is in the pipeline only with TLS. */
    private final CloseNotifyDelayer closeNotifyDelayer = new CloseNotifyDelayer(this);

    private final Map<RequestClass, UnsentByteLimit.Account> responseAccountsByClass =
            new EnumMap<>(RequestClass.class);
    private final Queue<Object> waitingMessages = new ArrayDeque<>();
    private State state = State.IDLE;
    private long idleTimeoutNs = HttpPipeline.FIRST_REQUEST_TIMEOUT.toNanos();
    private long idleDeadlineNs;
    /** Whether a byte has arrived since the connection last became idle. */
    private boolean receivingRequest;

    /** That of the token which has selected the connection's limits, or null. */
    private @Nullable BooleanSupplier revocationCheck;

    /** The wait after the current response; see {@link AnonymousRateLimit}. */
    private long nextRequestDelayNs;

    /** The connection closes after a refusal, so the rest of the refused body needs no decoding. */
    private boolean hasRefusedRequest;

    private boolean inputEnded;
    /** A watch has no end, so a peer that has gone must not keep it. */
    private boolean isWatching;

    private boolean monitorsPeer;

    private @Nullable Future<?> idleTimer;

    HttpConnectionHandler(HttpRouter router, HttpAdmission admission) {
        this.router = router;
        this.admission = admission;
        this.memory = admission.getMemory();
        this.decoder = new GatedRequestDecoder(this, memory);
    }

    GatedRequestDecoder getDecoder() {
        return decoder;
    }

    CloseNotifyDelayer getCloseNotifyDelayer() {
        return closeNotifyDelayer;
    }

    /** Returns whether the end of the input must wait for a response. */
    boolean hasPendingResponse() {
        return (state == State.EXECUTING || state == State.WRITING) && !isWatching;
    }

    boolean hasWaitingMessage() {
        return !waitingMessages.isEmpty();
    }

    boolean isDiscardingInput() {
        return state == State.CLOSING || hasRefusedRequest;
    }

    boolean hasPresentedToken() {
        return revocationCheck != null;
    }

    /** Selects the limits of the connection. The router authorizes each request itself. */
    void detectToken(Channel channel, HttpRequest request) {
        if (!hasValidToken()) {
            BooleanSupplier check = router.findRevocationCheck(request);
            if (check != null) {
                revocationCheck = check;
                admission.markAuthenticated(channel);
            }
        }
    }

    private boolean hasValidToken() {
        return revocationCheck != null && !revocationCheck.getAsBoolean();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        restartIdleTimeout(context);
        closeIfIdle(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        discardInput();
        if (idleTimer != null) {
            idleTimer.cancel(false);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        switch (state) {
            case IDLE -> serveMessage(context, message);
            case EXECUTING, WRITING -> {
                waitingMessages.add(message);
                context.channel().config().setAutoRead(false);
            }
            case CLOSING -> ReferenceCountUtil.release(message);
        }
    }

    /** Netty's decoders ask for more input to complete a message even without auto-read, which has no bound. */
    static final class ReadGate extends ChannelOutboundHandlerAdapter {
        @Override
        public void read(ChannelHandlerContext context) {
            if (context.channel().config().isAutoRead()) {
                context.read();
            }
        }
    }

    /** Precedes the decoder, and gives a request the whole timeout from its first byte. */
    final class RequestStartDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (state == State.IDLE && !receivingRequest) {
                receivingRequest = true;
                restartIdleTimeout(context);
            }
            context.fireChannelRead(bytes);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            handleInputEnd(context);
        }
        context.fireUserEventTriggered(event);
    }

    /** A peer that has closed its sending side can still expect its responses (RFC 9112, 9.6). */
    void handleInputEnd(ChannelHandlerContext context) {
        inputEnded = true;
        if (!hasPendingResponse()) {
            context.channel().close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        FatalFailures.reportIfOutOfMemory(cause);
        LOGGER.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private void serveMessage(ChannelHandlerContext context, Object message) {
        state = State.EXECUTING;
        if (message instanceof FullHttpRequest request) {
            serveRequest(context, request);
            request.release();
        } else {
            writeLastPart(
                    context, new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE), true);
        }
    }

    private void serveRequest(ChannelHandlerContext context, FullHttpRequest request) {
        RequestClass requestClass = classifyRequest(context.channel(), request);
        UnsentByteLimit.Account responseAccount = responseAccountsByClass.computeIfAbsent(
                requestClass, _ -> memory.openResponseAccount(context.channel(), requestClass));
        // The result of an administrative action must not be lost. SharedBodies bounds the results without a token.
        boolean canDropResult = requestClass == RequestClass.CALL
                || (requestClass == RequestClass.OPERATOR && request.method().equals(HttpMethod.GET));
        Throwable refusal = admission.startRequest(context.channel(), requestClass);
        // Calls hold their arguments until they end, also after the connection has closed.
        int requestBytes = Math.max(REQUEST_OVERHEAD_BYTES, estimateHeaderBytes(request))
                + request.content().readableBytes();
        memory.addRequestBytes(requestClass, requestBytes);
        Throwable failure = refusal != null ? refusal : request.decoderResult().cause();
        hasRefusedRequest = failure != null;
        // A revocation closes only the connections whose last authorized request had the token.
        boolean hasRevokedToken = requestClass == RequestClass.ANONYMOUS && hasPresentedToken();
        boolean keepAlive = failure == null && !hasRevokedToken && HttpUtil.isKeepAlive(request);
        boolean omitBody = request.method().equals(HttpMethod.HEAD);
        boolean excludesOtherEffects = SingleDelivery.excludesOtherEffects(request);
        HttpVersion requestVersion = request.protocolVersion();
        CompletionStage<ApiResponse> source = failure == null
                ? router.routeRequest(context.channel(), request)
                : CompletableFuture.completedFuture(ErrorResponses.createDecoderRefusal(failure));
        source.thenAcceptAsync(
                        response -> {
                            releaseAfterParts(response, requestClass, requestBytes);
                            boolean dropped =
                                    canDropResult && !HttpMemory.canHoldResult(response.body().length, responseAccount);
                            nextRequestDelayNs = requestClass == RequestClass.ANONYMOUS
                                    ? limitAnonymousResponse(context, response.body().length)
                                    : 0;
                            writeResponse(
                                    context,
                                    requestClass,
                                    responseAccount,
                                    dropped
                                            ? HttpMemory.createDroppedResultResponse()
                                            : response.resolveOutcome(excludesOtherEffects),
                                    requestVersion,
                                    keepAlive && nextRequestDelayNs != AnonymousRateLimit.REFUSED,
                                    omitBody);
                        },
                        context.executor())
                .exceptionally(cause -> {
                    FatalFailures.reportIfOutOfMemory(cause);
                    LOGGER.error("cannot send an HTTP response", cause);
                    admission.finishRequest();
                    context.close();
                    return null;
                });
    }

    /** A call retains its request's headers, and the positions that it has parsed from them. */
    private static int estimateHeaderBytes(HttpRequest request) {
        int byteCount = 0;
        for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = headers.next();
            byteCount += GatedRequestDecoder.HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + 2 * header.getValue().length();
        }
        return byteCount;
    }

    private long limitAnonymousResponse(ChannelHandlerContext context, int bodyBytes) {
        if (!context.channel().isActive()) {
            return 0;
        }
        if (bodyBytes > ReplyFrame.MAX_SMALL_REPLY_BYTES || hasWaitingMessage()) {
            context.channel().config().setOption(ChannelOption.SO_SNDBUF, ANONYMOUS_SEND_BUFFER_BYTES);
        }
        return admission.getAnonymousRate().reserveDelayNs(bodyBytes, System.nanoTime());
    }

    private RequestClass classifyRequest(Channel channel, HttpRequest request) {
        detectToken(channel, request);
        if (!hasValidToken()) {
            return RequestClass.ANONYMOUS;
        }
        return RequestClass.isCallUri(request.uri()) ? RequestClass.CALL : RequestClass.OPERATOR;
    }

    /** CompletableFuture.allOf would keep completed parts reachable. */
    private void releaseAfterParts(ApiResponse response, RequestClass requestClass, int requestBytes) {
        AtomicInteger remainingCount =
                new AtomicInteger(response.streamedParts().size() + 1);
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                memory.addRequestBytes(requestClass, -requestBytes);
            }
        };
        response.streamedParts().forEach(part -> part.thenRun(countDown));
        countDown.run();
    }

    private void writeResponse(
            ChannelHandlerContext context,
            RequestClass requestClass,
            UnsentByteLimit.Account responseAccount,
            ApiResponse source,
            HttpVersion requestVersion,
            boolean keepAliveRequested,
            boolean omitBody) {
        StreamedBody producer = omitBody ? null : source.producer();
        boolean streamed = producer != null || !source.streamedParts().isEmpty();
        // HTTP/1.0 has no chunks, so closing the connection ends a streamed body.
        boolean chunked = streamed && !requestVersion.equals(HttpVersion.HTTP_1_0);
        boolean keepAlive = keepAliveRequested && (chunked || !streamed);
        boolean sliced = requestClass == RequestClass.ANONYMOUS
                && !omitBody
                && source.body().length > SharedBodyWriter.SLICE_BYTES;
        HttpResponse response = streamed || sliced
                ? new DefaultHttpResponse(HttpVersion.HTTP_1_1, source.status())
                : new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        source.status(),
                        omitBody ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(source.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, source.contentType())
                .set(HttpHeaderNames.DATE, Date.from(Instant.now()))
                .set("x-content-type-options", "nosniff");
        source.headers().forEach(response.headers()::set);
        // An HTTP/1.0 client must be told that the connection stays open, and an HTTP/1.1 client that it closes.
        HttpUtil.setKeepAlive(response.headers(), keepAlive ? requestVersion : HttpVersion.HTTP_1_1, keepAlive);

        Function<Object, ChannelFuture> finishResponse =
                lastPart -> writeLastPart(context, lastPart, keepAlive).addListener(_ -> admission.finishRequest());
        if (producer != null) {
            HttpUtil.setTransferEncodingChunked(response, chunked);
            context.writeAndFlush(response);
            if (!monitorsPeer) {
                monitorsPeer = true;
                DeadPeerDetector.monitorChannel(context.channel());
            }
            producer.startBody(context, responseAccount, lastPart -> writeLastPart(context, lastPart, keepAlive));
            isWatching = producer instanceof EventStream;
            if (isWatching && inputEnded) {
                context.close();
            } else if (isWatching) {
                closeNotifyDelayer.releaseInput();
            }
            // A stopping node does not wait for a body that need not end. After an exception, the caller finishes it.
            admission.finishRequest();
        } else if (streamed) {
            HttpUtil.setTransferEncodingChunked(response, chunked);
            context.write(response);
            ChunkWriter.writeParts(context, responseAccount, source.streamedParts(), finishResponse::apply);
        } else if (sliced) {
            HttpUtil.setContentLength(response, source.body().length);
            startWriting(context);
            context.write(response);
            new SharedBodyWriter(context, responseAccount, memory.getAnonymousBodies(), source.body(), finishResponse)
                    .startWriting();
        } else {
            int bodyBytes = source.body().length;
            if (source.producer() == null) {
                HttpUtil.setContentLength(response, bodyBytes);
            }
            responseAccount.addBytes(bodyBytes);
            responseAccount.releaseAfterWrite(finishResponse.apply(response), bodyBytes);
        }
    }

    private void startWriting(ChannelHandlerContext context) {
        state = State.WRITING;
        idleTimeoutNs = HttpPipeline.IDLE_TIMEOUT.toNanos();
        restartIdleTimeout(context);
    }

    private ChannelFuture writeLastPart(ChannelHandlerContext context, Object lastPart, boolean keepAlive) {
        startWriting(context);
        ChannelFuture write = context.writeAndFlush(lastPart);
        return write.addListener(_ -> {
            if (!keepAlive || !write.isSuccess()) {
                closeGracefully(context);
            } else if (nextRequestDelayNs > 0) {
                context.executor().schedule(() -> serveNextMessage(context), nextRequestDelayNs, TimeUnit.NANOSECONDS);
            } else if (closeNotifyDelayer.isWithholdingInput()) {
                // This listener can run within the TLS handler.
                context.executor().execute(() -> serveNextMessage(context));
            } else {
                serveNextMessage(context);
            }
        });
    }

    private void serveNextMessage(ChannelHandlerContext context) {
        if (state == State.CLOSING) {
            return;
        }
        nextRequestDelayNs = 0;
        state = State.IDLE;
        receivingRequest = false;
        isWatching = false;
        if (!waitingMessages.isEmpty()) {
            serveMessage(context, waitingMessages.remove());
        }
        decoder.resumeDecoding();
        if (state == State.IDLE) {
            closeNotifyDelayer.releaseInput();
        }
        if (inputEnded && state == State.IDLE) {
            context.close();
        }
        // Netty's epoll transport fails a channel that resumes reading after the end of its input.
        if (!inputEnded) {
            context.channel().config().setAutoRead(waitingMessages.isEmpty());
        }
    }

    /** Closing a socket with unread input resets it, and a peer that is still sending would lose the response. */
    private void closeGracefully(ChannelHandlerContext context) {
        discardInput();
        if (inputEnded) {
            context.close();
            return;
        }
        context.channel().config().setAutoRead(true);
        // Without close_notify, a TLS peer reports the end of the stream as a truncation (RFC 9112, 9.8).
        SslHandler tls = context.pipeline().get(SslHandler.class);
        ChannelFuture notification = tls == null ? context.newSucceededFuture() : tls.closeOutbound();
        if (context.channel() instanceof DuplexChannel socket) {
            notification.addListener(_ -> socket.shutdownOutput());
        }
        Future<?> lingerTimer = context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> lingerTimer.cancel(false));
    }

    private void discardInput() {
        state = State.CLOSING;
        waitingMessages.forEach(ReferenceCountUtil::release);
        waitingMessages.clear();
    }

    private void restartIdleTimeout(ChannelHandlerContext context) {
        idleDeadlineNs = context.executor().ticker().nanoTime() + idleTimeoutNs;
    }

    /** Measures from the last response or a request's first byte, so that a slow peer cannot hold a connection. */
    private void closeIfIdle(ChannelHandlerContext context) {
        long remainingNs = state == State.EXECUTING
                ? HttpPipeline.IDLE_TIMEOUT.toNanos()
                : idleDeadlineNs - context.executor().ticker().nanoTime();
        if (remainingNs > 0) {
            idleTimer = context.executor().schedule(() -> closeIfIdle(context), remainingNs, TimeUnit.NANOSECONDS);
        } else {
            context.close();
        }
    }
}
