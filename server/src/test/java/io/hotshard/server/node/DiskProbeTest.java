package io.hotshard.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.storage.disk.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class DiskProbeTest {
    private final MemoryFileSystem files = new MemoryFileSystem(1);
    private long nowNs;

    @AutoClose
    private final DiskProbe probe = new DiskProbe("disk-probe", files, new InjectedFaults(), () -> nowNs);

    @Test
    void reportsDiskWhoseSyncsHaveFailedForTenSeconds() {
        List<Boolean> results = new ArrayList<>();
        for (int probeCount = 0; probeCount < 3; probeCount++) {
            files.failSyncAfter(0);
            results.add(runProbeAndAdvanceTime());
        }
        results.add(runProbeAndAdvanceTime());

        assertEquals(List.of(false, true, true, false), results);
    }

    @Test
    void ignoresFullDisk() {
        files.setCapacityBytes(0);

        assertEquals(List.of(false, false), List.of(runProbeAndAdvanceTime(), runProbeAndAdvanceTime()));
    }

    @Test
    void reportsFailedFileSystemThatShowsNoUsableSpace() {
        probe.runProbe();
        files.setCapacityBytes(0);
        files.crashAfterOperations(0);

        assertEquals(List.of(false, true), List.of(runProbeAndAdvanceTime(), runProbeAndAdvanceTime()));
    }

    private boolean runProbeAndAdvanceTime() {
        probe.runProbe();
        nowNs += TimeUnit.SECONDS.toNanos(5);
        return probe.isStalled();
    }
}
