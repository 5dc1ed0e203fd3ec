package io.hotshard.bench.executor;

import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Runs tasks between a replica's steps, and completes each after a fixed virtual latency. */
final class SteppedDisk implements Disk {
    private record Completion(long timeMs, Runnable callback) {}

    private final FileSystem files;
    private final VirtualClock clock;
    private final int latencyMs;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Completion> completions = new ArrayDeque<>();

    SteppedDisk(FileSystem files, VirtualClock clock, int latencyMs) {
        this.files = files;
        this.clock = clock;
        this.latencyMs = latencyMs;
    }

    @Override
    public FileSystem getFileSystem() {
        return files;
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        tasks.add(() -> {
            try {
                T result = task.run(files);
                completions.add(new Completion(clock.getWallTimeMs() + latencyMs, () -> onCompleted.accept(result)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    void runDueCallbacks() {
        while (!completions.isEmpty() && completions.getFirst().timeMs() <= clock.getWallTimeMs()) {
            completions.remove().callback().run();
        }
    }
}
