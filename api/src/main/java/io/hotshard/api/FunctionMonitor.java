package io.hotshard.api;

/**
 * Observes the executions of an application's code, on the thread that runs them. A server limits their resources
 * through it, and the test kit collects their exceptions. Applications do not implement it.
 */
public interface FunctionMonitor {
    FunctionMonitor NONE = new FunctionMonitor() {};

    /** The part of a function that an execution runs. */
    enum Phase {
        /** The constructor of the arguments, and the partition selectors. */
        ARGUMENTS,
        BODY
    }

    /** Throws {@link FunctionRefusedException} if the code must not run. {@link #endExecution} may follow either way. */
    default void beginExecution(TransactionFunction<?, ?> function, Phase phase) {}

    /** Like {@link #beginExecution(TransactionFunction, Phase)}, and attributes a timeout to the call's partition. */
    default void beginExecution(TransactionFunction<?, ?> function, Phase phase, long partitionHash) {
        beginExecution(function, phase);
    }

    /** Throws if the current execution has exceeded a limit, even if its code caught the error. */
    default void checkLimits() {}

    /** Does {@link #checkLimits} for one iteration of a loop that the shard runs on behalf of the current execution. */
    default void recordStep() {}

    /**
     * Returns whether thrown, which has just ended the current execution, reports a heap that other work has filled. If
     * much of the heap is free, the execution itself has asked for more than any call may allocate.
     */
    default boolean isHeapExhaustedByOthers(Throwable thrown) {
        Runtime runtime = Runtime.getRuntime();
        // The JDK throws the same class for an impossible length, with another message.
        return thrown.getClass() == OutOfMemoryError.class
                && String.valueOf(thrown.getMessage()).startsWith("Java heap space")
                && runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 3 * 2;
    }

    /** Returns whether the current execution was stopped only because its code may not be compiled yet. */
    default boolean permitsRetry(TransactionFunction<?, ?> function) {
        return false;
    }

    /** Returns whether the current execution belongs to a warm-up, whose failures are not worth logging. */
    default boolean isWarmUp() {
        return false;
    }

    /** Returns whether the execution was so slow that the thread should serve the network before the next one. */
    default boolean endExecution() {
        return false;
    }

    /** Receives what a function threw, unless the execution lacked a lendable row and is therefore repeated. */
    default void handleFailure(TransactionFunction<?, ?> function, boolean isScheduled, Throwable thrown) {}
}
