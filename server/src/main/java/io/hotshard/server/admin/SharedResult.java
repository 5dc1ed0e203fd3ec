package io.hotshard.server.admin;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a blocking task on demand, and once per lifetime of its result at most, however many callers ask. Thread-safe. */
public final class SharedResult<T> {
    private final Supplier<T> task;
    private final LongSupplier lifetimeMs;
    private final LongSupplier nanoClock;
    private @Nullable CompletableFuture<T> latestResult;
    private long startNs;

    /** Calls of task and lifetimeMs never overlap. */
    public SharedResult(Supplier<T> task, LongSupplier lifetimeMs, LongSupplier nanoClock) {
        this.task = task;
        this.lifetimeMs = lifetimeMs;
        this.nanoClock = nanoClock;
    }

    /** Creates a result that only the callers during one run of task share. */
    public static <T> SharedResult<T> shareWhileRunning(Supplier<T> task) {
        return new SharedResult<>(task, () -> 0, System::nanoTime);
    }

    /** Does not block. */
    public synchronized CompletableFuture<T> getResult() {
        long nowNs = nanoClock.getAsLong();
        if (latestResult == null
                || (latestResult.isDone()
                        && TimeUnit.NANOSECONDS.toMillis(nowNs - startNs) >= lifetimeMs.getAsLong())) {
            startNs = nowNs;
            latestResult = CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
        }
        return latestResult;
    }
}
