package io.hotshard.server.node;

/**
 * Passes a failure to the current thread's uncaught exception handler, which halts a server. Throwing it would not:
 * Netty logs what a task or a handler throws, and an executor stores it in a future. No method allocates.
 */
public final class FatalFailures {
    /** A chain of causes can be cyclic. */
    private static final int MAX_CAUSE_DEPTH = 16;

    private FatalFailures() {}

    /** Returns only where no handler halts the process, as on the scratch nodes of a warm-up. */
    public static void reportFailure(Throwable failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }

    /** Runs task, whose state nothing can rebuild, and reports an Error that interrupts it. */
    public static void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Error e) {
            reportFailure(e);
        }
    }

    /** A failed allocation can interrupt a change of any state, including what replicas and connections share. */
    public static void reportIfOutOfMemory(Throwable failure) {
        Throwable cause = failure;
        for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
            if (cause instanceof OutOfMemoryError) {
                reportFailure(failure);
                return;
            }
            cause = cause.getCause();
        }
    }
}
