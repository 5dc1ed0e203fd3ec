package io.hotshard.storage.disk;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs one replica's blocking file work off its shard thread. */
public interface Disk {
    /** Tasks of one queue run one at a time and complete in order. Queues run concurrently. */
    enum Queue {
        /** Log appends and votes, on which commits wait. */
        LOG,
        /** Reads of old log entries and request results. */
        READ,
        /** Checkpoints, result files, segment preallocation and deletions. */
        BACKGROUND
    }

    @FunctionalInterface
    interface Task<T> {
        T run(FileSystem files) throws IOException;
    }

    /** Returns the files for blocking access, which is allowed only while a replica is being opened. */
    FileSystem getFileSystem();

    /**
     * Runs task, and later passes its result to onCompleted on the shard thread. If task throws, the replica is
     * stopped, no further task or callback of this disk runs, and the replica is reopened from its files.
     */
    <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted);
}
