package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.client.net.SystemClock;
import io.hotshard.cluster.LeaderThread;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.NodeOptions;
import io.hotshard.cluster.node.NodePlatform;
import io.hotshard.cluster.node.NodeRuntime;
import io.hotshard.cluster.node.ReplicaDriver;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.ClusterSettings;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.JvmMemory;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link NodeRuntime} on real threads, files and sockets. Thread-safe. */
final class ServerPlatform implements NodePlatform {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerPlatform.class);
    private static final SecureRandom SEEDS = new SecureRandom();

    private final String name;
    private final int nodeId;
    private final long loopIntervalNs;
    private final DataDirectory data;
    private final NodeLoops loops;
    private final BooleanSupplier warmingUp;
    private final PeerLinks peers;
    private final DirectoryPublisher directoryPublisher;
    private final @Nullable Consumer<Runnable> decoderPool;
    private final InjectedFaults faults = new InjectedFaults();
    private final CpuMeter cpuMeter;
    private final CpuSpeedMeter speedMeter;
    private final DiskProbe diskProbe;
    private final AgentThread agentThread;
    private final ThreadDisk agentDisk;
    private final NodeRuntime runtime;
    private final TokenAuthority tokens;
    private final NodeConfig fileConfig;

    /** fileConfig with the cluster-wide settings. */
    private volatile NodeConfig config;

    private final Map<NodeLoop, LeaderThread> leaderThreadsByLoop = new ConcurrentHashMap<>();

    /** Belongs to the agent's thread. */
    private final Map<Integer, Integer> loopIndexesByShardId = new HashMap<>();

    /** Reads the agent's files. name prefixes the names of the threads. */
    ServerPlatform(
            String name,
            NodeConfig config,
            DataDirectory data,
            NodeLoops loops,
            @Nullable NodeTls tls,
            Catalog catalog,
            BooleanSupplier warmingUp)
            throws IOException {
        this.name = name;
        this.fileConfig = config;
        this.config = config;
        this.nodeId = config.nodeId();
        this.loopIntervalNs = config.getIntSetting(Setting.LOOP_INTERVAL_US) * 1000L;
        this.data = data;
        this.loops = loops;
        this.warmingUp = warmingUp;
        decoderPool = DecoderPool.createPool(name, config.getIntSetting(Setting.EVENT_LOOP_COUNT));
        peers = new PeerLinks(name, config, tls, loops, faults, data.getClusterVersion(), data::raiseClusterVersion);
        cpuMeter = new CpuMeter(
                config.getIntSetting(Setting.EVENT_LOOP_COUNT),
                !NodeAddress.isLoopbackHost(config.getAddress().host()));
        agentThread = new AgentThread(name + "-agent", () -> getRuntime().pollAgent());
        agentDisk = new ThreadDisk(
                data.openAgentFiles(), name + "-agent", agentThread::executeTask, FatalFailures::reportFailure);
        runtime = new NodeRuntime(createOptions(config), catalog, this, peers);
        tokens = new TokenAuthority(config.credentials(), data.hasJoinedEmpty());
        tokens.applyState(runtime.getState());
        peers.attachDispatcher(runtime.getDispatcher(), runtime.getMemoryBudget(), tokens);
        directoryPublisher = new DirectoryPublisher(
                runtime.getDispatcher(), runtime.getState().getDirectory());
        speedMeter = new CpuSpeedMeter(name + "-cpu", loops.getLoops());
        diskProbe = new DiskProbe(name + "-disk-probe", agentDisk.getFileSystem(), faults, System::nanoTime);
        diskProbe.startProbing();
    }

    NodeRuntime getRuntime() {
        return runtime;
    }

    NodeConfig getConfig() {
        return config;
    }

    /** Applies the cluster-wide settings of the node's state. The agent's thread, or any before the agent's start. */
    void applyClusterSettings(Runnable onApplied) {
        try {
            NodeConfig newConfig = fileConfig.withSettings(
                    ClusterSettings.readSettings(runtime.getState()).values());
            if (!newConfig.settings().equals(config.settings())) {
                config = newConfig;
                LOGGER.info("The settings are now {}", newConfig.settings());
                runtime.updateOptions(createOptions(newConfig), onApplied);
                return;
            }
        } catch (IOException | UnsupportedFormatException e) {
            LOGGER.error("Keeping the previous settings, because the directory's are invalid: {}", e.toString());
        }
        onApplied.run();
    }

    TokenAuthority getTokens() {
        return tokens;
    }

    PeerLinks getPeers() {
        return peers;
    }

    DirectoryPublisher getDirectoryPublisher() {
        return directoryPublisher;
    }

    CpuSpeedMeter getSpeedMeter() {
        return speedMeter;
    }

    @Override
    public boolean isDiskStalled() {
        return diskProbe.isStalled();
    }

    InjectedFaults getFaults() {
        return faults;
    }

    long getLeaderCallsPerSecond() {
        long callsPerSecond = 0;
        for (LeaderThread leaderThread : leaderThreadsByLoop.values()) {
            callsPerSecond += leaderThread.getCallsPerSecond();
        }
        return callsPerSecond;
    }

    /** Returns when the agent and all replicas have stopped using the data directory. */
    void stopRuntime() {
        speedMeter.close();
        diskProbe.close();
        agentThread.stopThread();
        agentDisk.stopTasks();
        CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
        runtime.stopReplicas(() -> stopped.complete(null));
        stopped.join();
        try {
            agentDisk.waitUntilIdle();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public Clock getClock() {
        return SystemClock.INSTANCE;
    }

    @Override
    public RandomGenerator createRandom(int shardId) {
        return new SplittableRandom(SEEDS.nextLong());
    }

    @Override
    public MemoryBudget createMemoryBudget(int replicaCount, long dataBytes) {
        try {
            return MemoryBudget.deriveBudget(JvmMemory.readSizes(), replicaCount, dataBytes);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public Disk getAgentDisk() {
        return faults.wrapDisk(new LayoutRestoringDisk(agentDisk, data));
    }

    @Override
    public void executeAgentTask(Runnable task) {
        agentThread.executeTask(task);
    }

    @Override
    public FileSystem openReplicaFiles(int shardId) throws IOException {
        return data.openShardFiles(shardId);
    }

    @Override
    public ReplicaDriver createReplicaDriver(int shardId) {
        NodeLoop loop = assignLoop(shardId);
        LeaderThread leaderThread = leaderThreadsByLoop.computeIfAbsent(loop, _ -> new LeaderThread());
        LoopReplicaDriver.OpenInterceptor interceptor = (environment, opener) -> {
            data.restoreLayoutIfRemoved();
            data.openShardFiles(shardId);
            ShardReplica replica = opener.openReplica(environment.withDisk(faults.wrapDisk(environment.disk())));
            replica.watchWarmUp(warmingUp);
            replica.watchNodeLoad(this::getLeaderCallsPerSecond);
            replica.joinLeaderThread(leaderThread);
            return replica;
        };
        return new LoopReplicaDriver(
                name + "-shard-" + shardId,
                loop,
                data.getShardFiles(shardId),
                interceptor,
                peers.getProcess().getFatalError());
    }

    @Override
    public void applyState(ClusterState state) {
        tokens.applyState(state);
        peers.applyState(state);
        directoryPublisher.publishDirectory(state);
        long intervalNs = WakeLimiter.appliesToNode(state, nodeId) ? loopIntervalNs : 0;
        loops.getLoops().forEach(loop -> loop.setWakeIntervalNs(intervalNs));
    }

    @Override
    public int getCpuSpeed() {
        return speedMeter.getStatus().speed();
    }

    @Override
    public MachineLoad getMachineLoad() {
        return speedMeter.getMachineLoad();
    }

    @Override
    public int getClusterVersion() {
        return peers.getProcess().getVersions().active();
    }

    @Override
    public int measureBusyPercent() {
        return cpuMeter.measureBusyPercent();
    }

    @Override
    public @Nullable Consumer<Runnable> findDecoderThread() {
        return decoderPool;
    }

    /** Takes the lowest index that no current replica has. */
    private NodeLoop assignLoop(int shardId) {
        loopIndexesByShardId.keySet().removeIf(otherShardId -> runtime.findReplica(otherShardId) == null);
        int loopIndex = 0;
        while (loopIndexesByShardId.containsValue(loopIndex)) {
            loopIndex++;
        }
        loopIndexesByShardId.put(shardId, loopIndex);
        return loops.getReplicaLoop(loopIndex);
    }

    private static NodeOptions createOptions(NodeConfig config) {
        ClusterState initialState = config.cluster().createInitialState();
        long initialReplicaCount = initialState.getShardsOnNode(config.nodeId()).stream()
                .filter(ShardRecord::isGeneral)
                .count();
        ShardOptions shardOptions = config.createShardOptions(
                initialReplicaCount > 0
                        ? (int) initialReplicaCount
                        : config.cluster().replicaCount());
        return new NodeOptions(
                config.nodeId(),
                initialState,
                shardOptions,
                config.createControlOptions(),
                config.getIntSetting(Setting.RELAY_FRAMES_PER_SECOND),
                config.getIntSetting(Setting.SLOW_LEADER_PERCENT));
    }
}
