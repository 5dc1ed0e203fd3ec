package io.hotshard.cluster;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.LogListing;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica open if a task fails because another program has removed its files, since its memory is then its only copy.
 * That task and all later writes never complete. {@link DiskMonitor} reports the removal, and the replica asks for a permit.
 */
final class RemovedFilesDisk implements Disk {
    private final Disk disk;

    /** The failure that showed the removal. The queues' threads share it. */
    private volatile @Nullable NoSuchFileException removalFailure;

    RemovedFilesDisk(Disk disk) {
        this.disk = disk;
    }

    @Override
    public FileSystem getFileSystem() {
        return disk.getFileSystem();
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        disk.<Runnable>submit(queue, files -> runTask(queue, task, files, onCompleted), Runnable::run);
    }

    /** Returns the completion. */
    private <T> Runnable runTask(Queue queue, Task<T> task, FileSystem files, Consumer<T> onCompleted)
            throws IOException {
        NoSuchFileException failure = removalFailure;
        if (failure != null) {
            requireRemoval(files, failure);
            if (queue != Queue.READ) {
                return () -> {};
            }
        }
        try {
            T result = task.run(files);
            return () -> onCompleted.accept(result);
        } catch (NoSuchFileException e) {
            requireRemoval(files, e);
            removalFailure = e;
            return () -> {};
        }
    }

    /** Throws failure if the log's files exist, as after a remount, so that the replica reopens from them. */
    private static void requireRemoval(FileSystem files, NoSuchFileException failure) throws IOException {
        if (LogListing.readFrom(files).hasSegments()) {
            throw failure;
        }
    }
}
