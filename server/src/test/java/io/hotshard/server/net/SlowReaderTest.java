package io.hotshard.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.net.Transports;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

final class SlowReaderTest {
    private static final int SEND_BUFFER_BYTES = 4 << 20;
    private static final int RESPONSE_BYTES = 4 * SEND_BUFFER_BYTES;
    private static final int STEP_BYTES = 8 * 1024;
    private static final int STEP_INTERVAL_MS = 50;

    /** Frees much less than a third of the send buffer, in more than the time after which a stalled reader is closed. */
    private static final int STEP_COUNT = 70;

    @Test
    void sendsWholeResponseToSteadySlowReaderAboveLimit() throws IOException, InterruptedException {
        Assumptions.assumeTrue(Epoll.isAvailable());
        UnsentByteLimit limit = new UnsentByteLimit(() -> 1);
        EventLoopGroup group = Transports.createEventLoopGroup(1, "slow-reader-test");
        try (Socket client = new Socket()) {
            Channel server = new ServerBootstrap()
                    .group(group)
                    .channel(Transports.getServerChannelType())
                    .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                    .childHandler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelActive(ChannelHandlerContext context) {
                            UnsentByteLimit.Account account = limit.openAccount(context.channel());
                            account.addBytes(RESPONSE_BYTES);
                            account.releaseAfterWrite(
                                    context.writeAndFlush(Unpooled.wrappedBuffer(new byte[RESPONSE_BYTES])),
                                    RESPONSE_BYTES);
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            client.setReceiveBufferSize(2 * STEP_BYTES);
            client.connect(server.localAddress());

            for (int step = 0; step < STEP_COUNT; step++) {
                client.getInputStream().skipNBytes(STEP_BYTES);
                Thread.sleep(STEP_INTERVAL_MS);
            }

            int remainingBytes = RESPONSE_BYTES - STEP_COUNT * STEP_BYTES;
            assertEquals(remainingBytes, client.getInputStream().readNBytes(remainingBytes).length);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
