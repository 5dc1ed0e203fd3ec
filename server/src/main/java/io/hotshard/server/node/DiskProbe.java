package io.hotshard.server.node;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Syncs a byte periodically on a thread of its own, so that a hung or failing disk shows although no shard writes. Thread-safe. */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);
    private static final String FILE_NAME = "disk-probe";
    private static final long INTERVAL_MS = 2000;
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    /** With less free space, a write can fail for lack of it, which the replicas report as such. */
    private static final long MIN_USABLE_BYTES = 1024 * 1024;

    private final FileSystem files;
    private final InjectedFaults faults;
    private final LongSupplier monotonicClockNs;
    private final ScheduledExecutorService executor;

    /** It is unlinked while it is open, so the data directory has no further file. The executor's thread only. */
    private FileSystem.@Nullable OpenFile file;

    /** When the running probe began, or the first of the failed ones that precede it. */
    private volatile @Nullable Long startNs;

    DiskProbe(String threadName, FileSystem files, InjectedFaults faults, LongSupplier monotonicClockNs) {
        this.monotonicClockNs = monotonicClockNs;
        this.files = files;
        this.faults = faults;
        executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }

    void startProbing() {
        var _ = executor.scheduleWithFixedDelay(
                () -> FatalFailures.runGuarded(this::runProbe), 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    boolean isStalled() {
        Long runningStartNs = startNs;
        return runningStartNs != null && monotonicClockNs.getAsLong() - runningStartNs >= STALL_TIMEOUT_NS;
    }

    /** Does not wait for a running probe, which can hang. */
    @Override
    public void close() {
        if (!executor.isShutdown()) {
            executor.execute(() -> runTask(_ -> closeFile()));
            executor.shutdown();
        }
    }

    void runProbe() {
        if (startNs == null) {
            startNs = monotonicClockNs.getAsLong();
        }
        // The creation of the file also fails for lack of inodes or descriptors, which does not stop the replicas.
        if (runTask(faults.delayTask(_ -> syncByte())) || file == null || runTask(_ -> isDiskFull())) {
            startNs = null;
        }
    }

    /** A failed file system also has 0 usable bytes, but its listing throws. */
    private boolean isDiskFull() throws IOException {
        files.listFiles();
        return files.getUsableBytes() < MIN_USABLE_BYTES;
    }

    /** Returns the result of task, or false if it fails. */
    private boolean runTask(Disk.Task<Boolean> task) {
        try {
            return task.run(files);
        } catch (IOException e) {
            LOGGER.debug("The disk probe failed", e);
            return false;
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
