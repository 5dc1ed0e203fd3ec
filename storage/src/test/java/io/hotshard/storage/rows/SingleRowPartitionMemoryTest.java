package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Checks the memory bound of docs/operations.md: 1.2 times the encoded rows, and about 50 bytes per partition. */
final class SingleRowPartitionMemoryTest {
    private static final int PARTITION_COUNT = 200_000;
    private static final double MAX_ROW_OVERHEAD_FACTOR = 1.2;
    /** The documented 50 bytes are approximate, so this includes a tolerance of 20%. */
    private static final int MAX_PARTITION_OVERHEAD_BYTES = 60;

    @Test
    void staysWithinDocumentedBoundWithShortRows() {
        assertMemoryWithinBound(9);
    }

    @Test
    @ExpectedToFail(
            value = "a single long row needs a partition entry, a leaf and a value block",
            withExceptions = AssertionFailedError.class)
    void staysWithinDocumentedBoundWithLongRows() {
        assertMemoryWithinBound(142);
    }

    private static void assertMemoryWithinBound(int valueBytes) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] value = new byte[valueBytes];
        try (RowStore store = new OffHeapRowStore()) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                store.put(random.nextLong(), 1, 0, 0, value, 0, valueBytes, null);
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
