package io.hotshard.server.node;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs tasks one at a time and in order, on a loop that can change. Thread-safe. */
final class Mailbox implements Executor {
    /** After this many tasks, the loop gets a chance to poll. */
    private static final int MAX_TASKS_PER_RUN = 64;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    /** While it is positive, exactly one call of runTasks is queued or running. */
    private final AtomicInteger taskCount = new AtomicInteger();

    private final Runnable runner = this::runTasks;
    private volatile NodeLoop loop;

    Mailbox(NodeLoop loop) {
        this.loop = loop;
    }

    NodeLoop getLoop() {
        return loop;
    }

    /** Must be the last thing that a task, or the present loop outside a task, does with the tasks' state. */
    void moveTo(NodeLoop newLoop) {
        loop = newLoop;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            loop.execute(runner);
        }
    }

    private void runTasks() {
        int maxCount = Math.min(taskCount.get(), MAX_TASKS_PER_RUN);
        int runCount = 0;
        try {
            while (runCount < maxCount && loop.isCurrentThread()) {
                runCount++;
                tasks.remove().run();
            }
        } finally {
            if (taskCount.addAndGet(-runCount) > 0) {
                loop.execute(runner);
            }
        }
    }
}
