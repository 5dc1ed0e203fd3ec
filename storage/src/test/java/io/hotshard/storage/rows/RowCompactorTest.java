package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.CheckedRowStore.RowKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class RowCompactorTest {
    private static final long TOLERATED_GAP_BYTES = 8L << 20;
    private static final int WRITES_PER_STEP = 256;
    private static final int WRITES_PER_LARGE_BATCH = 4096;
    private static final int MAX_STEP_COUNT = 100_000;

    enum KeyShape {
        KEYLESS_ROWS,
        ONE_ROW_PER_PARTITION,
        CONSECUTIVE_KEYS,
        RANDOM_KEYS;

        RowKey generateKey(SplittableRandom random, int index) {
            return switch (this) {
                case KEYLESS_ROWS -> new RowKey(random.nextLong(), 1, 0, 0);
                case ONE_ROW_PER_PARTITION -> new RowKey(random.nextLong(), 1, 1, 0);
                case CONSECUTIVE_KEYS -> new RowKey(Long.MAX_VALUE, 1, index, 0);
                case RANDOM_KEYS -> new RowKey(Long.MIN_VALUE, 1, random.nextLong(), 0);
            };
        }
    }

    private final OffHeapRowStore store = new OffHeapRowStore();

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @EnumSource
    void boundsGapsWhileRowsGrowInRandomOrder(KeyShape shape) {
        List<RowKey> keys = insertRows(shape, 80_000, 1_000);
        for (int index = 0; index < keys.size(); index++) {
            putRow(keys.get(index), 1_100);
            if (index % WRITES_PER_STEP == 0) {
                store.compactRows();
                checkResidentBytes(1.3);
            }
        }
        checkRows(keys, 1_100);
    }

    /** Each batch writes 4.3 MiB. The bound allows a fifth before a pass, and an eighth during it. */
    @ParameterizedTest
    @EnumSource
    void boundsGapsWhileLargeBatchesResizeRows(KeyShape shape) {
        List<RowKey> keys = insertRows(shape, 200_000, 1_000);
        for (int index = 0; index < keys.size(); index++) {
            putRow(keys.get(index), 1_100);
            if (index % WRITES_PER_LARGE_BATCH == 0) {
                store.compactRows();
                checkResidentBytes(1.35);
            }
        }
        checkRows(keys, 1_100);
    }

    @ParameterizedTest
    @CsvSource({
        "KEYLESS_ROWS, 1000000, 8",
        "KEYLESS_ROWS, 20000, 4000",
        "ONE_ROW_PER_PARTITION, 400000, 100",
        "CONSECUTIVE_KEYS, 600000, 100",
        "CONSECUTIVE_KEYS, 10000, 8192",
        "CONSECUTIVE_KEYS, 10000, 8193",
        "KEYLESS_ROWS, 5000, 21000",
        "RANDOM_KEYS, 400000, 100"
    })
    void freesGapsAfterScatteredDeletions(KeyShape shape, int rowCount, int valueBytes) {
        List<RowKey> keys = insertRows(shape, rowCount, valueBytes);
        keys.subList(rowCount / 5, rowCount).forEach(key -> deleteRow(key, null));
        long usedBytes = store.getUsedBytes();

        finishCompaction();

        checkResidentBytes(1.2);
        assertEquals(usedBytes, store.getUsedBytes());
        checkRows(keys.subList(0, rowCount / 5), valueBytes);
    }

    @Test
    void stopsWhileRetainedValuesKeepSlabsResident() {
        List<RowKey> keys = insertRows(KeyShape.CONSECUTIVE_KEYS, 20_000, 4_000);
        keys.subList(0, 2_000).forEach(key -> deleteRow(key, new ByteWriter(Long.BYTES)));
        keys.subList(2_000, 19_000).forEach(key -> deleteRow(key, null));

        finishCompaction();

        assertTrue(store.getResidentBytes() > 2 * store.getUsedBytes() + TOLERATED_GAP_BYTES);
        checkRows(keys.subList(19_000, 20_000), 4_000);
    }

    /** Returns the keys in random order. */
    private List<RowKey> insertRows(KeyShape shape, int rowCount, int valueBytes) {
        SplittableRandom random = new SplittableRandom(1);
        List<RowKey> keys = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            keys.add(shape.generateKey(random, index));
            putRow(keys.getLast(), valueBytes);
        }
        Collections.shuffle(keys, random);
        return keys;
    }

    private void putRow(RowKey key, int valueBytes) {
        store.put(key.partitionHash(), 1, key.firstKey(), 0, createValue(key, valueBytes), 0, valueBytes, null);
    }

    private void deleteRow(RowKey key, ByteWriter previousValue) {
        store.delete(key.partitionHash(), 1, key.firstKey(), 0, previousValue);
    }

    private void finishCompaction() {
        for (int stepCount = 0; store.compactRows(); stepCount++) {
            assertTrue(stepCount < MAX_STEP_COUNT, "compaction exceeds MAX_STEP_COUNT");
        }
    }

    private void checkResidentBytes(double maxRatio) {
        assertTrue(
                store.getResidentBytes() <= maxRatio * store.getUsedBytes() + TOLERATED_GAP_BYTES,
                "residentBytes=" + store.getResidentBytes() + " with usedBytes=" + store.getUsedBytes());
    }

    private void checkRows(List<RowKey> keys, int valueBytes) {
        assertEquals(keys.size(), store.getRowCount());
        for (RowKey key : keys) {
            ByteWriter output = new ByteWriter(valueBytes);
            store.get(key.partitionHash(), 1, key.firstKey(), 0, output);
            assertArrayEquals(createValue(key, valueBytes), output.toByteArray(), key::toString);
        }
    }

    private static byte[] createValue(RowKey key, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new SplittableRandom(key.partitionHash() ^ key.firstKey()).nextBytes(value);
        return value;
    }
}
