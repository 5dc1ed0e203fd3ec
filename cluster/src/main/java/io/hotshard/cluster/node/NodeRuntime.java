package io.hotshard.cluster.node;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.DiskBudget;
import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.cluster.agent.NodeHost;
import io.hotshard.cluster.agent.ReplicaFactory;
import io.hotshard.cluster.agent.RetransmissionRates;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.AvoidedZone;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.PausedFunctions;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process of a node, without its I/O: the agent, the replicas, the relay and the budgets that they share. The server
 * and the simulator differ only in the {@link NodePlatform} and the {@link NodeTransport} that they provide. Thread-safe,
 * apart from the methods of {@link NodeHost} and those that name the agent's thread.
 */
public final class NodeRuntime implements NodeHost {
    /** A repair or an isolation can give a running node further replicas. */
    private static final int SPARE_REPLICA_COUNT = 2;

    private final NodePlatform platform;
    private final MemoryBudget memoryBudget;
    private final DiskBudget diskBudget = new DiskBudget();
    private final RowMemoryBudget rowBudget;
    private final FrameRouter router;
    private final FrameDispatcher dispatcher;
    private final NodeAgent agent;

    // These belong to the agent's thread.
    private final Map<String, SettingListener> listenersBySettingName = new HashMap<>();
    private final Map<String, Consumer<SettingListener>> undeliveredSettings = new HashMap<>();

    /** Guarded by this. */
    private final PauseTracker pauses;

    /** The cluster version for which catalog has its pause. Written under this. */
    private volatile int pauseClusterVersion = ClusterVersions.V1;

    private volatile NodeOptions options;
    private volatile Catalog catalog;
    private volatile ClusterState state;
    private volatile List<HotPartitions> hotPartitions = List.of();

    /** Blocks, to read the agent's files. No replica opens before the first {@link #pollAgent}. */
    public NodeRuntime(NodeOptions options, Catalog catalog, NodePlatform platform, NodeTransport transport)
            throws IOException {
        this.options = options;
        this.platform = platform;
        rowBudget = new RowMemoryBudget(options.controlOptions().rowMemoryBytes());
        RandomGenerator relayRandom = platform.createRandom(Frames.NO_SHARD);
        ShardEnvironment environment = new ShardEnvironment(
                transport, platform.getAgentDisk(), platform.getClock(), platform.createRandom(Frames.NO_SHARD));
        agent = new NodeAgent(options.nodeId(), options.initialState(), options.controlOptions(), environment, this);
        state = agent.getState();
        pauses = new PauseTracker(state);
        this.catalog = pauses.applyPause(catalog, state, pauseClusterVersion);
        int replicaCount = state.getShardsOnNode(options.nodeId()).size() + SPARE_REPLICA_COUNT;
        // A limit can be Long.MAX_VALUE, at which the cast saturates.
        double dataBytes = (double) options.controlOptions().rowMemoryBytes()
                + (double) options.shardOptions().resultMemoryBytes() * replicaCount;
        memoryBudget = platform.createMemoryBudget(replicaCount, (long) dataBytes);
        router = new FrameRouter(
                options.nodeId(), memoryBudget.getHeap(), this::receiveControlFrame, transport::handleMalformedFrame);
        dispatcher = new FrameDispatcher(
                options.nodeId(),
                options.relayFramesPerSecond(),
                memoryBudget.getHeap(),
                transport,
                router,
                this::getCatalog,
                platform.getClock(),
                relayRandom);
        dispatcher.getRelay().watchMachineLoad(platform::getMachineLoad);
        dispatcher.updateDirectory(state.getDirectory());
        for (String name : List.of(AvoidedZone.SETTING_NAME, AvoidedZone.OUTAGE_SETTING_NAME)) {
            listenersBySettingName.put(name, (_, onApplied) -> onApplied.run());
        }
        listenersBySettingName.put(PausedFunctions.SETTING_NAME, this::pauseFunctions);
    }

    public MemoryBudget getMemoryBudget() {
        return memoryBudget;
    }

    public FrameDispatcher getDispatcher() {
        return dispatcher;
    }

    /** Only the agent's thread may use the result. */
    public NodeAgent getAgent() {
        return agent;
    }

    /** Returns the node's cached copy of the directory's content. */
    public ClusterState getState() {
        return state;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public List<HotPartitions> getHotPartitions() {
        return hotPartitions;
    }

    /** Returns the replicas in the order of their shard IDs. */
    public List<ReplicaLifecycle> getReplicas() {
        return router.getReplicas();
    }

    public @Nullable ReplicaLifecycle findReplica(int shardId) {
        return router.findReplica(shardId);
    }

    public void startAgent() {
        executeTask(() -> {});
    }

    /** Returns the monotonic time by which to call it again. The agent's thread. */
    public long pollAgent() {
        if (pauseClusterVersion != getClusterVersion()) {
            updatePauseClusterVersion();
        }
        memoryBudget.setUnusedRowBytes(rowBudget.getSpareBytes());
        hotPartitions = agent.getHotPartitions();
        return agent.poll();
    }

    /** See {@link NodeAgent#storeWitnessRecords}. */
    public void storeWitnessRecords(Runnable onFinished) {
        executeTask(() -> agent.storeWitnessRecords(onFinished));
    }

    /** See {@link NodeAgent#submitCommand}. */
    public void submitCommand(Command command, NodeAgent.CommandCallback callback) {
        executeTask(() -> agent.submitCommand(command, callback));
    }

    /** See {@link NodeAgent#getCachedVersion}. */
    public long getCachedVersion() {
        return agent.getCachedVersion();
    }

    /** See {@link NodeAgent#dropHeldCommands}. onDropped runs on the agent's thread. */
    public void dropHeldCommands(Runnable onDropped) {
        executeTask(() -> {
            agent.dropHeldCommands();
            onDropped.run();
        });
    }

    /** Gives listener the current value of a cluster-wide setting, if it has one, and each later value. */
    public void addSettingListener(String settingName, SettingListener listener) {
        executeTask(() -> {
            listenersBySettingName.put(settingName, listener);
            deliverSetting(settingName);
        });
    }

    /** The agent's thread. */
    public boolean hasSettingListener(String settingName) {
        return listenersBySettingName.containsKey(settingName);
    }

    /** Switches the replicas of data shards, present and future, to release. onUpdated then runs on any thread. */
    public synchronized void updateCatalog(Catalog release, Runnable onUpdated) {
        Catalog newCatalog = pauses.applyPause(release, state, pauseClusterVersion);
        catalog = newCatalog;
        List<ReplicaLifecycle> dataReplicas = getReplicas().stream()
                .filter(replica -> replica.getShardId() != DirectoryShard.SHARD_ID)
                .toList();
        runOnReplicas(
                dataReplicas,
                (replica, onFinished) -> {
                    replica.updateCatalog(newCatalog);
                    onFinished.run();
                },
                onUpdated);
    }

    /**
     * Replaces the options that can change without a restart, for present and future replicas. onUpdated then runs on any
     * thread. The agent's thread, or any before the agent's start.
     */
    public void updateOptions(NodeOptions newOptions, Runnable onUpdated) {
        options = newOptions;
        agent.updateOptions(newOptions.controlOptions());
        Consumer<ShardReplica> settings = replica -> {
            replica.updateOptions(newOptions.shardOptions());
            replica.watchMachine(platform::getCpuSpeed, platform::getMachineLoad, newOptions.slowLeaderPercent());
        };
        runOnReplicas(
                getReplicas(),
                (replica, onFinished) -> {
                    replica.updateSettings(settings);
                    onFinished.run();
                },
                onUpdated);
    }

    /** Runs onStopped, on any thread, once no replica uses its files. The agent's thread must have ended. */
    public void stopReplicas(Runnable onStopped) {
        runOnReplicas(getReplicas(), ReplicaLifecycle::stopReplica, onStopped);
    }

    /** Adds a stopped replica, to which the frames of shardId then go. The agent's thread. */
    public ReplicaLifecycle addReplica(int shardId, boolean isArbiter) {
        ReplicaDriver driver = platform.createReplicaDriver(shardId);
        ReplicaLifecycle replica = new ReplicaLifecycle(
                shardId,
                driver,
                platform.getClock(),
                options.shardOptions().electionTimeoutMs(),
                disk -> createEnvironment(shardId, disk),
                environment -> loadReplica(shardId, isArbiter, environment));
        driver.attachReplica(replica);
        router.addReplica(replica);
        return replica;
    }

    @Override
    public void executeTask(Runnable task) {
        platform.executeAgentTask(task);
    }

    @Override
    public FileSystem getReplicaFiles(int shardId) throws IOException {
        return platform.openReplicaFiles(shardId);
    }

    @Override
    public void openReplica(int shardId, boolean isArbiter) {
        ReplicaLifecycle replica = addReplica(shardId, isArbiter);
        replica.getDriver().executeTask(replica::startReplica);
    }

    @Override
    public void closeReplica(int shardId, Runnable onClosed) {
        ReplicaLifecycle replica = findReplica(shardId);
        if (replica == null) {
            onClosed.run();
            return;
        }
        Runnable removal = () -> {
            router.removeReplica(shardId);
            replica.getDriver().detachReplica();
            onClosed.run();
        };
        replica.getDriver().executeTask(() -> replica.stopReplica(() -> executeTask(removal)));
    }

    /** Any thread. */
    @Override
    public void submitToReplica(int shardId, Consumer<ShardReplica> action) {
        ReplicaLifecycle replica = findReplica(shardId);
        if (replica != null) {
            replica.submitAction(action, _ -> {});
        }
    }

    @Override
    public void applyState(ClusterState newState) {
        state = newState;
        rowBudget.divideAmongReplicas(newState, options.nodeId());
        dispatcher.updateDirectory(newState.getDirectory());
        platform.applyState(newState);
    }

    /** A setting stays unapplied until it has a listener. */
    @Override
    public void applySetting(SettingRecord setting, Runnable onApplied) {
        undeliveredSettings.put(setting.name(), listener -> listener.applySetting(setting, onApplied));
        deliverSetting(setting.name());
    }

    @Override
    public boolean isDiskStalled() {
        return platform.isDiskStalled();
    }

    @Override
    public int getCpuSpeed() {
        return options.slowLeaderPercent() == 0 ? 0 : platform.getCpuSpeed();
    }

    @Override
    public RetransmissionRates getRetransmissionRates() {
        return dispatcher.getRetransmissionRates();
    }

    @Override
    public int getClusterVersion() {
        return platform.getClusterVersion();
    }

    @Override
    public int measureBusyPercent() {
        return platform.measureBusyPercent();
    }

    private synchronized void pauseFunctions(SettingRecord setting, Runnable onApplied) {
        pauses.receiveSetting(setting);
        updateCatalog(catalog, onApplied);
    }

    private synchronized void updatePauseClusterVersion() {
        pauseClusterVersion = getClusterVersion();
        if (state.findSetting(PausedFunctions.SETTING_NAME) != null) {
            updateCatalog(catalog, () -> {});
        }
    }

    private void deliverSetting(String settingName) {
        SettingListener listener = listenersBySettingName.get(settingName);
        Consumer<SettingListener> delivery = undeliveredSettings.get(settingName);
        if (listener != null && delivery != null) {
            undeliveredSettings.remove(settingName);
            delivery.accept(listener);
        }
    }

    /** Blocks. */
    private ShardReplica loadReplica(int shardId, boolean isArbiter, ShardEnvironment environment) throws IOException {
        ReplicaFactory factory =
                new ReplicaFactory(options.nodeId(), options.initialState(), catalog, options.shardOptions());
        if (isArbiter) {
            return factory.openArbiter(shardId, environment);
        }
        ShardReplica replica = factory.openReplica(shardId, state, environment);
        if (shardId != DirectoryShard.SHARD_ID) {
            replica.joinMemoryBudget(rowBudget);
        }
        replica.watchZoneAvoidance(() -> AvoidedZone.containsNode(state, options.nodeId()));
        replica.watchMachine(platform::getCpuSpeed, platform::getMachineLoad, options.slowLeaderPercent());
        return replica;
    }

    private void receiveControlFrame(int senderNodeId, byte[] frame, Runnable onHandled) {
        executeTask(() -> {
            onHandled.run();
            agent.receiveFrame(senderNodeId, frame);
        });
    }

    private ShardEnvironment createEnvironment(int shardId, Disk disk) {
        return new ShardEnvironment(
                dispatcher,
                disk,
                platform.getClock(),
                platform.createRandom(shardId),
                diskBudget,
                memoryBudget.getHeap(),
                platform::getClusterVersion,
                platform.findDecoderThread());
    }

    /** Runs step on the thread of each replica, and onFinished after every step has run the callback that it gets. */
    private static void runOnReplicas(
            List<ReplicaLifecycle> replicas, BiConsumer<ReplicaLifecycle, Runnable> step, Runnable onFinished) {
        AtomicInteger remainingCount = new AtomicInteger(replicas.size() + 1);
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                onFinished.run();
            }
        };
        replicas.forEach(replica -> replica.getDriver().executeTask(() -> step.accept(replica, countDown)));
        countDown.run();
    }
}
