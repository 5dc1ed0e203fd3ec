package io.hotshard.cluster.backup;

import java.io.IOException;
import java.util.Collection;

/** Runs blocking work for many shards or files. */
public interface TaskRunner {
    /** Work for one element. */
    @FunctionalInterface
    interface Task<T> {
        void run(T element) throws IOException;
    }

    /** Runs task for all elements, in any order or at once. If one throws, it stops the others and waits for them. */
    <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException;
}
