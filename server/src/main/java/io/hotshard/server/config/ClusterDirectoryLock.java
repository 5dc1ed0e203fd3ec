package io.hotshard.server.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantLock;

/** Serializes changes to a cluster's files among processes and threads. */
public final class ClusterDirectoryLock {
    static final String FILE_NAME = ".lock";

    /** A process holds one lock per file, and closing any of its channels releases that. */
    private static final ReentrantLock THREAD_LOCK = new ReentrantLock();

    /** Must not lock the same directory again. */
    @FunctionalInterface
    public interface Task {
        void run() throws IOException;
    }

    private ClusterDirectoryLock() {}

    /** Waits for the lock of directory, and then runs task. */
    public static void runLocked(Path directory, Task task) throws IOException {
        THREAD_LOCK.lock();
        try (FileChannel channel = PrivateFiles.openFile(directory.resolve(FILE_NAME));
                var _ = channel.lock()) {
            task.run();
        } finally {
            THREAD_LOCK.unlock();
        }
    }
}
