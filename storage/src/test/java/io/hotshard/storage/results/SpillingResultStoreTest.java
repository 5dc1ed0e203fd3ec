package io.hotshard.storage.results;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Limits;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.results.ResultStore.Lookup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SpillingResultStoreTest {
    private static final long MEMORY_BYTES = 2 << 20;
    private static final long START_MS = 1_800_000_000_000L;
    private static final long PARTITION_HASH = 42;
    private static final long DAY_MS = 86_400_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(files);
    private final SpillingResultStore store =
            new SpillingResultStore(disk, new FileAllocator(disk, 0), MEMORY_BYTES, 0);
    private long logIndex;

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void replayKeepsRestoredResultsBelowFloorThatWasLoweredLater() throws IOException {
        List<RequestId> ids = addCommittedResults(100_000);
        store.ignoreBatchesThrough(logIndex + 2);

        store.applyExpiryFloor(logIndex + 1, START_MS + DAY_MS);
        store.applyExpiryFloor(logIndex + 2, START_MS);
        disk.runUntilIdle();
        ids.subList(0, 1000).forEach(id -> assertArrayEquals(createResult(id), findResult(id)));

        store.applyExpiryFloor(logIndex + 3, START_MS + DAY_MS);
        disk.runUntilIdle();
        assertEquals(List.of(), files.listFiles());
    }

    @Test
    void replicasSpillAfterDifferentResults() throws IOException {
        MemoryFileSystem otherFiles = new MemoryFileSystem(2);
        ManualDisk otherDisk = new ManualDisk(otherFiles);
        try (SpillingResultStore other =
                new SpillingResultStore(otherDisk, new FileAllocator(otherDisk, 0), MEMORY_BYTES, 500)) {
            while (otherFiles.listFiles().isEmpty()) {
                RequestId id = addCommittedResults(1).getFirst();
                byte[] result = createResult(id);
                other.add(PARTITION_HASH, id.highBits(), id.lowBits(), result, 0, result.length);
                other.closeBatch(logIndex);
                other.commitThrough(logIndex);
                otherDisk.runUntilIdle();
            }
            assertEquals(List.of(), files.listFiles());
        }
    }

    @Test
    void storesFirstResultsAfterIdlePeriodInSmallGeneration() {
        try (SpillingResultStore large = new SpillingResultStore(disk, new FileAllocator(disk, 0), 64 << 20, 0)) {
            List<RequestId> ids = new ArrayList<>();
            for (int index = 0; index < 20_000; index++) {
                // Each ID is ahead of the estimated present, so the small generation fills and is replaced.
                RequestId id = RequestId.create(START_MS + 60_000L * index, random);
                byte[] result = createResult(id);
                large.add(PARTITION_HASH, id.highBits(), id.lowBits(), result, 0, result.length);
                large.closeBatch(++logIndex);
                large.commitThrough(logIndex);
                ids.add(id);
                if (index == 1_000) {
                    assertEquals(GenerationAllocator.MAX_GENERATION_BYTES / 16 * 17, large.getMemoryBytes());
                }
            }
            disk.runUntilIdle();

            for (RequestId id : ids) {
                ByteWriter output = new ByteWriter();
                long keyHash = large.hashKey(PARTITION_HASH, id.highBits(), id.lowBits());
                assertEquals(Lookup.FOUND, large.find(keyHash, PARTITION_HASH, id.highBits(), id.lowBits(), output));
                assertArrayEquals(createResult(id), output.toByteArray());
            }
        }
    }

    @Test
    void findsEveryResultWithinBudgetAndCompactly() {
        List<RequestId> ids = addCommittedResults(100_000);

        assertTrue(store.getMemoryBytes() <= MEMORY_BYTES);
        assertTrue(files.getUsedBytes() < 30L * ids.size(), "usedBytes=" + files.getUsedBytes());
        assertEquals(Lookup.MAYBE_ON_DISK, findInMemory(ids.getFirst()));
        for (RequestId id : ids) {
            assertArrayEquals(createResult(id), findResult(id));
            assertArrayEquals(new byte[0], findResult(new RequestId(id.highBits(), id.lowBits() ^ 1)));
        }
    }

    /** Memory holds about 10 s of these results, so generations that mixed the clocks would send fresh IDs to disk. */
    @ParameterizedTest(name = "futurePercent={0}, oldPercent={1}")
    @CsvSource({"0,0", "1,0", "10,0", "0,50", "5,20"})
    void freshIdsNeverNeedDisk(int futurePercent, int oldPercent) {
        for (int count = 0; count < 300_000; count++) {
            long nowMs = START_MS + count / 4;
            int percentile = random.nextInt(100);
            boolean isOld = percentile < oldPercent;
            long offsetMs = isOld ? -random.nextLong(DAY_MS) : percentile >= 100 - futurePercent ? 30_000 : 0;
            RequestId id = RequestId.create(nowMs + offsetMs - random.nextInt(20), random);
            if (!isOld) {
                assertEquals(Lookup.ABSENT, findInMemory(id), "at count=" + count);
            }
            addResult(id, createResult(id));
            commitBatch();
        }
        assertTrue(store.getMemoryBytes() <= MEMORY_BYTES);
    }

    /** The filter gets as many bits per result as in a ten-minute on-sale with the default budget. */
    @ParameterizedTest(name = "maxAgeMs={0}")
    @ValueSource(longs = {120_000, 600_000})
    void newIdsWithOldTimestampsRarelyNeedDisk(long maxAgeMs) throws IOException {
        List<RequestId> ids = new ArrayList<>();
        int diskLookupCount = 0;
        for (int count = 0; count < 300_000; count++) {
            RequestId id = RequestId.create(START_MS + 2L * count - random.nextLong(maxAgeMs), random);
            diskLookupCount += findInMemory(id) == Lookup.MAYBE_ON_DISK ? 1 : 0;
            addResult(id, createResult(id));
            commitBatch();
            ids.add(id);
            assertTrue(store.getMemoryBytes() <= MEMORY_BYTES);
        }
        assertTrue(diskLookupCount < ids.size() / 1000, "diskLookupCount=" + diskLookupCount);
        for (int index = 0; index < ids.size(); index += 37) {
            assertArrayEquals(createResult(ids.get(index)), findResult(ids.get(index)));
        }
        store.expireBefore(START_MS + DAY_MS);
        disk.runUntilIdle();
        assertEquals(List.of(), files.listFiles());
    }

    @Test
    void mergesFilesOfOneTimestampAndOutgrowsFilterWithoutLoss() throws IOException {
        List<RequestId> ids = new ArrayList<>();
        for (int count = 0; count < 600_000; count++) {
            ids.add(RequestId.create(START_MS, random));
            addResult(ids.getLast(), createResult(ids.getLast()));
            commitBatch();
        }
        assertTrue(
                files.listFiles().size() < 50, "fileCount=" + files.listFiles().size());
        for (int index = 0; index < ids.size(); index += 101) {
            assertArrayEquals(createResult(ids.get(index)), findResult(ids.get(index)));
        }
        Set<RequestId> unseenIds = new HashSet<>(ids);
        ResultScan scan = store.openScan(PARTITION_HASH, PARTITION_HASH);
        while (!scan.isComplete()) {
            scan.visitNextResults((_, high, low, _, _, _) -> assertTrue(unseenIds.remove(new RequestId(high, low))));
            disk.runUntilIdle();
        }
        assertEquals(0, unseenIds.size());
    }

    @Test
    void oldIdsWidenTheRangeOfFewFiles() {
        for (int count = 0; count < 200_000; count++) {
            RequestId id =
                    RequestId.create(START_MS + count - (count % 50 == 49 ? random.nextLong(DAY_MS) : 0), random);
            addResult(id, createResult(id));
            commitBatch();
        }
        List<ResultFile> snapshot = store.captureSnapshot();
        disk.runUntilIdle();

        long wideFileCount = snapshot.stream()
                .map(ResultFile::getDescriptor)
                .filter(file -> file.maxTimestampMs() - file.minTimestampMs() > 10_000)
                .count();
        assertTrue(
                snapshot.size() > 70 && wideFileCount <= 4,
                "wideFileCount=" + wideFileCount + " of " + snapshot.size());
    }

    @Test
    void rollbackRemovesOnlyUncommittedResults() {
        List<RequestId> committedIds = addCommittedResults(3_000);
        List<RequestId> uncommittedIds = addResults(5_000);
        store.closeBatch(++logIndex);
        uncommittedIds.addAll(addResults(5_000));
        disk.runUntilIdle();
        assertEquals(Lookup.FOUND, findInMemory(uncommittedIds.getLast()));

        store.rollBackUncommitted();
        disk.runUntilIdle();
        committedIds.forEach(id -> assertArrayEquals(createResult(id), findResult(id)));
        uncommittedIds.forEach(id -> assertEquals(Lookup.ABSENT, findInMemory(id)));
    }

    @Test
    void isBackloggedUntilFilesAreWritten() {
        List<RequestId> ids = addResults(80_000);
        store.closeBatch(1);
        assertFalse(disk.hasPendingSteps(Disk.Queue.BACKGROUND), "uncommitted results must not be written");
        store.commitThrough(1);
        assertTrue(store.isBacklogged());

        disk.runUntilIdle();
        assertFalse(store.isBacklogged());
        assertTrue(store.getMemoryBytes() <= MEMORY_BYTES);
        assertArrayEquals(createResult(ids.getFirst()), findResult(ids.getFirst()));
    }

    @Test
    void staysWithinBudgetIfNoBatchBeginsWhileBacklogged() {
        while (!store.isBacklogged()) {
            addResults(1_000);
            store.closeBatch(++logIndex);
            store.commitThrough(logIndex);
            assertTrue(store.getMemoryBytes() <= MEMORY_BYTES, "memoryBytes=" + store.getMemoryBytes());
        }
        assertTrue(store.getMemoryBytes() > MEMORY_BYTES / 2, "memoryBytes=" + store.getMemoryBytes());
    }

    @Test
    void storesLargestResults() {
        byte[] result = new byte[Limits.MAX_RESULT_BYTES + 16];
        random.nextBytes(result);
        List<RequestId> ids = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            ids.add(RequestId.create(START_MS, random));
            addResult(ids.getLast(), result);
        }
        commitBatch();

        assertFalse(store.isBacklogged());
        ids.forEach(id -> assertArrayEquals(result, findResult(id)));
    }

    @Test
    void expiryDeletesOnlyFilesBelowFloor() throws IOException {
        List<RequestId> ids = addCommittedResults(100_000);
        int fileCount = files.listFiles().size();
        store.expireBefore(ids.get(50_000).getTimestampMs());
        disk.runUntilIdle();

        assertEquals(fileCount / 2.0, files.listFiles().size(), 2);
        ids.subList(50_000, 55_000).forEach(id -> assertArrayEquals(createResult(id), findResult(id)));

        store.expireBefore(START_MS + DAY_MS);
        disk.runUntilIdle();
        assertEquals(List.of(), files.listFiles());
    }

    @Test
    void expiryWaitsForPendingLookup() {
        RequestId id = addCommittedResults(100_000).getFirst();
        AtomicReference<byte[]> result = new AtomicReference<>();
        store.findOnDisk(PARTITION_HASH, id.highBits(), id.lowBits(), result::set, () -> false);
        store.expireBefore(START_MS + DAY_MS);
        while (disk.hasPendingSteps(Disk.Queue.BACKGROUND)) {
            disk.runStep(Disk.Queue.BACKGROUND);
        }
        disk.runUntilIdle();

        assertArrayEquals(createResult(id), result.get());
        assertEquals(0, files.getUsedBytes());
    }

    @Test
    void refusesEmptyResultAndTooSmallBudget() {
        assertThrows(IllegalArgumentException.class, () -> addResult(RequestId.create(START_MS, random), new byte[0]));
        assertThrows(
                IllegalArgumentException.class,
                () -> new SpillingResultStore(disk, new FileAllocator(disk, 0), 100, 0));
    }

    private List<RequestId> addCommittedResults(int resultCount) {
        List<RequestId> ids = addResults(resultCount);
        commitBatch();
        return ids;
    }

    private List<RequestId> addResults(int resultCount) {
        List<RequestId> ids = new ArrayList<>();
        for (int count = 0; count < resultCount; count++) {
            RequestId id = RequestId.create(START_MS + count / 10, random);
            addResult(id, createResult(id));
            ids.add(id);
        }
        return ids;
    }

    private void addResult(RequestId id, byte[] result) {
        store.add(PARTITION_HASH, id.highBits(), id.lowBits(), result, 0, result.length);
    }

    private void commitBatch() {
        store.closeBatch(++logIndex);
        store.commitThrough(logIndex);
        disk.runUntilIdle();
    }

    private Lookup findInMemory(RequestId id) {
        return store.find(PARTITION_HASH, id.highBits(), id.lowBits(), new ByteWriter());
    }

    private byte[] findResult(RequestId id) {
        ByteWriter output = new ByteWriter();
        if (store.find(PARTITION_HASH, id.highBits(), id.lowBits(), output) == Lookup.MAYBE_ON_DISK) {
            store.findOnDisk(PARTITION_HASH, id.highBits(), id.lowBits(), output::writeBytes, () -> false);
            disk.runUntilIdle();
        }
        return output.toByteArray();
    }

    private static byte[] createResult(RequestId id) {
        ByteWriter result = new ByteWriter();
        result.writeLong(id.lowBits());
        result.writeLong(id.highBits());
        return result.toByteArray();
    }
}
