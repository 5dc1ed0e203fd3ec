package io.hotshard.bench.generator;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.generator.HttpResponseReader.AwaitedCall;
import io.hotshard.bench.history.CallSubmitter;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.http.CallBatch;
import io.hotshard.server.http.FunctionRoutes;
import io.hotshard.server.http.SingleDelivery;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One web server's calls to the nodes' HTTP ports. It never retries. Event loop only; the connections close with it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which fails its calls.
final class HttpSubmitter implements CallSubmitter {
    // These three are as in the TypeScript client.
    private static final int MAX_CONNECTIONS_PER_NODE = 256;
    private static final int MIN_BATCHING_REQUESTS = 4;
    private static final int BATCH_DELAY_MS_PER_REQUEST = 5;

    private static final int INITIAL_CONNECTION_COUNT = 16;

    private record Endpoint(URI url, FixedChannelPool pool) {}

    private final String authorization;
    private final @Nullable SslContext tlsContext;
    private final Workload.Client settings;
    private final EventLoop eventLoop;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final HttpNodeSelector selector;
    private final CallBatch batch = new CallBatch();
    private final List<AwaitedCall<?>> batchedCalls = new ArrayList<>();
    private @Nullable Future<?> batchTimer;
    private int activeRequestCount;

    HttpSubmitter(ClusterFile cluster, List<ClusterFile.Node> nodes, Workload.Client settings, EventLoop eventLoop) {
        this.authorization = "Bearer " + cluster.token();
        this.tlsContext = cluster.caCertificate() == null ? null : ClientTls.createContext(cluster.caCertificate());
        this.settings = settings;
        this.eventLoop = eventLoop;
        this.selector = new HttpNodeSelector(nodes.size());
        nodes.forEach(node -> endpoints.add(createEndpoint(endpoints.size(), URI.create(node.httpUrl()))));
        eventLoop.execute(this::openConnections);
    }

    @Override
    public <A extends Record, V extends Record> void submitCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            CallCallback<Result<V>> callback) {
        AwaitedCall<V> call = new AwaitedCall<>(function, requestId, callback);
        if (settings.maxCallsPerFrame() == 1) {
            FullHttpRequest request = createRequest(
                    HttpMethod.POST,
                    FunctionRoutes.FUNCTIONS_PATH + function.getName(),
                    RecordJson.formatRecord(arguments));
            if (requestId != null) {
                request.headers().set(FunctionRoutes.REQUEST_ID_HEADER, requestId.toString());
            }
            sendRequest(request, List.of(call));
            return;
        }
        batch.addCall(function, arguments, requestId);
        batchedCalls.add(call);
        if (batch.isFull()
                || batchedCalls.size() == settings.maxCallsPerFrame()
                || activeRequestCount < MIN_BATCHING_REQUESTS) {
            sendBatch();
        } else if (batchTimer == null) {
            batchTimer = eventLoop.schedule(
                    this::sendBatch, (long) BATCH_DELAY_MS_PER_REQUEST * activeRequestCount, TimeUnit.MILLISECONDS);
        }
    }

    private Endpoint createEndpoint(int nodeIndex, URI url) {
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Transports.getSocketChannelType())
                .remoteAddress(url.getHost(), url.getPort());
        AbstractChannelPoolHandler initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                installHandlers(nodeIndex, channel);
            }
        };
        return new Endpoint(url, new FixedChannelPool(bootstrap, initializer, MAX_CONNECTIONS_PER_NODE));
    }

    private void endRequest(int nodeIndex, Channel channel) {
        endpoints.get(nodeIndex).pool().release(channel);
        selector.endRequest(nodeIndex);
        if (--activeRequestCount < MIN_BATCHING_REQUESTS) {
            sendBatch();
        }
    }

    private void sendBatch() {
        if (batchTimer != null) {
            batchTimer.cancel(false);
            batchTimer = null;
        }
        if (!batch.isEmpty()) {
            List<AwaitedCall<?>> calls = List.copyOf(batchedCalls);
            batchedCalls.clear();
            sendRequest(createRequest(HttpMethod.POST, FunctionRoutes.BATCH_PATH, batch.takeBody()), calls);
        }
    }

    private void openConnections() {
        for (int count = 0; count < INITIAL_CONNECTION_COUNT; count++) {
            sendRequest(createRequest(HttpMethod.GET, "/health/live", new byte[0]), List.of());
        }
    }

    private void sendRequest(FullHttpRequest request, List<AwaitedCall<?>> calls) {
        activeRequestCount++;
        int nodeIndex = selector.beginRequest(System.nanoTime());
        Endpoint endpoint = endpoints.get(nodeIndex);
        request.headers().set(HttpHeaderNames.HOST, endpoint.url().getAuthority());
        Future<Channel> acquisition = endpoint.pool().acquire();
        acquisition.addListener(_ -> {
            if (acquisition.isSuccess()) {
                acquisition.getNow().pipeline().get(HttpResponseReader.class).awaitCalls(calls);
                acquisition.getNow().writeAndFlush(request);
            } else {
                activeRequestCount--;
                selector.endRequest(nodeIndex);
                calls.forEach(
                        call -> call.failWithoutResponse(acquisition.cause().toString()));
            }
        });
    }

    private FullHttpRequest createRequest(HttpMethod method, String path, byte[] body) {
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
        request.headers()
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(SingleDelivery.HEADER, "true")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return request;
    }

    private void installHandlers(int nodeIndex, Channel channel) {
        URI url = endpoints.get(nodeIndex).url();
        if (tlsContext != null) {
            channel.pipeline().addLast(tlsContext.newHandler(channel.alloc(), url.getHost(), url.getPort()));
        }
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, settings.timeoutMs(), TimeUnit.MILLISECONDS),
                        new HttpClientCodec(),
                        new HttpResponseReader(
                                load -> selector.recordLoad(nodeIndex, load, System.nanoTime()),
                                () -> endRequest(nodeIndex, channel)));
    }
}
