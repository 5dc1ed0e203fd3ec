package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.agent.NodeAgent;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.DroppedFrames;
import io.hotshard.cluster.node.NodeRuntime;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.cluster.node.SettingListener;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.server.ReleaseName;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.access.TokenList;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.NodeStatus.ClosedShard;
import io.hotshard.server.application.ExecutionGuard;
import io.hotshard.server.config.ClusterSettings;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.http.HttpAdmission;
import io.hotshard.server.http.HttpCallMonitor;
import io.hotshard.server.http.HttpPipeline;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.net.ConnectionLimit;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's replicas, connected to real sockets, disks and clocks. Thread-safe. */
public final class Node implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private static final long DRAIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    /** A forwarded call ends within the client's timeout, and its response must then reach the socket. */
    private static final Duration HTTP_DRAIN_TIMEOUT =
            ClientOptions.DEFAULT.timeout().plusMillis(200);

    /** What remains of WITNESS_WRITE_TIMEOUT after the longest other steps, so that the process exits within 12 s. */
    private static final Duration MIN_WITNESS_WRITE_TIMEOUT = Duration.ofMillis(200);

    private static final Duration WITNESS_WRITE_TIMEOUT = Duration.ofSeconds(2);

    private final NodeConfig config;
    private final ServerPlatform platform;
    private final NodeLoops loops;
    private final NodeRuntime runtime;
    private final PeerLinks peers;
    private final Authenticator authenticator;
    private final TokenListEnforcer tokenEnforcer;
    private final Listeners listeners;
    private final HttpAdmission httpAdmission;
    private final HttpCallMonitor httpCallMonitor = new HttpCallMonitor();
    private final BooleanSupplier warmingUp;
    private volatile boolean draining;

    private Node(
            String name,
            NodeConfig config,
            Catalog catalog,
            DataDirectory data,
            @Nullable NodeTls tls,
            BooleanSupplier warmingUp)
            throws IOException {
        this.config = config;
        this.warmingUp = warmingUp;
        this.loops = new NodeLoops(name, config.getIntSetting(Setting.EVENT_LOOP_COUNT));
        try {
            this.platform = new ServerPlatform(name, config, data, loops, tls, catalog, warmingUp);
        } catch (IOException | RuntimeException e) {
            loops.stopLoops();
            throw e;
        }
        this.runtime = platform.getRuntime();
        this.peers = platform.getPeers();
        this.authenticator = new Authenticator(config, platform);
        this.tokenEnforcer = new TokenListEnforcer(platform.getTokens(), loops, runtime, peers);
        platform.getTokens().setChangeListener(tokenEnforcer);
        this.httpAdmission = new HttpAdmission(
                new ConnectionLimit(config.getIntSetting(Setting.MAX_CLIENT_CONNECTIONS)), runtime.getMemoryBudget());
        this.listeners = new Listeners(config.findBindHost(), tls, loops, httpAdmission.getAnonymousInputLimit());
    }

    /** Returns once the node listens; its replicas load in the background. name prefixes the names of its threads. */
    public static Node startNode(
            String name,
            NodeConfig config,
            Catalog catalog,
            DataDirectory data,
            @Nullable NodeTls tls,
            BooleanSupplier warmingUp)
            throws IOException {
        boolean hasStoredData = !data.openAgentFiles().listFiles().isEmpty();
        Node node = new Node(name, config, catalog, data, tls, warmingUp);
        try {
            node.listeners.bindPort(config.getAddress().port(), node.authenticator::acceptChannel);
        } catch (RuntimeException e) {
            node.platform.getSpeedMeter().close();
            node.loops.stopLoops();
            throw e;
        }
        node.peers.detectDuplicate(hasStoredData);
        // No replica may open with settings that the cached state overrides.
        node.platform.applyClusterSettings(() -> {});
        node.runtime.addSettingListener(
                ClusterSettings.SETTING_NAME, (_, onApplied) -> node.platform.applyClusterSettings(onApplied));
        node.runtime.addSettingListener(TokenList.SETTING_NAME, node::confirmTokens);
        node.runtime.addSettingListener(
                FinalizedVersion.SETTING_NAME,
                (_, onApplied) ->
                        node.peers.raiseVersion(FinalizedVersion.readVersion(node.getClusterState()), onApplied));
        node.runtime.startAgent();
        return node;
    }

    /** The platform has offered the tokens of a state before its settings are announced, but a peer's can be newer. */
    private void confirmTokens(SettingRecord setting, Runnable onApplied) {
        if (getTokens().getListVersion() <= setting.version()) {
            tokenEnforcer.runAfterEnforcement(onApplied);
        }
    }

    /** See {@link TokenListEnforcer#addCanceller}. */
    public void addRevocationCanceller(Supplier<CompletableFuture<?>> canceller) {
        tokenEnforcer.addCanceller(canceller);
    }

    public int getNodeId() {
        return config.nodeId();
    }

    /** Completes with a message for the operator once this node must not continue. */
    public CompletableFuture<String> getFatalError() {
        return peers.getProcess().getFatalError();
    }

    public void bindHttpPort(HttpRouter httpRouter) {
        listeners.bindPort(
                config.getAddress().httpPort(),
                (channel, _) -> HttpPipeline.installHandlers(channel.pipeline(), httpRouter, httpAdmission));
    }

    /** Returns the recent call rate of all shards that this node leads. */
    public long getLeaderCallsPerSecond() {
        return platform.getLeaderCallsPerSecond();
    }

    public TokenAuthority getTokens() {
        return platform.getTokens();
    }

    public HttpAdmission getHttpAdmission() {
        return httpAdmission;
    }

    public HttpCallMonitor getHttpCallMonitor() {
        return httpCallMonitor;
    }

    /** Returns the loops that serve the connections of clients, HTTP included. */
    public List<EventLoop> getClientEventLoops() {
        return loops.getClientLoops().stream().map(NodeLoop::getEventLoop).toList();
    }

    /** Returns the node's cached copy of the directory's content. */
    public ClusterState getClusterState() {
        return runtime.getState();
    }

    /** Sends command to the controller. The result is the version of the cluster state that reflects it. */
    public CompletableFuture<Long> submitCommand(Command command) {
        return submitCommand(command, () -> false);
    }

    /** Does the same for a caller whose token can be revoked meanwhile. */
    public CompletableFuture<Long> submitCommand(Command command, BooleanSupplier revocationCheck) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        runtime.submitCommand(command, new NodeAgent.CommandCallback() {
            @Override
            public void completeCommand(long version, @Nullable HotshardException error) {
                if (error == null) {
                    result.complete(version);
                } else {
                    result.completeExceptionally(error);
                }
            }

            @Override
            public boolean isRevoked() {
                return revocationCheck.getAsBoolean();
            }
        });
        return result;
    }

    /** Gives listener the current value of a cluster-wide setting, if it has one, and each later value. */
    public void addSettingListener(String settingName, SettingListener listener) {
        runtime.addSettingListener(settingName, listener);
    }

    /** Switches the replicas of data shards, present and future, to newCatalog, and then runs onUpdated. */
    public void updateCatalog(Catalog newCatalog, Runnable onUpdated) {
        runtime.updateCatalog(newCatalog, onUpdated);
    }

    public Catalog getCatalog() {
        return runtime.getCatalog();
    }

    public HeapBudget getHeapBudget() {
        return runtime.getMemoryBudget().getHeap();
    }

    public InjectedFaults getInjectedFaults() {
        return platform.getFaults();
    }

    public DroppedFrames getDroppedFrames() {
        return runtime.getDispatcher().getDroppedFrames();
    }

    public boolean isDraining() {
        return draining;
    }

    /** See {@link PeerLinks#probeReplicaPeers}. */
    public CompletableFuture<?> probeReplicaPeers() {
        return peers.probeReplicaPeers(getClusterState());
    }

    public CompletableFuture<NodeStatus> collectStatus() {
        return collectStatus(runtime.getReplicas());
    }

    /**
     * Like {@link #collectStatus()}, but omits the replicas that the directory has removed from this node. They serve nothing,
     * and stay until there is a proof for their deletion.
     */
    public CompletableFuture<NodeStatus> collectMemberStatus() {
        ClusterState state = getClusterState();
        return collectStatus(runtime.getReplicas().stream()
                .filter(replica -> {
                    ShardRecord shard = state.findShard(replica.getShardId());
                    return shard == null || shard.replicas().listMemberNodeIds().contains(config.nodeId());
                })
                .toList());
    }

    private CompletableFuture<NodeStatus> collectStatus(List<ReplicaLifecycle> replicas) {
        List<CompletableFuture<ShardStatus>> reports = replicas.stream()
                .map(replica -> submitAction(replica, ShardReplica::getStatus))
                .toList();
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> createStatus(replicas, reports));
    }

    /** Runs command on the thread of a replica. The future fails with UNAVAILABLE if the replica is not open. */
    public CompletableFuture<?> submitCommand(int shardId, Consumer<ShardReplica> command) {
        return submitAction(getReplica(shardId), replica -> {
            command.accept(replica);
            return replica;
        });
    }

    /** See {@link ReplicaLifecycle#abandonIncompleteReplica}. */
    public CompletableFuture<?> abandonIncompleteReplica(int shardId) {
        ReplicaLifecycle replica = getReplica(shardId);
        return submitAction(replica, _ -> {
            replica.abandonIncompleteReplica();
            return replica;
        });
    }

    /** The future fails with UNAVAILABLE if the replica is not open, or if action throws. */
    static <T> CompletableFuture<T> submitAction(ReplicaLifecycle lifecycle, Function<ShardReplica, T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        lifecycle.submitAction(
                replica -> result.complete(action.apply(replica)),
                reason -> result.completeExceptionally(
                        new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, reason)));
        return result;
    }

    private ReplicaLifecycle getReplica(int shardId) {
        ReplicaLifecycle replica = runtime.findReplica(shardId);
        if (replica == null) {
            throw new InvalidArgumentException("nodeId=" + config.nodeId() + " has no replica of shardId=" + shardId);
        }
        return replica;
    }

    /** Hands over all leaderships within drainTimeoutMs. Then refuses new HTTP calls, and answers the others. */
    public void drainNode() {
        draining = true;
        for (ReplicaLifecycle replica : runtime.getReplicas()) {
            runtime.submitToReplica(replica.getShardId(), ShardReplica::startDraining);
        }
        long timeoutMs = platform.getConfig().getSetting(Setting.DRAIN_TIMEOUT_MS);
        long handoverDeadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        // A blocked loop gives no status.
        BooleanSupplier isLeading = () -> collectStatus()
                .thenApply(status -> status.shards().stream().anyMatch(Node::isHandoverPossible))
                .completeOnTimeout(true, handoverDeadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                .join();
        waitWhile("leading", isLeading, Duration.ofMillis(timeoutMs));
        httpAdmission.stopAdmitting();
        long httpDeadlineNs = handoverDeadlineNs + HTTP_DRAIN_TIMEOUT.toNanos();
        waitWhile(
                "serving HTTP requests",
                httpAdmission::hasActiveRequests,
                Duration.ofNanos(httpDeadlineNs - System.nanoTime()));
        AtomicBoolean isStoring = new AtomicBoolean(true);
        runtime.storeWitnessRecords(() -> isStoring.set(false));
        long witnessTimeoutNs = Math.clamp(
                httpDeadlineNs - System.nanoTime(),
                MIN_WITNESS_WRITE_TIMEOUT.toNanos(),
                WITNESS_WRITE_TIMEOUT.toNanos());
        waitWhile("storing the positions of shards", isStoring::get, Duration.ofNanos(witnessTimeoutNs));
    }

    private static void waitWhile(String activity, BooleanSupplier isActive, Duration timeout) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (isActive.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                LOGGER.warn("Stopping while still {}, after timeoutMs={}", activity, timeout.toMillis());
                return;
            }
            LockSupport.parkNanos(DRAIN_POLL_INTERVAL_NS);
        }
    }

    /** Stops without a handover. Returns when no thread uses the data directory. */
    @Override
    public void close() {
        peers.stopDialing();
        listeners.closeAll();
        platform.stopRuntime();
        loops.stopLoops();
    }

    private NodeStatus createStatus(List<ReplicaLifecycle> replicas, List<CompletableFuture<ShardStatus>> reports) {
        List<ShardStatus> shards = new ArrayList<>();
        List<ClosedShard> closedShards = new ArrayList<>();
        for (int index = 0; index < reports.size(); index++) {
            CompletableFuture<ShardStatus> report = reports.get(index);
            if (report.isCompletedExceptionally()) {
                String reason = String.valueOf(report.exceptionNow().getMessage());
                closedShards.add(new ClosedShard(replicas.get(index).getShardId(), reason));
            } else {
                shards.add(report.resultNow());
            }
        }
        ClusterState state = getClusterState();
        state.getShardsWithMember(config.nodeId()).stream()
                .map(ShardRecord::shardId)
                .filter(shardId -> replicas.stream().noneMatch(replica -> replica.getShardId() == shardId))
                .forEach(shardId -> closedShards.add(new ClosedShard(shardId, "being created")));
        Catalog catalog = getCatalog();
        List<String> partitionKinds = Stream.concat(
                        catalog.getTables().stream().map(Table::getPartitionKind),
                        catalog.getFunctions().stream().map(TransactionFunction::getHomeKind))
                .map(PartitionKind::getName)
                .distinct()
                .toList();
        return new NodeStatus(
                config.nodeId(),
                state.getVersion(),
                catalog.getVersion(),
                warmingUp.getAsBoolean(),
                platform.getSpeedMeter().getStatus(),
                authenticator.getClientCount(),
                peers.listConnectedNodeIds(),
                runtime.getDispatcher().getRelay().getRelayNodeIds(),
                partitionKinds,
                shards,
                closedShards,
                ExecutionGuard.describeQuarantines(catalog),
                runtime.getHotPartitions(),
                httpCallMonitor.getCounts(),
                ReleaseName.CURRENT,
                peers.getProcess().getVersions(),
                platform.getConfig().settings(),
                runtime.getCachedVersion(),
                config.cluster().id(),
                config.getSetting(Setting.ROW_MEMORY_BYTES),
                platform.isDiskStalled());
    }

    /** Only a leader has followers. */
    private static boolean isHandoverPossible(ShardStatus shard) {
        return shard.replica().followers().stream()
                .anyMatch(follower -> follower.reachable()
                        && follower.verified()
                        && shard.replica().membership().dataNodeIds().contains(follower.nodeId()));
    }
}
