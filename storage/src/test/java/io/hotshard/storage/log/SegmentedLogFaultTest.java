package io.hotshard.storage.log;

import static io.hotshard.storage.log.LogScenario.SECRET;
import static io.hotshard.storage.log.LogScenario.SEGMENT_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogFaultTest {
    private static final byte[] HARD_STATE = {1, 2, 3};
    private static final int ENTRY_COUNT = 24;

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final List<String> writtenEntries = new ArrayList<>();

    static LongStream generateSeeds() {
        return LongStream.range(0, 10);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void survivesPowerLossAtEveryFileOperation(long seed) throws IOException {
        boolean completed = false;
        for (int operationCount = 0; !completed; operationCount++) {
            MemoryFileSystem failingFiles = new MemoryFileSystem(operationCount);
            LogScenario scenario = new LogScenario(failingFiles, seed);
            failingFiles.crashAfterOperations(operationCount);
            completed = scenario.runSteps(150);
            failingFiles.losePower();
            assertTrue(scenario.runSteps(20));
            failingFiles.losePower();
            assertTrue(scenario.runSteps(0));
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void survivesSequencesOfCrashesFsyncErrorsAndFullDisks(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        MemoryFileSystem failingFiles = new MemoryFileSystem(seed);
        LogScenario scenario = new LogScenario(failingFiles, seed);
        for (int round = 0; round < 1000; round++) {
            switch (random.nextInt(4)) {
                case 0 -> failingFiles.crashAfterOperations(random.nextInt(40));
                case 1 -> failingFiles.failSyncAfter(random.nextInt(15));
                case 2 -> failingFiles.setCapacityBytes(failingFiles.getUsedBytes() + random.nextInt(5000));
                default -> {
                    failingFiles.setCapacityBytes(Long.MAX_VALUE);
                    failingFiles.cancelSyncFailure();
                    assertTrue(scenario.runSteps(0), "round=" + round);
                }
            }
            scenario.runSteps(random.nextInt(40));
            if (random.nextBoolean()) {
                failingFiles.losePower();
            } else {
                failingFiles.restartProcess();
            }
        }
    }

    @Test
    void reportsEveryBitFlipThatLosesMoreThanTheLastGroup() throws IOException {
        SortedMap<String, byte[]> original = writeLog();
        int damagedCount = 0;
        for (String name : original.keySet()) {
            for (long offset = 0; offset < original.get(name).length; offset++) {
                files.restoreFiles(original);
                files.flipBit(name, offset * Byte.SIZE + offset % Byte.SIZE);
                SegmentedLog log = checkRecovery(name + " offset=" + offset);
                assertEquals(name.equals("vote"), log.getHardState() == null);
                damagedCount += log.wasDamaged() ? 1 : 0;
            }
        }
        assertTrue(damagedCount > (ENTRY_COUNT - 1) * 200, "damagedCount=" + damagedCount);
    }

    @Test
    void recoversAPrefixFromFuzzedFiles() throws IOException {
        SortedMap<String, byte[]> original = writeLog();
        List<String> names = List.copyOf(original.keySet());
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3000; round++) {
            SortedMap<String, byte[]> fuzzed = new TreeMap<>(original);
            String name = names.get(random.nextInt(names.size()));
            byte[] bytes = original.get(name).clone();
            byte[] otherBytes = original.get(names.get(random.nextInt(names.size())));
            int offset = random.nextInt(Math.min(bytes.length, otherBytes.length));
            int length = random.nextInt(Math.min(bytes.length, otherBytes.length) - offset + 1);
            switch (random.nextInt(4)) {
                case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(2 * bytes.length));
                case 1 -> Arrays.fill(bytes, offset, offset + length, (byte) random.nextInt());
                case 2 -> System.arraycopy(otherBytes, offset, bytes, offset, length);
                default -> random.nextBytes(bytes);
            }
            fuzzed.put(name, bytes);
            files.restoreFiles(fuzzed);
            ManualDisk disk = new ManualDisk(files);
            List<String> entries = LogScenario.readAllEntries(SegmentedLog.open(disk, SEGMENT_BYTES, SECRET), disk);
            assertEquals(writtenEntries.subList(0, entries.size()), entries, "round=" + round);
        }
    }

    @Test
    void reportsDamageUntilTheNextHardStateIsSaved() throws IOException {
        writeLog();
        files.deleteFile("log-2");
        assertTrue(checkRecovery("first opening").wasDamaged());
        files.losePower();
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        assertTrue(log.wasDamaged());
        assertArrayEquals(HARD_STATE, log.getHardState());
        log.saveHardState(HARD_STATE, () -> {});
        disk.runUntilIdle();
        assertFalse(
                SegmentedLog.open(new ManualDisk(files), SEGMENT_BYTES, SECRET).wasDamaged());
    }

    @Test
    void stopsTheReplicaIfAReadFindsDamage() throws IOException {
        writeLog();
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        files.flipBit("log-2", 200 * Byte.SIZE);
        UncheckedIOException error =
                assertThrows(UncheckedIOException.class, () -> LogScenario.readAllEntries(log, disk));
        assertEquals("log-2 has a damaged record at offset=59", error.getCause().getMessage());
    }

    @ParameterizedTest(name = "guessedSequence={0}")
    @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, Long.MAX_VALUE})
    void takesNoPayloadInReusedFileForARecord(long guessedSequence) throws IOException {
        SegmentedLog.format(files, HARD_STATE);
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        // The payload fills a segment, and ends with a record that is well-formed at its offset in the file.
        int recordOffset = SEGMENT_BYTES - LogRecord.HEADER_BYTES;
        int payloadOffset = SegmentHeader.RECORD_BYTES + LogRecord.HEADER_BYTES;
        ByteBuffer payload = ByteBuffer.allocate(SEGMENT_BYTES - payloadOffset);
        new LogRecord(
                        LogRecord.Kind.ENTRY,
                        guessedSequence,
                        recordOffset,
                        true,
                        new LogPosition(1, 1),
                        0,
                        ByteBuffer.allocate(0))
                .writeHeader(payload.position(recordOffset - payloadOffset));
        for (int index = 1; index <= 4; index++) {
            log.append(new LogEntry(1, index, 7, payload.array()));
            log.flush();
            disk.runUntilIdle();
            log.compactPrefix(index);
            disk.runUntilIdle();
        }

        SegmentedLog reopenedLog = SegmentedLog.open(new ManualDisk(files), SEGMENT_BYTES, SECRET);
        assertFalse(reopenedLog.wasDamaged());
        assertEquals(4, reopenedLog.getLastIndex());
    }

    /** Writes one entry per group, over several segments. */
    private SortedMap<String, byte[]> writeLog() throws IOException {
        SegmentedLog.format(files, HARD_STATE);
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            byte[] payload = new byte[200];
            Arrays.fill(payload, (byte) index);
            LogEntry entry = new LogEntry(1 + index / 10, index, 7, payload);
            log.append(entry);
            log.flush();
            disk.runUntilIdle();
            writtenEntries.add(LogScenario.describeEntry(entry));
        }
        return files.copyFiles();
    }

    private SegmentedLog checkRecovery(String description) throws IOException {
        ManualDisk disk = new ManualDisk(files);
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        List<String> entries = LogScenario.readAllEntries(log, disk);
        assertEquals(writtenEntries.subList(0, entries.size()), entries, description);
        assertTrue(log.wasDamaged() || entries.size() >= ENTRY_COUNT - 1, description);
        return log;
    }
}
