package io.hotshard.testkit;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.NodeOptions;
import io.hotshard.cluster.node.NodePlatform;
import io.hotshard.cluster.node.NodeRuntime;
import io.hotshard.cluster.node.NodeTransport;
import io.hotshard.cluster.node.ReplicaDriver;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.transport.relay.RelayHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One server process: a {@link NodeRuntime} on the clock, the network and the disks of a simulated machine. */
final class SimulatedProcess implements NodePlatform, NodeTransport {
    /** The time that a task takes to reach another thread. */
    static final long HAND_OFF_DELAY_NS = EventQueue.US;

    /** On a CPU without limits, only the reported utilization has this cost. */
    private static final long CLIENT_FRAME_COST_NS = EventQueue.MS;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final EventQueue events;
    private final SplittableRandom random;
    private final PollTimer agentPollTimer;
    private final NodeRuntime runtime;
    private final Map<String, Long> appliedSettingVersions = new HashMap<>();

    private long busySampleTimeNs;
    private long sampledBusyNs;

    SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.events = cluster.getEvents();
        this.random = random;
        busySampleTimeNs = events.getMonotonicNs();
        sampledBusyNs = node.getCpu().getUsage().busyNs();
        agentPollTimer = createPollTimer(random.split(), () -> getRuntime().pollAgent());
        NodeOptions options = cluster.getOptions().createNodeOptions(node.getNodeId(), cluster.getInitialState());
        try {
            runtime = new NodeRuntime(options, cluster.getCatalog(), this, this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    NodeRuntime getRuntime() {
        return runtime;
    }

    /** Returns the version of a setting that the simulated listener has applied, or 0. */
    long getAppliedSettingVersion(String name) {
        return appliedSettingVersions.getOrDefault(name, 0L);
    }

    /** Executes action after delayNs, unless this process has ended by then. */
    void scheduleAction(long delayNs, Runnable action) {
        events.schedule(delayNs, () -> executeAction(action));
    }

    /** Returns a timer that polls for as long as this process runs. poll returns a time of the node's clock. */
    PollTimer createPollTimer(RandomGenerator timerRandom, LongSupplier poll) {
        return new PollTimer(events, timerRandom, this::executeAction, () -> node.toSimulatedTimeNs(poll.getAsLong()));
    }

    @Override
    public Clock getClock() {
        return node;
    }

    @Override
    public RandomGenerator createRandom(int shardId) {
        return shardId == Frames.NO_SHARD
                ? random.split()
                : node.getHost(shardId).splitRandom();
    }

    /** Simulated sockets have no buffers. */
    @Override
    public MemoryBudget createMemoryBudget(int replicaCount, long dataBytes) {
        return new MemoryBudget(node.getHeapBudget(), 0);
    }

    @Override
    public Disk getAgentDisk() {
        return node.getAgent();
    }

    @Override
    public void executeAgentTask(Runnable task) {
        scheduleAction(HAND_OFF_DELAY_NS, () -> runAgentTask(task));
    }

    void runAgentTask(Runnable task) {
        task.run();
        if (cluster.getOptions().runsAgents()) {
            agentPollTimer.requestPoll();
        }
    }

    @Override
    public FileSystem openReplicaFiles(int shardId) {
        return node.getHost(shardId).getFiles();
    }

    @Override
    public ReplicaDriver createReplicaDriver(int shardId) {
        return node.getHost(shardId).createDriver(this);
    }

    @Override
    public void applyState(ClusterState state) {
        if (state.getVersion() > cluster.getLatestState().getVersion()) {
            events.trace(
                    "{} publishes {}",
                    node,
                    state.createDelta(cluster.getLatestState().getVersion()));
        }
        cluster.observeState(state);
        node.raiseClusterVersion(FinalizedVersion.readVersion(state));
        for (SettingRecord setting : state.getSettings()) {
            if (!runtime.hasSettingListener(setting.name())) {
                runtime.addSettingListener(setting.name(), this::applySettingLater);
            }
        }
    }

    /** The simulator runs no disk probe. */
    @Override
    public boolean isDiskStalled() {
        return false;
    }

    @Override
    public int getCpuSpeed() {
        return getMachineLoad().cpuSpeed();
    }

    @Override
    public MachineLoad getMachineLoad() {
        return node.getCpu().getMachineLoad();
    }

    @Override
    public int getClusterVersion() {
        return node.getClusterVersion();
    }

    @Override
    public int measureBusyPercent() {
        long elapsedNs = Math.max(1, events.getMonotonicNs() - busySampleTimeNs);
        busySampleTimeNs = events.getMonotonicNs();
        long busyNs = node.getCpu().isLimited()
                ? node.getCpu().getUsage().busyNs() - sampledBusyNs
                : node.getTraffic().takeClientFrameCount() * CLIENT_FRAME_COST_NS;
        sampledBusyNs = node.getCpu().getUsage().busyNs();
        return Math.clamp(100 * busyNs / elapsedNs, 0, 100);
    }

    /** Every other node decodes large frames on arrival, as one with a decoder thread can. */
    @Override
    public @Nullable Consumer<Runnable> findDecoderThread() {
        return node.hasSeveralLoops() ? Runnable::run : null;
    }

    @Override
    public boolean sendFrame(int receiverNodeId, byte[] frame) {
        return node.transmitFrame(receiverNodeId, frame);
    }

    @Override
    public RelayHost.Driver createClientDriver(LongSupplier poll) {
        return createPeerDriver(poll);
    }

    @Override
    public RelayHost.Driver createPeerDriver(LongSupplier poll) {
        PollTimer timer = createPollTimer(random.split(), poll);
        return input -> {
            timer.requestPoll();
            input.run();
        };
    }

    /** The simulated network corrupts nothing, so the sender has a defect. */
    @Override
    public void handleMalformedFrame(@Nullable ClientConnection source, MalformedDataException error) {
        throw error;
    }

    private void executeAction(Runnable action) {
        if (node.isRunningProcess(this)) {
            node.execute(action);
        }
    }

    private void applySettingLater(SettingRecord setting, Runnable onApplied) {
        scheduleAction(EventQueue.drawDurationNs(random, 1, 500), () -> {
            appliedSettingVersions.merge(setting.name(), setting.version(), Math::max);
            onApplied.run();
        });
    }
}
