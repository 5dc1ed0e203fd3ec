package io.hotshard.server.application;

import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.CountedCompleter;
import java.util.concurrent.ForkJoinTask;

/** Replaces the methods that submit a {@link ForkJoinTask} to a pool, with the receiver as the first parameter. */
public final class SequentialTasks {
    private SequentialTasks() {}

    /** A CountedCompleter can complete after later work of the caller, so it cannot run in place. */
    public static <V> ForkJoinTask<V> fork(ForkJoinTask<V> task) {
        if (task instanceof CountedCompleter) {
            return task.fork();
        }
        task.quietlyInvoke();
        return task;
    }

    public static void invokeAll(ForkJoinTask<?> firstTask, ForkJoinTask<?> secondTask) {
        invokeAll(Arrays.asList(firstTask, secondTask));
    }

    public static void invokeAll(ForkJoinTask<?>[] tasks) {
        invokeAll(Arrays.asList(tasks));
    }

    public static <T extends ForkJoinTask<?>> Collection<T> invokeAll(Collection<T> tasks) {
        for (T task : tasks) {
            var _ = fork((ForkJoinTask<?>) task);
        }
        tasks.forEach(ForkJoinTask::join);
        return tasks;
    }
}
