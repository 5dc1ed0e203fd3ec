package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another program takes every byte that the log frees. */
final class FullFileSystemTest {
    private static final int SEGMENT_BYTES = 4096;

    @Test
    void opensLogAndStartsTerm() throws IOException {
        startTerm(fillFileSystem(1), 2);
    }

    /** The entries exceed the room in the last segment, so the later openings use the spare files. */
    @Test
    void opensLogRepeatedly() throws IOException {
        MemoryFileSystem files = fillFileSystem(1);
        for (int term = 2; term < 100; term++) {
            startTerm(files, term);
            files.losePower();
        }
    }

    @Test
    void keepsDurableEntriesAfterPowerLossAtEachOperation() throws IOException {
        for (int seed = 0; seed < 400; seed++) {
            MemoryFileSystem files = fillFileSystem(seed);
            long durableIndex = 1;
            for (int openingCount = 0; openingCount < 4; openingCount++) {
                files.crashAfterOperations((seed >> openingCount) % 16);
                ManualDisk disk = new ManualDisk(files);
                try (SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, LogScenario.SECRET)) {
                    assertFalse(log.wasDamaged(), "seed=" + seed);
                    assertTrue(log.getLastIndex() >= durableIndex, "seed=" + seed);
                    // A torn group of an earlier opening has records at the same offsets.
                    long term = 2L + openingCount;
                    for (long index = 2; index <= log.getLastIndex(); index++) {
                        assertTrue(log.getTerm(index - 1) <= log.getTerm(index), "seed=" + seed);
                    }
                    for (int entryCount = 0; entryCount < 4 - openingCount; entryCount++) {
                        log.append(new LogEntry(term, log.getLastIndex() + 1, 0, new byte[300]));
                    }
                    log.flush();
                    disk.runUntilIdle();
                    durableIndex = log.getDurableIndex();
                } catch (MemoryFileSystem.CrashException | UncheckedIOException _) {
                    // The next opening checks the outcome.
                }
                files.losePower();
            }
            try (SegmentedLog log = SegmentedLog.open(new ManualDisk(files), SEGMENT_BYTES, LogScenario.SECRET)) {
                assertFalse(log.wasDamaged(), "seed=" + seed);
                assertTrue(log.getLastIndex() >= durableIndex, "seed=" + seed);
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "a log without preallocated space cannot start a term",
            withExceptions = {MemoryFileSystem.DeviceException.class, UncheckedIOException.class})
    void opensLogThatHadNoSpaceToPreallocate() throws IOException {
        MemoryFileSystem files = new MemoryFileSystem(1);
        files.setCapacityBytes(SEGMENT_BYTES);
        SegmentedLog.format(files, new byte[1]);
        startTerm(files, 1);

        files.failCreationsWhileFull();
        files.setCapacityBytes(0);

        startTerm(files, 2);
    }

    private static MemoryFileSystem fillFileSystem(long seed) throws IOException {
        MemoryFileSystem files = new MemoryFileSystem(seed);
        SegmentedLog.format(files, new byte[1]);
        startTerm(files, 1);
        files.failCreationsWhileFull();
        files.setCapacityBytes(0);
        return files;
    }

    private static void startTerm(MemoryFileSystem files, int term) throws IOException {
        ManualDisk disk = new ManualDisk(files);
        try (SegmentedLog log = SegmentedLog.open(disk, SEGMENT_BYTES, LogScenario.SECRET)) {
            AtomicInteger durableTerm = new AtomicInteger();
            log.saveHardState(new byte[] {(byte) term}, () -> durableTerm.set(term));
            log.append(new LogEntry(term, term, 0, new byte[0]));
            log.flush();
            disk.runUntilIdle();
            assertEquals(term, durableTerm.get());
            assertEquals(term, log.getDurableIndex());
        }
    }
}
