package io.hotshard.testkit;

import io.hotshard.cluster.DiskBudget;
import io.hotshard.cluster.ReplayRequiredException;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.node.ReplicaDriver;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.engine.history.WitnessSelection;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.ReplicaDamagedException;
import io.hotshard.replication.ReplicaFilesRemovedException;
import io.hotshard.replication.ReplicaSupersededException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The thread and the disk of one replica in one simulated process. A failure that no fault explains ends the run. */
final class SimulatedReplicaDriver implements ReplicaDriver {
    private static final String VOTE_FILE_NAME = "vote";

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final SimulatedProcess process;
    private final ReplicaHost host;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final PollTimer pollTimer;

    private @Nullable ReplicaLifecycle lifecycle;
    private @Nullable SimulatedDisk disk;

    /** The replica whose memory is allocated, which can still be opening. */
    private @Nullable ShardReplica loadedReplica;

    /** What follows the opening or the closing in progress. */
    private @Nullable Runnable continuation;

    private boolean detached;

    SimulatedReplicaDriver(SimulatedCluster cluster, SimulatedProcess process, ReplicaHost host) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.process = process;
        this.host = host;
        this.node = host.getNode();
        this.random = host.splitRandom();
        pollTimer = process.createPollTimer(host.splitRandom(), () -> detached ? Long.MAX_VALUE : pollReplica());
    }

    private long pollReplica() {
        ShardReplica replica = getLifecycle().findReplica();
        if (replica != null) {
            getCopyChecker().checkReplica(host, replica);
        }
        return getLifecycle().poll();
    }

    private CopyChecker getCopyChecker() {
        return cluster.getCopyChecker(host.getShardId());
    }

    ReplicaLifecycle getLifecycle() {
        return Objects.requireNonNull(lifecycle);
    }

    /** Ends an opening or a closing without its delay. */
    void finishBlockingWork() {
        while (continuation != null) {
            runContinuation(continuation);
        }
    }

    @Override
    public void attachReplica(ReplicaLifecycle replica) {
        lifecycle = replica;
    }

    /** Also follows the end of the process, in any state of the replica. */
    @Override
    public void detachReplica() {
        if (node.isRunningProcess(process)) {
            getCopyChecker().checkDestruction(host, "is deleted");
        }
        detached = true;
        continuation = null;
        stopDisk();
        if (loadedReplica != null) {
            closeReplica(loadedReplica);
        }
        host.removeDriver();
    }

    @Override
    public boolean isCurrentThread() {
        return cluster.getOptions().scripted() || !node.hasSeveralLoops();
    }

    @Override
    public void executeTask(Runnable task) {
        process.scheduleAction(SimulatedProcess.HAND_OFF_DELAY_NS, task);
    }

    @Override
    public void executeBeforePoll(Runnable task) {
        executeTask(task);
    }

    @Override
    public void scheduleTask(long delayMs, Runnable task) {
        process.scheduleAction(delayMs * EventQueue.MS, task);
    }

    @Override
    public void requestPoll() {
        pollTimer.requestPoll();
    }

    /** With a fixed placement, the opening of a replica of the directory never ends, so no node runs a controller. */
    @Override
    public void runBlocking(String purpose, Supplier<Runnable> work) {
        if (host.getShardId() != DirectoryShard.SHARD_ID || cluster.getOptions().controlPlane() != null) {
            Runnable next = work.get();
            continuation = next;
            process.scheduleAction(EventQueue.drawDurationNs(random, 0.1, 20), () -> runContinuation(next));
        }
    }

    @Override
    public FileSystem getFiles() {
        return host.getFiles();
    }

    @Override
    public Disk startDisk() {
        disk = new SimulatedDisk(events, host, getLifecycle());
        return disk;
    }

    @Override
    public void stopDisk() {
        if (disk != null) {
            disk.stopTasks();
        }
    }

    /** Each replica has a file system, and so a disk budget, of its own. */
    @Override
    public ShardReplica openReplica(ShardEnvironment environment, Opener opener) throws IOException {
        if (!host.isOpenable()) {
            throw new ErrorInjector.InjectedError();
        }
        Set<String> previousNames = Set.copyOf(host.getFiles().listFiles());
        ShardReplica replica = opener.openReplica(new ShardEnvironment(
                wrapDevice(
                        PeerNetwork.class,
                        cluster.getOptions().allowsIndirectRoutes() ? environment.network() : process),
                wrapDevice(Disk.class, environment.disk()),
                wrapDevice(Clock.class, environment.clock()),
                environment.random(),
                new DiskBudget(),
                environment.heapBudget(),
                environment.clusterVersion(),
                environment.decoderThread()));
        loadedReplica = replica;
        if (hasEmptiedDirectory(previousNames)) {
            getCopyChecker().checkDestruction(host, "has emptied its directory");
        }
        if (!cluster.getOptions().runsAgents()) {
            // Witnesses are agents.
            replica.setWitnesses(WitnessSelection.NONE);
        }
        replica.joinLeaderThread(node.getLeaderThread());
        host.countOpening();
        return replica;
    }

    /** An opening writes no vote file. An operator's recovery can rename it, which destroys nothing. */
    private boolean hasEmptiedDirectory(Set<String> previousNames) throws IOException {
        return previousNames.contains(VOTE_FILE_NAME)
                && host.getFiles().listFiles().stream()
                        .noneMatch(name -> name.equals(VOTE_FILE_NAME)
                                || (name.endsWith(VOTE_FILE_NAME) && !previousNames.contains(name)));
    }

    @Override
    public void closeReplica(ShardReplica replica) {
        loadedReplica = null;
        replica.close();
    }

    @Override
    public void haltIfFatal(Throwable cause) {
        if (cause instanceof OutOfMemoryError error) {
            throw error;
        }
    }

    @Override
    public void reportFailure(String message, Throwable cause) {
        events.trace("{} stops: {}", host, cause.toString());
        switch (cause) {
            case MemoryFileSystem.CrashException _ -> node.completeArmedCrash();
            case ReplicaFilesRemovedException _ -> getCopyChecker().checkDestruction(host, "drops its memory");
            case ReplicaDamagedException _
            when host.wasEverCorrupted() || host.getFiles().hasReadFailures() ->
                getCopyChecker().checkDestruction(host, "drops its memory");
            case ReplayRequiredException _
            when host.wasEverCorrupted() || host.getFiles().hasReadFailures() -> {}
            case MemoryFileSystem.DeviceException _, UnreadableFileException _, ErrorInjector.InjectedError _ -> {}
            case IOException _ when host.wasEverCorrupted() -> {}
            default -> throwUnexpectedFailure(cause);
        }
    }

    @Override
    public void stopProcess(String message, Throwable cause) {
        if (!(cause instanceof ReplicaSupersededException)) {
            throwUnexpectedFailure(cause);
        } else if (!cluster.hasReplacedMachine(node.getNodeId())) {
            throw new AssertionError(host + " is superseded, although its node has only one process", cause);
        }
        events.trace("{} is superseded", host);
        node.crashProcess(false);
    }

    private void throwUnexpectedFailure(Throwable cause) {
        switch (cause) {
            case RuntimeException exception -> throw exception;
            case Error error -> throw error;
            default -> throw new AssertionError(host + " failed without an injected fault", cause);
        }
    }

    private void runContinuation(Runnable expectedContinuation) {
        if (continuation == expectedContinuation) {
            continuation = null;
            expectedContinuation.run();
        }
    }

    /** Only the process's own work on an open replica is interrupted, and no inspection by the simulator. */
    private <T> T wrapDevice(Class<T> type, T device) {
        ErrorInjector errors = cluster.findErrorInjector();
        BooleanSupplier isInterruptible =
                () -> node.isExecutingTask() && getLifecycle().findReplica() != null;
        return errors == null ? device : errors.wrapDevice(type, device, isInterruptible);
    }
}
