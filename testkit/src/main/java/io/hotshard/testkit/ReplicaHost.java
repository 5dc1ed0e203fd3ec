package io.hotshard.testkit;

import io.hotshard.cluster.AbandonedFiles;
import io.hotshard.cluster.DiskBudget;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.UnreadableReplicaPolicy;
import io.hotshard.cluster.agent.ReplicaFactory;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.ReplicaFilesRemovedException;
import io.hotshard.replication.ReplicaSupersededException;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds one replica's files across restarts, and drives the replica as a server does. */
final class ReplicaHost {
    private static final int MAX_DISK_DELAY_MS = 1000;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final int shardId;
    private final EventQueue events;
    private final SplittableRandom random;
    private final MemoryFileSystem files;
    private final PollTimer pollTimer;
    private final UnreadableReplicaPolicy unreadablePolicy;
    private @Nullable ShardReplica replica;
    private @Nullable SimulatedDisk disk;
    private double diskSlowdown = 1;
    private boolean everCorrupted;
    private boolean openable = true;
    private int openCount;
    /** Whether the node's agent wants the replica open. Without an agent, always true. */
    private boolean enabled;

    private boolean running;

    ReplicaHost(SimulatedCluster cluster, SimulatedNode node, int shardId, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.shardId = shardId;
        this.events = cluster.getEvents();
        this.random = random;
        files = new MemoryFileSystem(random.nextLong());
        pollTimer = new PollTimer(events, random, node::execute, this::pollReplica);
        unreadablePolicy =
                new UnreadableReplicaPolicy(cluster.getOptions().shardOptions().electionTimeoutMs());
        enabled = cluster.getOptions().controlPlane() == null;
    }

    void formatAsInitialVoter() {
        try {
            ShardReplica.format(
                    files, cluster.getInitialState().getShard(shardId).getVoterNodeIds());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    SimulatedNode getNode() {
        return node;
    }

    int getShardId() {
        return shardId;
    }

    MemoryFileSystem getFiles() {
        return files;
    }

    int getOpenCount() {
        return openCount;
    }

    @Nullable
    ShardReplica findReplica() {
        return replica;
    }

    @Nullable
    ShardStatus findStatus() {
        return replica == null ? null : replica.getStatus();
    }

    void setDiskSlowdown(double factor) {
        diskSlowdown = factor;
    }

    long drawDiskDelayNs() {
        double maxDelayMs =
                Math.min(MAX_DISK_DELAY_MS, diskSlowdown * cluster.getOptions().maxDiskDelayMs());
        return events.drawDurationNs(maxDelayMs / 50, maxDelayMs);
    }

    void flipRandomBit() {
        everCorrupted = true;
        files.flipRandomBit();
    }

    ReplicaImage copyFiles() {
        return new ReplicaImage(files.copyFiles(), everCorrupted);
    }

    void restoreFiles(ReplicaImage image) {
        everCorrupted |= image.corrupted();
        files.restoreFiles(image.files());
    }

    void setEnabled(boolean value) {
        enabled = value;
    }

    /** Closes the replica and makes every later opening fail, as a lack of memory would. */
    void preventOpening() {
        openable = false;
        closeReplica();
    }

    void openReplica() {
        if (replica != null || !enabled || !openable || !node.allowsRestarts()) {
            return;
        }
        disk = new SimulatedDisk(events, this);
        // Every other node decodes large frames on arrival, as one with a decoder thread can.
        ShardEnvironment environment = new ShardEnvironment(
                wrapDevice(PeerNetwork.class, node),
                wrapDevice(Disk.class, disk),
                wrapDevice(Clock.class, node),
                random.split(),
                new DiskBudget(),
                node.getHeapBudget(),
                node.getNodeId() % 2 == 0 ? Runnable::run : null);
        try {
            if (unreadablePolicy.shouldDeleteFiles(events.getMonotonicNs())) {
                ShardReplica.deleteFiles(files);
            }
            replica = new ReplicaFactory(
                            node.getNodeId(),
                            cluster.getInitialState(),
                            cluster.getCatalog(),
                            cluster.getOptions().shardOptions())
                    .openReplica(shardId, node.getState(), environment);
            if (cluster.getOptions().controlPlane() == null) {
                // Witnesses are agents.
                replica.setWitnessNodeIds(List.of());
            }
            replica.joinLeaderThread(node.getLeaderThread());
            openCount++;
            unreadablePolicy.recordOpening(null, events.getMonotonicNs());
            pollTimer.requestPoll();
        } catch (IOException e) {
            unreadablePolicy.recordOpening(e, events.getMonotonicNs());
            handleDiskError(e);
        }
    }

    void abandonReplica() {
        closeReplica();
        try {
            AbandonedFiles.abandonFiles(files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        openReplica();
    }

    void closeReplica() {
        if (disk != null) {
            disk.stopTasks();
        }
        if (replica != null) {
            replica.close();
            replica = null;
        }
    }

    void receivePeerFrame(int senderNodeId, byte[] frame) {
        if (replica == null) {
            unreadablePolicy.recordDroppedFrame(frame, events.getMonotonicNs());
        }
        deliverInput(openReplica -> openReplica.receivePeerFrame(senderNodeId, frame));
    }

    /** Passes the replica to input and then polls it, unless it is closed. */
    void deliverInput(Consumer<ShardReplica> input) {
        if (replica != null) {
            try {
                running = true;
                input.accept(replica);
                pollTimer.requestPoll();
            } catch (ReplicaSupersededException e) {
                stopSupersededProcess(e);
            } catch (ErrorInjector.InjectedError | ReplicaFilesRemovedException _) {
                reopenReplica();
            } finally {
                running = false;
            }
        }
    }

    void requestPoll() {
        pollTimer.requestPoll();
    }

    void handleDiskError(IOException error) {
        events.trace("{} stops: {}", this, error);
        if (error instanceof MemoryFileSystem.CrashException) {
            node.completeArmedCrash();
        } else if (error instanceof MemoryFileSystem.DeviceException
                || error instanceof UnreadableFileException
                || everCorrupted) {
            reopenReplica();
        } else {
            throw new AssertionError(this + " failed without an injected fault", error);
        }
    }

    @Override
    public String toString() {
        return "shard " + shardId + " on " + node;
    }

    private long pollReplica() {
        try {
            running = true;
            return replica == null ? Long.MAX_VALUE : node.toSimulatedTimeNs(replica.poll());
        } catch (ReplicaSupersededException e) {
            stopSupersededProcess(e);
            return Long.MAX_VALUE;
        } catch (ErrorInjector.InjectedError _) {
            reopenReplica();
            return Long.MAX_VALUE;
        } finally {
            running = false;
        }
    }

    private void reopenReplica() {
        running = false;
        closeReplica();
        node.schedule(events.drawDurationNs(20, 500), this::openReplica);
    }

    private <T> T wrapDevice(Class<T> type, T device) {
        ErrorInjector errors = cluster.findErrorInjector();
        return errors == null ? device : errors.wrapDevice(type, device, () -> running);
    }

    private void stopSupersededProcess(ReplicaSupersededException cause) {
        if (!cluster.hasReplacedMachine(node.getNodeId())) {
            throw new AssertionError(this + " is superseded, although its node has only one process", cause);
        }
        events.trace("{} is superseded", this);
        node.crashProcess(false);
    }
}
