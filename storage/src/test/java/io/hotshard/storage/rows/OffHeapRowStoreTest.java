package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.CheckedRowStore.RowKey;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class OffHeapRowStoreTest {
    private static final int SEED_COUNT = Integer.getInteger("rows.seedCount", 3);
    private static final long[] EXTREMES = {
        Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };

    enum KeyShape {
        SINGLE_ROW_PARTITIONS,
        SMALL_PARTITIONS,
        MEDIUM_PARTITIONS,
        CLUSTERED_HASHES,
        ASCENDING_HASHES,
        DESCENDING_HASHES,
        RANDOM_KEYS,
        ASCENDING_KEYS,
        DESCENDING_KEYS,
        REORDERED_KEYS,
        DENSE_RANDOM_KEYS,
        DENSE_KEYS_WITH_SECOND_KEYS,
        KEYS_OF_ALL_WIDTHS,
        PAGES_WITH_EQUAL_CACHE_SLOTS,
        INTERLEAVED_PREFIXES,
        MAX_SECOND_KEY,
        EXTREME_KEYS,
        FEW_KEYS;

        RowKey generateKey(SplittableRandom random, long step) {
            return switch (this) {
                case SINGLE_ROW_PARTITIONS -> new RowKey(random.nextLong(), random.nextInt(256), 0, 0);
                case SMALL_PARTITIONS ->
                    new RowKey(generateHash(random, 3000), random.nextInt(2), random.nextInt(2), random.nextInt(2));
                case MEDIUM_PARTITIONS ->
                    new RowKey(generateHash(random, 150), random.nextInt(3), random.nextInt(9), step);
                case CLUSTERED_HASHES -> new RowKey(random.nextLong() >> random.nextInt(64), 1, 0, 0);
                case ASCENDING_HASHES -> new RowKey(step, 1, 0, 0);
                case DESCENDING_HASHES -> new RowKey(-step << 40, 1, 0, 0);
                case RANDOM_KEYS -> new RowKey(7, random.nextInt(3), random.nextLong(), random.nextLong());
                case ASCENDING_KEYS -> new RowKey(7, 1, 4 * step + random.nextInt(20), 0);
                case DESCENDING_KEYS -> new RowKey(7, 1, step < 2000 ? step : 1_000_000_000 - step, 0);
                case REORDERED_KEYS -> new RowKey(7, 1, step + random.nextInt(2000) - 5000, 0);
                case DENSE_RANDOM_KEYS -> new RowKey(7, 63 + random.nextInt(2), random.nextInt(-300, 300), 0);
                case DENSE_KEYS_WITH_SECOND_KEYS ->
                    new RowKey(
                            7, 1, step / 4 + random.nextInt(200), random.nextInt(60) == 0 ? random.nextInt(-2, 3) : 0);
                case KEYS_OF_ALL_WIDTHS ->
                    new RowKey(7, 1, random.nextLong() >> random.nextInt(64), random.nextLong() >> random.nextInt(64));
                case PAGES_WITH_EQUAL_CACHE_SLOTS ->
                    new RowKey(1024L * random.nextInt(2) + random.nextInt(2), 1, random.nextInt(200), 0);
                case INTERLEAVED_PREFIXES -> new RowKey(7, random.nextInt(2), random.nextInt(5), step);
                case MAX_SECOND_KEY -> new RowKey(7, 255, step, Long.MAX_VALUE);
                case EXTREME_KEYS ->
                    new RowKey(pickExtreme(random), 255 * random.nextInt(2), pickExtreme(random), pickExtreme(random));
                case FEW_KEYS -> new RowKey(random.nextInt(2), random.nextInt(2), 0, random.nextInt(2));
            };
        }

        private static long generateHash(SplittableRandom random, int partitionCount) {
            return new SplittableRandom(random.nextInt(partitionCount)).nextLong();
        }

        private static long pickExtreme(SplittableRandom random) {
            return EXTREMES[random.nextInt(EXTREMES.length)];
        }
    }

    static Stream<Arguments> generateCases() {
        return Stream.of(KeyShape.values())
                .flatMap(shape -> IntStream.range(0, SEED_COUNT).mapToObj(seed -> Arguments.of(shape, seed)));
    }

    @ParameterizedTest(name = "{0} seed={1}")
    @MethodSource("generateCases")
    void matchesModelWhileGrowingAndShrinking(KeyShape shape, int seed) {
        SplittableRandom random = new SplittableRandom(31L * seed + shape.ordinal());
        int maxLength = new int[] {8, 40, 300}[seed % 3];
        try (CheckedRowStore store = new CheckedRowStore(random)) {
            for (int step = 0; step < 30_000; step++) {
                RowKey newKey = shape.generateKey(random, step);
                RowKey oldKey = shape.generateKey(random, random.nextInt(step + 1));
                RowKey storedKey = store.findStoredKey(oldKey);
                int length = random.nextInt(random.nextInt(300) == 0 ? 10_000 : maxLength);
                boolean isGrowing = step / 10_000 != 1;
                switch (random.nextInt(10)) {
                    case 0 -> store.checkGet(random.nextBoolean() ? oldKey : storedKey);
                    case 1 -> store.checkPut(storedKey, length);
                    case 2 -> store.checkDelete(random.nextBoolean() ? oldKey : storedKey);
                    case 3 -> store.checkScanPartition(oldKey, 1 + random.nextInt(40));
                    case 4 -> store.checkScanAll(oldKey, 1 + random.nextInt(40));
                    default -> {
                        if (isGrowing) {
                            store.checkPut(newKey, length);
                        } else {
                            store.checkDelete(storedKey);
                        }
                    }
                }
            }
            store.checkAndDeleteAll();
        }
    }

    /** Pages and leaves shrink, convert to each other and grow again, between checkpoints and steps of compaction. */
    @ParameterizedTest(name = "{0} seed={1}")
    @MethodSource("generateCases")
    void matchesModelWhileRowsAreThinnedAndResized(KeyShape shape, int seed) {
        SplittableRandom random = new SplittableRandom(37L * seed + shape.ordinal());
        try (CheckedRowStore store = new CheckedRowStore(random)) {
            List<RowKey> keys = IntStream.range(0, 1500)
                    .mapToObj(step -> shape.generateKey(random, step))
                    .toList();
            for (int round = 0; round < 12; round++) {
                int deletionPercent = new int[] {0, 60, 97}[round % 3];
                int maxLength = new int[] {2, 14, 40, 120}[random.nextInt(4)];
                for (int step = 0; step < 2 * keys.size(); step++) {
                    RowKey key = keys.get(random.nextInt(keys.size()));
                    if (random.nextInt(100) < deletionPercent) {
                        store.checkDelete(key);
                    } else {
                        store.checkPut(key, random.nextInt(random.nextInt(30) == 0 ? 25_000 : maxLength));
                    }
                    store.checkGet(keys.get(random.nextInt(keys.size())));
                    store.checkScanPartition(key, 3);
                }
                store.checkScanAll(CheckedRowStore.MIN_KEY, Integer.MAX_VALUE);
                if (random.nextInt(3) == 0) {
                    store.reloadRuns();
                }
            }
            store.checkAndDeleteAll();
        }
    }

    @ParameterizedTest
    @EnumSource
    void matchesModelAfterLoading(KeyShape shape) {
        SplittableRandom random = new SplittableRandom(shape.ordinal());
        try (CheckedRowStore store = new CheckedRowStore(random)) {
            for (int step = 0; step < 12_000; step++) {
                if (step % 4000 == 0) {
                    store.reloadRows();
                }
                store.checkPut(shape.generateKey(random, step), random.nextInt(random.nextBoolean() ? 8 : 300));
            }
            store.checkAndDeleteAll();
        }
    }

    @ParameterizedTest
    @EnumSource
    void matchesModelAfterLoadingRuns(KeyShape shape) {
        SplittableRandom random = new SplittableRandom(shape.ordinal());
        try (CheckedRowStore store = new CheckedRowStore(random)) {
            for (int step = 0; step < 8000; step++) {
                if (step % 2000 == 0) {
                    store.reloadRuns();
                }
                RowKey key = shape.generateKey(random, step);
                store.checkPut(key, random.nextInt(random.nextInt(100) == 0 ? 300 : 30));
                switch (random.nextInt(20)) {
                    case 0 -> store.checkPut(new RowKey(key.partitionHash(), key.tableId(), 0, 0), random.nextInt(16));
                    case 1, 2, 3 -> store.checkDelete(store.findStoredKey(shape.generateKey(random, step / 2)));
                    default -> {}
                }
            }
            store.checkAndDeleteAll();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void refusesDamagedRunOrLoadsConsistentRows(int keyStride) {
        byte[] intactRun = encodeRun(keyStride);
        int refusalCount = 0;
        for (int bitIndex = 0; bitIndex < intactRun.length * Byte.SIZE; bitIndex += 3) {
            byte[] run = intactRun.clone();
            run[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            try (OffHeapRowStore store = new OffHeapRowStore()) {
                RowLoader loader = store.startLoading();
                loader.appendRun(7, 1, keyStride, 0, run, 0, run.length);
                loader.finishLoading();
                long[] rowCount = {0};
                store.scanAll(7, 0, Long.MIN_VALUE, Long.MIN_VALUE, (hash, tableId, firstKey, secondKey, _, length) -> {
                    assertEquals(length, store.get(hash, tableId, firstKey, secondKey, new ByteWriter()));
                    rowCount[0]++;
                    return true;
                });
                assertEquals(store.getRowCount(), rowCount[0], "scanned rows for bitIndex=" + bitIndex);
            } catch (IllegalStateException e) {
                assertEquals("a run of rows with length=" + run.length + " is malformed", e.getMessage());
                refusalCount++;
            }
        }
        assertTrue(refusalCount > 0, "refusalCount=" + refusalCount);
    }

    /** Returns the first run of a table whose keys are the multiples of keyStride. */
    private static byte[] encodeRun(int keyStride) {
        ByteWriter output = new ByteWriter();
        try (RowStore store = new OffHeapRowStore()) {
            for (long index = 1; index < 60; index++) {
                store.put(7, 1, index * keyStride, 0, new byte[5], 0, 5, null);
            }
            store.scanRuns(7, 0, 0, 0, Integer.MAX_VALUE, new RowStore.RunVisitor() {
                @Override
                public boolean visitRun(long hash, int tableId, long firstKey, long secondKey, byte[] run, int length) {
                    output.writeBytes(run, 0, length);
                    return false;
                }

                @Override
                public boolean visitRow(
                        long hash, int tableId, long firstKey, long secondKey, byte[] value, int length) {
                    throw new AssertionError("the row with firstKey=" + firstKey + " is not in a run");
                }
            });
        }
        return output.toByteArray();
    }

    @Test
    void refusesToLoadRowsOutOfOrder() {
        try (OffHeapRowStore store = new OffHeapRowStore()) {
            RowLoader loader = store.startLoading();
            byte[] value = {1};
            loader.appendRow(5, 1, 2, 3, value, 0, 1);
            assertThrows(IllegalStateException.class, () -> loader.appendRow(5, 1, 2, 3, value, 0, 1));
            assertThrows(IllegalStateException.class, () -> loader.appendRow(4, 1, 2, 4, value, 0, 1));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SINGLE_ROW_PARTITIONS", "DESCENDING_HASHES", "RANDOM_KEYS", "ASCENDING_KEYS"})
    void matchesModelWithThreeTreeLevels(KeyShape shape) {
        SplittableRandom random = new SplittableRandom(shape.ordinal());
        try (CheckedRowStore store = new CheckedRowStore(random)) {
            for (int step = 0; step < 70_000; step++) {
                store.checkPut(shape.generateKey(random, step), 250);
            }
            store.checkAndDeleteAll();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MEDIUM_PARTITIONS", "RANDOM_KEYS", "ASCENDING_KEYS", "DESCENDING_KEYS", "REORDERED_KEYS"})
    void staysWithinMemoryTarget(KeyShape shape) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] value = new byte[24];
        try (RowStore store = new OffHeapRowStore()) {
            for (int step = 0; step < 100_000; step++) {
                RowKey key = shape.generateKey(random, step);
                store.put(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), value, 0, 24, null);
            }
            int keyBytes = shape.generateKey(random, 1).secondKey() == 0 ? 16 : 24;
            double ratio = (double) store.getUsedBytes() / (store.getRowCount() * (keyBytes + value.length));
            assertTrue(ratio <= 1.3, "ratio of used to encoded bytes=" + ratio);
        }
    }

    @Test
    void keepsQueueMemoryBounded() {
        int queueLength = 2000;
        try (CheckedRowStore store = new CheckedRowStore(new SplittableRandom(1))) {
            for (int id = 0; id < 100_000; id++) {
                store.checkPut(new RowKey(7, 1, id % 5, id), 20);
                store.checkDelete(new RowKey(7, 1, id % 5, id - queueLength));
                assertTrue(store.getUsedBytes() < 64L * queueLength, () -> "usedBytes=" + store.getUsedBytes());
            }
            store.checkAndDeleteAll();
        }
    }

    @Test
    void replacesValuesAcrossAllRepresentations() {
        int[] lengths = {0, 3, 4, 10, 12, 14, 15, 32, 33, 108, 109, 254, 255, 8192, 8193, 21_824, 21_825, 65_536};
        RowKey key = new RowKey(7, 1, 0, 0);
        try (CheckedRowStore store = new CheckedRowStore(new SplittableRandom(1))) {
            for (int oldLength : lengths) {
                for (int newLength : lengths) {
                    store.checkPut(key, oldLength);
                    store.checkPut(key, newLength);
                    store.checkGet(key);
                    store.checkAndDeleteAll();
                }
            }
            store.checkPut(key, RowStore.MAX_VALUE_BYTES);
            store.checkGet(key);
            store.checkAndDeleteAll();
        }
    }

    @Test
    void rejectsInvalidArgumentsWithoutChange() {
        byte[] value = new byte[RowStore.MAX_VALUE_BYTES + 1];
        try (RowStore store = new OffHeapRowStore()) {
            assertThrows(IllegalArgumentException.class, () -> store.put(1, 256, 0, 0, value, 0, 1, null));
            assertThrows(IllegalArgumentException.class, () -> store.put(1, -1, 0, 0, value, 0, 1, null));
            assertThrows(IllegalArgumentException.class, () -> store.put(1, 0, 0, 0, value, 0, value.length, null));
            assertThrows(IndexOutOfBoundsException.class, () -> store.put(1, 0, 0, 0, value, value.length, 1, null));
            assertThrows(IndexOutOfBoundsException.class, () -> store.put(1, 0, 0, 0, value, 0, -1, null));
            assertEquals(0, store.getRowCount());
            assertEquals(0, store.getUsedBytes());
        }
    }

    @Test
    void supportsAnotherThreadAndRejectsAccessAfterClose() {
        RowStore store = new OffHeapRowStore();
        byte[] value = new byte[10_000];
        store.put(1, 0, 0, 0, value, 0, value.length, null);
        assertEquals(
                value.length,
                CompletableFuture.supplyAsync(() -> store.get(1, 0, 0, 0, new ByteWriter()))
                        .join());
        store.close();
        store.close();
        assertThrows(IllegalStateException.class, () -> store.get(1, 0, 0, 0, new ByteWriter()));
    }
}
