package io.hotshard.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedLogTest {
    private static final int SEGMENT_BYTES = 4096;

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private int readErrorCount;
    private ManualDisk disk = new ManualDisk(files);
    private SegmentedLog log = openLog(SEGMENT_BYTES);

    RetainedLogTest() throws IOException {}

    @Test
    void readsCompactedEntriesWithoutTruncatedOnesAfterAPowerLoss() throws IOException {
        appendEntries(1, 50, 200);
        log.truncateSuffix(30);
        appendEntries(2, 21, 200);
        compactLog();
        files.losePower();
        log = openLog(SEGMENT_BYTES);

        for (long index = 1; index <= 50; index++) {
            LogEntry entry = readEntries(index, 1000).getFirst();
            assertEquals(new LogPosition(index < 30 ? 1 : 2, index), new LogPosition(entry.term(), entry.index()));
        }
        assertEquals(4, readEntries(1, 1000).size());
        assertEquals(1, readEntries(1, 1).size());
        assertFalse(log.getRetainedLog().containsEntry(51));
        assertEquals(7, log.getRetainedLog().getOldestTimeMs());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryEntryAfterACrashAtAnyStepOfACompaction(boolean losesPower) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int stepCount = 0; stepCount < 60; stepCount++) {
            appendEntries(1, 50, 200);
            long lastIndex = log.getLastIndex();
            log.compactPrefix(lastIndex);
            for (int step = 0; step < stepCount / 2; step++) {
                assertTrue(log.getRetainedLog().containsEntry(lastIndex), "step=" + step);
                disk.runRandomStep(random);
            }
            if (losesPower) {
                files.losePower();
            }
            log = openLog(SEGMENT_BYTES);

            for (long index = 1; index <= log.getStartPosition().index(); ) {
                List<LogEntry> entries = readEntries(index, SEGMENT_BYTES);
                assertFalse(entries.isEmpty(), "index=" + index + " stepCount=" + stepCount);
                assertEquals(index, entries.getFirst().index());
                index += entries.size();
            }
            assertEquals(lastIndex, log.getLastIndex());
            assertTrue(files.listFiles().stream().noneMatch(ConversionFile::isFileName));
        }
        assertTrue(log.getStartPosition().index() > 2500);
    }

    @Test
    void doesNotRestoreReleasedSegmentsAtAnOpening() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        log.getRetainedLog().releaseOldestSegment();
        disk.runUntilIdle();

        assertFalse(openLog(SEGMENT_BYTES).getRetainedLog().containsEntry(1));
    }

    @Test
    void reusesReleasedFiles() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        while (log.getRetainedLog().getSizeBytes() > 0) {
            log.getRetainedLog().releaseOldestSegment();
        }
        disk.runUntilIdle();
        List<String> fileNames = files.listFiles();
        appendEntries(1, 50, 200);

        assertEquals(fileNames, files.listFiles());
        assertFalse(log.getRetainedLog().containsEntry(1));
        assertFalse(openLog(SEGMENT_BYTES).wasDamaged());
    }

    @Test
    void expiresSegmentsWithATimeInTheFuture() throws IOException {
        log.getRetainedLog().setEnabled(true, 1_000_000);
        appendEntries(1, 50, 200);
        compactLog();
        log = openLog(SEGMENT_BYTES);
        RetainedLog retained = log.getRetainedLog();

        retained.dateRecoveredSegments(0, 5000, 4200);
        retained.releaseExpiredSegments(200, 1000);
        assertTrue(retained.containsEntry(1));
        retained.releaseExpiredSegments(201, 1000);
        assertEquals(0, retained.getSizeBytes());
    }

    @Test
    void keepsSegmentsWithATimeInTheFutureIfTheLastEntryTimeIsUnknown() throws IOException {
        log.getRetainedLog().setEnabled(true, 1_000_000);
        appendEntries(1, 50, 200);
        compactLog();
        log = openLog(SEGMENT_BYTES);
        RetainedLog retained = log.getRetainedLog();

        retained.dateRecoveredSegments(0, 5000, 0);
        retained.releaseExpiredSegments(1000, 1000);
        assertTrue(retained.containsEntry(1));
        retained.releaseExpiredSegments(1001, 1000);
        assertEquals(0, retained.getSizeBytes());
    }

    @Test
    void deletesReusedFilesOfALogWithoutEntries() throws IOException {
        log.getRetainedLog().setEnabled(false, 7);
        byte[] payload = new byte[200];
        Arrays.fill(payload, (byte) 'x');
        for (int round = 0; round < 3; round++) {
            for (int count = 0; count < 50; count++) {
                log.append(new LogEntry(1, log.getLastIndex() + 1, 0, payload));
                log.flush();
                disk.runUntilIdle();
            }
            compactLog();
        }

        log.endFiles();
        disk.runUntilIdle();

        files.copyFiles()
                .forEach((name, bytes) -> assertFalse(new String(bytes, ISO_8859_1).contains("x".repeat(200)), name));
        files.losePower();
        log = openLog(SEGMENT_BYTES);
        assertFalse(log.wasDamaged());
        assertEquals(new LogPosition(1, 150), log.getStartPosition());
    }

    @Test
    void prewritesReplacementsOfRetainedFilesAlsoForLargeGroups() throws IOException {
        log = openLog(256 * 1024);
        appendEntries(1, 40, 200_000);
        compactLog();
        appendEntries(1, 5, 200_000);

        assertTrue(files.copyFiles().values().stream().allMatch(bytes -> bytes.length > 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 150, 3947})
    void releasesOnlyTheDamagedSegment(int damagedOffset) throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        files.flipBit("retained-1-16-3947-7", 8L * damagedOffset);

        assertEquals(List.of(), readEntries(1, 1000));
        assertFalse(log.getRetainedLog().containsEntry(16));
        assertEquals(17, readEntries(17, 1000).getFirst().index());
    }

    @Test
    void keepsASegmentAfterAReadError() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        files.failReads("retained-1-16-3947-7");

        assertEquals(List.of(), readEntries(1, 1000));
        files.cancelReadFailures();

        assertEquals(4, readEntries(1, 1000).size());
        assertEquals(1, readErrorCount);
    }

    @Test
    void continuesWithoutADeletedFile() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        files.deleteFile("retained-1-16-3947-7");

        assertEquals(List.of(), readEntries(1, 1000));
        assertFalse(log.getRetainedLog().containsEntry(1));
    }

    @Test
    void keepsNoEntryThatAResetOrARepairCanReplace() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        appendEntries(1, 20, 200);
        log.reset(new LogPosition(2, 20));
        disk.runUntilIdle();
        assertTrue(log.getRetainedLog().containsEntry(16));
        assertFalse(LongStream.rangeClosed(21, 70).anyMatch(log.getRetainedLog()::containsEntry));

        log = openLog(SEGMENT_BYTES);
        log.recordDamage();
        assertEquals(0, openLog(SEGMENT_BYTES).getRetainedLog().getSizeBytes());
    }

    @Test
    void keepsPinnedSegmentsAcrossAnOpeningAndRestartsTheirRetention() throws IOException {
        appendEntries(1, 50, 200);
        compactLog();
        log.getRetainedLog().releaseExpiredSegments(0, 100);
        appendEntries(1, 50, 200);
        compactLog();
        log.getRetainedLog().releaseExpiredSegments(50, 100);
        log.getRetainedLog().pinSegments(50);
        disk.runUntilIdle();
        files.losePower();
        log = openLog(SEGMENT_BYTES);
        RetainedLog retained = log.getRetainedLog();

        retained.dateRecoveredSegments(0, 1000, 7);
        retained.releaseExpiredSegments(0, 100);
        assertFalse(retained.containsEntry(50));
        assertEquals(51, readEntries(51, 1).getFirst().index());

        retained.setEnabled(true, 1000);
        retained.unpinSegments(0);
        retained.releaseExpiredSegments(100, 100);
        disk.runUntilIdle();
        assertEquals(51, readEntries(51, 1).getFirst().index());
        assertEquals(1000, openLog(SEGMENT_BYTES).getRetainedLog().getOldestTimeMs());
        retained.releaseExpiredSegments(101, 100);
        assertFalse(retained.containsEntry(100));
    }

    private SegmentedLog openLog(int segmentBytes) throws IOException {
        disk = new ManualDisk(files);
        SegmentedLog opened = SegmentedLog.open(disk, segmentBytes, LogScenario.SECRET);
        opened.getRetainedLog().setEnabled(true, 7);
        return opened;
    }

    private void appendEntries(long term, int entryCount, int payloadBytes) {
        for (int count = 0; count < entryCount; count++) {
            log.append(new LogEntry(term, log.getLastIndex() + 1, 0, new byte[payloadBytes]));
            log.flush();
            disk.runUntilIdle();
        }
    }

    private void compactLog() {
        log.compactPrefix(log.getLastIndex());
        disk.runUntilIdle();
    }

    private List<LogEntry> readEntries(long fromIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        log.getRetainedLog().readEntries(fromIndex, maxBytes, _ -> true, entries::addAll, () -> readErrorCount++);
        disk.runUntilIdle();
        return entries;
    }
}
