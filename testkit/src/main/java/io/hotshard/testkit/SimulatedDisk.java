package io.hotshard.testkit;

import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** The disk of one opening of a replica. A task runs after a delay, and its callback after another. */
final class SimulatedDisk implements Disk {
    private final EventQueue events;
    private final ReplicaHost host;
    private final ReplicaLifecycle lifecycle;
    private final Map<Queue, ArrayDeque<Runnable>> tasksByQueue = new EnumMap<>(Queue.class);
    private boolean stopped;

    SimulatedDisk(EventQueue events, ReplicaHost host, ReplicaLifecycle lifecycle) {
        this.events = events;
        this.host = host;
        this.lifecycle = lifecycle;
    }

    @Override
    public FileSystem getFileSystem() {
        return host.getFiles();
    }

    @Override
    public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompleted) {
        ArrayDeque<Runnable> tasks = tasksByQueue.computeIfAbsent(queue, _ -> new ArrayDeque<>());
        tasks.add(() -> {
            try {
                host.getNode().getCpu().chargeDiskTask();
                T result = task.run(host.getFiles());
                scheduleStep(queue, () -> {
                    tasks.removeFirst();
                    startNextTask(queue, tasks);
                    lifecycle.runGuarded(() -> onCompleted.accept(result));
                });
            } catch (IOException e) {
                lifecycle.handleFailure(e);
            }
        });
        if (tasks.size() == 1) {
            startNextTask(queue, tasks);
        }
    }

    void stopTasks() {
        stopped = true;
    }

    private void startNextTask(Queue queue, ArrayDeque<Runnable> tasks) {
        if (!tasks.isEmpty()) {
            scheduleStep(queue, tasks.getFirst());
        }
    }

    private void scheduleStep(Queue queue, Runnable step) {
        events.schedule(
                host.drawDiskDelayNs() + host.getAddedDelayNs(queue),
                () -> host.executeDiskStep(queue, () -> {
                    if (!stopped) {
                        step.run();
                    }
                }));
    }
}
