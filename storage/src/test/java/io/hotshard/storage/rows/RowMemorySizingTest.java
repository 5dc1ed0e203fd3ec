package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the resident row memory of a node's three replicas by their encoded rows, as "Sizing" in docs/operations.md does. */
final class RowMemorySizingTest {
    private static final long ENCODED_BYTES_PER_REPLICA = 48L << 20;
    private static final double MAX_ROW_OVERHEAD_FACTOR = 1.2;
    private static final int PARTITION_OVERHEAD_BYTES = 50;
    private static final double MAX_GAP_FACTOR = 1.2;
    private static final long TOLERATED_GAP_BYTES = 8L << 20;
    private static final int PARTITION_COUNT = 200;
    private static final int WRITES_PER_BATCH = 64;

    private final List<OffHeapRowStore> stores =
            Stream.generate(OffHeapRowStore::new).limit(3).toList();
    private final long[] partitionHashes =
            new SplittableRandom(1).longs(PARTITION_COUNT).toArray();

    @AfterEach
    void closeStores() {
        stores.forEach(OffHeapRowStore::close);
    }

    @ParameterizedTest(name = "oldValueBytes={0}, newValueBytes={1}")
    @CsvSource({"100, 1000", "1000, 100", "4000, 20000", "8000, 300"})
    void staysWithinDocumentedBoundWhileRowsAreReplaced(int oldValueBytes, int newValueBytes) {
        double rowBytes =
                MAX_ROW_OVERHEAD_FACTOR * ENCODED_BYTES_PER_REPLICA + PARTITION_OVERHEAD_BYTES * PARTITION_COUNT;
        int oldRowCount = (int) (ENCODED_BYTES_PER_REPLICA / oldValueBytes);
        insertRows(1, oldRowCount, oldValueBytes, rowBytes);

        SplittableRandom random = new SplittableRandom(2);
        long deletedBytes = 0;
        for (int index = 0; index < oldRowCount; index++) {
            if (random.nextInt(10) > 0) {
                for (OffHeapRowStore store : stores) {
                    store.delete(partitionHashes[index % PARTITION_COUNT], 1, index / PARTITION_COUNT, 0, null);
                }
                deletedBytes += oldValueBytes;
            }
        }
        insertRows(
                2,
                (int) (deletedBytes / newValueBytes),
                newValueBytes,
                MAX_GAP_FACTOR * rowBytes + TOLERATED_GAP_BYTES);
    }

    /** Checks maxBytesPerReplica after each batch, and takes one step of compaction there, as a replica does. */
    private void insertRows(int tableId, int rowCount, int valueBytes, double maxBytesPerReplica) {
        byte[] value = new byte[valueBytes];
        for (int index = 0; index < rowCount; index++) {
            for (OffHeapRowStore store : stores) {
                long partitionHash = partitionHashes[index % PARTITION_COUNT];
                store.put(partitionHash, tableId, index / PARTITION_COUNT, 0, value, 0, valueBytes, null);
            }
            if (index % WRITES_PER_BATCH == 0 || index == rowCount - 1) {
                stores.forEach(OffHeapRowStore::compactRows);
                long residentBytes = stores.stream()
                        .mapToLong(OffHeapRowStore::getResidentBytes)
                        .sum();
                assertTrue(
                        residentBytes <= stores.size() * maxBytesPerReplica,
                        () -> "residentBytes=" + residentBytes + " exceeds 3 times " + maxBytesPerReplica);
            }
        }
    }
}
