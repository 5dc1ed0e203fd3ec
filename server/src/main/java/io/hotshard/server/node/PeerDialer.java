package io.hotshard.server.node;

import io.hotshard.client.net.Transports;
import io.hotshard.protocol.Hello;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections to peers. Each dial ends in one call of addDialedConnection or handleDialFailure on its link. */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the link.
final class PeerDialer {
    /** Below the kernel's first SYN retransmission, so that a healed partition is noticed sooner. */
    private static final int CONNECT_TIMEOUT_MS = 900;

    private final NodeConfig config;
    private final @Nullable NodeTls tls;
    private final NodeLoop loop;
    private final FrameRouter router;
    private final NodeRelay relay;
    private final Bootstrap bootstrap;
    /** Name resolution blocks. */
    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    PeerDialer(NodeConfig config, @Nullable NodeTls tls, NodeLoop loop, FrameRouter router, NodeRelay relay) {
        this.config = config;
        this.tls = tls;
        this.loop = loop;
        this.router = router;
        this.relay = relay;
        this.bootstrap = new Bootstrap()
                .group(loop.getEventLoop())
                .channel(Transports.getSocketChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .disableResolver();
    }

    boolean isNodeSecret(String token) {
        return config.credentials().isNodeSecret(token);
    }

    byte[] createHelloFrame() {
        return new Hello(config.nodeId(), config.credentials().nodeSecret()).encodeFrame();
    }

    void dialPeer(PeerLink link) {
        NodeAddress address = link.findAddress();
        if (address == null) {
            link.handleDialFailure("the cached directory has no address for it");
        } else if (!isStopped()) {
            CompletableFuture.supplyAsync(() -> new InetSocketAddress(address.host(), address.port()), resolver)
                    .thenAcceptAsync(resolved -> connectSocket(link, address, resolved), loop);
        }
    }

    /** Peer loop only. */
    void stopDialing() {
        resolver.shutdown();
    }

    boolean isStopped() {
        return resolver.isShutdown();
    }

    private void connectSocket(PeerLink link, NodeAddress address, InetSocketAddress resolved) {
        if (resolved.isUnresolved()) {
            link.handleDialFailure("host " + address.host() + " cannot be resolved");
            return;
        }
        ChannelFuture connecting =
                bootstrap.clone().handler(new ChannelInboundHandlerAdapter()).connect(resolved);
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                startHandshake(link, address, (SocketChannel) connecting.channel());
            } else {
                link.handleDialFailure(String.valueOf(connecting.cause().getMessage()));
            }
        });
    }

    private void startHandshake(PeerLink link, NodeAddress address, SocketChannel channel) {
        if (tls != null) {
            channel.pipeline().addLast(tls.createClientHandler(channel, address));
        }
        Connection connection = new Connection(channel, loop);
        PeerHandler handler = new PeerHandler(connection, link, router, relay, false);
        Sockets.installFrameCodec(channel);
        channel.pipeline().addLast(handler);
        connection.sendFrame(createHelloFrame());
        channel.eventLoop()
                .schedule(handler::expireHandshake, config.getSetting(Setting.HELLO_TIMEOUT_MS), TimeUnit.MILLISECONDS);
    }
}
