package io.hotshard.storage.checkpoint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.files.BlockChecksum;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileKind;
import io.hotshard.storage.log.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckpointFaultTest {
    private static final int STEP_COUNT = 700;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void survivesPowerLossAtEveryFileOperation(long seed) throws IOException {
        long operationCount;
        try (StoreScenario scenario = new StoreScenario(seed)) {
            scenario.runRandomSteps(STEP_COUNT);
            assertTrue(scenario.store.getCheckpointPosition().index() > 0);
            operationCount = scenario.files.getOperationCount();
        }
        for (long allowedCount = 0; allowedCount < operationCount; allowedCount++) {
            try (StoreScenario scenario = new StoreScenario(seed)) {
                crashAfterOperations(scenario, allowedCount);
                scenario.files.losePower();
                scenario.recover();
                scenario.assertMatchesModel();
            }
            try (StoreScenario scenario = new StoreScenario(seed)) {
                // Recovery must not rely on changes that are visible but not durable.
                crashAfterOperations(scenario, allowedCount);
                scenario.files.restartProcess();
                scenario.recover();
                scenario.files.losePower();
                scenario.recover();
                scenario.writeCheckpoint();
                scenario.assertMatchesModel();
            }
        }
    }

    @Test
    void survivesFailureOfEverySync() throws IOException {
        for (long allowedCount = 0; allowedCount < 40; allowedCount++) {
            try (StoreScenario scenario = new StoreScenario(1)) {
                scenario.files.failSyncAfter(allowedCount);
                assertThrows(UncheckedIOException.class, () -> scenario.runRandomSteps(10 * STEP_COUNT));
                scenario.recover();
                scenario.files.losePower();
                scenario.recover();
                scenario.assertMatchesModel();
            }
        }
    }

    @Test
    void detectsBitFlipAtEveryOffsetOfEveryFile() throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        for (Map.Entry<String, byte[]> file : contents.entrySet()) {
            for (int offset = 0; offset < file.getValue().length; offset++) {
                MemoryFileSystem files = createFileSystem(contents);
                files.flipBit(file.getKey(), 8L * offset + offset % 8);
                assertOpensDamaged(files, file.getKey() + " at offset=" + offset);
            }
        }
    }

    @Test
    void detectsTruncatedExtendedAndMissingFiles() throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        for (Map.Entry<String, byte[]> file : contents.entrySet()) {
            Map<String, byte[]> changedContents = new TreeMap<>(contents);
            for (int length : new int[] {0, file.getValue().length - 1, file.getValue().length + 1}) {
                changedContents.put(file.getKey(), Arrays.copyOf(file.getValue(), length));
                assertOpensDamaged(createFileSystem(changedContents), file.getKey() + " with length=" + length);
            }
            if (!file.getKey().equals(Manifest.FILE_NAME)) {
                changedContents.remove(file.getKey());
                assertOpensDamaged(createFileSystem(changedContents), "missing " + file.getKey());
            }
        }
    }

    @Test
    void recordsDamageOnceAndKeepsFilesUntilNewCheckpointIsDurable() throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        String rowsName = contents.keySet().stream()
                .filter(FileKind.ROWS::matchesName)
                .findFirst()
                .orElseThrow();
        try (StoreScenario scenario = new StoreScenario(2)) {
            scenario.files.restoreFiles(contents);
            scenario.files.flipBit(rowsName, 0);
            scenario.reopenStore();
            assertTrue(scenario.store.wasDamaged());
            scenario.files.flipBit(rowsName, 0);
            scenario.files.losePower();
            scenario.reopenStore();
            assertFalse(scenario.store.wasDamaged());
            assertEquals(1, scenario.recordedDamageCount);
            assertEquals(LogPosition.ORIGIN, scenario.store.getCheckpointPosition());
            assertEquals(contents.size(), scenario.files.listFiles().size(), "the damaged files are kept");

            scenario.writeCheckpoint();
            assertEquals(2, scenario.files.listFiles().size());
            scenario.reopenStore();
            assertFalse(scenario.store.wasDamaged());
        }
    }

    @Test
    void corruptResultFileNeverReadsAsAbsent() throws IOException {
        int failureCount = 0;
        try (StoreScenario scenario = createSmallCheckpoint()) {
            Map<String, byte[]> contents = scenario.files.copyFiles();
            for (String name : contents.keySet().stream()
                    .filter(FileKind.RESULTS::matchesName)
                    .toList()) {
                for (int offset = 0; offset < contents.get(name).length; offset++) {
                    scenario.files.restoreFiles(contents);
                    scenario.reopenStore();
                    scenario.files.flipBit(name, 8L * offset + offset % 8);
                    try {
                        scenario.listUnexpiredResults()
                                .forEach(result -> assertArrayEquals(result.value(), scenario.findResult(result)));
                    } catch (UncheckedIOException failure) {
                        assertInstanceOf(DamagedFileException.class, failure.getCause());
                        assertOpensDamaged(scenario.files, name + " at offset=" + offset);
                        failureCount++;
                    }
                }
            }
        }
        assertTrue(failureCount > 500, "failureCount=" + failureCount);
    }

    @Test
    void refusesUnsupportedVersionAndKeepsFiles() throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        byte[] manifest = contents.get(Manifest.FILE_NAME);
        ByteBuffer header = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        header.putInt(8, 99);
        header.putInt(0, BlockChecksum.compute(0, manifest, 4, manifest.length - 4));
        assertRefusesVersion(contents, Manifest.FILE_NAME);
    }

    @ParameterizedTest(name = "fileIndex={0}")
    @ValueSource(ints = {0, 1})
    void refusesIntactRowsOrResultFileOfUnsupportedVersion(int fileIndex) throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        byte[] manifest = contents.get(Manifest.FILE_NAME);
        Manifest.FileEntry entry = Manifest.decode(manifest).listFiles().get(fileIndex);
        byte[] content = contents.get(entry.fileName());
        content[Integer.BYTES] = 99;
        try (ShardStore store = openStore(createFileSystem(contents))) {
            assertTrue(store.wasDamaged(), "a version that contradicts the file's digest is damage");
        }

        ByteBuffer fields = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        int digestOffset = IntStream.range(0, manifest.length)
                .filter(offset -> fields.getInt(offset) == entry.digest().checksum())
                .findFirst()
                .orElseThrow();
        fields.putInt(digestOffset, BlockChecksum.compute(0, content, 0, content.length));
        fields.putInt(0, BlockChecksum.compute(0, manifest, 4, manifest.length - 4));
        assertRefusesVersion(contents, entry.fileName());
    }

    private void assertRefusesVersion(Map<String, byte[]> contents, String fileName) throws IOException {
        MemoryFileSystem files = createFileSystem(contents);
        Exception failure = assertThrows(UnsupportedFormatException.class, () -> openStore(files));
        assertTrue(failure.getMessage().startsWith(fileName + " has format version=99"), failure.getMessage());
        assertEquals(List.copyOf(contents.keySet()), files.listFiles());
    }

    @Test
    void deletesOnlyItsOwnLeftovers() throws IOException {
        Map<String, byte[]> contents = createCheckpointFiles();
        contents.put("log-1", new byte[1]);
        contents.put("vote", new byte[1]);
        Set<String> expectedNames = Set.copyOf(contents.keySet());
        List.of("rows-900", "results-901", "checkpoint.tmp").forEach(name -> contents.put(name, new byte[1]));
        MemoryFileSystem files = createFileSystem(contents);

        openStore(files).close();
        assertEquals(expectedNames, Set.copyOf(files.listFiles()));
    }

    private static void crashAfterOperations(StoreScenario scenario, long allowedCount) {
        scenario.files.crashAfterOperations(allowedCount);
        assertThrows(UncheckedIOException.class, () -> scenario.runRandomSteps(STEP_COUNT));
    }

    private static void assertOpensDamaged(MemoryFileSystem files, String fault) throws IOException {
        try (CheckpointedShardStore store = openStore(files)) {
            assertTrue(store.wasDamaged(), fault);
            assertEquals(0, store.getRows().getRowCount(), fault);
            assertEquals(LogPosition.ORIGIN, store.getCheckpointPosition(), fault);
        }
    }

    private static CheckpointedShardStore openStore(MemoryFileSystem files) throws IOException {
        return CheckpointedShardStore.open(new ManualDisk(files), StoreScenario.MEMORY_BYTES, 1, () -> {});
    }

    private static MemoryFileSystem createFileSystem(Map<String, byte[]> contents) {
        MemoryFileSystem files = new MemoryFileSystem(1);
        files.restoreFiles(contents);
        return files;
    }

    private static Map<String, byte[]> createCheckpointFiles() throws IOException {
        try (StoreScenario scenario = createSmallCheckpoint()) {
            return scenario.files.copyFiles();
        }
    }

    private static StoreScenario createSmallCheckpoint() throws IOException {
        StoreScenario scenario = new StoreScenario(1);
        for (int count = 0; count < 25; count++) {
            scenario.appendBatch();
        }
        scenario.writeCheckpoint();
        return scenario;
    }
}
