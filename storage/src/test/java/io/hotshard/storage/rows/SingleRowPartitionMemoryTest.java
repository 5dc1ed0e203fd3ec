package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Checks the memory bound of docs/operate/sizing.md: 1.2 times the encoded rows, and about 50 bytes per partition. */
final class SingleRowPartitionMemoryTest {
    private static final int PARTITION_COUNT = 200_000;
    private static final double MAX_ROW_OVERHEAD_FACTOR = 1.2;
    /** The documented 50 bytes are approximate, so this includes a tolerance of 20%. */
    private static final int MAX_PARTITION_OVERHEAD_BYTES = 60;

    @ParameterizedTest
    @ValueSource(ints = {9, 15, 30, 60, 108, 142, 300})
    void staysWithinDocumentedBoundWithKeylessRows(int valueBytes) {
        assertMemoryWithinBound(0, valueBytes);
    }

    @Test
    void staysWithinDocumentedBoundWithKeyedRows() {
        assertMemoryWithinBound(1, 142);
    }

    @ParameterizedTest
    @ValueSource(ints = {42, 72, 100, 300})
    void staysWithinDocumentedBoundWithKeyedRowsOfOtherSizes(int valueBytes) {
        assertMemoryWithinBound(1, valueBytes);
    }

    @Test
    @ExpectedToFail(
            value = "a leaf of short rows takes a whole cache line",
            withExceptions = AssertionFailedError.class)
    void staysWithinDocumentedBoundWithShortKeyedRows() {
        assertMemoryWithinBound(1, 24);
    }

    private static void assertMemoryWithinBound(long firstKey, int valueBytes) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] value = new byte[valueBytes];
        try (RowStore store = new OffHeapRowStore()) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                store.put(random.nextLong(), 1, firstKey, 0, value, 0, valueBytes, null);
            }

            double bytesPerRow = (double) store.getUsedBytes() / store.getRowCount();

            double maxBytesPerRow = MAX_ROW_OVERHEAD_FACTOR * valueBytes + MAX_PARTITION_OVERHEAD_BYTES;
            assertTrue(
                    bytesPerRow <= maxBytesPerRow,
                    "bytesPerRow=%.1f exceeds maxBytesPerRow=%.1f with valueBytes=%d"
                            .formatted(bytesPerRow, maxBytesPerRow, valueBytes));
        }
    }
}
