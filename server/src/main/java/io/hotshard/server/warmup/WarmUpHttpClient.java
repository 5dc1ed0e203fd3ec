package io.hotshard.server.warmup;

import io.hotshard.api.Call;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.http.CallBatch;
import io.hotshard.server.http.FunctionRoutes;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Repeats warm-up calls over HTTP, and discards the responses. Besides the HTTP path, that puts its buffer and handler
 * types in the profiles of Netty's code, which a first health check would otherwise deoptimize. Loop thread only.
 */
final class WarmUpHttpClient {
    private static final int MAX_CONNECTION_COUNT = 32;
    /** A connection's first request is for one of these. */
    private static final List<String> MONITORING_PATHS = List.of("/health/ready", AdminPaths.STATUS, "/metrics");

    private final ClusterFile cluster;
    private final Bootstrap bootstrap;
    private final @Nullable SslContext tlsContext;
    private final Queue<Channel> idleChannels = new ArrayDeque<>();
    private final CallBatch batch = new CallBatch();
    private int connectionCount;
    private int dialCount;
    private String lastPosition = "";
    private volatile long okResponseCount;

    /** The connections close with loop. */
    WarmUpHttpClient(ClusterFile cluster, EventLoopGroup loop) {
        this.cluster = cluster;
        this.bootstrap = new Bootstrap().group(loop).channel(Transports.getSocketChannelType());
        this.tlsContext = cluster.caCertificate() == null ? null : ClientTls.createContext(cluster.caCertificate());
    }

    /** Sends call if a connection is idle, and later repeats it in a batch. */
    void offerCall(Call<?, ?> call, RequestId requestId) {
        Channel channel = idleChannels.poll();
        if (channel != null && batch.isFull()) {
            var _ = channel.writeAndFlush(createRequest(HttpMethod.POST, FunctionRoutes.BATCH_PATH, batch.takeBody()));
        } else if (channel != null) {
            batch.addCall(call.function(), call.arguments(), requestId);
            String path = FunctionRoutes.FUNCTIONS_PATH + call.function().getName();
            FullHttpRequest request = createRequest(HttpMethod.POST, path, RecordJson.formatRecord(call.arguments()));
            request.headers().set(FunctionRoutes.REQUEST_ID_HEADER, requestId.toString());
            var _ = channel.writeAndFlush(request);
        } else if (connectionCount < MAX_CONNECTION_COUNT) {
            openConnection();
        }
    }

    /** Any thread. */
    long getOkResponseCount() {
        return okResponseCount;
    }

    private void openConnection() {
        List<ClusterFile.Node> nodes = cluster.nodes();
        URI url = URI.create(nodes.get(dialCount % nodes.size()).httpUrl());
        String firstPath = MONITORING_PATHS.get(dialCount++ / nodes.size() % MONITORING_PATHS.size());
        ChannelInitializer<Channel> initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tlsContext != null) {
                    channel.pipeline().addLast(tlsContext.newHandler(channel.alloc(), url.getHost(), url.getPort()));
                }
                channel.pipeline()
                        .addLast(new HttpRequestEncoder(), new HttpResponseDecoder(), new ResponseHandler(firstPath));
            }
        };
        connectionCount++;
        Channel channel = bootstrap
                .clone()
                .handler(initializer)
                .connect(url.getHost(), url.getPort())
                .channel();
        var _ = channel.closeFuture().addListener(_ -> {
            connectionCount--;
            idleChannels.remove(channel);
        });
    }

    private FullHttpRequest createRequest(HttpMethod method, String path, byte[] body) {
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
        request.headers()
                .set(HttpHeaderNames.HOST, "warm-up")
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + cluster.adminToken())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .set(FunctionRoutes.POSITION_HEADER, lastPosition)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return request;
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
        private final String firstPath;

        ResponseHandler(String firstPath) {
            this.firstPath = firstPath;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.writeAndFlush(createRequest(HttpMethod.GET, firstPath, new byte[0]));
        }

        @Override
        @SuppressWarnings("NonAtomicVolatileUpdate") // The loop is the only writer.
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            if (part instanceof HttpResponse response && response.status().equals(HttpResponseStatus.OK)) {
                okResponseCount++;
                lastPosition = response.headers().get(FunctionRoutes.POSITION_HEADER, "");
            }
            if (part instanceof LastHttpContent) {
                idleChannels.add(context.channel());
            }
        }

        /** A restart of a scratch node resets its connections. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
