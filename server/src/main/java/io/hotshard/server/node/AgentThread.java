package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the node's agent on a thread of its own, so that planning for a large cluster delays no event loop. */
final class AgentThread {
    private static final Logger LOGGER = LoggerFactory.getLogger(AgentThread.class);
    private static final long FAILURE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final ScheduledThreadPoolExecutor executor;
    private final LongSupplier poll;
    private @Nullable Future<?> pollTimer;

    /** poll returns the monotonic time by which to call it again. */
    AgentThread(String name, LongSupplier poll) {
        this.poll = poll;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Runs task and then a poll, unless the thread has been stopped. Any thread. */
    void executeTask(Runnable task) {
        executor.execute(() -> FatalFailures.runGuarded(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                FatalFailures.reportIfOutOfMemory(e);
                LOGGER.error("A task of the node's agent failed", e);
            }
            schedulePoll(0);
        }));
    }

    /** Returns when the thread has ended. */
    void stopThread() {
        executor.close();
    }

    /** Replicas serve without the agent, so an exception must not stop the node. */
    private void runPoll() {
        long delayNs = FAILURE_DELAY_NS;
        try {
            delayNs = poll.getAsLong() - SystemClock.INSTANCE.getMonotonicNs();
        } catch (RuntimeException e) {
            FatalFailures.reportIfOutOfMemory(e);
            LOGGER.error("The node's agent failed", e);
        }
        schedulePoll(delayNs);
    }

    private void schedulePoll(long delayNs) {
        if (pollTimer != null) {
            pollTimer.cancel(false);
        }
        pollTimer = executor.schedule(() -> FatalFailures.runGuarded(this::runPoll), delayNs, TimeUnit.NANOSECONDS);
    }
}
