package io.hotshard.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A disk for tests, which runs tasks on the calling thread when told to. A task takes two steps, its file work and
 * its callback. A task's IOException is rethrown as UncheckedIOException, and no step runs after it.
 */
public final class ManualDisk implements Disk {
    private final FileSystem files;
    private final Map<Queue, ArrayDeque<Runnable>> stepsByQueue = new EnumMap<>(Queue.class);
    private boolean failed;

    public ManualDisk(FileSystem files) {
        this.files = files;
    }

    @Override
    public FileSystem getFileSystem() {
        return files;
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        getSteps(queue).addLast(() -> {
            try {
                T result = task.run(files);
                getSteps(queue).addFirst(() -> onCompleted.accept(result));
            } catch (IOException e) {
                failed = true;
                throw new UncheckedIOException(e);
            }
        });
    }

    public boolean hasPendingSteps(Queue queue) {
        return !failed && !getSteps(queue).isEmpty();
    }

    /** Runs the next step of queue, and returns whether there was one. */
    public boolean runStep(Queue queue) {
        if (!hasPendingSteps(queue)) {
            return false;
        }
        getSteps(queue).removeFirst().run();
        return true;
    }

    /** Runs the next step of a random queue, and returns whether there was one. */
    public boolean runRandomStep(RandomGenerator random) {
        List<Queue> busyQueues =
                Arrays.stream(Queue.values()).filter(this::hasPendingSteps).toList();
        return !busyQueues.isEmpty() && runStep(busyQueues.get(random.nextInt(busyQueues.size())));
    }

    /** Runs steps, those of newly submitted tasks included, until none is left. */
    public void runUntilIdle() {
        boolean progressed = true;
        while (progressed) {
            progressed = false;
            for (Queue queue : Queue.values()) {
                progressed |= runStep(queue);
            }
        }
    }

    private ArrayDeque<Runnable> getSteps(Queue queue) {
        return stepsByQueue.computeIfAbsent(queue, _ -> new ArrayDeque<>());
    }
}
