package io.hotshard.storage.log;

import static io.hotshard.storage.log.LogScenario.SECRET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest {
    private static final int SEGMENT_BYTES = 256 * 1024;

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(files);

    @Test
    void opensAnEmptyDirectoryWithoutDamageOrTasks() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        assertEquals(LogPosition.ORIGIN, log.getStartPosition());
        assertNull(log.getHardState());
        assertFalse(log.wasDamaged());
        assertFalse(disk.runRandomStep(new SplittableRandom(1)));
    }

    @Test
    void commitsEntriesAppendedDuringAWriteWithOneWriteAndOneSync() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        long operationCount = files.getOperationCount();
        for (int count = 0; count < 10; count++) {
            appendAndFlush(log, 100);
        }
        while (disk.runStep(Disk.Queue.LOG)) {
            assertTrue(List.of(0L, 1L, 10L).contains(log.getDurableIndex()));
        }
        assertEquals(10, log.getDurableIndex());
        assertEquals(4, files.getOperationCount() - operationCount);
    }

    @Test
    void cachesEntriesUntilTheyAreReleasedAndDurable() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        appendAndFlush(log, 100);
        appendAndFlush(log, 100);
        log.releaseCache(1);
        assertNotNull(log.findCachedEntry(1));
        disk.runUntilIdle();
        assertNull(log.findCachedEntry(1));
        assertNotNull(log.findCachedEntry(2));
        assertEquals(100 + LogRecord.HEADER_BYTES, log.getBytesAfter(1));
    }

    @Test
    void reusesCompactedFiles() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        List<String> namesAfterWarmUp = List.of();
        for (int round = 0; round < 10; round++) {
            for (int count = 0; count < 100; count++) {
                appendAndFlush(log, 8000);
                disk.runUntilIdle();
            }
            log.compactPrefix(log.getLastIndex());
            disk.runUntilIdle();
            if (round == 1) {
                namesAfterWarmUp = files.listFiles();
            }
        }
        assertEquals(new LogPosition(1, 1000), log.getStartPosition());
        assertEquals(namesAfterWarmUp, files.listFiles());
    }

    @Test
    void stopsPrewritingWhenGroupsAreLarge() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
        for (int count = 0; count < 40; count++) {
            appendAndFlush(log, 200_000);
            disk.runUntilIdle();
        }
        long emptyFileCount = files.copyFiles().values().stream()
                .filter(bytes -> bytes.length == 0)
                .count();
        assertEquals(2, emptyFileCount);
    }

    @Test
    void prewritesSpareFileGraduallyWhileTheLogGrows() throws IOException {
        int segmentBytes = 2 << 20;
        SegmentedLog log = SegmentedLog.open(disk, segmentBytes, SECRET);

        appendUntil(log, segmentBytes + segmentBytes / 5);
        assertEquals(segmentBytes / 2, files.copyFiles().get(LogFiles.formatSegmentName(4)).length);

        appendUntil(log, segmentBytes + segmentBytes / 2);
        assertEquals(segmentBytes, files.copyFiles().get(LogFiles.formatSegmentName(4)).length);
    }

    private void appendUntil(SegmentedLog log, int logBytes) {
        while (log.getBytesAfter(0) < logBytes) {
            appendAndFlush(log, 30_000);
            disk.runUntilIdle();
        }
    }

    @Test
    void rejectsAnUnknownFormatVersion() {
        LogRecord record = new SegmentHeader(1, 1, LogPosition.ORIGIN, 0).toRecord();
        record.payload().putInt(0, 9);
        ByteBuffer bytes = ByteBuffer.allocate(SegmentHeader.RECORD_BYTES);
        record.writeHeader(bytes);
        files.restoreFiles(Map.of("log-1", bytes.put(record.payload()).array()));
        Exception error =
                assertThrows(UnsupportedFormatException.class, () -> SegmentedLog.open(disk, SEGMENT_BYTES, SECRET));
        assertEquals(
                "log-1 has format version=9, but this build reads versions 1 to 2; run the release that wrote it",
                error.getMessage());
    }

    @Test
    void rejectsLongerVoteFileOfUnknownVersion() {
        ByteBuffer vote = ByteBuffer.allocate(4 * VoteFile.MAX_HARD_STATE_BYTES).putInt(Integer.BYTES, 9);
        vote.putInt(0, LogRecord.computeChecksum(vote.position(Integer.BYTES)));
        files.restoreFiles(Map.of("vote", vote.array()));
        assertThrows(UnsupportedFormatException.class, () -> SegmentedLog.open(disk, SEGMENT_BYTES, SECRET));
    }

    @Test
    void storesEntriesLargerThanASegmentInLocalFiles(@TempDir Path directory) throws IOException {
        ManualDisk localDisk = new ManualDisk(new LocalFileSystem(directory));
        SegmentedLog.format(localDisk.getFileSystem(), new byte[] {1});
        List<String> expectedEntries = new ArrayList<>();
        try (SegmentedLog log = SegmentedLog.open(localDisk, SEGMENT_BYTES, SECRET)) {
            for (int payloadBytes : new int[] {0, 10, 5 * 1024 * 1024, 10, SEGMENT_BYTES}) {
                expectedEntries.add(LogScenario.describeEntry(appendAndFlush(log, payloadBytes)));
            }
            localDisk.runUntilIdle();
        }
        try (SegmentedLog log = SegmentedLog.open(localDisk, SEGMENT_BYTES, SECRET)) {
            assertEquals(expectedEntries, LogScenario.readAllEntries(log, localDisk));
            assertFalse(log.wasDamaged());
        }
    }

    private static LogEntry appendAndFlush(Log log, int payloadBytes) {
        LogEntry entry = new LogEntry(1, log.getLastIndex() + 1, 255, new byte[payloadBytes]);
        new SplittableRandom(entry.index()).nextBytes(entry.payload());
        log.append(entry);
        log.flush();
        return entry;
    }
}
