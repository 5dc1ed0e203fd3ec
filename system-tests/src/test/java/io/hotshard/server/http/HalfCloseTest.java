package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.net.Transports;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HalfCloseTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void answersAllRequestsAndThenCloses(int requestCount) throws IOException {
        HttpRouter router = new HttpRouter(new NodeIdentity(null, 0), HttpPeer.TOKEN, HttpPeer.ADMIN_TOKEN);
        router.addRoute(
                HttpMethod.GET,
                "/slow",
                Access.PUBLIC,
                _ -> new CompletableFuture<ApiResponse>()
                        .completeOnTimeout(ApiResponse.createJson(1), 200, TimeUnit.MILLISECONDS));
        HttpAdmission admission = new HttpAdmission(new ConnectionLimit(1), MemoryBudget.createDefault());
        EventLoopGroup group = Transports.createEventLoopGroup(1, "http");
        try (Socket socket = new Socket()) {
            Channel listener = new ServerBootstrap()
                    .group(group)
                    .channel(Transports.getServerChannelType())
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            HttpPipeline.installHandlers(channel.pipeline(), router, admission);
                        }
                    })
                    .bind(NetUtil.LOCALHOST4, 0)
                    .syncUninterruptibly()
                    .channel();
            socket.connect(listener.localAddress());
            socket.setSoTimeout((int) HttpPipeline.IDLE_TIMEOUT.toMillis() / 2);
            socket.getOutputStream()
                    .write(HttpPeer.formatRequest("GET /slow", "")
                            .repeat(requestCount)
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertEquals(
                    requestCount,
                    Pattern.compile("HTTP/1.1 200").matcher(responses).results().count(),
                    responses);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }
}
