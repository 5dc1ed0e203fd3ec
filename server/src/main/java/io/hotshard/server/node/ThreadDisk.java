package io.hotshard.server.node;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs each queue on a thread of its own. The threads are never interrupted, since that would close their files. */
final class ThreadDisk implements Disk {
    private final FileSystem files;
    private final Executor shardThread;
    private final Consumer<Throwable> onFailure;
    private final List<ExecutorService> queues;
    private volatile boolean failed;
    /** Written on the shard thread, so that no callback follows {@link #stopTasks}. */
    private volatile boolean stopped;

    /** Callbacks run through shardThread, and so does onFailure, with the exception of a task. */
    ThreadDisk(FileSystem files, String threadPrefix, Executor shardThread, Consumer<Throwable> onFailure) {
        this.files = files;
        this.shardThread = shardThread;
        this.onFailure = onFailure;
        this.queues = Arrays.stream(Queue.values())
                .map(queue -> Thread.ofPlatform()
                        .name(threadPrefix + "-" + queue.name().toLowerCase(Locale.ROOT))
                        .daemon())
                .map(thread -> Executors.newSingleThreadExecutor(thread.factory()))
                .toList();
    }

    @Override
    public FileSystem getFileSystem() {
        return files;
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        if (!stopped) {
            queues.get(queue.ordinal()).execute(() -> runTask(task, onCompleted));
        }
    }

    /** Skips all tasks that have not started, and all callbacks. It cannot fail. */
    void skipTasks() {
        stopped = true;
    }

    /** Does the same as {@link #skipTasks}, and ends the threads. */
    void stopTasks() {
        skipTasks();
        queues.forEach(ExecutorService::shutdown);
    }

    /** Waits, after {@link #stopTasks}, until no task runs. */
    void waitUntilIdle() throws InterruptedException {
        for (ExecutorService queue : queues) {
            queue.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        }
    }

    private <T> void runTask(Task<T> task, Consumer<T> onCompleted) {
        if (stopped || failed) {
            return;
        }
        try {
            T result = task.run(files);
            shardThread.execute(() -> {
                if (!stopped && !failed) {
                    onCompleted.accept(result);
                }
            });
        } catch (IOException | RuntimeException | Error e) {
            failed = true;
            FatalFailures.reportIfOutOfMemory(e);
            shardThread.execute(() -> {
                if (!stopped) {
                    onFailure.accept(e);
                }
            });
        }
    }
}
