package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.net.SystemClock;
import io.hotshard.client.net.Transports;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.cluster.node.FrameRouter;
import io.hotshard.cluster.node.NodeTransport;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.server.TestCluster;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Transport;
import io.hotshard.transport.relay.RelayHost;
import io.hotshard.transport.relay.RelayRouter;
import io.netty.channel.socket.SocketChannel;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.helpers.NOPLogger;

@Timeout(120)
final class IdlePeerConnectionTest {
    private static final long CHECK_INTERVAL_MS = 20;

    /** The loop runs its timers in the order of their deadlines, however late. */
    @ParameterizedTest(name = "eager={0}, frameCount={1}")
    @CsvSource({"false,59,true", "false,60,false", "true,0,false"})
    void closesOnlyLazyConnectionWithFewFrames(
            boolean eager, int frameCount, boolean expectedClosing, @TempDir Path directory) throws Exception {
        NodeLoop loop = NodeLoop.startLoop("peers");
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            NodeConfig config = cluster.getNodeDirectory(0).readConfig();
            PeerDialer dialer = new PeerDialer(config, null, loop, new LocalProcess(config), InetAddress::getAllByName);
            dialer.stopDialing();
            PeerLink link = new PeerLink(
                    0,
                    1,
                    loop,
                    dialer,
                    createInactiveDispatcher(),
                    new PeerSendLimit(() -> PeerSendLimitTest.MAX_TOTAL_BYTES),
                    new TokenAuthority("application", "admin"),
                    new InjectedFaults(),
                    CHECK_INTERVAL_MS,
                    NOPLogger.NOP_LOGGER);
            Connection connection = createConnection(loop);

            BlockingQueue<Future<Boolean>> checks = new LinkedBlockingQueue<>();
            loop.execute(() -> {
                link.addAcceptedConnection(connection, 1, ClusterVersions.SUPPORTED);
                checks.add(
                        loop.getEventLoop().schedule(connection::isClosing, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS));
                link.configureLink(config.getAddress().createRecord(1, false, false), eager);
                for (int count = 0; count < frameCount; count++) {
                    link.countFrame();
                }
            });

            assertEquals(expectedClosing, checks.take().get());
        } finally {
            loop.stopLoop();
        }
    }

    /** Returns a dispatcher without replicas, whose relay discards all input. */
    static FrameDispatcher createInactiveDispatcher() {
        RelayHost.Driver driver = _ -> {};
        NodeTransport transport = (NodeTransport) Proxy.newProxyInstance(
                NodeTransport.class.getClassLoader(),
                new Class<?>[] {NodeTransport.class},
                (_, method, _) -> method.getReturnType() == RelayHost.Driver.class ? driver : null);
        HeapBudget heap = new HeapBudget(HeapBudget.DEFAULT_BYTES);
        FrameRouter router = new FrameRouter(0, heap, (_, _, _) -> {}, (_, _) -> {});
        return new FrameDispatcher(
                0,
                RelayRouter.DEFAULT_FRAMES_PER_SECOND,
                heap,
                transport,
                router,
                () -> null,
                SystemClock.INSTANCE,
                new SplittableRandom(1));
    }

    static Connection createConnection(NodeLoop loop) throws Exception {
        SocketChannel channel =
                Transports.getSocketChannelType().getConstructor().newInstance();
        loop.getEventLoop().register(channel).sync();
        Connection connection = new Connection(channel, loop);
        Sockets.installFrameCodec(channel);
        channel.pipeline().addLast(new FrameHandler(connection) {
            @Override
            void handleFrame(FrameType type, byte[] frame) {
                throw new AssertionError("an unconnected channel received type=" + type);
            }
        });
        return connection;
    }
}
