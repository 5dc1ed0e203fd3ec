package io.hotshard.storage.files;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.OptionalReads;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * A write-once file that is deleted when its last reference is released. Shard thread only.
 *
 * <p>Deletion runs on the BACKGROUND queue, so tasks that were submitted to that queue earlier need no reference.
 */
public final class SharedFile {
    /**
     * The fsyncs of all logs wait while extents are freed, for the file system's journal or for the device's discards.
     * This keeps each wait below 1 ms. See journal/measurements/latency.md.
     */
    private static final long TRUNCATION_STEP_BYTES = 2L << 20;

    private final Disk disk;
    private final String name;
    private boolean isCreated;
    private int referenceCount = 1;
    private long truncatedBytes;
    private boolean isDeleted;

    SharedFile(Disk disk, String name, boolean isCreated) {
        this.disk = disk;
        this.name = name;
        this.isCreated = isCreated;
    }

    /** Returns the only reference to a file that exists. */
    public static SharedFile adoptFile(Disk disk, String name) {
        return new SharedFile(disk, name, true);
    }

    public String getName() {
        return name;
    }

    /** Submits a BACKGROUND task that creates or extends this file. */
    public <T> void submitWrite(Disk.Task<T> task, Consumer<T> onCompleted) {
        checkReferenced();
        isCreated = true;
        disk.submit(Disk.Queue.BACKGROUND, task, onCompleted);
    }

    /** Submits a BACKGROUND task that may write this file from others. If one is unreadable, onReadError runs and the replica continues. */
    public <T> void submitOptionalWrite(Disk.Task<T> task, Consumer<T> onCompleted, Runnable onReadError) {
        checkReferenced();
        isCreated = true;
        Disk.Task<T> write = files -> {
            // The deletion needs a file.
            files.createFile(name).close();
            return task.run(files);
        };
        OptionalReads.submitRead(disk, Disk.Queue.BACKGROUND, write, onCompleted, () -> {
            onReadError.run();
            return true;
        });
    }

    public void retain() {
        checkReferenced();
        referenceCount++;
    }

    public void release() {
        checkReferenced();
        if (--referenceCount == 0 && isCreated) {
            submitDeletionStep();
        }
    }

    boolean isReferenced() {
        return referenceCount > 0;
    }

    boolean isDeleted() {
        return isDeleted;
    }

    /** Returns how much of the file its deletion has freed so far. */
    long getTruncatedBytes() {
        return truncatedBytes;
    }

    private void submitDeletionStep() {
        disk.submit(Disk.Queue.BACKGROUND, this::truncateOrDelete, wasLastStep -> {
            isDeleted = wasLastStep;
            if (!wasLastStep) {
                truncatedBytes += TRUNCATION_STEP_BYTES;
                submitDeletionStep();
            }
        });
    }

    private boolean truncateOrDelete(FileSystem files) throws IOException {
        try (FileSystem.OpenFile file = files.openFile(name)) {
            long sizeBytes = file.getSize();
            if (sizeBytes > TRUNCATION_STEP_BYTES) {
                file.truncate(sizeBytes - TRUNCATION_STEP_BYTES);
                file.sync();
                return false;
            }
        }
        files.deleteFile(name);
        return true;
    }

    private void checkReferenced() {
        if (referenceCount <= 0) {
            throw new IllegalStateException("file=" + name + " is used with referenceCount=" + referenceCount);
        }
    }
}
