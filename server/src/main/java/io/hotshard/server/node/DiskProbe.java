package io.hotshard.server.node;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Syncs a byte periodically on a thread of its own, so that a hung disk shows although no shard writes. Thread-safe. */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);
    private static final String FILE_NAME = "disk-probe";
    private static final long INTERVAL_MS = 2000;
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final FileSystem files;
    private final InjectedFaults faults;
    private final ScheduledExecutorService executor;

    /** It is unlinked while it is open, so the data directory has no further file. The executor's thread only. */
    private FileSystem.@Nullable OpenFile file;

    /** The System.nanoTime() at which the running probe began. */
    private volatile @Nullable Long startNs;

    DiskProbe(String threadName, FileSystem files, InjectedFaults faults) {
        this.files = files;
        this.faults = faults;
        executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                () -> FatalFailures.runGuarded(this::runProbe), 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    boolean isStalled() {
        Long runningStartNs = startNs;
        return runningStartNs != null && System.nanoTime() - runningStartNs >= STALL_TIMEOUT_NS;
    }

    /** Does not wait for a running probe, which can hang. */
    @Override
    public void close() {
        if (!executor.isShutdown()) {
            executor.execute(() -> runTask(_ -> closeFile()));
            executor.shutdown();
        }
    }

    private void runProbe() {
        startNs = System.nanoTime();
        runTask(faults.delayTask(_ -> syncByte()));
        startNs = null;
    }

    /** A disk that returns errors does not hang, and the replicas report those. */
    private void runTask(Disk.Task<Boolean> task) {
        try {
            task.run(files);
        } catch (IOException e) {
            LOGGER.debug("The disk probe failed", e);
        }
    }

    private boolean syncByte() throws IOException {
        if (executor.isShutdown()) {
            return false;
        }
        if (file == null) {
            file = files.createFile(FILE_NAME);
            files.deleteFile(FILE_NAME);
        }
        file.write(0, ByteBuffer.allocate(1));
        file.sync();
        return true;
    }

    private boolean closeFile() throws IOException {
        if (file != null) {
            file.close();
        }
        return true;
    }
}
