package io.hotshard.testkit;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.LeaderThread;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.testkit.DiskImage.ReplicaImage;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One machine and its server process: a clock, and the replicas of some shards. After a replacement, several machines
 * have one node ID, and each has its own network endpoint.
 */
final class SimulatedNode implements Clock, PeerNetwork {
    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final int nodeId;
    private final int endpoint;
    private final SplittableRandom random;
    private final SortedMap<Integer, ReplicaHost> hostsByShardId = new TreeMap<>();
    private final List<Runnable> deferredActions = new ArrayList<>();
    private final @Nullable SimulatedAgent agent;
    private final TrafficMeter traffic = new TrafficMeter();
    private final SimulatedCpu cpu;
    private final LeaderThread leaderThread = new LeaderThread();
    private final HeapBudget heapBudget;
    private @Nullable RelayRouter relay;
    private boolean restartsDisabled;
    private boolean running;
    private boolean paused;
    private int startCount;
    private long clockBaseNs;
    private long clockBaseSimulatedNs;
    private int clockSlowdown = 1;
    private long wallOffsetMs;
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
        ClusterOptions.ControlPlane controlPlane = cluster.getOptions().controlPlane();
        agent = controlPlane == null ? null : new SimulatedAgent(cluster, this, controlPlane.options(), random.split());
    }

    /** Returns the host of a shard's replica, whose files are empty at first. */
    ReplicaHost getHost(int shardId) {
        return hostsByShardId.computeIfAbsent(shardId, _ -> new ReplicaHost(cluster, this, shardId, random.split()));
    }

    SimulatedAgent getAgent() {
        return Objects.requireNonNull(agent, "the cluster has no control plane");
    }

    RelayRouter getRelay() {
        return Objects.requireNonNull(relay, "the cluster has no relays");
    }

    ClusterState getState() {
        return agent == null ? cluster.getInitialState() : agent.getState();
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
        return running;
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
        setMonotonicSlowdown(factor);
    }

    /** Makes the monotonic clock run factor times slower than true time. */
    void setMonotonicSlowdown(int factor) {
        setMonotonicNs(getMonotonicNs());
        clockSlowdown = factor;
        getHosts().forEach(ReplicaHost::requestPoll);
    }

    void setWallOffsetMs(long offsetMs) {
        wallOffsetMs = offsetMs;
    }

    @Override
    public boolean sendFrame(int receiverNodeId, byte[] frame) {
        return (relay != null
                        && Frames.getType(frame) == FrameType.LOANS
                        && relay.offerLinkFrame(receiverNodeId, frame))
                || transmitFrame(receiverNodeId, frame);
    }

    @Override
    public void reportUnresponsivePeer(int peerNodeId) {
        if (relay != null) {
            relay.reportUnresponsivePeer(peerNodeId);
        }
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
        if (running || restartsDisabled) {
            return;
        }
        events.trace("{} starts", this);
        running = true;
        startCount++;
        // The origin of the monotonic clock is arbitrary, and may be recent.
        setMonotonicNs(events.drawDurationNs(1, 1e9));
        if (agent != null) {
            agent.startAgent();
        } else {
            getHosts().forEach(host -> schedule(events.drawDurationNs(0.1, 20), host::openReplica));
        }
        int relayFramesPerSecond = cluster.getOptions().relayFramesPerSecond();
        if (relayFramesPerSecond > 0) {
            SimulatedRelay host = new SimulatedRelay(cluster, this, random.split());
            relay = new RelayRouter(nodeId, relayFramesPerSecond, host, this, random.split());
            applyState(getState());
        }
    }

    void applyState(ClusterState state) {
        if (relay != null) {
            relay.updateDirectory(state.getDirectory());
        }
    }

    /** Returns an atomic snapshot of the data directory, unsynced writes included. */
    DiskImage copyDisk() {
        SortedMap<Integer, ReplicaImage> replicas = new TreeMap<>();
        hostsByShardId.forEach((shardId, host) -> replicas.put(shardId, host.copyFiles()));
        return new DiskImage(
                replicas, agent == null ? Map.of() : agent.getFileSystem().copyFiles());
    }

    /** Replaces the data directory. The process must not be running. */
    void restoreDisk(DiskImage image) {
        if (running) {
            throw new IllegalStateException("cannot restore the disk of " + this + " while its process is running");
        }
        events.trace(
                "{} gets a disk with shardIds={}",
                this,
                image.replicasByShardId().keySet());
        getHosts().forEach(host -> host.restoreFiles(ReplicaImage.EMPTY));
        image.replicasByShardId().forEach((shardId, replica) -> getHost(shardId).restoreFiles(replica));
        if (agent != null) {
            agent.getFileSystem().restoreFiles(image.agentFiles());
        }
    }

    /** Empties the data directory, and formats it as a server does that finds a first-start marker. */
    void formatAsInitialVoter() {
        restoreDisk(DiskImage.EMPTY);
        events.trace("{} finds a first-start marker", this);
        cluster.getInitialState().getShardsOnNode(nodeId).stream()
                .filter(shard -> agent != null || !shard.isDirectory())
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
        if (running && !powerLoss) {
            cluster.getNetwork().closeConnections(this);
        }
        running = false;
        paused = false;
        armedCrash = null;
        deferredActions.clear();
        cpu.discardTasks();
        relay = null;
        if (agent != null) {
            agent.stopAgent(powerLoss);
        }
        for (ReplicaHost host : getHosts()) {
            host.closeReplica();
            if (powerLoss) {
                host.getFiles().losePower();
            } else {
                host.getFiles().restartProcess();
            }
        }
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
        paused = running;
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
        } else if (running) {
            cluster.setExecutingCpu(cpu);
            action.run();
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
        cpu.receiveFrame(senderNodeId, frame.length, () -> {
            FrameType type = Frames.getType(frame);
            if (type == FrameType.RELAY) {
                getRelay().receivePeerFrame(senderNodeId, frame);
                return;
            }
            if (type == FrameType.LOANS && relay != null) {
                relay.recordDirectLinkFrame(senderNodeId, frame);
            }
            routePeerFrame(senderNodeId, frame);
        });
    }

    void routePeerFrame(int senderNodeId, byte[] frame) {
        ReplicaHost host = hostsByShardId.get(Frames.getShardId(frame));
        if (host != null) {
            host.receivePeerFrame(senderNodeId, frame);
        } else if (Frames.getType(frame) == FrameType.CONTROL) {
            getAgent().deliverInput(nodeAgent -> nodeAgent.receiveFrame(senderNodeId, frame));
        } else if (agent == null) {
            throw new AssertionError(this + " got a frame for shardId=" + Frames.getShardId(frame));
        }
    }

    /** As on a socket, the close follows the peer's last frames. */
    void handlePeerDisconnect(int peerNodeId) {
        cpu.receiveFrame(peerNodeId, 0, () -> {
            getHosts().forEach(host -> host.deliverInput(replica -> replica.handlePeerDisconnect(peerNodeId)));
            if (relay != null) {
                relay.handlePeerDisconnect(peerNodeId);
            }
        });
    }

    @Nullable
    RelayRouter findRelay() {
        return relay;
    }

    void routeClientFrame(ClientConnection connection, byte[] frame) {
        FrameType type = Frames.getType(frame);
        ReplicaHost host = hostsByShardId.get(Frames.getShardId(frame));
        if (type == FrameType.HELLO || type == FrameType.DIRECTORY_REQUEST) {
            connection.sendFrame(getState().getDirectory().encodeFrame());
        } else if (host != null && host.findReplica() != null) {
            host.deliverInput(replica -> replica.receiveClientFrame(connection, frame));
        } else {
            CallError error = new CallError(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "the replica is not open",
                    0,
                    Frames.NO_NODE,
                    getState().getVersion());
            connection.sendFrame(ReplyFrame.refuseFrame(frame, error));
        }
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
