package io.hotshard.client;

import io.hotshard.client.core.Connector;
import io.hotshard.client.net.AckDelayer;
import io.hotshard.client.net.Addresses;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.client.net.FrameDecoder;
import io.hotshard.client.net.FrameEncoder;
import io.hotshard.client.net.Transports;
import io.hotshard.protocol.Frames;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sockets on one event loop. Frames are written at {@link #flushConnections}, in one system call per connection. */
// A failed write or close ends in exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyConnector implements Connector {
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 * 1024, 1024 * 1024);
    /** The wait for one address of a host that has others. Several must fit into the core's response timeout. */
    private static final int ALTERNATIVE_CONNECT_TIMEOUT_MS = 500;

    /** A name lookup blocks, so it must not run on an event loop. */
    private static final Executor RESOLVER =
            Executors.newCachedThreadPool(new DefaultThreadFactory("hotshard-resolver", true));

    private final EventLoop eventLoop;
    private final @Nullable SslContext tlsContext;
    private final LongSupplier tokenListVersion;
    private final Runnable eventCallback;
    private final Consumer<Throwable> failureCallback;
    private final Set<SocketConnection> openConnections = new HashSet<>();
    private final Queue<SocketConnection> unflushedConnections = new ArrayDeque<>();

    /** eventCallback runs after each group of events that has been delivered to a listener. failureCallback gets whatever a listener throws. */
    NettyConnector(
            EventLoop eventLoop,
            @Nullable SslContext tlsContext,
            LongSupplier tokenListVersion,
            Runnable eventCallback,
            Consumer<Throwable> failureCallback) {
        this.failureCallback = failureCallback;
        this.eventLoop = eventLoop;
        this.tlsContext = tlsContext;
        this.tokenListVersion = tokenListVersion;
        this.eventCallback = eventCallback;
    }

    @Override
    public long getTokenListVersion() {
        return tokenListVersion.getAsLong();
    }

    @Override
    public Connection openConnection(int nodeId, String address, Listener listener) {
        SocketConnection connection = new SocketConnection(listener);
        openConnections.add(connection);
        CompletableFuture.supplyAsync(() -> resolveAddresses(address), RESOLVER)
                .thenAcceptAsync(connection::connectSocket, eventLoop)
                .exceptionallyAsync(
                        failure -> {
                            connection.reportFailure(Objects.requireNonNullElse(failure.getCause(), failure));
                            return null;
                        },
                        eventLoop);
        return connection;
    }

    /** No listener gets another event. */
    void closeConnections() {
        List.copyOf(openConnections).forEach(SocketConnection::close);
    }

    void flushConnections() {
        while (!unflushedConnections.isEmpty()) {
            unflushedConnections.remove().flushFrames();
        }
    }

    private static List<InetSocketAddress> resolveAddresses(String address) {
        InetSocketAddress unresolved = Addresses.parseAddress(address);
        try {
            return Arrays.stream(InetAddress.getAllByName(unresolved.getHostString()))
                    .map(host -> new InetSocketAddress(host, unresolved.getPort()))
                    .toList();
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sharable, because each address of a host gets a new channel. Only the one that connects becomes active. */
    @ChannelHandler.Sharable
    private final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
        private final Listener listener;
        private final List<byte[]> framesAwaitingConnect = new ArrayList<>();
        private @Nullable Channel channel;
        private boolean unflushed;
        private boolean closed;
        private boolean hasReceivedFrame;
        private boolean hasFrameInCurrentRead;

        SocketConnection(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void sendFrame(byte[] frame) {
            if (channel == null || !channel.isActive()) {
                framesAwaitingConnect.add(frame);
                return;
            }
            channel.write(frame, channel.voidPromise());
            if (!unflushed) {
                unflushed = true;
                unflushedConnections.add(this);
            }
        }

        @Override
        public boolean isWritable() {
            return channel != null && channel.isWritable();
        }

        @Override
        public void close() {
            closed = true;
            openConnections.remove(this);
            if (channel != null) {
                channel.close();
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            framesAwaitingConnect.forEach(frame -> context.write(frame, context.voidPromise()));
            framesAwaitingConnect.clear();
            context.flush();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object frame) {
            if (!hasReceivedFrame) {
                // The other side is a node, whose feed pages hold whole log entries of any size.
                context.pipeline().get(FrameDecoder.class).setMaxFrameBytes(Integer.MAX_VALUE);
            }
            hasReceivedFrame = true;
            hasFrameInCurrentRead = true;
            notifyListener(() -> listener.receiveFrame((byte[]) frame));
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (!hasFrameInCurrentRead) {
                notifyListener(listener::recordPartialFrame);
            }
            hasFrameInCurrentRead = false;
            eventCallback.run();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            reportClose("the node closed the connection"
                    + (tlsContext == null && !hasReceivedFrame ? "; if it uses TLS, set caCertificate" : ""));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            reportFailure(cause);
        }

        void connectSocket(List<InetSocketAddress> addresses) {
            if (closed) {
                return;
            }
            InetSocketAddress remoteAddress = addresses.get(0);
            List<InetSocketAddress> alternatives = addresses.subList(1, addresses.size());
            ChannelFuture connect = new Bootstrap()
                    .group(eventLoop)
                    .channel(Transports.getSocketChannelType())
                    .option(
                            ChannelOption.CONNECT_TIMEOUT_MILLIS,
                            alternatives.isEmpty() ? 0 : ALTERNATIVE_CONNECT_TIMEOUT_MS)
                    .option(ChannelOption.TCP_NODELAY, true)
                    .option(ChannelOption.SO_KEEPALIVE, true)
                    .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                    .handler(createInitializer(remoteAddress))
                    .connect(remoteAddress);
            channel = connect.channel();
            connect.addListener(future -> {
                if (!future.isSuccess() && alternatives.isEmpty()) {
                    reportFailure(future.cause());
                } else if (!future.isSuccess()) {
                    connectSocket(alternatives);
                }
            });
        }

        void flushFrames() {
            unflushed = false;
            Objects.requireNonNull(channel).flush();
        }

        private ChannelInitializer<Channel> createInitializer(InetSocketAddress address) {
            return new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel socket) {
                    socket.pipeline().addLast(new AckDelayer());
                    if (tlsContext != null) {
                        socket.pipeline()
                                .addLast(tlsContext.newHandler(
                                        socket.alloc(), address.getHostString(), address.getPort()));
                    }
                    socket.pipeline()
                            .addLast(
                                    new FrameDecoder(Frames.MAX_NODE_FRAME_BYTES),
                                    FrameEncoder.INSTANCE,
                                    SocketConnection.this);
                }
            };
        }

        private void notifyListener(Runnable event) {
            try {
                if (!closed) {
                    event.run();
                }
            } catch (Throwable failure) {
                failureCallback.accept(failure);
            }
        }

        private void reportFailure(Throwable cause) {
            CoreDriver.reportIfOutOfMemory(cause);
            reportClose(ConnectionFailures.describeFailure(cause));
        }

        /** A write can fail inside sendFrame, where the listener must not be called. */
        private void reportClose(String reason) {
            if (!closed) {
                eventLoop.execute(() -> {
                    notifyListener(() -> listener.handleClose(reason));
                    eventCallback.run();
                });
            }
        }
    }
}
