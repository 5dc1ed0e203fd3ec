package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
    @ExpectedToFail(
            value = "an opening and a vote each create a file",
            withExceptions = {MemoryFileSystem.DeviceException.class, UncheckedIOException.class})
    void opensLogAndStartsTerm() throws IOException {
        MemoryFileSystem files = new MemoryFileSystem(1);
        SegmentedLog.format(files, new byte[1]);
        startTerm(files, 1);

        files.failCreationsWhileFull();
        files.setCapacityBytes(0);

        startTerm(files, 2);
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
