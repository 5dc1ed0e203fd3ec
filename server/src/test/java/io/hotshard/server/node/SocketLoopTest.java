package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.net.Transports;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class SocketLoopTest {
    private static final int REPLY_COUNT = 1000;
    private static final long REPLY_DURATION_NS = 100_000;
    private static final long MIN_ITERATION_MS = 50;

    /** Each iteration of the loop reads the sockets once, and flushes once. A slow machine only raises the limit. */
    @Test
    void sendsQueuedRepliesBeforeReadingMoreCalls() throws Exception {
        NodeLoop loop = NodeLoop.startLoop("clients");
        try (ServerSocket client = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            loop.dedicateToSockets();
            SocketChannel channel =
                    Transports.getSocketChannelType().getConstructor().newInstance();
            FlushCounter counter = new FlushCounter();
            channel.pipeline().addLast(counter);
            loop.getEventLoop().register(channel).sync();
            channel.connect(client.getLocalSocketAddress()).sync();
            Connection connection = new Connection(channel, loop);

            long startNs = System.nanoTime();
            loop.execute(() -> {
                for (int index = 0; index < REPLY_COUNT; index++) {
                    loop.execute(() -> {
                        LockSupport.parkNanos(REPLY_DURATION_NS);
                        connection.sendFrame(new byte[1]);
                    });
                }
            });
            int flushCount = counter.finalFlushCount.get();

            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            // The first iteration can have started before dedicateToSockets, and the last ends with the queue.
            assertTrue(
                    flushCount <= 2 + (elapsedMs + 1) / MIN_ITERATION_MS,
                    "flushCount=" + flushCount + " in elapsedMs=" + elapsedMs);
        } finally {
            loop.stopLoop();
        }
    }

    private static final class FlushCounter extends ChannelOutboundHandlerAdapter {
        final CompletableFuture<Integer> finalFlushCount = new CompletableFuture<>();
        private int writeCount;
        private int flushCount;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            writeCount++;
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            flushCount++;
            if (writeCount == REPLY_COUNT) {
                finalFlushCount.complete(flushCount);
            }
        }
    }
}
