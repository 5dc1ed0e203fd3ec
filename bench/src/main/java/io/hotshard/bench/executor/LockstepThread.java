package io.hotshard.bench.executor;

import org.jspecify.annotations.Nullable;

/**
 * Runs one action at a time on a thread of its own while the caller waits. Neither thread sleeps, so each keeps its
 * core and that core's cache.
 */
final class LockstepThread implements AutoCloseable {
    private final Thread thread = Thread.ofPlatform().name("leader").daemon().unstarted(this::runActions);
    private volatile @Nullable Runnable pendingAction;

    LockstepThread() {
        thread.start();
    }

    void runAction(Runnable action) {
        pendingAction = action;
        while (pendingAction != null) {
            if (!thread.isAlive()) {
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
        while (!thread.isInterrupted()) {
            Runnable action = pendingAction;
            if (action != null) {
                action.run();
                pendingAction = null;
            }
            Thread.onSpinWait();
        }
    }
}
