package io.hotshard.client.net;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(2));

    @Test
    void reassemblesFramesFromSingleBytes() {
        for (byte value : new byte[] {2, 0, 0, 0, 7, 8, 1, 0, 0, 0, 9}) {
            channel.writeInbound(Unpooled.buffer().writeByte(value));
        }
        assertArrayEquals(new byte[] {7, 8}, channel.readInbound());
        assertArrayEquals(new byte[] {9}, channel.readInbound());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Integer.MAX_VALUE, -1})
    void refusesLengthOverLimitAndDiscardsLaterInput(int length) {
        assertThrows(
                TooLongFrameException.class,
                () -> channel.writeInbound(Unpooled.buffer().writeIntLE(length)));
        assertFalse(channel.writeInbound(Unpooled.buffer().writeIntLE(1).writeByte(0)));
    }
}
