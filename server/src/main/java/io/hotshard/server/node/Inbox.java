package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tasks that can wait briefly for their thread's next poll. They wake the thread only if that poll is not due soon,
 * which saves the wake-up and lets the executor prefetch the rows of several calls together. Thread-safe.
 */
final class Inbox implements Executor {
    /** Other threads can add tasks without pause, and must not postpone the poll. */
    static final int MAX_TASKS_PER_RUN = 1024;

    private static final long MAX_DELAY_NS = 800_000;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean runScheduled = new AtomicBoolean();
    private final Runnable runner = this::runScheduledTasks;
    private final Executor thread;
    private volatile long nextRunNs = Long.MAX_VALUE;

    Inbox(Executor thread) {
        this.thread = thread;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        scheduleRunIfNeeded();
    }

    /** Runs queued tasks, and leaves any beyond MAX_TASKS_PER_RUN to a later run. The tasks' thread only. */
    void runTasks() {
        Runnable task;
        for (int count = 0; count < MAX_TASKS_PER_RUN && (task = tasks.poll()) != null; count++) {
            task.run();
        }
    }

    /** Promises to call {@link #runTasks} by the monotonic time timeNs. The tasks' thread only. */
    void setNextRunNs(long timeNs) {
        nextRunNs = timeNs;
        // A task that was added meanwhile may have relied on the previous promise.
        if (!tasks.isEmpty()) {
            scheduleRunIfNeeded();
        }
    }

    private void scheduleRunIfNeeded() {
        if (nextRunNs - SystemClock.INSTANCE.getMonotonicNs() > MAX_DELAY_NS && !runScheduled.getAndSet(true)) {
            thread.execute(runner);
        }
    }

    private void runScheduledTasks() {
        runScheduled.set(false);
        runTasks();
        if (!tasks.isEmpty()) {
            scheduleRunIfNeeded();
        }
    }
}
