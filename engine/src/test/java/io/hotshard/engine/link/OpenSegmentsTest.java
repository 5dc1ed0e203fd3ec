package io.hotshard.engine.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.link.OpenSegments.OpenSegment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OpenSegmentsTest {
    private static final int LINK_COUNT = 50;

    @Test
    void keepsEachLinksBytesInOrderAndBoundsBufferThatNeverEmpties() {
        OpenSegments shared = new OpenSegments();
        List<OpenSegment> segments =
                Stream.generate(shared::createSegment).limit(LINK_COUNT).toList();
        List<ByteWriter> expectedBytes =
                Stream.generate(ByteWriter::new).limit(LINK_COUNT).toList();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 100_000; step++) {
            int index = random.nextInt(LINK_COUNT);
            if (random.nextInt(4) == 0) {
                assertArrayEquals(
                        expectedBytes.get(index).toByteArray(),
                        segments.get(index).takeSegment().encodeFrame(new ByteWriter()));
                expectedBytes.get(index).clear();
            } else {
                byte[] message = new byte[random.nextInt(1, 200)];
                random.nextBytes(message);
                segments.get(index).addBytes(message, 0, message.length);
                expectedBytes.get(index).writeBytes(message);
            }
        }
        assertTrue(shared.getCapacityBytes() <= 256 * 1024, "capacityBytes=" + shared.getCapacityBytes());
    }
}
