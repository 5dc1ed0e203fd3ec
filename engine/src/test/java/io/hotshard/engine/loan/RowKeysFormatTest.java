package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeySpans;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RowKeysFormatTest {
    private static final int[] SPANS = {0, 0, 21, -63, KeySpans.UNBOUNDED};
    private static final long[] FIELD_VALUES = {0, 0, 1, -1, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodesTheKeysOfEachEncodedMask() {
        RowKeys keys = new RowKeys(1);
        for (int round = 0; round < 200; round++) {
            keys.clear();
            while (keys.getKeyCount() < LoanMessage.MAX_ROW_COUNT) {
                keys.addInterval(
                        drawField(),
                        random.nextInt(256),
                        drawField(),
                        drawField(),
                        KeySpans.packSpans(drawSpan(), drawSpan()));
            }
            long rowMask = random.nextLong();

            checkRoundTrip(keys, LoanMessage.ALL_ROWS);
            RowKeys decodedKeys = checkRoundTrip(keys, rowMask);
            checkRoundTrip(decodedKeys, rowMask);
            checkRoundTrip(decodedKeys, rowMask & random.nextLong());
            checkRoundTrip(keys, LoanMessage.ALL_ROWS);
        }
    }

    private static RowKeys checkRoundTrip(RowKeys keys, long rowMask) {
        ByteWriter writer = new ByteWriter();
        keys.encode(writer, rowMask);
        ByteReader reader = new ByteReader(writer.toByteArray());
        RowKeys decodedKeys = RowKeys.decode(reader, rowMask);

        assertFalse(reader.hasRemaining());
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int index = Long.numberOfTrailingZeros(mask);
            assertTrue(keys.hasSameKeyAt(index, decodedKeys));
            assertEquals(keys.getSpans(index), decodedKeys.getSpans(index));
        }
        return decodedKeys;
    }

    private int drawSpan() {
        return SPANS[random.nextInt(SPANS.length)];
    }

    private long drawField() {
        return FIELD_VALUES[random.nextInt(FIELD_VALUES.length)];
    }
}
