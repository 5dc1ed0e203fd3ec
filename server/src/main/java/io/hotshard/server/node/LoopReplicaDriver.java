package io.hotshard.server.node;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.node.ReplicaDriver;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica on a loop, its disk on three threads, and each opening and closing on a thread of its own. */
final class LoopReplicaDriver implements ReplicaDriver {
    /** The server's own steps around the opening of a replica. */
    @FunctionalInterface
    interface OpenInterceptor {
        ShardReplica openReplica(ShardEnvironment environment, Opener opener) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);
    private static final long POLL_NOW = 0;

    private final String threadPrefix;
    private final NodeLoop loop;
    private final Inbox inbox;
    private final Runnable inboxRunner;
    private final FileSystem files;
    private final OpenInterceptor interceptor;
    private final CompletableFuture<String> fatalError;

    // These belong to the loop's thread. The thread of an opening or a closing starts after disk is set.
    private @Nullable ReplicaLifecycle lifecycle;
    private @Nullable ThreadDisk disk;
    private long pollDeadlineNs = Long.MAX_VALUE;

    LoopReplicaDriver(
            String threadPrefix,
            NodeLoop loop,
            FileSystem files,
            OpenInterceptor interceptor,
            CompletableFuture<String> fatalError) {
        this.threadPrefix = threadPrefix;
        this.loop = loop;
        this.inbox = new Inbox(loop);
        this.inboxRunner = inbox::runTasks;
        this.files = files;
        this.interceptor = interceptor;
        this.fatalError = fatalError;
    }

    long getPollDeadlineNs() {
        return pollDeadlineNs;
    }

    void pollReplica() {
        ReplicaLifecycle replica = Objects.requireNonNull(lifecycle);
        replica.runGuarded(inboxRunner);
        pollDeadlineNs = replica.poll();
        inbox.setNextRunNs(pollDeadlineNs);
    }

    @Override
    public void attachReplica(ReplicaLifecycle replica) {
        loop.execute(() -> {
            lifecycle = replica;
            loop.addReplica(this);
        });
    }

    @Override
    public void detachReplica() {
        loop.execute(() -> loop.removeReplica(this));
    }

    @Override
    public boolean isCurrentThread() {
        return loop.isCurrentThread();
    }

    @Override
    public void executeTask(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void executeBeforePoll(Runnable task) {
        inbox.execute(task);
    }

    @Override
    public void scheduleTask(long delayMs, Runnable task) {
        var _ = loop.getEventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void requestPoll() {
        pollDeadlineNs = POLL_NOW;
    }

    @Override
    public void runBlocking(String purpose, Supplier<Runnable> work) {
        Thread.ofPlatform().name(threadPrefix + "-" + purpose).daemon().start(() -> loop.execute(work.get()));
    }

    @Override
    public FileSystem getFiles() {
        return files;
    }

    @Override
    public Disk startDisk() {
        ReplicaLifecycle replica = Objects.requireNonNull(lifecycle);
        disk = new ThreadDisk(
                files,
                threadPrefix,
                callback -> loop.execute(() -> replica.runGuarded(callback)),
                replica::handleFailure);
        return disk;
    }

    @Override
    public void stopDisk() {
        getDisk().skipTasks();
    }

    @Override
    public ShardReplica openReplica(ShardEnvironment environment, Opener opener) throws IOException {
        try {
            return interceptor.openReplica(environment, opener);
        } catch (IOException | RuntimeException | Error e) {
            getDisk().stopTasks();
            throw e;
        }
    }

    @Override
    public void closeReplica(ShardReplica replica) {
        try {
            getDisk().stopTasks();
            getDisk().waitUntilIdle();
            replica.close();
        } catch (InterruptedException | RuntimeException e) {
            LOGGER.error("The replica in {} did not close cleanly", files, e);
        }
    }

    @Override
    public void haltIfFatal(Throwable cause) {
        FatalFailures.reportIfOutOfMemory(cause);
    }

    @Override
    public void reportFailure(String message, Throwable cause) {
        LOGGER.error(message, cause);
    }

    @Override
    public void stopProcess(String message, Throwable cause) {
        fatalError.complete(message);
    }

    private ThreadDisk getDisk() {
        return Objects.requireNonNull(disk);
    }
}
