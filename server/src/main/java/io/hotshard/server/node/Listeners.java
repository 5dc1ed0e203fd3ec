package io.hotshard.server.node;

import io.hotshard.client.net.Transports;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.net.HandshakeLimit;
import io.hotshard.server.net.InputLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The listening sockets of a node. Accepted channels go to the client loops in turn, with TLS if it is configured. */
final class Listeners {
    private final @Nullable String bindHost;
    private final @Nullable NodeTls tls;
    private final NodeLoops loops;
    private final InputLimit anonymousInput;
    private final Map<EventLoop, HandshakeLimit> handshakeLimitsByLoop = new ConcurrentHashMap<>();
    private final List<Channel> serverChannels = new ArrayList<>();

    Listeners(@Nullable String bindHost, @Nullable NodeTls tls, NodeLoops loops, InputLimit anonymousInput) {
        this.bindHost = bindHost;
        this.tls = tls;
        this.loops = loops;
        this.anonymousInput = anonymousInput;
    }

    /** Binds port. initializer runs on the loop of each accepted channel. */
    void bindPort(int port, BiConsumer<SocketChannel, NodeLoop> initializer) {
        InetSocketAddress address =
                bindHost == null ? new InetSocketAddress(port) : new InetSocketAddress(bindHost, port);
        ChannelFuture binding = new ServerBootstrap()
                .group(loops.getClientLoops().getFirst().getEventLoop(), loops.getClientGroup())
                .channel(Transports.getServerChannelType())
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (tls != null) {
                            tls.installServerHandlers(
                                    channel,
                                    anonymousInput,
                                    handshakeLimitsByLoop.computeIfAbsent(channel.eventLoop(), HandshakeLimit::new));
                        }
                        initializer.accept(channel, loops.getCurrentLoop());
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ConfigurationException(
                    "cannot listen on " + address + " (" + binding.cause() + "); stop the program that uses the port,"
                            + " or correct listenHost or cluster.nodes in node.json",
                    binding.cause());
        }
        serverChannels.add(binding.channel());
    }

    void closeAll() {
        serverChannels.forEach(channel -> channel.close().awaitUninterruptibly());
    }
}
