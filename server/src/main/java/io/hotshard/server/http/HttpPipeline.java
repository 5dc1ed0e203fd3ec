package io.hotshard.server.http;

import io.hotshard.api.Limits;
import io.hotshard.server.admin.AdminPaths;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;

/** Serves a router on HTTP/1.1 connections. */
public final class HttpPipeline {
    static final int MAX_BODY_BYTES = 1024 * 1024;
    /** A chunk of a restore can end in a scheduled call of an earlier release, which only the write set limited. */
    private static final int MAX_RESTORE_BODY_BYTES = MAX_BODY_BYTES + Limits.MAX_WRITE_SET_BYTES;

    /** The time that a peer has to begin a request, to complete it, or to read a response. */
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
    /** The shorter time for the first request, so that unresponsive peers do not use up the connection limit. */
    static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private HttpPipeline() {}

    /** Appends the HTTP handlers to the pipeline of a new connection. */
    public static void installHandlers(ChannelPipeline pipeline, HttpRouter router, HttpAdmission admission) {
        admission.addChannel(pipeline.channel());
        HttpConnectionHandler handler = new HttpConnectionHandler(router, admission);
        pipeline.addFirst(new HalfCloseFlusher());
        ChannelHandlerContext tls = pipeline.context(SslHandler.class);
        if (tls != null) {
            pipeline.addBefore(tls.name(), null, handler.getCloseNotifyDelayer());
        }
        // HttpServerCodec would fail a connection with a long pipeline, where backpressure is enough.
        pipeline.addLast(
                new HttpConnectionHandler.ReadGate(),
                handler.new RequestStartDetector(),
                handler.getDecoder(),
                new HttpResponseEncoder(),
                new RequestValidator(),
                new BodyLimiter(router),
                new RequestAggregator(AdminPaths.BACKUP, MAX_RESTORE_BODY_BYTES),
                new RequestAggregator("", MAX_BODY_BYTES),
                handler);
    }
}
