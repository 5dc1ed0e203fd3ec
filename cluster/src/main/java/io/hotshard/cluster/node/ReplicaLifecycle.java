package io.hotshard.cluster.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.protocol.Clock;
import io.hotshard.replication.RebuildRequester.Permit;
import io.hotshard.replication.ReplicaSupersededException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running. After a failure it closes the replica, and reopens it from its files with backoff. The
 * driver's thread makes all calls, unless a method says otherwise.
 */
public final class ReplicaLifecycle {
    public static final int MAX_REOPEN_DELAY_MS = 5_000;

    /** Starts the reason why a replica is closed if its last opening has failed. */
    public static final String OPEN_FAILURE_PREFIX = "cannot be opened: ";

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);
    private static final int MIN_REOPEN_DELAY_MS = 100;

    /** A replica that fails after running this long is reopened without the delay of its earlier failures. */
    private static final long STABLE_PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

    private final int shardId;
    private final ReplicaDriver driver;
    private final Clock clock;
    private final Function<Disk, ShardEnvironment> environmentFactory;
    private final ReplicaDriver.Opener opener;
    private final UnreadableReplicaPolicy unreadablePolicy;
    private final DoublingDelay reopenBackoff = new DoublingDelay(MIN_REOPEN_DELAY_MS, MAX_REOPEN_DELAY_MS);
    private final List<Runnable> stopCallbacks = new ArrayList<>();

    private ReplicaState state = ReplicaState.STOPPED;

    /** Present exactly in the state OPEN. */
    private @Nullable ShardReplica replica;

    /** A replica that is being opened has read its catalog already, so it gets this one afterwards. */
    private @Nullable Catalog latestCatalog;

    /** Likewise for the node's settings. */
    private Consumer<ShardReplica> latestSettings = _ -> {};

    private String closedReason = "loading";
    private long openedNs;

    /** Identifies the current backoff, whose timer cannot be cancelled. */
    private long backoffCount;

    private boolean abandonsFilesAtOpening;

    public ReplicaLifecycle(
            int shardId,
            ReplicaDriver driver,
            Clock clock,
            int electionTimeoutMs,
            Function<Disk, ShardEnvironment> environmentFactory,
            ReplicaDriver.Opener opener) {
        this.shardId = shardId;
        this.driver = driver;
        this.clock = clock;
        this.environmentFactory = environmentFactory;
        this.opener = opener;
        this.unreadablePolicy = new UnreadableReplicaPolicy(shardId, electionTimeoutMs);
    }

    /** Any thread. */
    public int getShardId() {
        return shardId;
    }

    /** Any thread. */
    public ReplicaDriver getDriver() {
        return driver;
    }

    public ReplicaState getState() {
        return state;
    }

    public @Nullable ShardReplica findReplica() {
        return replica;
    }

    /** Starts an opening if the replica is stopped or backing off. */
    public void startReplica() {
        if (state == ReplicaState.STOPPED || state == ReplicaState.BACKING_OFF) {
            beginOpen();
        }
    }

    /** Closes the replica until {@link #startReplica}, and runs onStopped once nothing uses its files. */
    public void stopReplica(Runnable onStopped) {
        stopCallbacks.add(onStopped);
        switch (state) {
            case STOPPED -> runStopCallbacks();
            case BACKING_OFF -> finishStop();
            case OPENING -> changeState(ReplicaState.OPENING_TO_STOP);
            case OPEN -> beginClose(takeReplica(), ReplicaState.CLOSING_TO_STOP, "stopping");
            case CLOSING_TO_REOPEN -> changeState(ReplicaState.CLOSING_TO_STOP);
            case OPENING_TO_STOP, CLOSING_TO_STOP -> {}
        }
    }

    /** Reopens the replica empty, if it is open and lacks its files or the end of its checkpoint. See {@link AbandonedFiles}. */
    public void abandonIncompleteReplica() {
        if (replica != null && replica.getStatus().replica().missingPosition() != null) {
            abandonsFilesAtOpening = true;
            beginClose(takeReplica(), ReplicaState.CLOSING_TO_REOPEN, "abandoning its files");
        }
    }

    /** Queues action. If the replica is closed by then, or action throws, onUnavailable gets the reason. Any thread. */
    public void submitAction(Consumer<ShardReplica> action, Consumer<String> onUnavailable) {
        driver.executeTask(() -> {
            ShardReplica current = replica;
            if (current == null || !runGuarded(() -> action.accept(current))) {
                onUnavailable.accept(closedReason);
            }
        });
    }

    /** Returns false if the replica is not open. MalformedDataException propagates, and has changed nothing. */
    public boolean deliverInput(Consumer<ShardReplica> input) {
        if (replica == null) {
            return false;
        }
        driver.requestPoll();
        try {
            input.accept(replica);
        } catch (MalformedDataException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
        return true;
    }

    /** Runs task, which can change the replica, and requests a poll. Returns false if task has thrown. */
    public boolean runGuarded(Runnable task) {
        driver.requestPoll();
        try {
            task.run();
            return true;
        } catch (RuntimeException | Error e) {
            handleFailure(e);
            return false;
        }
    }

    /** Returns the monotonic time by which to call it again, which is Long.MAX_VALUE unless the replica is open. */
    public long poll() {
        try {
            return replica == null ? Long.MAX_VALUE : replica.poll();
        } catch (RuntimeException | Error e) {
            handleFailure(e);
            return Long.MAX_VALUE;
        }
    }

    /** The replica may be half updated, so it is stopped before anything that can fail or block, such as logging. */
    public void handleFailure(Throwable cause) {
        ShardReplica failed = replica == null ? null : takeReplica();
        driver.haltIfFatal(cause);
        if (failed == null) {
            driver.reportFailure("shardId=" + shardId + " failed while it was closed", cause);
            return;
        }
        String stopMessage = findStopMessage(cause);
        if (stopMessage != null) {
            beginClose(failed, ReplicaState.CLOSING_TO_STOP, stopMessage);
            driver.stopProcess(stopMessage, cause);
            return;
        }
        if (clock.getMonotonicNs() - openedNs > STABLE_PERIOD_NS) {
            reopenBackoff.resetDelay();
        }
        beginClose(failed, ReplicaState.CLOSING_TO_REOPEN, "failed: " + cause);
        driver.reportFailure("shardId=" + shardId + " failed, and will be reopened from " + driver.getFiles(), cause);
    }

    /** The replica need not be open. MalformedDataException propagates, and has changed nothing. */
    void receivePeerFrame(int senderNodeId, byte[] frame) {
        if (replica == null) {
            unreadablePolicy.receivePeerFrame(senderNodeId, frame, clock.getMonotonicNs());
            return;
        }
        driver.requestPoll();
        try {
            replica.receivePeerFrame(senderNodeId, frame);
        } catch (MalformedDataException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    void updateCatalog(Catalog catalog) {
        latestCatalog = catalog;
        runGuarded(this::applyLatestCatalog);
    }

    void updateSettings(Consumer<ShardReplica> settings) {
        latestSettings = settings;
        ShardReplica current = replica;
        if (current != null) {
            runGuarded(() -> settings.accept(current));
        }
    }

    private void applyLatestCatalog() {
        if (replica != null && latestCatalog != null) {
            replica.updateCatalog(latestCatalog);
        }
    }

    /** Returns the message for the operator if reopening cannot remove cause, and otherwise null. */
    private @Nullable String findStopMessage(Throwable cause) {
        if (cause instanceof ReplicaSupersededException) {
            return cause.getMessage();
        }
        Throwable formatError = cause instanceof UnsupportedFormatException ? cause : cause.getCause();
        return formatError instanceof UnsupportedFormatException
                ? driver.getFiles() + ": " + formatError.getMessage()
                : null;
    }

    private void beginOpen() {
        changeState(ReplicaState.OPENING);
        ShardEnvironment environment = environmentFactory.apply(driver.startDisk());
        ReplicaDriver.Opener nextOpener = createOpener();
        driver.runBlocking("open", () -> {
            try {
                ShardReplica opened = driver.openReplica(environment, nextOpener);
                return () -> finishOpen(opened, environment);
            } catch (IOException | RuntimeException | Error e) {
                return () -> handleOpenFailure(e, environment);
            }
        });
    }

    /** Decides on the replica's thread whether the next opening starts from an empty directory. */
    private ReplicaDriver.Opener createOpener() {
        boolean abandonsFiles = abandonsFilesAtOpening;
        abandonsFilesAtOpening = false;
        Permit permit = unreadablePolicy.findPermit(clock.getMonotonicNs());
        return environment -> {
            FileSystem files = driver.getFiles();
            if (abandonsFiles) {
                AbandonedFiles.abandonFiles(files);
            } else if (permit != null) {
                emptyUnreadableFiles(files, permit);
            }
            return opener.openReplica(environment);
        };
    }

    /** Blocks. */
    private void emptyUnreadableFiles(FileSystem files, Permit permit) throws IOException {
        LOGGER.warn("Emptying {}, which is unreadable, since a majority of others stores shardId={}", files, shardId);
        if (permit.coversFiles(files)) {
            ShardReplica.deleteFiles(files);
        } else {
            LOGGER.warn(
                    "The files in {} can hold commits that a recovery has lost, and are kept as {}*",
                    files,
                    AbandonedFiles.NAME_PREFIX);
            AbandonedFiles.abandonFiles(files);
        }
    }

    private void finishOpen(ShardReplica opened, ShardEnvironment environment) {
        openedNs = clock.getMonotonicNs();
        unreadablePolicy.recordOpening(null, environment, openedNs);
        if (state == ReplicaState.OPENING_TO_STOP) {
            driver.stopDisk();
            beginClose(opened, ReplicaState.CLOSING_TO_STOP, "stopping");
        } else {
            replica = opened;
            changeState(ReplicaState.OPEN);
            runGuarded(this::applyLatestCatalog);
            updateSettings(latestSettings);
        }
    }

    private void handleOpenFailure(Throwable cause, ShardEnvironment environment) {
        unreadablePolicy.recordOpening(cause, environment, clock.getMonotonicNs());
        String stopMessage = cause instanceof UnsupportedFormatException ? findStopMessage(cause) : null;
        closedReason = stopMessage == null ? OPEN_FAILURE_PREFIX + cause : stopMessage;
        finishClose();
        if (stopMessage == null) {
            driver.reportFailure("shardId=" + shardId + " cannot be opened from " + driver.getFiles(), cause);
        } else {
            stopReplica(() -> driver.stopProcess(stopMessage, cause));
        }
    }

    /** Cuts the open replica off from all inputs and from its disk. It neither allocates nor fails. */
    private ShardReplica takeReplica() {
        ShardReplica taken = Objects.requireNonNull(replica);
        replica = null;
        driver.stopDisk();
        return taken;
    }

    private void beginClose(ShardReplica closing, ReplicaState closingState, String reason) {
        changeState(closingState);
        closedReason = reason;
        // The poll cancels the driver's deadline, and refuses the calls that wait for it.
        driver.requestPoll();
        driver.runBlocking("close", () -> {
            driver.closeReplica(closing);
            return this::finishClose;
        });
    }

    private void finishClose() {
        if (state == ReplicaState.CLOSING_TO_STOP || state == ReplicaState.OPENING_TO_STOP) {
            finishStop();
            return;
        }
        changeState(ReplicaState.BACKING_OFF);
        long expectedBackoffCount = ++backoffCount;
        driver.scheduleTask(reopenBackoff.advanceDelayMs(), () -> {
            if (state == ReplicaState.BACKING_OFF && backoffCount == expectedBackoffCount) {
                beginOpen();
            }
        });
    }

    private void finishStop() {
        changeState(ReplicaState.STOPPED);
        runStopCallbacks();
    }

    private void runStopCallbacks() {
        while (!stopCallbacks.isEmpty()) {
            stopCallbacks.removeFirst().run();
        }
    }

    private void changeState(ReplicaState next) {
        if (!state.canChangeTo(next) || (replica != null) != (next == ReplicaState.OPEN)) {
            throw new IllegalStateException("the replica of shardId=" + shardId + " cannot change from state=" + state
                    + " to state=" + next + " with hasReplica=" + (replica != null));
        }
        state = next;
    }
}
