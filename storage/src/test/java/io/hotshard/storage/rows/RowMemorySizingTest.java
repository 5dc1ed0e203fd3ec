package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Bounds the resident row memory of a node's three replicas by their encoded rows, as docs/operate/sizing.md does. */
final class RowMemorySizingTest {
    private static final long ENCODED_BYTES_PER_REPLICA = 48L << 20;
    private static final double MAX_ROW_OVERHEAD_FACTOR = 1.2;
    private static final int PARTITION_OVERHEAD_BYTES = 50;
    private static final double MAX_GAP_FACTOR = 1.2;
    private static final long TOLERATED_GAP_BYTES = 8L << 20;
    private static final int PARTITION_COUNT = 200;
    private static final int KEY_BYTES = 8;
    private static final int WRITES_PER_BATCH = 64;
    private static final double MAX_ROW_BYTES =
            MAX_ROW_OVERHEAD_FACTOR * ENCODED_BYTES_PER_REPLICA + PARTITION_OVERHEAD_BYTES * PARTITION_COUNT;
    private static final double MAX_BYTES_WITH_GAPS = MAX_GAP_FACTOR * MAX_ROW_BYTES + TOLERATED_GAP_BYTES;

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
        int oldRowCount = (int) (ENCODED_BYTES_PER_REPLICA / oldValueBytes);
        insertRows(1, oldRowCount, oldValueBytes, MAX_ROW_BYTES);

        SplittableRandom random = new SplittableRandom(2);
        long deletedBytes = 0;
        for (int index = 0; index < oldRowCount; index++) {
            if (random.nextInt(10) > 0) {
                deleteOldRow(index);
                deletedBytes += oldValueBytes;
            }
        }
        insertRows(2, (int) (deletedBytes / newValueBytes), newValueBytes, MAX_BYTES_WITH_GAPS);
    }

    /** The gaps grow gradually while the encoded size stays constant, so compaction must start in time and keep up. */
    @ParameterizedTest(name = "oldValueBytes={0}, newValueBytes={1}")
    @CsvSource({"100, 1000", "1000, 100", "4000, 20000", "8000, 300"})
    void staysWithinDocumentedBoundWhileDeletionsAndInsertionsAlternate(int oldValueBytes, int newValueBytes) {
        int oldRowCount = (int) (ENCODED_BYTES_PER_REPLICA / oldValueBytes);
        insertRows(1, oldRowCount, oldValueBytes, MAX_ROW_BYTES);
        List<Integer> oldRowIndexes =
                new ArrayList<>(IntStream.range(0, oldRowCount).boxed().toList());
        Collections.shuffle(oldRowIndexes, new SplittableRandom(2));

        byte[] value = new byte[newValueBytes];
        int newRowCount = 0;
        long deletedBytes = 0;
        for (int index : oldRowIndexes) {
            deleteOldRow(index);
            deletedBytes += oldValueBytes;
            while ((newRowCount + 1L) * newValueBytes <= deletedBytes) {
                putRow(2, newRowCount++, value);
                if (newRowCount % WRITES_PER_BATCH == 0) {
                    finishBatch(MAX_BYTES_WITH_GAPS);
                }
            }
        }
    }

    @Test
    void releasesUsedBytesOfScatteredDeletionsAmongConsecutiveKeys() {
        assertUsedBytesAfterChange(1, (store, key) -> store.delete(0, 1, key, 0, null), 0);
    }

    @Test
    void releasesUsedBytesOfScatteredDeletionsAmongSparseKeys() {
        assertUsedBytesAfterChange(1_000, (store, key) -> store.delete(0, 1, key, 0, null), 0);
    }

    @Test
    void releasesUsedBytesOfShortenedRows() {
        assertUsedBytesAfterChange(
                1, (store, key) -> store.put(0, 1, key, 0, new byte[10], 0, 10, null), KEY_BYTES + 10);
    }

    @ParameterizedTest(name = "valueBytes={0}, keptKeyStride={1}")
    @CsvSource({"30, 16", "100, 32"})
    void releasesUsedBytesOfNearlyEmptyPages(int valueBytes, int keptKeyStride) {
        OffHeapRowStore store = stores.getFirst();
        byte[] value = new byte[valueBytes];
        LongStream.range(1, 200_000).forEach(key -> store.put(0, 1, key, 0, value, 0, valueBytes, null));

        LongStream.range(1, 200_000)
                .filter(key -> key % keptKeyStride != 0)
                .forEach(key -> store.delete(0, 1, key, 0, null));

        assertUsedBytesWithinBound(store, store.getRowCount() * (KEY_BYTES + valueBytes));
    }

    @Test
    @ExpectedToFail(
            value = "a row in a leaf has 5 further bytes, and a leaf of short rows has spare capacity",
            withExceptions = AssertionFailedError.class)
    void staysWithinDocumentedBoundWithShortRowsAndRandomKeys() {
        OffHeapRowStore store = stores.getFirst();
        byte[] value = new byte[30];

        new SplittableRandom(1).longs(200_000).forEach(key -> store.put(0, 1, key, 0, value, 0, value.length, null));

        assertUsedBytesWithinBound(store, store.getRowCount() * (KEY_BYTES + value.length));
    }

    /** Applies change to a random half of the rows, each of which then has changedRowBytes. Used bytes count against rowMemoryBytes. */
    private void assertUsedBytesAfterChange(
            long keyStride, ObjLongConsumer<OffHeapRowStore> change, int changedRowBytes) {
        OffHeapRowStore store = stores.getFirst();
        byte[] value = new byte[100];
        List<Long> keys = new ArrayList<>();
        for (int index = 1; index <= 200_000; index++) {
            keys.add(index * keyStride);
            store.put(0, 1, keys.getLast(), 0, value, 0, value.length, null);
        }
        Collections.shuffle(keys, new SplittableRandom(2));
        int changedRowCount = keys.size() / 2;
        keys.subList(0, changedRowCount).forEach(key -> change.accept(store, key));

        long encodedBytes = (long) changedRowCount * (changedRowBytes + KEY_BYTES + value.length);
        assertUsedBytesWithinBound(store, encodedBytes);
    }

    private static void assertUsedBytesWithinBound(RowStore store, long encodedBytes) {
        assertTrue(
                store.getUsedBytes() <= MAX_ROW_OVERHEAD_FACTOR * encodedBytes,
                "usedBytes=" + store.getUsedBytes() + " with encodedBytes=" + encodedBytes);
    }

    private void insertRows(int tableId, int rowCount, int valueBytes, double maxBytesPerReplica) {
        byte[] value = new byte[valueBytes];
        for (int index = 0; index < rowCount; index++) {
            putRow(tableId, index, value);
            if (index % WRITES_PER_BATCH == 0 || index == rowCount - 1) {
                finishBatch(maxBytesPerReplica);
            }
        }
    }

    private void putRow(int tableId, int index, byte[] value) {
        for (OffHeapRowStore store : stores) {
            long partitionHash = partitionHashes[index % PARTITION_COUNT];
            store.put(partitionHash, tableId, index / PARTITION_COUNT, 0, value, 0, value.length, null);
        }
    }

    private void deleteOldRow(int index) {
        for (OffHeapRowStore store : stores) {
            store.delete(partitionHashes[index % PARTITION_COUNT], 1, index / PARTITION_COUNT, 0, null);
        }
    }

    /** Takes one step of compaction, as a replica does after a batch, and checks maxBytesPerReplica. */
    private void finishBatch(double maxBytesPerReplica) {
        stores.forEach(OffHeapRowStore::compactRows);
        long residentBytes =
                stores.stream().mapToLong(OffHeapRowStore::getResidentBytes).sum();
        assertTrue(
                residentBytes <= stores.size() * maxBytesPerReplica,
                () -> "residentBytes=" + residentBytes + " exceeds 3 times " + maxBytesPerReplica);
    }
}
