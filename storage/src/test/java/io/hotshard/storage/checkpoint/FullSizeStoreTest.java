package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.results.ResultStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stores 80 million results and 20 million rows on a real disk, and prints timings. It needs 7 GB in java.io.tmpdir:
 *
 * <pre>scripts/mvn -pl storage -am verify -Dtest=FullSizeStoreTest -Dhotshard.fullSize=true</pre>
 *
 * Disk tasks run on the test's thread, between the timed calls.
 */
@EnabledIfSystemProperty(named = "hotshard.fullSize", matches = "true")
final class FullSizeStoreTest {
    private static final int RESULT_COUNT = 80_000_000;
    private static final int ROW_COUNT = 20_000_000;
    private static final int BATCH_SIZE = 1_000;
    private static final int LOOKUP_COUNT = 100_000;
    private static final long MEMORY_BYTES = 128L << 20;
    private static final long PARTITION_HASH = 42;
    private static final LogPosition POSITION = new LogPosition(1, RESULT_COUNT / BATCH_SIZE);
    private static final byte[] RESULT_BYTES = new byte[512];

    static {
        new SplittableRandom(1).nextBytes(RESULT_BYTES);
    }

    @Test
    void answersOldIdsAfterReopenAndTransfer(@TempDir Path firstDirectory, @TempDir Path secondDirectory)
            throws IOException {
        ManualDisk disk = new ManualDisk(new LocalFileSystem(firstDirectory));
        try (ShardStore store = CheckpointedShardStore.open(disk, MEMORY_BYTES, 1, Assertions::fail)) {
            addResults(store.getResults(), disk);
            writeCheckpoint(store, disk);
            checkResults(store.getResults(), disk);
        }
        long diskBytes = countBytes(firstDirectory, "results-");
        printLine("result bytes on disk: %.1f each", (double) diskBytes / RESULT_COUNT);
        assertTrue(diskBytes < 40L * RESULT_COUNT);

        long startNs = System.nanoTime();
        ManualDisk receiverDisk = new ManualDisk(new LocalFileSystem(secondDirectory));
        try (ShardStore store = CheckpointedShardStore.open(disk, MEMORY_BYTES, 2, Assertions::fail);
                ShardStore receiver = CheckpointedShardStore.open(receiverDisk, MEMORY_BYTES, 3, Assertions::fail)) {
            printThroughput("open", countBytes(firstDirectory, ""), startNs);
            checkResults(store.getResults(), disk);

            startNs = System.nanoTime();
            transferCheckpoint(store.openSource(() -> false), disk, receiver.openSink(), receiverDisk);
            printThroughput("transfer and install", countBytes(secondDirectory, ""), startNs);
            checkResults(receiver.getResults(), receiverDisk);
        }
    }

    @Test
    void reloadsRows(@TempDir Path directory) throws IOException {
        ManualDisk disk = new ManualDisk(new LocalFileSystem(directory));
        try (ShardStore store = CheckpointedShardStore.open(disk, MEMORY_BYTES, 1, Assertions::fail)) {
            for (int index = 0; index < ROW_COUNT; index++) {
                store.getRows().put(mixBits(index / 4), index % 2, index, 0, RESULT_BYTES, index % 256, 32, null);
            }
            long startNs = System.nanoTime();
            writeCheckpoint(store, disk);
            printThroughput("write rows", countBytes(directory, ""), startNs);
        }
        long startNs = System.nanoTime();
        try (ShardStore store = CheckpointedShardStore.open(disk, MEMORY_BYTES, 1, Assertions::fail)) {
            printThroughput("load rows", countBytes(directory, ""), startNs);
            assertEquals(ROW_COUNT, store.getRows().getRowCount());
        }
    }

    private static void addResults(ResultStore results, ManualDisk disk) {
        long[] batchDurationsNs = new long[RESULT_COUNT / BATCH_SIZE];
        long totalStartNs = System.nanoTime();
        ByteWriter output = new ByteWriter();
        for (int batchIndex = 0; batchIndex < batchDurationsNs.length; batchIndex++) {
            long startNs = System.nanoTime();
            addBatch(results, batchIndex, output);
            batchDurationsNs[batchIndex] = System.nanoTime() - startNs;
            assertTrue(results.getMemoryBytes() <= MEMORY_BYTES);
            disk.runUntilIdle();
        }
        long foregroundNs = Arrays.stream(batchDurationsNs).sum();
        printLine(
                "find and add: %.1f ns each; file writing: %.1f ns each",
                (double) foregroundNs / RESULT_COUNT,
                (double) (System.nanoTime() - totalStartNs - foregroundNs) / RESULT_COUNT);
        printDurations("batch of " + BATCH_SIZE, batchDurationsNs);
    }

    private static void addBatch(ResultStore results, int batchIndex, ByteWriter output) {
        for (int index = batchIndex * BATCH_SIZE; index < (batchIndex + 1) * BATCH_SIZE; index++) {
            long highBits = createHighBits(index);
            long lowBits = createLowBits(index);
            assertEquals(ResultStore.Lookup.ABSENT, results.find(PARTITION_HASH, highBits, lowBits, output));
            results.add(PARTITION_HASH, highBits, lowBits, RESULT_BYTES, index % 256, getResultLength(index));
        }
        results.closeBatch(batchIndex + 1);
        results.commitThrough(batchIndex + 1);
    }

    private static void writeCheckpoint(ShardStore store, ManualDisk disk) {
        long[] stepDurationsNs = new long[1_000_000];
        int stepCount = 0;
        store.startCheckpoint(POSITION, StoreScenario.METADATA);
        while (store.isCheckpointInProgress()) {
            long startNs = System.nanoTime();
            store.continueCheckpoint(POSITION, POSITION.index());
            stepDurationsNs[stepCount++] = System.nanoTime() - startNs;
            disk.runUntilIdle();
        }
        printDurations(stepCount + " checkpoint steps", Arrays.copyOf(stepDurationsNs, stepCount));
    }

    private static void checkResults(ResultStore results, ManualDisk disk) {
        SplittableRandom random = new SplittableRandom(1);
        long[] durationsNs = new long[LOOKUP_COUNT];
        for (int count = 0; count < LOOKUP_COUNT; count++) {
            int index = random.nextInt(RESULT_COUNT);
            long startNs = System.nanoTime();
            byte[] result = findResult(results, disk, createHighBits(index), createLowBits(index));
            durationsNs[count] = System.nanoTime() - startNs;
            assertArrayEquals(
                    Arrays.copyOfRange(RESULT_BYTES, index % 256, index % 256 + getResultLength(index)), result);
            assertEquals(0, findResult(results, disk, createHighBits(index), createLowBits(index) ^ 1).length);
        }
        assertTrue(results.getMemoryBytes() <= MEMORY_BYTES);
        printDurations("lookup of an old ID", durationsNs);
    }

    private static byte[] findResult(ResultStore results, ManualDisk disk, long highBits, long lowBits) {
        ByteWriter output = new ByteWriter();
        if (results.find(PARTITION_HASH, highBits, lowBits, output) == ResultStore.Lookup.MAYBE_ON_DISK) {
            results.findOnDisk(PARTITION_HASH, highBits, lowBits, output::writeBytes, () -> false);
            disk.runUntilIdle();
        }
        return output.toByteArray();
    }

    private static void transferCheckpoint(
            CheckpointTransfer.Source source,
            ManualDisk sourceDisk,
            CheckpointTransfer.Sink sink,
            ManualDisk sinkDisk) {
        AtomicReference<byte[]> chunk = new AtomicReference<>();
        do {
            source.readChunk(chunk::set);
            sourceDisk.runUntilIdle();
            sink.writeChunk(chunk.get(), () -> {});
            sinkDisk.runUntilIdle();
        } while (chunk.get().length > 0);
        AtomicBoolean isInstalled = new AtomicBoolean();
        sink.finish(isInstalled::set);
        sinkDisk.runUntilIdle();
        assertTrue(isInstalled.get());
    }

    /** One million IDs per second that arrive up to 3 ms out of order. One in 64 is from a clock 30 s ahead. */
    private static long createHighBits(int index) {
        long bits = mixBits(~index);
        long timestampMs = 1_800_000_000_000L + index / 1_000 - (bits >>> 62) + ((bits & 0x3F000) == 0 ? 30_000 : 0);
        return timestampMs << 16 | 0x7000 | (bits & 0xFFF);
    }

    private static long createLowBits(int index) {
        return mixBits(index) >>> 2 | Long.MIN_VALUE;
    }

    private static int getResultLength(int index) {
        return 6 + index % 25;
    }

    private static long mixBits(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return (product ^ (product >>> 29)) * 0xBF58476D1CE4E5B9L;
    }

    private static long countBytes(Path directory, String namePrefix) throws IOException {
        long byteCount = 0;
        for (String name : new LocalFileSystem(directory).listFiles()) {
            byteCount += name.startsWith(namePrefix) ? Files.size(directory.resolve(name)) : 0;
        }
        return byteCount;
    }

    private static void printThroughput(String operation, long byteCount, long startNs) {
        double seconds = (System.nanoTime() - startNs) / 1e9;
        printLine(
                "%s: %d MB in %.2f s, %.0f MB/s", operation, byteCount / 1_000_000, seconds, byteCount / 1e6 / seconds);
    }

    private static void printDurations(String operation, long[] durationsNs) {
        Arrays.sort(durationsNs);
        int count = durationsNs.length;
        printLine(
                "%s: p50 %d us, p99 %d us, p99.9 %d us, max %d us",
                operation,
                durationsNs[count / 2] / 1000,
                durationsNs[count - 1 - count / 100] / 1000,
                durationsNs[count - 1 - count / 1000] / 1000,
                durationsNs[count - 1] / 1000);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void printLine(String format, Object... arguments) {
        System.out.println(String.format(format, arguments));
    }
}
