package io.hotshard.testkit;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.cluster.agent.NodeHost;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds one node's agent files across restarts, and drives the agent as a server does. */
final class SimulatedAgent implements NodeHost, Disk {
    /** On a CPU without limits, only the reported utilization has this cost. */
    private static final long CLIENT_FRAME_COST_NS = EventQueue.MS;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final ControlOptions options;
    private final SplittableRandom random;
    private final EventQueue events;
    private final MemoryFileSystem files;
    private final PollTimer pollTimer;
    private final Map<String, Long> appliedSettingVersions = new HashMap<>();
    private @Nullable NodeAgent agent;
    private long lastDiskTaskNs;
    private long busySampleTimeNs;
    private long sampledBusyNs;

    SimulatedAgent(SimulatedCluster cluster, SimulatedNode node, ControlOptions options, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.options = options;
        this.random = random;
        events = cluster.getEvents();
        files = new MemoryFileSystem(random.nextLong());
        pollTimer = new PollTimer(
                events,
                random,
                node::execute,
                () -> agent == null ? Long.MAX_VALUE : node.toSimulatedTimeNs(agent.poll()));
    }

    ClusterState getState() {
        return agent == null ? cluster.getInitialState() : agent.getState();
    }

    /** Returns the version of a setting that the running process has applied, or 0. */
    long getAppliedSettingVersion(String name) {
        return appliedSettingVersions.getOrDefault(name, 0L);
    }

    void startAgent() {
        ShardEnvironment environment = new ShardEnvironment(node, this, node, random.split());
        try {
            agent = new NodeAgent(node.getNodeId(), cluster.getInitialState(), options, environment, this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        pollTimer.requestPoll();
    }

    void stopAgent(boolean powerLoss) {
        agent = null;
        appliedSettingVersions.clear();
        node.getHosts().forEach(host -> host.setEnabled(false));
        if (powerLoss) {
            files.losePower();
        } else {
            files.restartProcess();
        }
    }

    /** Passes the agent to input and then polls it, unless the process is not running. */
    void deliverInput(Consumer<NodeAgent> input) {
        node.execute(() -> {
            input.accept(Objects.requireNonNull(agent));
            pollTimer.requestPoll();
        });
    }

    @Override
    public MemoryFileSystem getFileSystem() {
        return files;
    }

    @Override
    public <T> void submit(Disk.Queue queue, Task<T> task, Consumer<T> onCompleted) {
        lastDiskTaskNs = Math.max(lastDiskTaskNs, events.getMonotonicNs()) + events.drawDurationNs(0.1, 20);
        node.schedule(lastDiskTaskNs - events.getMonotonicNs(), () -> {
            try {
                T result = task.run(files);
                executeTask(() -> onCompleted.accept(result));
            } catch (IOException e) {
                throw new AssertionError("the agent of " + node + " did not handle a disk error", e);
            }
        });
    }

    @Override
    public void executeTask(Runnable task) {
        node.schedule(EventQueue.US, () -> deliverInput(_ -> task.run()));
    }

    @Override
    public FileSystem getReplicaFiles(int shardId) {
        return node.getHost(shardId).getFiles();
    }

    @Override
    public void openReplica(int shardId) {
        ReplicaHost host = node.getHost(shardId);
        host.setEnabled(true);
        node.schedule(events.drawDurationNs(0.1, 20), host::openReplica);
    }

    @Override
    public void closeReplica(int shardId, Runnable onClosed) {
        ReplicaHost host = node.getHost(shardId);
        host.setEnabled(false);
        host.closeReplica();
        onClosed.run();
    }

    @Override
    public void submitToReplica(int shardId, Consumer<ShardReplica> action) {
        node.schedule(EventQueue.US, () -> node.getHost(shardId).deliverInput(action));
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
        node.applyState(state);
    }

    @Override
    public void applySetting(SettingRecord setting, Runnable onApplied) {
        node.schedule(events.drawDurationNs(1, 500), () -> {
            appliedSettingVersions.merge(setting.name(), setting.version(), Math::max);
            onApplied.run();
        });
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
}
