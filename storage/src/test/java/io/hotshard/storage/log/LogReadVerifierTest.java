package io.hotshard.storage.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LogReadVerifierTest {
    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(files);

    /** A backup does not repeat its read. */
    @ParameterizedTest(name = "faultDurationSeconds={0}")
    @CsvSource({"2, 0", "20, 1"})
    void reportsOnlyLastingFaultAfterSingleRead(int faultDurationSeconds, int expectedDamageCount) throws IOException {
        try (SegmentedLog log = SegmentedLog.open(disk, 16 * 1024, 1)) {
            log.append(new LogEntry(1, 1, 0, new byte[100]));
            log.flush();
            disk.runUntilIdle();
            log.releaseCache(1);
            for (String name : files.listFiles()) {
                files.failReads(name);
            }
            log.readEntries(1, 1024, _ -> fail("the read has succeeded"), () -> true);

            for (int second = 0; second < 30; second++) {
                disk.runUntilIdle();
                if (second == faultDurationSeconds) {
                    files.cancelReadFailures();
                }
                log.getReadVerifier().repeatFailedRead();
            }

            assertEquals(expectedDamageCount, log.getReadVerifier().getDamageCount());
        }
    }
}
