package io.hotshard.cluster.node;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * The thread and the disk that a server or a simulator gives to one {@link ReplicaLifecycle}. The replica's thread calls,
 * and no method blocks, unless it says otherwise.
 */
public interface ReplicaDriver {
    @FunctionalInterface
    interface Opener {
        ShardReplica openReplica(ShardEnvironment environment) throws IOException;
    }

    /** Starts calling {@link ReplicaLifecycle#poll} on request and at the time that it returns. Any thread, first. */
    void attachReplica(ReplicaLifecycle lifecycle);

    /** Ends the polls of a stopped replica. The agent's thread, last. */
    void detachReplica();

    /** Any thread. */
    boolean isCurrentThread();

    /** Queues task, also on the replica's own thread. Any thread. */
    void executeTask(Runnable task);

    /** Queues task, which can wait for a poll that is due soon. Any thread. */
    void executeBeforePoll(Runnable task);

    void scheduleTask(long delayMs, Runnable task);

    void requestPoll();

    /** Runs work where it can block, and then the task that it returns on the replica's thread. */
    void runBlocking(String purpose, Supplier<Runnable> work);

    /** Any thread. */
    FileSystem getFiles();

    /**
     * Returns the disk of one opening. It passes its callbacks to {@link ReplicaLifecycle#runGuarded}, and the exception of
     * a task to {@link ReplicaLifecycle#handleFailure}.
     */
    Disk startDisk();

    /** Skips the disk's remaining tasks and callbacks. It cannot fail. */
    void stopDisk();

    /** Calls opener, and can wrap the devices of environment to inject faults. Blocks. */
    ShardReplica openReplica(ShardEnvironment environment, Opener opener) throws IOException;

    /** Closes replica once no disk task runs. Blocks. */
    void closeReplica(ShardReplica replica);

    /** Ends the process at once if cause can have left the state that replicas share half updated. */
    void haltIfFatal(Throwable cause);

    /** Reports a failure after which the replica is opened again. */
    void reportFailure(String message, Throwable cause);

    /** Ends the process, because opening the replica again would not help. message is for the operator. */
    void stopProcess(String message, Throwable cause);
}
