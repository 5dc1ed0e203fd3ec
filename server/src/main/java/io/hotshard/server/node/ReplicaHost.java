package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.UnreadableReplicaPolicy;
import io.hotshard.replication.ReplicaSupersededException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running on one loop. After a failure it closes the replica and reopens it from its files, with
 * backoff, unless the heap was exhausted, which halts the process. Opening and closing block, so each runs on a thread
 * of its own. All fields belong to the loop's thread.
 */
final class ReplicaHost {
    @FunctionalInterface
    interface Opener {
        ShardReplica openReplica(Disk disk) throws IOException;
    }

    private record OpenReplica(ShardReplica replica, ThreadDisk disk, long openedNs) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);
    private static final long POLL_NOW = 0;
    private static final long POLL_NEVER = Long.MAX_VALUE;
    /** A replica that fails after running this long is reopened without the delay of its earlier failures. */
    private static final long STABLE_PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

    private final int shardId;
    private final String threadPrefix;
    private final NodeLoop loop;
    private final Inbox inbox;
    private final FileSystem files;
    private final Opener opener;
    private final UnreadableReplicaPolicy unreadablePolicy;
    private final CompletableFuture<String> fatalError;
    private final Backoff reopenBackoff = new Backoff(100, 5_000);
    private final CompletableFuture<@Nullable Void> stopFuture = new CompletableFuture<>();
    private @Nullable OpenReplica open;
    private @Nullable Future<?> reopenTimer;
    /** A replica that is being opened has read its catalog already, so it gets this one afterwards. */
    private @Nullable Catalog latestCatalog;

    private String closedReason = "loading";
    private long pollDeadlineNs = POLL_NEVER;
    private boolean stopping;
    private boolean abandoningFiles;

    ReplicaHost(
            int shardId,
            String threadPrefix,
            NodeLoop loop,
            FileSystem files,
            Opener opener,
            UnreadableReplicaPolicy unreadablePolicy,
            CompletableFuture<String> fatalError) {
        this.shardId = shardId;
        this.threadPrefix = threadPrefix + "-shard-" + shardId;
        this.loop = loop;
        this.inbox = new Inbox(loop);
        this.files = files;
        this.opener = opener;
        this.unreadablePolicy = unreadablePolicy;
        this.fatalError = fatalError;
    }

    int getShardId() {
        return shardId;
    }

    boolean isOnCurrentThread() {
        return loop.isCurrentThread();
    }

    /** Queues task for the replica's thread. Any thread. */
    void execute(Runnable task) {
        loop.execute(task);
    }

    /** Queues task for the replica's thread, where it can wait for a poll that is due soon. Any thread. */
    void executeSoon(Runnable task) {
        inbox.execute(task);
    }

    /** Any thread. */
    void startHosting() {
        loop.execute(() -> {
            loop.addReplica(this);
            beginOpen();
        });
    }

    /** Closes the replica for good. Any thread. */
    CompletableFuture<?> stopHosting() {
        loop.execute(() -> {
            stopping = true;
            if (open != null) {
                beginClose(open, "stopping");
            } else if (reopenTimer != null && reopenTimer.cancel(false)) {
                finishStop();
            }
        });
        return stopFuture;
    }

    /** Reopens the replica empty, if it still lacks the end of its checkpoint. See {@link AbandonedFiles}. Any thread. */
    CompletableFuture<?> abandonIncompleteReplica() {
        return submitAction(replica -> {
            if (open != null && replica.getStatus().replica().missingPosition() != null) {
                abandoningFiles = true;
                beginClose(open, "abandoning its files");
            }
            return replica;
        });
    }

    /** Any thread. */
    CompletableFuture<?> updateCatalog(Catalog catalog) {
        return CompletableFuture.runAsync(
                () -> {
                    latestCatalog = catalog;
                    runInput(this::applyLatestCatalog);
                },
                loop);
    }

    /** Runs action on the loop. The future fails with UNAVAILABLE unless the replica is open. Any thread. */
    <T> CompletableFuture<T> submitAction(Function<ShardReplica, T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            OpenReplica current = open;
            if (current != null) {
                runInput(() -> result.complete(action.apply(current.replica())));
            }
            if (!result.isDone()) {
                result.completeExceptionally(
                        new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, closedReason));
            }
        });
        return result;
    }

    /** Returns false if the replica is not open. MalformedDataException propagates, and has changed nothing. */
    boolean receiveClientInput(Consumer<ShardReplica> input) {
        if (open == null) {
            return false;
        }
        pollDeadlineNs = POLL_NOW;
        try {
            input.accept(open.replica());
        } catch (MalformedDataException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
        return true;
    }

    /** Drops frame if the replica is not open. MalformedDataException propagates, and has changed nothing. */
    void receivePeerFrame(int senderNodeId, byte[] frame) {
        if (open == null) {
            unreadablePolicy.recordDroppedFrame(frame, SystemClock.INSTANCE.getMonotonicNs());
            return;
        }
        pollDeadlineNs = POLL_NOW;
        try {
            open.replica().receivePeerFrame(senderNodeId, frame);
        } catch (MalformedDataException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    void handlePeerDisconnect(int nodeId) {
        OpenReplica current = open;
        if (current != null) {
            runInput(() -> current.replica().handlePeerDisconnect(nodeId));
        }
    }

    long getPollDeadlineNs() {
        return open == null ? POLL_NEVER : pollDeadlineNs;
    }

    void pollReplica() {
        try {
            inbox.runTasks();
            if (open != null) {
                pollDeadlineNs = open.replica().poll();
                inbox.setNextRunNs(pollDeadlineNs);
            }
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    private void applyLatestCatalog() {
        if (open != null && latestCatalog != null) {
            open.replica().updateCatalog(latestCatalog);
        }
    }

    private void runInput(Runnable input) {
        pollDeadlineNs = POLL_NOW;
        try {
            input.run();
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    /** The replica may be half updated, so it is stopped before anything that can fail or block, such as logging. */
    private void handleFailure(Throwable cause) {
        OpenReplica failed = open;
        open = null;
        if (failed != null) {
            failed.disk().skipTasks();
        }
        FatalFailures.reportIfOutOfMemory(cause);
        if (failed == null) {
            LOGGER.error("shardId={} failed while it was closed", shardId, cause);
        } else if (cause instanceof ReplicaSupersededException) {
            stopping = true;
            beginClose(failed, "superseded by another process");
            fatalError.complete(cause.getMessage());
        } else if (cause instanceof UnsupportedFormatException error) {
            beginClose(failed, stopNode(error));
        } else if (cause.getCause() instanceof UnsupportedFormatException error) {
            beginClose(failed, stopNode(error));
        } else {
            if (SystemClock.INSTANCE.getMonotonicNs() - failed.openedNs() > STABLE_PERIOD_NS) {
                reopenBackoff.resetDelay();
            }
            beginClose(failed, "failed: " + cause);
            LOGGER.error("shardId={} failed, and will be reopened from {}", shardId, files, cause);
        }
    }

    /** Ends the process, because reopening the replica would not help. Returns the message for the operator. */
    private String stopNode(UnsupportedFormatException error) {
        String message = files + ": " + error.getMessage();
        stopping = true;
        fatalError.complete(message);
        return message;
    }

    private void beginOpen() {
        reopenTimer = null;
        ThreadDisk disk = new ThreadDisk(
                files, threadPrefix, callback -> loop.execute(() -> runInput(callback)), this::handleFailure);
        boolean abandonsFiles = abandoningFiles;
        abandoningFiles = false;
        boolean deletesFiles = unreadablePolicy.shouldDeleteFiles(SystemClock.INSTANCE.getMonotonicNs());
        startThread("open", () -> {
            try {
                if (abandonsFiles) {
                    AbandonedFiles.abandonFiles(files);
                } else if (deletesFiles) {
                    LOGGER.warn("Emptying {}, which is unreadable, while shardId={} has a leader", files, shardId);
                    ShardReplica.deleteFiles(files);
                }
                ShardReplica replica = opener.openReplica(disk);
                loop.execute(() -> finishOpen(new OpenReplica(replica, disk, SystemClock.INSTANCE.getMonotonicNs())));
            } catch (UnsupportedFormatException e) {
                disk.stopTasks();
                loop.execute(() -> finishClose(stopNode(e)));
            } catch (IOException | RuntimeException | Error e) {
                LOGGER.error("shardId={} cannot be opened from {}", shardId, files, e);
                disk.stopTasks();
                loop.execute(() -> {
                    unreadablePolicy.recordOpening(e, SystemClock.INSTANCE.getMonotonicNs());
                    finishClose("cannot be opened: " + e);
                });
            }
        });
    }

    private void finishOpen(OpenReplica opened) {
        open = opened;
        unreadablePolicy.recordOpening(null, opened.openedNs());
        if (stopping) {
            beginClose(opened, "stopping");
        } else {
            runInput(this::applyLatestCatalog);
        }
    }

    private void beginClose(OpenReplica closing, String reason) {
        open = null;
        inbox.setNextRunNs(POLL_NEVER);
        closedReason = reason;
        closing.disk().stopTasks();
        startThread("close", () -> {
            try {
                closing.disk().waitUntilIdle();
                closing.replica().close();
            } catch (InterruptedException | RuntimeException e) {
                LOGGER.error("shardId={} did not close cleanly", shardId, e);
            }
            loop.execute(() -> finishClose(reason));
        });
    }

    private void finishClose(String reason) {
        closedReason = reason;
        if (stopping) {
            finishStop();
        } else {
            reopenTimer = loop.getEventLoop()
                    .schedule(
                            () -> loop.execute(this::beginOpen), reopenBackoff.advanceDelayMs(), TimeUnit.MILLISECONDS);
        }
    }

    private void finishStop() {
        loop.removeReplica(this);
        stopFuture.complete(null);
    }

    private void startThread(String purpose, Runnable work) {
        Thread.ofPlatform().name(threadPrefix + "-" + purpose).daemon().start(work);
    }
}
