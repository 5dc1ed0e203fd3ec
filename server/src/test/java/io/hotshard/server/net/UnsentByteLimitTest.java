package io.hotshard.server.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnsentByteLimitTest {
    private static final int LIMIT_BYTES = 1000;

    @ParameterizedTest(name = "writeBytes={0}, bytesPerSecond={1}")
    @CsvSource({"1000,0,false", "1000,1,true", "499,0,true"})
    void closesOnlyStalledConnectionAboveHalfOfLimit(int writeBytes, int bytesPerSecond, boolean expectedOpen) {
        UnsentByteLimit limit = new UnsentByteLimit(() -> LIMIT_BYTES);
        EmbeddedChannel channel = createStalledChannel();
        channel.freezeTime();
        UnsentByteLimit.Account account = limit.openAccount(channel);
        account.addBytes(writeBytes);
        account.releaseAfterWrite(channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[writeBytes])), writeBytes);

        for (int second = 0; second < 20 && channel.isOpen(); second++) {
            channel.unsafe().outboundBuffer().progress(bytesPerSecond);
            for (int step = 0; step < 2; step++) {
                channel.advanceTimeBy(500, TimeUnit.MILLISECONDS);
                channel.runPendingTasks();
            }
        }

        assertEquals(expectedOpen, channel.isOpen());
        assertEquals(expectedOpen ? writeBytes : 0, account.getUnsentBytes());
        assertEquals(expectedOpen && writeBytes == LIMIT_BYTES, limit.isExceeded());
    }

    @Test
    void admitsOversizedFramesOfOneConnectionAtATime() {
        UnsentByteLimit limit = new UnsentByteLimit(() -> LIMIT_BYTES);
        EmbeddedChannel firstChannel = createStalledChannel();
        EmbeddedChannel secondChannel = createStalledChannel();
        UnsentByteLimit.Account first = limit.openAccount(firstChannel);
        UnsentByteLimit.Account second = limit.openAccount(secondChannel);

        writeOversizedFrame(firstChannel, first);
        writeOversizedFrame(secondChannel, second);
        writeOversizedFrame(firstChannel, first);
        assertEquals(2 * LIMIT_BYTES, first.getOversizedFrameBytes());
        assertEquals(0, second.getOversizedFrameBytes());

        var _ = firstChannel.close();
        writeOversizedFrame(secondChannel, second);
        assertEquals(LIMIT_BYTES, second.getOversizedFrameBytes());
    }

    private static void writeOversizedFrame(EmbeddedChannel channel, UnsentByteLimit.Account account) {
        account.admitIfOversized(channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[LIMIT_BYTES])), LIMIT_BYTES);
    }

    private static EmbeddedChannel createStalledChannel() {
        return new EmbeddedChannel() {
            @Override
            protected void doWrite(ChannelOutboundBuffer buffer) {}
        };
    }
}
