package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.LocalFileSystem;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opening a log reads its segments in pieces. */
final class LargeSegmentTest {
    private static final int MIB = 1 << 20;

    @Test
    void opensSegmentWithFarLessHeapThanItsSize(@TempDir Path directory) throws IOException {
        FileSystem files = new LocalFileSystem(directory);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> payloads = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            byte[] payload = new byte[index == 30 ? 2 * MIB : random.nextInt(MIB / 2)];
            random.nextBytes(payload);
            payloads.add(payload);
        }
        writeLog(files, 64 * MIB, payloads);

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ManualDisk disk = new ManualDisk(files);
        try (SegmentedLog log = SegmentedLog.open(disk, MIB, 1)) {
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
            assertTrue(allocatedBytes < 24 * MIB, "allocatedBytes=" + allocatedBytes);
            assertFalse(log.wasDamaged());
            assertEquals(payloads.size(), log.getLastIndex());
            List<LogEntry> entries = new ArrayList<>();
            log.readEntries(1, 64 * MIB, entries::addAll);
            disk.runUntilIdle();
            assertArrayEquals(
                    payloads.toArray(), entries.stream().map(LogEntry::payload).toArray());
        }
    }

    /** The only proof of the damage is the header of the second entry. */
    @Test
    void findsLaterGroupAtEveryOffsetAroundEndOfBuffer() throws IOException {
        for (int shortfall = 0; shortfall <= 4 * LogRecord.HEADER_BYTES; shortfall++) {
            FileSystem files = new MemoryFileSystem(1);
            writeLog(files, 2 * MIB, List.of(new byte[SegmentScanner.BUFFER_BYTES - shortfall], new byte[1]));
            try (FileSystem.OpenFile file = files.openFile(LogFiles.formatSegmentName(1))) {
                file.write(MIB / 2, ByteBuffer.wrap(new byte[] {1}));
            }
            try (SegmentedLog log = SegmentedLog.open(new ManualDisk(files), 4096, 1)) {
                assertTrue(log.wasDamaged(), "shortfall=" + shortfall);
            }
        }
    }

    /** Writes each payload as a group of its own. */
    private static void writeLog(FileSystem files, int segmentBytes, List<byte[]> payloads) throws IOException {
        ManualDisk disk = new ManualDisk(files);
        try (SegmentedLog log = SegmentedLog.open(disk, segmentBytes, 1)) {
            log.setSpaceNeeded(true);
            for (byte[] payload : payloads) {
                log.append(new LogEntry(1, log.getLastIndex() + 1, 0, payload));
                log.flush();
                disk.runUntilIdle();
            }
        }
    }
}
