package io.hotshard.testkit;

import io.hotshard.cluster.LeaderThread;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.cluster.node.NodeRuntime;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.Clock;
import io.hotshard.storage.disk.MemoryFileSystem;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One machine and its server process: a clock, and the replicas of some shards. After a replacement, several machines
 * have one node ID, and each has its own network endpoint.
 */
final class SimulatedNode implements Clock {
    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final int nodeId;
    private final int endpoint;
    private final SplittableRandom random;
    private final SortedMap<Integer, ReplicaHost> hostsByShardId = new TreeMap<>();
    private final List<Runnable> deferredActions = new ArrayList<>();
    private final SimulatedAgent agent;
    private final long replicaSeed;
    private final TrafficMeter traffic = new TrafficMeter();
    private final SimulatedCpu cpu;
    private final LeaderThread leaderThread = new LeaderThread();
    private final HeapBudget heapBudget;
    private @Nullable SimulatedProcess process;
    private RelayCounts endedRelayCounts = RelayCounts.ZERO;
    private boolean restartsDisabled;
    private boolean executingTask;
    private boolean paused;
    private int startCount;
    private int clusterVersion;
    private long clockBaseNs;
    private long clockBaseSimulatedNs;
    private int clockSlowdown = 1;
    private long wallOffsetMs;
    private boolean hasHadWrongWallTime;
    private int wallClockSlowdown = 1;
    private long wallSlowdownStartMs;
    private @Nullable Runnable armedCrash;

    SimulatedNode(SimulatedCluster cluster, int nodeId, int endpoint, SplittableRandom random) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.nodeId = nodeId;
        this.endpoint = endpoint;
        this.random = random;
        heapBudget = new HeapBudget(cluster.getOptions().heapBytes());
        cpu = new SimulatedCpu(events, this::runTask);
        agent = new SimulatedAgent(this, events, random.split());
        replicaSeed = random.nextLong();
        clusterVersion = cluster.getInitialClusterVersion();
    }

    int getClusterVersion() {
        return clusterVersion;
    }

    /** A node learns a version from the directory, or from any peer before that peer's next frame. */
    void raiseClusterVersion(int version) {
        clusterVersion = Math.max(clusterVersion, version);
    }

    /** Returns the host of a shard's replica, whose files are empty at first. */
    ReplicaHost getHost(int shardId) {
        return hostsByShardId.computeIfAbsent(
                shardId,
                _ -> new ReplicaHost(cluster, this, shardId, new SplittableRandom(replicaSeed + shardId).split()));
    }

    SimulatedAgent getAgent() {
        return agent;
    }

    SimulatedProcess getProcess() {
        return Objects.requireNonNull(process, () -> this + " is not running");
    }

    /** Returns the runtime of the running process. */
    NodeRuntime getRuntime() {
        return getProcess().getRuntime();
    }

    RelayRouter getRelay() {
        return getRuntime().getDispatcher().getRelay();
    }

    /** Sums over all processes of this machine. */
    RelayCounts getRelayCounts() {
        if (process == null) {
            return endedRelayCounts;
        }
        FrameDispatcher dispatcher = getRuntime().getDispatcher();
        return endedRelayCounts.addCounts(
                new RelayCounts(dispatcher.getRelayedCallFrameCount(), dispatcher.getRelayedLinkFrameCount()));
    }

    ClusterState getState() {
        return process == null ? cluster.getInitialState() : getRuntime().getState();
    }

    TrafficMeter getTraffic() {
        return traffic;
    }

    SimulatedCpu getCpu() {
        return cpu;
    }

    HeapBudget getHeapBudget() {
        return heapBudget;
    }

    LeaderThread getLeaderThread() {
        return leaderThread;
    }

    int getNodeId() {
        return nodeId;
    }

    int getEndpoint() {
        return endpoint;
    }

    Collection<ReplicaHost> getHosts() {
        return hostsByShardId.values();
    }

    boolean isRunning() {
        return process != null;
    }

    boolean isRunningProcess(SimulatedProcess candidate) {
        return process == candidate;
    }

    /** Returns whether the caller is a task of the process, and not the simulator itself. */
    boolean isExecutingTask() {
        return executingTask;
    }

    /** Every other node has a decoder thread, and replicas on other threads than its sockets. */
    boolean hasSeveralLoops() {
        return nodeId % 2 == 0;
    }

    /** Identifies the current process. */
    int getStartCount() {
        return startCount;
    }

    @Override
    public long getMonotonicNs() {
        return clockBaseNs + (cpu.getTimeNs() - clockBaseSimulatedNs) / clockSlowdown;
    }

    @Override
    public long getWallTimeMs() {
        return wallSlowdownStartMs + (events.getWallTimeMs() - wallSlowdownStartMs) / wallClockSlowdown + wallOffsetMs;
    }

    long toSimulatedTimeNs(long monotonicNs) {
        return monotonicNs == Long.MAX_VALUE
                ? monotonicNs
                : clockBaseSimulatedNs + (Math.max(clockBaseNs, monotonicNs) - clockBaseNs) * clockSlowdown;
    }

    /** Moves the monotonic clock as if the process had been paused for durationNs. */
    void skipMonotonicTime(long durationNs) {
        setMonotonicNs(Math.addExact(getMonotonicNs(), durationNs));
    }

    /**
     * Makes both clocks run factor times slower than true time, so that the node cannot notice it. The wall clock starts
     * from the true time again.
     */
    void setClockSlowdown(int factor) {
        wallSlowdownStartMs = events.getWallTimeMs();
        wallClockSlowdown = factor;
        hasHadWrongWallTime |= factor != 1;
        setMonotonicSlowdown(factor);
    }

    /** Makes the monotonic clock run factor times slower than true time. */
    void setMonotonicSlowdown(int factor) {
        setMonotonicNs(getMonotonicNs());
        clockSlowdown = factor;
        getHosts().forEach(ReplicaHost::requestPoll);
    }

    boolean hasHadWrongWallTime() {
        return hasHadWrongWallTime;
    }

    void setWallOffsetMs(long offsetMs) {
        hasHadWrongWallTime |= offsetMs != 0;
        wallOffsetMs = offsetMs;
    }

    /** Sends frame over the direct link. */
    boolean transmitFrame(int receiverNodeId, byte[] frame) {
        if (cluster.getNetwork().refusesFrame(nodeId, receiverNodeId, frame)) {
            return false;
        }
        traffic.countFrame(nodeId, receiverNodeId, frame);
        cpu.sendFrame(
                receiverNodeId, frame.length, () -> cluster.getNetwork().sendPeerFrame(this, receiverNodeId, frame));
        return true;
    }

    void startProcess() {
        if (isRunning() || restartsDisabled) {
            return;
        }
        events.trace("{} starts", this);
        startCount++;
        // The origin of the monotonic clock is arbitrary, and may be recent.
        setMonotonicNs(EventQueue.drawDurationNs(random, 1, 1e9));
        process = new SimulatedProcess(cluster, this, random.split());
        cluster.reportStart(this);
        if (cluster.getOptions().runsAgents()) {
            getRuntime().startAgent();
        } else {
            getRuntime().applyState(cluster.getInitialState());
            getHosts().forEach(host -> schedule(EventQueue.drawDurationNs(random, 0.1, 20), host::openReplica));
        }
    }

    /** Returns an atomic snapshot of the data directory, unsynced writes included. */
    DiskImage copyDisk() {
        SortedMap<Integer, ReplicaImage> replicas = new TreeMap<>();
        hostsByShardId.forEach((shardId, host) -> replicas.put(shardId, host.copyFiles()));
        return new DiskImage(replicas, agent.getFileSystem().copyFiles());
    }

    /** Replaces the data directory. The process must not be running. */
    void restoreDisk(DiskImage image) {
        if (isRunning()) {
            throw new IllegalStateException("cannot restore the disk of " + this + " while its process is running");
        }
        events.trace(
                "{} gets a disk with shardIds={}",
                this,
                image.replicasByShardId().keySet());
        getHosts().forEach(host -> host.restoreFiles(ReplicaImage.EMPTY));
        image.replicasByShardId().forEach((shardId, replica) -> getHost(shardId).restoreFiles(replica));
        agent.getFileSystem().restoreFiles(image.agentFiles());
    }

    /** Empties the data directory, and formats it as a server does that finds a first-start marker. */
    void formatAsInitialVoter() {
        restoreDisk(DiskImage.EMPTY);
        events.trace("{} finds a first-start marker", this);
        cluster.getInitialState().getShardsOnNode(nodeId).stream()
                .filter(shard -> cluster.getOptions().controlPlane() != null || !shard.isDirectory())
                .forEach(shard -> getHost(shard.shardId()).formatAsInitialVoter());
    }

    /** Cuts the power for good. */
    void destroyMachine() {
        crashProcess(true);
        disableRestarts();
    }

    /** Lets the open replicas continue, but starts no process and opens no replica again. */
    void disableRestarts() {
        restartsDisabled = true;
    }

    boolean allowsRestarts() {
        return !restartsDisabled;
    }

    /** Kills the process. A power loss also drops unsynced writes, and closes no connection. */
    void crashProcess(boolean powerLoss) {
        events.trace("{} crashes, powerLoss={}", this, powerLoss);
        if (isRunning() && !powerLoss) {
            cluster.getNetwork().closeConnections(this);
        }
        discardProcess();
        paused = false;
        armedCrash = null;
        deferredActions.clear();
        cpu.discardTasks();
        Consumer<MemoryFileSystem> restart = powerLoss ? MemoryFileSystem::losePower : MemoryFileSystem::restartProcess;
        restart.accept(agent.getFileSystem());
        getHosts().forEach(host -> restart.accept(host.getFiles()));
    }

    /** Ends the process and frees its memory, without an effect on its files or connections. */
    void discardProcess() {
        endedRelayCounts = getRelayCounts();
        process = null;
        getHosts().forEach(ReplicaHost::discardReplica);
    }

    /** Makes crash run within one of the next few file operations of host, or at {@link #completeArmedCrash}. */
    void armCrash(ReplicaHost host, Runnable crash) {
        armedCrash = crash;
        host.getFiles().crashAfterOperations(random.nextInt(12));
    }

    void completeArmedCrash() {
        if (armedCrash != null) {
            armedCrash.run();
        }
    }

    void pauseProcess() {
        paused = isRunning();
    }

    void resumeProcess() {
        paused = false;
        List<Runnable> actions = List.copyOf(deferredActions);
        deferredActions.clear();
        actions.forEach(this::execute);
    }

    /** Runs action in the process: when the CPU is free, when it resumes, or never if it is not running. */
    void execute(Runnable action) {
        cpu.submitTask(action);
    }

    private void runTask(Runnable action) {
        if (paused) {
            deferredActions.add(action);
        } else if (isRunning()) {
            cluster.setExecutingCpu(cpu);
            boolean wasExecutingTask = executingTask;
            executingTask = true;
            try {
                action.run();
            } finally {
                executingTask = wasExecutingTask;
            }
        }
    }

    /** Executes action after delayNs, unless the process has ended by then. */
    void schedule(long delayNs, Runnable action) {
        int expectedStartCount = startCount;
        events.schedule(delayNs, () -> {
            if (startCount == expectedStartCount) {
                execute(action);
            }
        });
    }

    void receivePeerFrame(int senderNodeId, byte[] frame) {
        traffic.countFrame(nodeId, senderNodeId, frame);
        cpu.receiveFrame(
                senderNodeId,
                frame.length,
                () -> getRuntime().getDispatcher().receivePeerFrame(senderNodeId, null, frame));
    }

    /** As on a socket, the close follows the peer's last frames. */
    void handlePeerDisconnect(int peerNodeId) {
        cpu.receiveFrame(peerNodeId, 0, () -> getRuntime().getDispatcher().handlePeerDisconnect(peerNodeId));
    }

    /** Returns null unless the process runs in a cluster with a relay threshold. */
    @Nullable
    RelayRouter findRelay() {
        return isRunning() && cluster.getOptions().relayFramesPerSecond() > 0 ? getRelay() : null;
    }

    @Override
    public String toString() {
        return "node " + nodeId + (endpoint == nodeId ? "" : " at endpoint " + endpoint);
    }

    private void setMonotonicNs(long monotonicNs) {
        clockBaseNs = monotonicNs;
        clockBaseSimulatedNs = cpu.getTimeNs();
    }
}
