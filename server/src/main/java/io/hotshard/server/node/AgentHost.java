package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.DiskBudget;
import io.hotshard.cluster.LeaderThread;
import io.hotshard.cluster.RowMemoryBudget;
import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.UnreadableReplicaPolicy;
import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.cluster.agent.NodeHost;
import io.hotshard.cluster.agent.ReplicaFactory;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the node's agent, and carries out its decisions on real replicas, links and files. Thread-safe. */
final class AgentHost implements NodeHost {
    private static final SecureRandom SEEDS = new SecureRandom();

    private final String name;
    private final int nodeId;
    private final DataDirectory data;
    private final NodeLoops loops;
    private final BooleanSupplier warmingUp;
    private final FrameRouter router;
    private final PeerLinks peers;
    private final Supplier<ReplicaFactory> replicaFactory;
    private final DiskBudget diskBudget = new DiskBudget();
    private final RowMemoryBudget memoryBudget;
    private final HeapBudget heapBudget = new HeapBudget(Runtime.getRuntime().maxMemory());
    private final @Nullable Consumer<Runnable> decoderPool;
    private final InjectedFaults faults = new InjectedFaults();
    private final CpuMeter cpuMeter;
    private final AgentThread thread;
    private final ThreadDisk disk;
    private final NodeAgent agent;
    private final Map<NodeLoop, LeaderThread> leaderThreadsByLoop = new ConcurrentHashMap<>();

    // These belong to the agent's thread.
    private final Map<Integer, Integer> loopIndexesByShardId = new HashMap<>();
    private final Map<String, SettingListener> listenersBySettingName = new HashMap<>();
    private final Map<String, Consumer<SettingListener>> undeliveredSettings = new HashMap<>();
    private volatile ClusterState state;
    private volatile List<HotPartitions> hotPartitions = List.of();

    /** Reads the agent's files. Nothing runs before {@link #startAgent}. */
    AgentHost(
            String name,
            NodeConfig config,
            DataDirectory data,
            NodeLoops loops,
            @Nullable NodeTls tls,
            Supplier<Catalog> catalog,
            BooleanSupplier warmingUp)
            throws IOException {
        this.name = name;
        this.nodeId = config.nodeId();
        this.data = data;
        this.loops = loops;
        this.warmingUp = warmingUp;
        ClusterState initialState = config.cluster().createInitialState();
        long initialReplicaCount = initialState.getShardsOnNode(nodeId).stream()
                .filter(ShardRecord::isGeneral)
                .count();
        ShardOptions options = config.createShardOptions(
                initialReplicaCount > 0
                        ? (int) initialReplicaCount
                        : config.cluster().replicaCount());
        replicaFactory = () -> new ReplicaFactory(nodeId, initialState, catalog.get(), options);
        memoryBudget = new RowMemoryBudget(config.getSetting(Setting.ROW_MEMORY_BYTES));
        decoderPool = DecoderPool.createPool(name, config.getIntSetting(Setting.EVENT_LOOP_COUNT));
        router = new FrameRouter(nodeId, this::receiveControlFrame);
        peers = new PeerLinks(name, config, tls, loops, router, catalog, faults);
        cpuMeter = new CpuMeter(
                config.getIntSetting(Setting.EVENT_LOOP_COUNT),
                !NodeAddress.isLoopbackHost(config.getAddress().host()));
        thread = new AgentThread(name + "-agent", this::pollAgent);
        disk = new ThreadDisk(
                data.openAgentFiles(), name + "-agent", thread::executeTask, FatalFailures::reportFailure);
        agent = new NodeAgent(nodeId, initialState, config.createControlOptions(), createEnvironment(disk), this);
        state = agent.getState();
        router.setDirectory(state.getDirectory());
    }

    HeapBudget getHeapBudget() {
        return heapBudget;
    }

    FrameRouter getRouter() {
        return router;
    }

    PeerLinks getPeers() {
        return peers;
    }

    InjectedFaults getFaults() {
        return faults;
    }

    ClusterState getState() {
        return state;
    }

    List<HotPartitions> getHotPartitions() {
        return hotPartitions;
    }

    void startAgent() {
        thread.executeTask(() -> {});
    }

    /** Returns when the agent and all replicas have stopped using the data directory. */
    void stopAgent() {
        thread.stopThread();
        disk.stopTasks();
        router.getReplicas().stream().map(ReplicaHost::stopHosting).toList().forEach(CompletableFuture::join);
        try {
            disk.waitUntilIdle();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    CompletableFuture<Long> submitCommand(Command command) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        thread.executeTask(() -> agent.submitCommand(command, (version, error) -> {
            if (error == null) {
                result.complete(version);
            } else {
                result.completeExceptionally(error);
            }
        }));
        return result;
    }

    void addSettingListener(String settingName, SettingListener listener) {
        thread.executeTask(() -> {
            listenersBySettingName.put(settingName, listener);
            deliverSetting(settingName);
        });
    }

    @Override
    public void executeTask(Runnable task) {
        thread.executeTask(task);
    }

    @Override
    public FileSystem getReplicaFiles(int shardId) throws IOException {
        return data.openShardFiles(shardId);
    }

    long getLeaderCallsPerSecond() {
        long callsPerSecond = 0;
        for (LeaderThread leaderThread : leaderThreadsByLoop.values()) {
            callsPerSecond += leaderThread.getCallsPerSecond();
        }
        return callsPerSecond;
    }

    @Override
    public void openReplica(int shardId) {
        int loopIndex = 0;
        while (loopIndexesByShardId.containsValue(loopIndex)) {
            loopIndex++;
        }
        loopIndexesByShardId.put(shardId, loopIndex);
        NodeLoop loop = loops.getReplicaLoop(loopIndex);
        LeaderThread leaderThread = leaderThreadsByLoop.computeIfAbsent(loop, _ -> new LeaderThread());
        ReplicaHost.Opener opener = replicaDisk -> {
            data.restoreLayoutIfRemoved();
            data.openShardFiles(shardId);
            ShardReplica opened = replicaFactory.get().openReplica(shardId, state, createEnvironment(replicaDisk));
            opened.watchWarmUp(warmingUp);
            opened.joinLeaderThread(leaderThread);
            if (shardId != DirectoryShard.SHARD_ID) {
                opened.joinMemoryBudget(memoryBudget);
            }
            return opened;
        };
        ReplicaHost replica = new ReplicaHost(
                shardId,
                name,
                loop,
                data.getShardFiles(shardId),
                opener,
                new UnreadableReplicaPolicy(replicaFactory.get().options().electionTimeoutMs()),
                peers.getProcess().getFatalError());
        router.addReplica(replica);
        replica.startHosting();
    }

    @Override
    public void closeReplica(int shardId, Runnable onClosed) {
        ReplicaHost replica = router.findReplica(shardId);
        if (replica == null) {
            onClosed.run();
            return;
        }
        var _ = replica.stopHosting()
                .thenRun(() -> thread.executeTask(() -> {
                    router.removeReplica(shardId);
                    loopIndexesByShardId.remove(shardId);
                    onClosed.run();
                }));
    }

    @Override
    public void submitToReplica(int shardId, Consumer<ShardReplica> action) {
        ReplicaHost host = router.findReplica(shardId);
        if (host != null) {
            var _ = host.submitAction(replica -> {
                action.accept(replica);
                return replica;
            });
        }
    }

    @Override
    public void applyState(ClusterState newState) {
        state = newState;
        memoryBudget.divideAmongReplicas(newState, nodeId);
        peers.applyState(newState);
        router.setDirectory(newState.getDirectory());
    }

    /** A setting stays unapplied until it has a listener. */
    @Override
    public void applySetting(SettingRecord setting, Runnable onApplied) {
        undeliveredSettings.put(setting.name(), listener -> listener.applySetting(setting, onApplied));
        deliverSetting(setting.name());
    }

    @Override
    public int measureBusyPercent() {
        return cpuMeter.measureBusyPercent();
    }

    private void deliverSetting(String settingName) {
        SettingListener listener = listenersBySettingName.get(settingName);
        Consumer<SettingListener> delivery = undeliveredSettings.get(settingName);
        if (listener != null && delivery != null) {
            undeliveredSettings.remove(settingName);
            delivery.accept(listener);
        }
    }

    private long pollAgent() {
        hotPartitions = agent.getHotPartitions();
        return agent.poll();
    }

    private void receiveControlFrame(int senderNodeId, byte[] frame, Runnable onHandled) {
        thread.executeTask(() -> {
            onHandled.run();
            agent.receiveFrame(senderNodeId, frame);
        });
    }

    private ShardEnvironment createEnvironment(Disk ownDisk) {
        return new ShardEnvironment(
                peers,
                faults.wrapDisk(ownDisk),
                SystemClock.INSTANCE,
                new SplittableRandom(SEEDS.nextLong()),
                diskBudget,
                heapBudget,
                decoderPool);
    }
}
