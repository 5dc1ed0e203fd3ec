package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.client.net.Transports;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPauseTest {
    /** The loop runs its timers in the order of their deadlines, however late. */
    @ParameterizedTest(name = "pauseMs={0}")
    @CsvSource({"1,true", "3600000,false"})
    void readsNothingUntilThePauseEnds(long pauseMs, boolean expectedReading) throws Exception {
        NodeLoop loop = NodeLoop.startLoop("clients");
        try {
            SocketChannel channel =
                    Transports.getSocketChannelType().getConstructor().newInstance();
            loop.getEventLoop().register(channel).sync();
            new Connection(channel, loop).pauseReading(TimeUnit.MILLISECONDS.toNanos(pauseMs));
            assertEquals(
                    expectedReading,
                    loop.getEventLoop()
                            .schedule(channel.config()::isAutoRead, 10, TimeUnit.MILLISECONDS)
                            .get());
        } finally {
            loop.stopLoop();
        }
    }
}
