package io.hotshard.bench.executor;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs one action at a time on a thread of its own while the caller waits. Both threads spin between frequent
 * actions, so each keeps its core and that core's cache.
 */
final class LockstepThread implements AutoCloseable {
    private static final long MAX_SPIN_NS = 20_000_000;

    /** Of the same class as a node's loops, on which a jar's guard finds its state without a hash lookup. */
    private final Thread thread = new FastThreadLocalThread(this::runActions, "leader");

    private volatile @Nullable Runnable pendingAction;

    /** Polling the Thread object instead would slow each execution of a jar, which writes its context class loader. */
    private volatile boolean hasFailed;

    LockstepThread() {
        thread.setUncaughtExceptionHandler((failedThread, error) -> {
            failedThread.getThreadGroup().uncaughtException(failedThread, error);
            hasFailed = true;
        });
        thread.setDaemon(true);
        thread.start();
    }

    void runAction(Runnable action) {
        pendingAction = action;
        LockSupport.unpark(thread);
        while (pendingAction != null) {
            if (hasFailed) {
                throw new IllegalStateException("thread=" + thread.getName() + " has failed");
            }
            Thread.onSpinWait();
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runActions() {
        long lastActionNs = System.nanoTime();
        while (!thread.isInterrupted()) {
            Runnable action = pendingAction;
            if (action != null) {
                action.run();
                pendingAction = null;
                lastActionNs = System.nanoTime();
            } else if (System.nanoTime() - lastActionNs > MAX_SPIN_NS) {
                LockSupport.park();
            }
            Thread.onSpinWait();
        }
    }
}
