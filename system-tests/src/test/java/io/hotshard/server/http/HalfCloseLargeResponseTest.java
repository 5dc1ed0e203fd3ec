package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.hotshard.client.net.Transports;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.TestCluster;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A response that exceeds the socket buffers starts after the client has ended its output. */
final class HalfCloseLargeResponseTest {
    private static final int SOCKET_BUFFER_BYTES = 32 * 1024;
    private static final int BODY_BYTES = 1024 * 1024;

    private final CompletableFuture<Void> inputEnded = new CompletableFuture<>();

    /** A low writeSpinCount has the effect of a reader that keeps pace with Netty's default of 16 writes in a row. */
    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void sendsWholeResponse(int writeSpinCount) throws Exception {
        assumeTrue(Epoll.isAvailable(), "the bug is known only with epoll");
        CompletableFuture<ApiResponse> response = new CompletableFuture<>();
        HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), HttpPeer.TOKEN, HttpPeer.ADMIN_TOKEN);
        router.addRoute(HttpMethod.GET, "/large", Access.PUBLIC, _ -> response);
        EventLoopGroup group = Transports.createEventLoopGroup(1, "http");
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
            socket.setSoTimeout((int) HttpPipeline.IDLE_TIMEOUT.toMillis() / 2);
            socket.connect(startListener(group, router, writeSpinCount).localAddress());
            socket.getOutputStream()
                    .write(HttpPeer.formatRequest("GET /large", "").getBytes(UTF_8));
            socket.shutdownOutput();
            inputEnded.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            // Further iterations of the loop remove the socket from its epoll set.
            for (int count = 0; count < 5; count++) {
                group.schedule(() -> {}, 20, TimeUnit.MILLISECONDS).get();
            }

            // The client reads nothing until the server has filled the socket buffers.
            group.submit(() -> response.complete(
                            new ApiResponse(HttpResponseStatus.OK, "text/plain", new byte[BODY_BYTES])))
                    .get();
            group.schedule(() -> {}, 100, TimeUnit.MILLISECONDS).get();
            byte[] received = socket.getInputStream().readAllBytes();

            if (!new String(received, UTF_8).startsWith("HTTP/1.1 200")) {
                throw new IllegalStateException("the response does not start with status 200");
            }
            assertTrue(
                    received.length > BODY_BYTES, "receivedBytes=" + received.length + " of BODY_BYTES=" + BODY_BYTES);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private Channel startListener(EventLoopGroup group, HttpRouter router, int writeSpinCount) {
        HttpAdmission admission = new HttpAdmission(new ConnectionLimit(1), MemoryBudget.createDefault());
        return new ServerBootstrap()
                .group(group)
                .channel(Transports.getServerChannelType())
                .childOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                .childOption(ChannelOption.WRITE_SPIN_COUNT, writeSpinCount)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new InputEndDetector());
                        HttpPipeline.installHandlers(channel.pipeline(), router, admission);
                    }
                })
                .bind(NetUtil.LOCALHOST4, 0)
                .syncUninterruptibly()
                .channel();
    }

    private final class InputEndDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            context.fireUserEventTriggered(event);
            if (event instanceof ChannelInputShutdownEvent) {
                inputEnded.complete(null);
            }
        }
    }
}
