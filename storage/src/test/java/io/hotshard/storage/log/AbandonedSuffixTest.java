package io.hotshard.storage.log;

import static io.hotshard.storage.log.LogScenario.SECRET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AbandonedSuffixTest {
    private static final int SEGMENT_BYTES = 4096;

    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(files);
    private SegmentedLog log;

    @BeforeEach
    void openLog() throws IOException {
        log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
    }

    @Test
    void copiesStoredAndUnwrittenEntriesBeforeReset() throws IOException {
        List<String> entries = new ArrayList<>(appendEntries(1, 20, 1000));
        disk.runUntilIdle();
        log.releaseCache(17);
        entries.addAll(appendEntries(2, 3, 1000));

        assertFalse(log.keepSuffix(3));
        log.reset(new LogPosition(3, 100));
        appendEntries(3, 40, 1000);
        disk.runUntilIdle();
        files.losePower();
        openLog();

        assertFalse(log.wasDamaged());
        assertEquals(entries.subList(2, 23), readEntries("abandoned-log-2-3-23"));
    }

    @Test
    void copiesEqualSuffixOnce() {
        appendEntries(1, 2, 10);
        assertFalse(log.keepSuffix(1));
        disk.runUntilIdle();
        long operationCount = files.getOperationCount();

        assertTrue(log.keepSuffix(1));

        disk.runUntilIdle();
        assertEquals(operationCount, files.getOperationCount());
    }

    @Test
    void usesAtMostOneSixteenthOfUsableSpace() {
        List<String> entries = appendEntries(1, 20, 1000);
        disk.runUntilIdle();
        files.setCapacityBytes(files.getUsedBytes() + 16 * 5_800);

        log.keepSuffix(1);
        disk.runUntilIdle();

        assertEquals(entries.subList(0, 5), readEntries("abandoned-log-1-1-20"));
    }

    @Test
    void boundsAllFilesTogetherAndStillNamesEachSuffix() throws IOException {
        try (var file = files.createFile("abandoned-log-0-1-1")) {
            file.write(0, ByteBuffer.allocate(AbandonedSuffix.MAX_TOTAL_BYTES - 1500));
        }
        List<String> entries = appendEntries(1, 2, 1000);
        log.keepSuffix(1);
        log.truncateSuffix(1);
        appendEntries(2, 2, 1000);
        log.keepSuffix(1);
        disk.runUntilIdle();

        assertEquals(entries.subList(0, 1), readEntries("abandoned-log-1-1-2"));
        assertEquals(List.of(), readEntries("abandoned-log-2-1-2"));
    }

    private List<String> appendEntries(long term, int entryCount, int payloadBytes) {
        List<String> descriptions = new ArrayList<>();
        for (int count = 0; count < entryCount; count++) {
            LogEntry entry = new LogEntry(term, log.getLastIndex() + 1, 0, new byte[payloadBytes]);
            new SplittableRandom(entry.index()).nextBytes(entry.payload());
            log.append(entry);
            descriptions.add(LogScenario.describeEntry(entry));
        }
        log.flush();
        return descriptions;
    }

    private List<String> readEntries(String fileName) {
        ByteBuffer bytes = ByteBuffer.wrap(files.copyFiles().get(fileName));
        assertEquals(1, bytes.get(0), "the format version");
        List<String> descriptions = new ArrayList<>();
        for (int offset = 1; offset < bytes.limit(); ) {
            LogRecord record = LogRecord.read(bytes, 0, offset);
            descriptions.add(LogScenario.describeEntry(record.copyEntry()));
            offset = record.getEndOffset();
        }
        return descriptions;
    }
}
