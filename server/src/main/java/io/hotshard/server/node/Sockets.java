package io.hotshard.server.node;

import io.hotshard.client.net.AckDelayer;
import io.hotshard.client.net.FrameDecoder;
import io.hotshard.client.net.FrameEncoder;
import io.hotshard.protocol.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;

/** The limits and socket options of each kind of connection. */
final class Sockets {
    /**
     * The limits of one kind of connection.
     *
     * @param maxUnsentBytes above this a client is no longer read, and frames to a peer are dropped
     * @param maxReadCount reads in one loop iteration; one for a client, so that many clients cannot starve a peer
     * @param maxUnacknowledgedMs the kernel closes a connection whose data or keep-alive probes wait this long
     */
    private record Profile(int maxFrameBytes, int maxUnsentBytes, int maxReadCount, int maxUnacknowledgedMs) {}

    private static final int KIB = 1024;
    private static final int MAX_HELLO_BYTES = KIB;

    /** Below the 30 s after which some tunnels and address translators drop the state of an idle connection. */
    private static final int KEEP_ALIVE_IDLE_SECONDS = 20;

    private static final Profile CLIENT = new Profile(Frames.MAX_CLIENT_FRAME_BYTES, 512 * KIB, 1, 30_000);
    private static final Profile PEER =
            new Profile(Frames.MAX_NODE_FRAME_BYTES, Frames.MAX_NODE_FRAME_BYTES, 16, 3_000);

    private Sockets() {}

    /** Adds the frame codec, which accepts only a frame of HELLO's size until the other side has authenticated. */
    static void installFrameCodec(SocketChannel channel) {
        channel.pipeline().addLast(new FrameDecoder(MAX_HELLO_BYTES), FrameEncoder.INSTANCE);
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(KIB, 4 * KIB, 256 * KIB).maxMessagesPerRead(1));
    }

    /** Drops all further input ahead of the frame decoder, where a partial frame would retain a whole read buffer. */
    static void discardInput(SocketChannel channel) {
        ChannelHandlerContext decoder = channel.pipeline().context(FrameDecoder.class);
        if (decoder != null) {
            channel.pipeline().addBefore(decoder.name(), null, new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                    // The superclass releases bytes.
                }
            });
        }
    }

    static void configureClientConnection(SocketChannel channel) {
        applyProfile(channel, CLIENT);
    }

    static void configurePeerConnection(SocketChannel channel) {
        applyProfile(channel, PEER);
        channel.pipeline().addFirst(new AckDelayer());
    }

    private static void applyProfile(SocketChannel channel, Profile profile) {
        channel.pipeline().get(FrameDecoder.class).setMaxFrameBytes(profile.maxFrameBytes());
        channel.config()
                .<AdaptiveRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(profile.maxReadCount());
        channel.config()
                .setWriteBufferWaterMark(
                        new WriteBufferWaterMark(profile.maxUnsentBytes() / 2, profile.maxUnsentBytes()));
        channel.setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
        channel.setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
        channel.setOption(EpollChannelOption.TCP_USER_TIMEOUT, profile.maxUnacknowledgedMs());
    }
}
