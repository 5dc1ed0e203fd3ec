package io.hotshard.engine.key;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class KeyIntervalTest {
    private static final long[] BASE_VALUES = {0, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE};
    private static final int[] SPANS = {0, 1, -1, 3, -3, 63, -63, KeySpans.UNBOUNDED};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void containsValuesOfSpanWithoutWrappingAround() {
        for (int round = 0; round < 20_000; round++) {
            long start = drawValue();
            long value = drawValue();
            int span = drawSpan();
            BigInteger offset = BigInteger.valueOf(value).subtract(BigInteger.valueOf(start));
            boolean isExpected = span == KeySpans.UNBOUNDED
                    || (offset.signum() * span >= 0 && offset.abs().bitLength() <= Math.abs(span));

            assertEquals(
                    isExpected,
                    KeySpans.containsValue(start, span, value),
                    "start=" + start + " span=" + span + " value=" + value);
        }
    }

    @Test
    void overlapsExactlyIfBothContainOneKey() {
        for (int round = 0; round < 20_000; round++) {
            KeyInterval first = drawInterval();
            KeyInterval second = drawInterval();
            KeyView corner = new KeyView()
                    .setKey(
                            0,
                            0,
                            Math.max(first.getMinFirstKey(), second.getMinFirstKey()),
                            Math.max(first.getMinSecondKey(), second.getMinSecondKey()));

            assertEquals(first.containsKey(corner) && second.containsKey(corner), first.overlapsInterval(second));
        }
    }

    @Test
    void containsIncludedIntervals() {
        for (int round = 0; round < 20_000; round++) {
            KeyInterval first = drawInterval();
            KeyInterval second = drawInterval();
            KeyInterval union = new KeyInterval().setInterval(first, first.spans);

            union.includeInterval(second);

            for (KeyInterval part : List.of(first, second)) {
                assertTrue(union.containsComponents(part.getMinFirstKey(), part.getMinSecondKey()));
                assertTrue(union.containsComponents(part.getMaxFirstKey(), part.getMaxSecondKey()));
            }
        }
    }

    private KeyInterval drawInterval() {
        return new KeyInterval()
                .setInterval(
                        new KeyView().setKey(0, 0, drawValue(), drawValue()),
                        KeySpans.packSpans(drawSpan(), drawSpan()));
    }

    private long drawValue() {
        return BASE_VALUES[random.nextInt(BASE_VALUES.length)] + random.nextInt(-9, 10);
    }

    private int drawSpan() {
        return SPANS[random.nextInt(SPANS.length)];
    }
}
