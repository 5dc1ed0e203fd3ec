package io.hotshard.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IncrementPlannerTest {
    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private final ManualDisk disk = new ManualDisk(files);

    @Test
    void repeatsAFailedRead() throws IOException {
        SegmentedLog log = SegmentedLog.open(disk, 4096, 1);
        log.append(new LogEntry(1, 1, 0, new BatchFormat().takeBatch()));
        log.flush();
        disk.runUntilIdle();
        log.releaseCache(1);
        for (String name : files.listFiles()) {
            files.failReads(name);
        }
        List<Runnable> retries = new ArrayList<>();
        IncrementPlanner planner = new IncrementPlanner(log, retries::add, 0, 1);

        for (int count = 0; count < 2; count++) {
            planner.continueReading();
            disk.runUntilIdle();
        }
        assertEquals(1, retries.size());
        assertFalse(planner.isComplete());

        files.cancelReadFailures();
        retries.getFirst().run();
        planner.continueReading();
        disk.runUntilIdle();
        assertTrue(planner.isComplete());
        planner.close();
    }
}
