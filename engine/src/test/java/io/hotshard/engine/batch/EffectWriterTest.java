package io.hotshard.engine.batch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.Limits;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EffectWriterTest {
    @AutoClose
    private final OffHeapRowStore rows = new OffHeapRowStore();

    private final EffectWriter effects = new EffectWriter(rows, null, _ -> {}, () -> SchemaLineage.EMPTY);

    @Test
    void batchReproducesChangesAndUndoLogRevertsThem() {
        checkRandomBatches(2, 3);
    }

    @Test
    void undoLogRevertsAndReleasesRetainedValues() {
        checkRandomBatches(RowStore.MAX_COPIED_VALUE_BYTES + 1, RowStore.MAX_COPIED_VALUE_BYTES);
        checkRandomBatches(200, 9_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesLargeRowsWithoutCopyingThem(boolean deletes) {
        int rowCount = 2_000;
        byte[] value = new byte[Limits.MAX_ROW_BYTES];
        new SplittableRandom(1).nextBytes(value);
        for (int key = 0; key < rowCount; key++) {
            rows.put(7, 1, key, 0, value, 0, value.length, null);
        }
        long initialStoreBytes = rows.getUsedBytes();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int key = 0; key < rowCount; key++) {
            effects.setRow(new RowKey(7, 1, key, 0), deletes ? null : new byte[1]);
        }
        assertEquals((long) rowCount * value.length, rows.getRetainedBytes());
        takeUndoLog().undoRows();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertTrue(allocatedBytes < initialStoreBytes / 20, "allocatedBytes=" + allocatedBytes);
        for (int key = 0; key < rowCount; key++) {
            ByteWriter storedValue = new ByteWriter();
            rows.get(7, 1, key, 0, storedValue);
            assertArrayEquals(value, storedValue.toByteArray());
        }
    }

    private UndoLog takeUndoLog() {
        return effects.exchangeUndoLog(new UndoLog(rows));
    }

    private void checkRandomBatches(int commonLength, int rareLength) {
        SplittableRandom random = new SplittableRandom(1);
        for (int batchNumber = 0; batchNumber < 100; batchNumber++) {
            Map<RowKey, String> initialRows = readRows();
            for (int step = 0; step < 300; step++) {
                RowKey key = new RowKey(random.nextInt(2), 1, random.nextInt(random.nextBoolean() ? 4 : 200), 0);
                byte[] value = new byte[random.nextInt(8) == 0 ? rareLength : commonLength];
                random.nextBytes(value);
                effects.setRow(key, random.nextInt(8) == 0 ? null : value);
            }
            assertEquals(readRows(), replayBatch(initialRows, effects.takeBatch()), "batchNumber=" + batchNumber);
            UndoLog undoLog = takeUndoLog();
            if (random.nextBoolean()) {
                undoLog.undoRows();
                assertEquals(initialRows, readRows(), "rows after undoing batchNumber=" + batchNumber);
            } else {
                undoLog.releaseValues();
            }
            assertEquals(0, rows.getRetainedBytes());
        }
    }

    @Test
    void batchStopsGrowingAfterSecondReplacementOfRow() {
        RowKey key = new RowKey(7, 1, 0, 0);
        effects.setRow(key, new byte[] {0});
        effects.setRow(key, new byte[] {1});
        effects.setRow(key, new byte[] {2});
        int expectedLength = effects.getLength();
        effects.setRow(key, new byte[] {3});
        assertEquals(expectedLength, effects.getLength());
    }

    private Map<RowKey, String> readRows() {
        Map<RowKey, String> valuesByKey = new HashMap<>();
        rows.scanAll(0, 0, 0, 0, (hash, tableId, firstKey, secondKey, value, length) -> {
            valuesByKey.put(
                    new RowKey(hash, tableId, firstKey, secondKey),
                    HexFormat.of().formatHex(value, 0, length));
            return true;
        });
        return valuesByKey;
    }

    private static Map<RowKey, String> replayBatch(Map<RowKey, String> initialRows, byte[] batch) {
        Map<RowKey, String> valuesByKey = new HashMap<>(initialRows);
        Effect effect = new Effect();
        for (BatchReader reader = new BatchReader(batch); reader.readEffect(effect); ) {
            RowKey key = new RowKey(effect.partitionHash, effect.tableId, effect.firstKey, effect.secondKey);
            if (effect.type == Effect.DELETE) {
                valuesByKey.remove(key);
            } else {
                valuesByKey.put(key, HexFormat.of().formatHex(batch, effect.offset, effect.offset + effect.length));
            }
        }
        return valuesByKey;
    }
}
