package io.hotshard.storage.results;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.files.FileAllocator;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.files.SharedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No merge or filter may hide a stored result, because its request would then execute twice. */
final class EvictedResultsTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long PARTITION_HASH = 42;
    private static final long HASH_SEED = 1;
    /** The seed of files from another replica's checkpoint. */
    private static final long OTHER_HASH_SEED = 2;

    private static final int FILES_PER_MERGE = 16;
    private static final int RESULTS_PER_FILE = 100;
    private static final int FILTER_BYTES = 64 * 1024;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(fileSystem);
    private final FileAllocator fileAllocator = new FileAllocator(disk, 0);
    private final EvictedResults results = new EvictedResults(disk, fileAllocator);
    private final Map<RequestId, byte[]> expectedResults = new LinkedHashMap<>();
    private final List<KeyFilter> filters = new ArrayList<>();

    @AfterEach
    void freeFilters() {
        filters.forEach(KeyFilter::free);
    }

    @Test
    void keepsEveryResultAtEachStepOfMerge() {
        for (int index = 0; index < FILES_PER_MERGE; index++) {
            results.addFile(writeFile(HASH_SEED));
            results.addFile(writeFile(OTHER_HASH_SEED));
        }
        results.mergeFiles(START_MS, Integer.MAX_VALUE);

        assertResultsAtEachStep();
        assertEquals(FILES_PER_MERGE + 1, results.getFiles().size());
    }

    /** Each read can wait behind many lookups, which delays a move by that wait for each read. */
    @Test
    void scansSmallFilesWithFewReads() {
        addFiles(FILES_PER_MERGE);
        results.getFiles().forEach(file -> file.getFile().retain());
        ResultScan scan = new ResultScan(disk, ReadRetrier.NONE, results.getFiles(), PARTITION_HASH, PARTITION_HASH);
        List<RequestId> scannedIds = new ArrayList<>();

        int readCount = 0;
        while (!scan.isComplete()) {
            scan.visitNextResults((_, high, low, _, _, _) -> scannedIds.add(new RequestId(high, low)));
            readCount += disk.hasPendingSteps(Disk.Queue.READ) ? 1 : 0;
            disk.runUntilIdle();
        }

        assertEquals(expectedResults.size(), scannedIds.size());
        assertTrue(expectedResults.keySet().containsAll(scannedIds));
        int blockCount = results.getFiles().stream()
                .mapToInt(file -> file.getDescriptor().blockCount())
                .sum();
        assertEquals(Math.ceilDiv(blockCount, ResultScan.BLOCKS_PER_READ), readCount);
    }

    @Test
    void discardsMergeWhoseSourcesWereRemoved() throws IOException {
        addFiles(FILES_PER_MERGE);
        results.mergeFiles(START_MS, Integer.MAX_VALUE);
        assertTrue(disk.hasPendingSteps(Disk.Queue.BACKGROUND));
        results.clear();
        disk.runUntilIdle();

        assertEquals(List.of(), results.getFiles());
        assertEquals(List.of(), disk.getFileSystem().listFiles());
    }

    @Test
    void findsResultsOfFileThatIsEvictedWhileItsKeysAreAdded() {
        ResultFile file = writeFile(HASH_SEED);
        installFilter().addFile(file);
        results.addFile(file);

        assertResultsAtEachStep();
        assertEquals(List.of(), results.getUnfilteredFiles());
    }

    @Test
    void findsResultsAfterMergeOfFilteredAndUnfilteredFiles() {
        addFiles(FILES_PER_MERGE);
        installFilter().addFile(results.getFiles().getFirst());
        results.mergeFiles(START_MS, Integer.MAX_VALUE);

        assertResultsAtEachStep();
        assertEquals(1, results.getFiles().size());
    }

    @Test
    void findsResultsAfterFilterIsReplaced() {
        addFiles(1);
        installFilter().addFile(results.getFiles().getFirst());
        disk.runUntilIdle();
        assertEquals(List.of(), results.getUnfilteredFiles());

        installFilter();
        assertAllResults();
    }

    @Test
    void findsResultsOfFilteredFileWithAnotherHashSeed() {
        results.addFile(writeFile(OTHER_HASH_SEED));
        installFilter().addFile(results.getFiles().getFirst());

        assertResultsAtEachStep();
        assertEquals(List.of(), results.getUnfilteredFiles());
    }

    @Test
    void repeatsFilteringAndMergeAfterReadError() throws IOException {
        addFiles(FILES_PER_MERGE);
        ResultFile file = results.getFiles().getFirst();
        FilteredFiles filteredFiles = installFilter();
        fileSystem.failReads(file.getFile().getName());
        filteredFiles.addFile(file);
        results.mergeFiles(START_MS, Integer.MAX_VALUE);
        disk.runUntilIdle();
        fileSystem.cancelReadFailures();
        assertEquals(FILES_PER_MERGE, fileSystem.listFiles().size());
        assertEquals(FILES_PER_MERGE, results.getUnfilteredFiles().size());

        filteredFiles.addFile(file);
        results.mergeFiles(START_MS, Integer.MAX_VALUE);
        assertResultsAtEachStep();
        assertEquals(1, results.getFiles().size());
    }

    @Test
    void purgesOtherFilesWhileAWholeStepIsUnreadable() throws IOException {
        addFiles(70);
        List<ResultFile> files = List.copyOf(results.getFiles());
        for (ResultFile file : files.subList(0, files.size() - 1)) {
            fileSystem.failReads(file.getFile().getName());
        }
        ResultFilePurger purger = new ResultFilePurger(fileAllocator);
        List<ResultFile> dueFiles = new ArrayList<>(files);
        Runnable runSteps = () -> {
            for (int stepCount = 0; stepCount < 10; stepCount++) {
                purger.startStep(
                        dueFiles.stream(),
                        ResultFilter.NONE,
                        Long.MAX_VALUE,
                        copies -> dueFiles.removeAll(copies.keySet()));
                disk.runUntilIdle();
            }
        };

        runSteps.run();
        assertEquals(files.subList(0, files.size() - 1), dueFiles);

        fileSystem.cancelReadFailures();
        runSteps.run();
        assertEquals(List.of(), dueFiles);
    }

    private FilteredFiles installFilter() {
        FilteredFiles filteredFiles =
                new FilteredFiles(disk, HASH_SEED, FILTER_BYTES, () -> results.setFilter(filters.getLast()));
        filters.add(filteredFiles.getFilter());
        disk.runUntilIdle();
        return filteredFiles;
    }

    private void addFiles(int fileCount) {
        for (int index = 0; index < fileCount; index++) {
            results.addFile(writeFile(HASH_SEED));
        }
    }

    /** Returns a file with a random block count, and a random time range that includes START_MS. */
    private ResultFile writeFile(long hashSeed) {
        int blockCount = random.nextInt(1, 40);
        long minTimestampMs = START_MS - random.nextInt(1000);
        long maxTimestampMs = START_MS + random.nextInt(1000);
        SharedFile target = fileAllocator.allocateFile(FileKind.RESULTS);
        ResultFileEncoder encoder =
                new ResultFileEncoder(target.getName(), hashSeed, blockCount, blockCount, minTimestampMs);
        for (int index = 0; index < RESULTS_PER_FILE; index++) {
            RequestId id = RequestId.create(random.nextLong(minTimestampMs, maxTimestampMs + 1), random);
            byte[] result = new byte[random.nextInt(1, 20)];
            random.nextBytes(result);
            encoder.addResult(PARTITION_HASH, id.highBits(), id.lowBits(), result, 0, result.length);
            expectedResults.put(id, result);
        }
        ResultFile file = new ResultFile(target, null);
        target.submitWrite(
                files -> {
                    encoder.finishWindow(files);
                    return encoder.finishFile(files);
                },
                file::markWritten);
        disk.runUntilIdle();
        return file;
    }

    private void assertResultsAtEachStep() {
        do {
            assertAllResults();
        } while (disk.runStep(Disk.Queue.BACKGROUND));
    }

    private void assertAllResults() {
        expectedResults.forEach((id, expectedResult) -> {
            long keyHash = KeyHash.compute(HASH_SEED, PARTITION_HASH, id.highBits(), id.lowBits());
            assertTrue(
                    results.mayContain(id.getTimestampMs(), keyHash), () -> "requestId=" + id + " is reported absent");
            ByteWriter output = new ByteWriter();
            results.find(keyHash, PARTITION_HASH, id.highBits(), id.lowBits(), output::writeBytes, () -> false);
            while (disk.hasPendingSteps(Disk.Queue.READ)) {
                disk.runStep(Disk.Queue.READ);
            }
            assertArrayEquals(expectedResult, output.toByteArray(), () -> "result of requestId=" + id);
        });
    }
}
