package io.hotshard.storage.rows;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Applies each operation to an OffHeapRowStore and to a TreeMap, and asserts that the results are equal. */
final class CheckedRowStore implements AutoCloseable {
    record RowKey(long partitionHash, int tableId, long firstKey, long secondKey) {}

    /** Passes remainingCount rows or runs to loader, and then stops at nextKey. */
    private static final class RunCopier implements RowStore.RunVisitor {
        final RowLoader loader;
        int remainingCount;
        RowKey nextKey;

        RunCopier(RowLoader loader) {
            this.loader = loader;
        }

        @Override
        public boolean visitRow(long hash, int tableId, long firstKey, long secondKey, byte[] value, int length) {
            return copyOrStop(
                    new RowKey(hash, tableId, firstKey, secondKey),
                    () -> loader.appendRow(hash, tableId, firstKey, secondKey, value, 0, length));
        }

        @Override
        public boolean visitRun(long hash, int tableId, long firstKey, long secondKey, byte[] run, int length) {
            return copyOrStop(
                    new RowKey(hash, tableId, firstKey, secondKey),
                    () -> loader.appendRun(hash, tableId, firstKey, secondKey, run, 0, length));
        }

        private boolean copyOrStop(RowKey key, Runnable copy) {
            if (remainingCount-- == 0) {
                nextKey = key;
                return false;
            }
            copy.run();
            return true;
        }
    }

    static final RowKey MIN_KEY = new RowKey(Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE);
    private static final byte OUTPUT_PREFIX = 42;

    private OffHeapRowStore store = new OffHeapRowStore();
    private final NavigableMap<RowKey, byte[]> model = new TreeMap<>(Comparator.comparingLong(RowKey::partitionHash)
            .thenComparingInt(RowKey::tableId)
            .thenComparingLong(RowKey::firstKey)
            .thenComparingLong(RowKey::secondKey));
    private final SplittableRandom random;
    private final SplittableRandom compactionRandom = new SplittableRandom(0);

    CheckedRowStore(SplittableRandom random) {
        this.random = random;
    }

    long getUsedBytes() {
        return store.getUsedBytes();
    }

    /** Returns the first stored key from key on, or key if there is none. */
    RowKey findStoredKey(RowKey key) {
        RowKey storedKey = model.ceilingKey(key);
        return storedKey == null ? key : storedKey;
    }

    /** Queues a prefetch, which sometimes runs only after other operations have changed the store. */
    private void prefetchRow(RowKey key) {
        store.queuePrefetch(key.partitionHash, key.tableId, key.firstKey, key.secondKey);
        if (random.nextInt(50) == 0) {
            store.runPrefetches();
        }
        compactSometimes();
    }

    /** Has a generator of its own, so that it does not change the operations of a seed. */
    private void compactSometimes() {
        if (compactionRandom.nextInt(40) == 0) {
            store.forceCompaction(1L << compactionRandom.nextInt(20), compactionRandom.nextBoolean());
        }
    }

    void checkGet(RowKey key) {
        ByteWriter output = createOutput();
        int length = store.get(key.partitionHash, key.tableId, key.firstKey, key.secondKey, output);
        checkResult(key, model.get(key), length, output);
    }

    void checkPut(RowKey key, int valueLength) {
        prefetchRow(key);
        int offset = random.nextInt(3);
        byte[] source = new byte[offset + valueLength];
        random.nextBytes(source);
        ByteWriter output = random.nextBoolean() ? createOutput() : null;
        int length = store.put(
                key.partitionHash, key.tableId, key.firstKey, key.secondKey, source, offset, valueLength, output);
        checkChange(key, model.put(key, Arrays.copyOfRange(source, offset, source.length)), length, output);
    }

    void checkDelete(RowKey key) {
        prefetchRow(key);
        ByteWriter output = random.nextBoolean() ? createOutput() : null;
        int length = store.delete(key.partitionHash, key.tableId, key.firstKey, key.secondKey, output);
        checkChange(key, model.remove(key), length, output);
    }

    void checkScanPartition(RowKey from, int rowLimit) {
        RowKey to = new RowKey(from.partitionHash, from.tableId, Long.MAX_VALUE, Long.MAX_VALUE);
        checkScan(
                model.subMap(from, true, to, true),
                rowLimit,
                visitor ->
                        store.scanPartition(from.partitionHash, from.tableId, from.firstKey, from.secondKey, visitor));
        List<RowKey> keys = new ArrayList<>();
        store.scanKeys(from.partitionHash, from.tableId, from.firstKey, from.secondKey, (firstKey, secondKey) -> {
            keys.add(new RowKey(from.partitionHash, from.tableId, firstKey, secondKey));
            return keys.size() < rowLimit;
        });
        assertEquals(
                Stream.iterate(
                                model.ceilingKey(from),
                                key -> key != null
                                        && key.partitionHash == from.partitionHash
                                        && key.tableId == from.tableId,
                                model::higherKey)
                        .limit(rowLimit)
                        .toList(),
                keys);
    }

    void checkScanAll(RowKey from, int rowLimit) {
        checkScan(
                model.tailMap(from, true),
                rowLimit,
                visitor -> store.scanAll(from.partitionHash, from.tableId, from.firstKey, from.secondKey, visitor));
    }

    /** Replaces the store with one that a RowLoader has filled with the same rows. */
    void reloadRows() {
        store.close();
        store = loadModel();
        checkScanAll(MIN_KEY, Integer.MAX_VALUE);
    }

    /**
     * Replaces the store with a copy that is made in steps, as a checkpoint is. Some steps read a store with the
     * same rows in a trie of another shape, as after concurrent changes.
     */
    void reloadRuns() {
        OffHeapRowStore original = store;
        OffHeapRowStore reshaped = loadModel();
        store = new OffHeapRowStore();
        RunCopier copier = new RunCopier(store.startLoading());
        for (RowKey key = MIN_KEY; key != null; key = copier.nextKey) {
            copier.nextKey = null;
            copier.remainingCount = 1 + random.nextInt(20);
            (random.nextBoolean() ? original : reshaped)
                    .scanRuns(key.partitionHash, key.tableId, key.firstKey, key.secondKey, Integer.MAX_VALUE, copier);
        }
        copier.loader.finishLoading();
        original.close();
        reshaped.close();
        checkScanAll(MIN_KEY, Integer.MAX_VALUE);
        model.keySet().forEach(this::checkGet);
    }

    /** Compares all rows, deletes them in ascending, descending or random order, and checks that no block leaks. */
    void checkAndDeleteAll() {
        checkScanAll(MIN_KEY, Integer.MAX_VALUE);
        List<RowKey> keys = new ArrayList<>(model.keySet());
        switch (random.nextInt(3)) {
            case 0 -> Collections.reverse(keys);
            case 1 -> Collections.shuffle(keys, random);
            default -> {}
        }
        keys.forEach(this::checkDelete);
        checkScanAll(MIN_KEY, Integer.MAX_VALUE);
        assertEquals(0, store.getUsedBytes(), "used bytes of an empty store");
    }

    @Override
    public void close() {
        store.close();
    }

    private OffHeapRowStore loadModel() {
        OffHeapRowStore copy = new OffHeapRowStore();
        RowLoader loader = copy.startLoading();
        model.forEach((key, value) ->
                loader.appendRow(key.partitionHash, key.tableId, key.firstKey, key.secondKey, value, 0, value.length));
        loader.finishLoading();
        return copy;
    }

    private void checkScan(Map<RowKey, byte[]> expectedRows, int rowLimit, Consumer<RowStore.RowVisitor> scan) {
        Iterator<Map.Entry<RowKey, byte[]>> iterator = expectedRows.entrySet().iterator();
        int[] visitCount = {0};
        scan.accept((partitionHash, tableId, firstKey, secondKey, value, length) -> {
            assertTrue(iterator.hasNext() && visitCount[0] < rowLimit, "the scan continues past its end");
            if (random.nextInt(50) == 0) {
                // A visitor can read, which must change neither the scan's position nor value.
                checkScanAll(findStoredKey(new RowKey(random.nextLong(), 0, 0, 0)), 1);
            }
            Map.Entry<RowKey, byte[]> expected = iterator.next();
            assertEquals(expected.getKey(), new RowKey(partitionHash, tableId, firstKey, secondKey));
            assertArrayEquals(expected.getValue(), Arrays.copyOf(value, length));
            return ++visitCount[0] < rowLimit;
        });
        assertFalse(iterator.hasNext() && visitCount[0] < rowLimit, "the scan ends early");
    }

    /** Releases a retained value, or restores it to compare it, and then repeats the change. */
    private void checkChange(RowKey key, byte[] previousValue, int length, ByteWriter output) {
        if (output == null || length <= RowStore.MAX_COPIED_VALUE_BYTES) {
            checkResult(key, previousValue, length, output);
            return;
        }
        checkResult(key, previousValue, length, null);
        assertEquals(1 + Long.BYTES, output.getLength());
        compactSometimes();
        long handle = new ByteReader(output.getArray(), 1, Long.BYTES).readLong();
        if (random.nextInt(4) == 0) {
            store.releaseValue(handle, length);
            return;
        }
        store.restoreValue(key.partitionHash, key.tableId, key.firstKey, key.secondKey, handle, length);
        byte[] newValue = model.put(key, previousValue);
        checkGet(key);
        if (newValue == null) {
            model.remove(key);
            store.delete(key.partitionHash, key.tableId, key.firstKey, key.secondKey, null);
        } else {
            model.put(key, newValue);
            store.put(key.partitionHash, key.tableId, key.firstKey, key.secondKey, newValue, 0, newValue.length, null);
        }
    }

    private void checkResult(RowKey key, byte[] expectedValue, int length, ByteWriter output) {
        assertEquals(expectedValue == null ? RowStore.ABSENT : expectedValue.length, length, key::toString);
        assertEquals(model.size(), store.getRowCount());
        if (output != null) {
            ByteWriter expectedOutput = createOutput();
            expectedOutput.writeBytes(expectedValue == null ? new byte[0] : expectedValue);
            assertArrayEquals(expectedOutput.toByteArray(), output.toByteArray(), key::toString);
        }
    }

    private static ByteWriter createOutput() {
        ByteWriter output = new ByteWriter(8);
        output.writeByte(OUTPUT_PREFIX);
        return output;
    }
}
