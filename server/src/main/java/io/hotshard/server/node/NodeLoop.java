package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import io.hotshard.client.net.Transports;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread that repeats four steps: read the ready sockets, run the queued tasks, poll the replicas that had input
 * or are due, and flush the connections that were written. So all input of an iteration shares one batch and one
 * write per socket. The thread blocks in the selector whenever no replica has work left.
 */
final class NodeLoop implements Executor {
    private static final long NO_WAIT = -1;
    private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);
    /** Other loops can queue tasks without pause, and must not postpone the poll. */
    private static final long TASK_BUDGET_NS = TimeUnit.MICROSECONDS.toNanos(500);
    /**
     * Without replicas, most tasks are replies to what the loop has read. Reading thousands of sockets has no budget,
     * so with a small one here the loop would accept calls faster than it sends their replies.
     */
    private static final long SOCKET_LOOP_TASK_BUDGET_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final ManualIoEventLoop eventLoop;
    private final Thread thread;
    private final WakeLimiter wakeLimiter = new WakeLimiter();
    private final List<LoopReplicaDriver> replicas = new ArrayList<>();
    private final Queue<Runnable> tasksBeforeFlush = new ArrayDeque<>();
    private final Queue<Connection> unflushedConnections = new ArrayDeque<>();

    private volatile long taskBudgetNs = TASK_BUDGET_NS;

    private NodeLoop(String threadName) {
        thread = new FastThreadLocalThread(this::runIterations, threadName);
        eventLoop = new ManualIoEventLoop(null, Transports.createIoHandlerFactory()) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                return super.schedule(() -> FatalFailures.runGuarded(task), delay, unit);
            }
        };
    }

    static NodeLoop startLoop(String threadName) {
        NodeLoop loop = new NodeLoop(threadName);
        loop.eventLoop.setOwningThread(loop.thread);
        loop.thread.setDaemon(true);
        loop.thread.start();
        return loop;
    }

    /** Marks this loop as one that no replica runs on. */
    void dedicateToSockets() {
        taskBudgetNs = SOCKET_LOOP_TASK_BUDGET_NS;
    }

    /** See {@link WakeLimiter#setIntervalNs}. */
    void setWakeIntervalNs(long intervalNs) {
        wakeLimiter.setIntervalNs(intervalNs);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Queues task, even on the loop's own thread. An Error in it halts the process. */
    @Override
    public void execute(Runnable task) {
        eventLoop.execute(() -> FatalFailures.runGuarded(task));
    }

    /** Loop thread only. */
    void addReplica(LoopReplicaDriver replica) {
        replicas.add(replica);
    }

    /** Loop thread only, in a task. */
    void removeReplica(LoopReplicaDriver replica) {
        replicas.remove(replica);
    }

    /** Runs task after this iteration has polled the replicas. Loop thread only. */
    void runBeforeFlush(Runnable task) {
        tasksBeforeFlush.add(task);
    }

    /** Flushes connection at the end of this iteration. Loop thread only. */
    void scheduleFlush(Connection connection) {
        unflushedConnections.add(connection);
    }

    /** Closes the loop's channels and waits for its thread to end. */
    void stopLoop() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(MAX_WAIT_NS, TimeUnit.NANOSECONDS);
    }

    private void runIterations() {
        while (!eventLoop.isTerminated()) {
            sleepIfWakingTooOften();
            // Tasks that remain after this budget must not wait for a sleep.
            eventLoop.run(computeWaitNs(), Math.max(taskBudgetNs, wakeLimiter.getIntervalNs()));
            pollReplicas();
            flushConnections();
        }
    }

    private void sleepIfWakingTooOften() {
        if (wakeLimiter.getIntervalNs() > 0 && computeWaitNs() != NO_WAIT) {
            LockSupport.parkNanos(wakeLimiter.reserveWake(SystemClock.INSTANCE.getMonotonicNs()));
        }
    }

    private long computeWaitNs() {
        long nowNs = SystemClock.INSTANCE.getMonotonicNs();
        long deadlineNs = nowNs + MAX_WAIT_NS;
        for (int index = 0; index < replicas.size(); index++) {
            deadlineNs = Math.min(deadlineNs, replicas.get(index).getPollDeadlineNs());
        }
        return deadlineNs > nowNs ? deadlineNs - nowNs : NO_WAIT;
    }

    private void pollReplicas() {
        long nowNs = SystemClock.INSTANCE.getMonotonicNs();
        for (int index = 0; index < replicas.size(); index++) {
            LoopReplicaDriver replica = replicas.get(index);
            if (replica.getPollDeadlineNs() <= nowNs) {
                replica.pollReplica();
            }
        }
    }

    private void flushConnections() {
        // A failed write reports a disconnection, which can add a task.
        while (!tasksBeforeFlush.isEmpty() || !unflushedConnections.isEmpty()) {
            if (tasksBeforeFlush.isEmpty()) {
                unflushedConnections.remove().flushFrames();
            } else {
                FatalFailures.runGuarded(tasksBeforeFlush.remove());
            }
        }
    }
}
