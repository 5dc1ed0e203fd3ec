package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.checkpoint.PositionStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.storage.log.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One replica with its disk, in a {@link TestCluster}. */
final class TestNode implements Clock {
    static final long DEFAULT_DISK_STEP_NS = 150_000;
    private static final int SEGMENT_BYTES = 1024;
    private static final long SECRET = 0x5DEECE66D1234567L;

    record Backup(Map<String, byte[]> files, TestStore.Checkpoint checkpoint) {
        static final Backup EMPTY = new Backup(Map.of(), TestStore.Checkpoint.NONE);
    }

    /** A read is stale if a batch beyond what it saw had committed when it began. */
    record Read(long round, boolean stale) {}

    final int nodeId;
    final TestCluster cluster;
    final MemoryFileSystem files;
    final ArrayDeque<Read> pendingReads = new ArrayDeque<>();

    TestStore.Checkpoint durableCheckpoint = TestStore.Checkpoint.NONE;
    boolean storeDamaged;

    /** The role of the next process. */
    boolean arbiter;
    /** A frame reaches the machines of its receiver's node ID that are on the sender's network. */
    int networkId;
    /** Whether the last process stopped because it was superseded. */
    boolean superseded;

    long diskStepNs = DEFAULT_DISK_STEP_NS;
    long wallClockOffsetMs;
    long checkedCommitIndex;
    long checkedAppliedIndex;
    long checkedDurableIndex;

    RaftReplica replica;
    SegmentedLog log;
    TestStore store;

    /** Null unless the process is an arbiter. */
    PositionStore positions;

    private final List<Runnable> inputsDuringPause = new ArrayList<>();
    private final Set<Disk.Queue> scheduledQueues = new HashSet<>();
    private ManualDisk disk;
    private boolean paused;
    private boolean logStalled;
    private long pollTimeNs;

    TestNode(int nodeId, TestCluster cluster) {
        this.nodeId = nodeId;
        this.cluster = cluster;
        files = new MemoryFileSystem(cluster.random.nextLong());
    }

    void formatDirectory(byte[] hardState) {
        files.restoreFiles(Map.of());
        durableCheckpoint = TestStore.Checkpoint.NONE;
        storeDamaged = false;
        try {
            SegmentedLog.format(files, hardState);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long getMonotonicNs() {
        return cluster.getNowNs();
    }

    @Override
    public long getWallTimeMs() {
        return TestCluster.CREATION_TIME_MS + cluster.getNowMs() + wallClockOffsetMs;
    }

    boolean isRunning() {
        return replica != null;
    }

    boolean isServing() {
        return isRunning() && !paused && store.leading;
    }

    boolean isVerified() {
        return isRunning() && replica.getStatus().verified();
    }

    ReplicaStatus.Role getRole() {
        return replica.getStatus().role();
    }

    boolean isRejoining() {
        return getRole() == ReplicaStatus.Role.REJOINING;
    }

    MembershipStatus getMembership() {
        return replica.getStatus().membership();
    }

    /** Returns whether other is in either half of this node's latest configuration. */
    boolean isMember(TestNode other) {
        MembershipStatus membership = getMembership();
        return membership.voterNodeIds().contains(other.nodeId)
                || membership.outgoingVoterNodeIds().contains(other.nodeId)
                || membership.dataNodeIds().contains(other.nodeId)
                || membership.outgoingDataNodeIds().contains(other.nodeId);
    }

    boolean requestChange(long version, List<Integer> voterNodeIds) {
        return requestChange(version, Members.createWithoutArbiters(voterNodeIds));
    }

    boolean requestChange(long version, Members members) {
        boolean accepted = replica.changeMembership(version, members);
        runInput(() -> {});
        return accepted;
    }

    /** Receivers that are sent the same parts get the same frame. */
    private final class Network implements PeerNetwork {
        private byte[][] lastParts = {};
        private byte[] lastFrame = {};

        @Override
        public boolean sendFrame(int receiverNodeId, byte[] frame) {
            cluster.sendFrame(TestNode.this, receiverNodeId, frame);
            return true;
        }

        @Override
        public boolean sendFrameParts(int receiverNodeId, byte[][] parts) {
            if (parts != lastParts) {
                lastParts = parts;
                lastFrame = Frames.joinParts(parts);
            }
            return sendFrame(receiverNodeId, lastFrame);
        }
    }

    void startProcess() {
        disk = new ManualDisk(files);
        try {
            log = SegmentedLog.open(disk, SEGMENT_BYTES, SECRET);
            positions = arbiter ? new PositionStore(disk) : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        store = new TestStore(this, disk);
        replica = new RaftReplica(
                cluster.createOptions(nodeId, arbiter ? positions.wasDamaged() : storeDamaged, arbiter),
                log,
                arbiter ? positions : store,
                store::getCheckpointEndPosition,
                store,
                new Network(),
                this,
                cluster.random.split());
        replica.setClusterVersion(cluster.clusterVersion);
        assertFalse(Arrays.stream(Disk.Queue.values()).anyMatch(disk::hasPendingSteps), "task from the constructor");
        storeDamaged = false;
        superseded = false;
        checkedCommitIndex = 0;
        checkedAppliedIndex = 0;
        checkedDurableIndex = 0;
        pollTimeNs = Long.MAX_VALUE;
        runInput(() -> {});
    }

    /** Stops the node silently and drops unsynced writes. */
    void losePower() {
        replica = null;
        paused = false;
        inputsDuringPause.clear();
        scheduledQueues.clear();
        pendingReads.clear();
        files.losePower();
    }

    /** Like {@link #losePower}, but the peers see their connections close. */
    void crashProcess() {
        losePower();
        cluster.nodes.forEach(peer -> cluster.reportDisconnect(peer, this));
    }

    void restartFrom(Backup backup) {
        losePower();
        files.restoreFiles(backup.files());
        durableCheckpoint = backup.checkpoint();
        startProcess();
    }

    Backup createBackup() {
        return new Backup(files.copyFiles(), durableCheckpoint);
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        if (!paused) {
            List<Runnable> inputs = List.copyOf(inputsDuringPause);
            inputsDuringPause.clear();
            // The timers run before the sockets are read, which is the worse order.
            runInput(() -> {});
            inputs.forEach(this::runInput);
        }
    }

    void setLogStalled(boolean stalled) {
        logStalled = stalled;
        runInput(() -> {});
    }

    long appendBatch(int byteCount) {
        byte[] batch = new byte[byteCount];
        cluster.random.nextBytes(batch);
        long index = replica.appendBatch(batch);
        store.executeBatch(index, batch);
        runInput(() -> {});
        return index;
    }

    long requestRead() {
        long round = replica.requestConfirmation();
        long appliedIndex = replica.getAppliedPosition().index();
        pendingReads.add(new Read(round, cluster.checker.isStale(replica.getTerm(), appliedIndex)));
        runInput(() -> {});
        return round;
    }

    void writeCheckpoint() {
        for (int step = 0; step < 3; step++) {
            store.advanceCheckpoint();
        }
    }

    /** Runs input on the shard thread, and then polls as a server does. */
    void runInput(Runnable input) {
        if (!isRunning()) {
            return;
        }
        if (paused) {
            inputsDuringPause.add(input);
            return;
        }
        try {
            input.run();
            schedulePoll(Math.max(replica.poll(), cluster.getNowNs() + 10_000));
        } catch (ReplicaSupersededException _) {
            superseded = true;
            losePower();
            return;
        }
        cluster.checker.checkNode(this);
        for (Disk.Queue queue : Disk.Queue.values()) {
            scheduleDiskStep(queue);
        }
    }

    private void schedulePoll(long timeNs) {
        if (timeNs < pollTimeNs) {
            pollTimeNs = timeNs;
            cluster.scheduleEvent(timeNs - cluster.getNowNs(), () -> {
                if (pollTimeNs == timeNs) {
                    pollTimeNs = Long.MAX_VALUE;
                    runInput(() -> {});
                }
            });
        }
    }

    private void scheduleDiskStep(Disk.Queue queue) {
        if (!disk.hasPendingSteps(queue) || (logStalled && queue == Disk.Queue.LOG) || !scheduledQueues.add(queue)) {
            return;
        }
        ManualDisk scheduledDisk = disk;
        cluster.scheduleEvent(diskStepNs + cluster.random.nextLong(diskStepNs / 2), () -> {
            if (disk == scheduledDisk) {
                runInput(() -> {
                    scheduledQueues.remove(queue);
                    disk.runStep(queue);
                });
            }
        });
    }
}
