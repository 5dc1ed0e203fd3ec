package io.hotshard.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import org.junit.jupiter.api.Test;

final class RowMemoryBudgetTest {
    private static final int ROW_COUNT = 20_000;
    private static final int SMALL_ROW_BYTES = 4_000;
    private static final byte[] VALUE = new byte[20_000];

    @Test
    void chargesGapsThatLargerRowsCannotReuse() {
        try (RowStore rows = new OffHeapRowStore()) {
            putRows(rows, 0, ROW_COUNT, SMALL_ROW_BYTES);
            long limitBytes = RowMemoryBudget.computeCharge(rows);
            assertEquals(rows.getUsedBytes(), limitBytes);
            for (int key = 0; key < ROW_COUNT; key++) {
                if (key % 10 != 0) {
                    rows.delete(1, 1, key, 0, null);
                }
            }

            int largeRowCount = 0;
            for (; RowMemoryBudget.computeCharge(rows) < limitBytes; largeRowCount++) {
                putRows(rows, ROW_COUNT + largeRowCount, 1, VALUE.length);
            }

            long addedBytes = (long) largeRowCount * VALUE.length;
            assertTrue(addedBytes > 0.1 * limitBytes && addedBytes < 0.3 * limitBytes, "addedBytes=" + addedBytes);
        }
    }

    private static void putRows(RowStore rows, int firstKey, int rowCount, int valueBytes) {
        for (int key = firstKey; key < firstKey + rowCount; key++) {
            rows.put(1, 1, key, 0, VALUE, 0, valueBytes, null);
        }
    }
}
