package io.hotshard.server.backup;

import io.hotshard.cluster.backup.TaskRunner;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs each task on a thread of its own, up to a limit. */
public final class ParallelTaskRunner implements TaskRunner {
    /** Enough streams to fill one machine's network or disk. */
    private static final int MAX_THREAD_COUNT = 32;

    @Override
    public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_THREAD_COUNT)) {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            for (T element : elements) {
                var _ = completions.submit(() -> {
                    task.run(element);
                    return element;
                });
            }
            try {
                for (int remaining = elements.size(); remaining > 0; remaining--) {
                    awaitNextTask(completions);
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Returns the cause of failure if that is an IOException, and throws any other. */
    static IOException unwrapFailure(ExecutionException failure) {
        return switch (failure.getCause()) {
            case IOException cause -> cause;
            case RuntimeException cause -> throw cause;
            case null, default -> throw new IllegalStateException(failure);
        };
    }

    private static void awaitNextTask(CompletionService<?> completions) throws IOException {
        try {
            completions.take().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for a task");
        } catch (ExecutionException e) {
            throw unwrapFailure(e);
        }
    }
}
