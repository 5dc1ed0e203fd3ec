package io.hotshard.engine.loan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.key.KeyView;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExcludedKeysTest {
    private static final int MAX_DISTANCE = 10_000;
    private static final int SCANNED_DISTANCE = 200;

    /** Every third key has a row, which is more than an owner scans. */
    @ParameterizedTest
    @CsvSource({"21, 0", "-21, 0", "0, 21", "0, -21", "-21, 64", "21, -3", "9, 0", "-9, 0"})
    void excludesEveryRowButNoAbsentKeyNearTheStart(int firstSpan, int secondSpan) {
        KeyInterval interval = new KeyInterval()
                .setInterval(new KeyView().setKey(7, 1, 0, 0), KeySpans.packSpans(firstSpan, secondSpan));
        List<KeyView> keys = LongStream.rangeClosed(-MAX_DISTANCE, MAX_DISTANCE)
                .mapToObj(value -> new KeyView().setKey(7, 1, firstSpan != 0 ? value : 0, firstSpan != 0 ? 0 : value))
                .toList();
        byte[] value;
        try (RowStore rows = new OffHeapRowStore()) {
            keys.stream()
                    .filter(ExcludedKeysTest::hasRow)
                    .forEach(key -> rows.put(7, 1, key.firstKey, key.secondKey, new byte[0], 0, 0, null));

            value = new ExcludedKeys().encodeKeys(interval, rows, List.of());
        }

        assertNotNull(value);
        for (KeyView key : keys) {
            if (interval.containsKey(key)
                    && (hasRow(key) || Math.abs(key.firstKey + key.secondKey) < SCANNED_DISTANCE)) {
                assertEquals(
                        hasRow(key),
                        ExcludedKeys.isExcluded(key, value, 0, value.length),
                        key.getKey().toString());
            }
        }
    }

    private static boolean hasRow(KeyView key) {
        return (key.firstKey + key.secondKey) % 3 == 0;
    }
}
