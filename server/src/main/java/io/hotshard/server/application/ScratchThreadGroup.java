package io.hotshard.server.application;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Threads that run an application on scratch data, and the threads that they start. Their executions have the usual
 * limits, but no client chose their arguments, so they never quarantine a function or halt the process. Thread-safe.
 */
public final class ScratchThreadGroup extends ThreadGroup {
    /** An execution that has used this much CPU time has ignored its limit, so it cannot be interrupted. */
    private static final long BLOCKED_CPU_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Set<String> excessiveFunctionNames = ConcurrentHashMap.newKeySet();
    private final Consumer<Throwable> onFailure;

    /** onFailure runs, possibly many times, if a thread has died or is blocked. It must not block. */
    public ScratchThreadGroup(Consumer<Throwable> onFailure) {
        super("scratch");
        this.onFailure = onFailure;
    }

    /** Returns whether an execution of the function in this group has used too much CPU time or memory. */
    public boolean hasExceededLimit(String functionName) {
        return excessiveFunctionNames.contains(functionName);
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        onFailure.accept(failure);
    }

    void recordViolation(String functionName, long cpuNs) {
        excessiveFunctionNames.add(functionName);
        if (cpuNs >= BLOCKED_CPU_NS) {
            onFailure.accept(new ResourceLimitError("function " + functionName + " cannot be interrupted"));
        }
    }
}
