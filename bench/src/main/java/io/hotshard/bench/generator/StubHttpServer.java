package io.hotshard.bench.generator;

import io.hotshard.api.Catalog;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.http.FrontEndSchemas;
import io.hotshard.server.http.FunctionRoutes;
import io.hotshard.server.http.HttpAdmission;
import io.hotshard.server.http.HttpCallMonitor;
import io.hotshard.server.http.HttpPipeline;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** The HTTP port of a {@link StubNode}. */
final class StubHttpServer implements AutoCloseable {
    private final EventLoopGroup loops =
            Transports.createEventLoopGroup(Runtime.getRuntime().availableProcessors() / 2, "stub-http");
    private final int port;

    StubHttpServer(ClusterFile stub, Catalog catalog) {
        ThreadLocal<HotshardClient> clients =
                ThreadLocal.withInitial(() -> HotshardClient.create(stub, ClientOptions.DEFAULT, loops));
        HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), stub.token(), stub.token());
        new FunctionRoutes(
                        UUID.randomUUID(),
                        () -> new FrontEndSchemas(catalog),
                        clients::get,
                        () -> 0,
                        new HttpCallMonitor())
                .addTo(router);
        HttpAdmission admission =
                new HttpAdmission(new ConnectionLimit(Integer.MAX_VALUE), MemoryBudget.createDefault());
        Channel listener = new ServerBootstrap()
                .group(loops)
                .channel(Transports.getServerChannelType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        HttpPipeline.installHandlers(channel.pipeline(), router, admission);
                    }
                })
                .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
                .syncUninterruptibly()
                .channel();
        port = ((InetSocketAddress) listener.localAddress()).getPort();
    }

    String getUrl() {
        return "http://127.0.0.1:" + port;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
