package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Directory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Production replicas and clients on simulated time, networks and disks. Everything runs on the calling thread, and
 * depends only on the seed.
 */
public final class SimulatedCluster implements AutoCloseable {
    private final ClusterOptions options;
    private final Catalog catalog;
    private final SplittableRandom random;
    private final EventQueue events;
    private final ClusterState initialState;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedNode> replacedMachines = new ArrayList<>();
    private final Map<Integer, SimulatedShard> shardsById = new HashMap<>();
    private final Map<Integer, CopyChecker> copyCheckersByShardId = new HashMap<>();
    private final Requests requests;
    private final int initialClusterVersion;

    private ClusterState latestState = ClusterState.EMPTY;
    private List<SimulatedShard> shards = List.of();
    private @Nullable SimulatedCpu executingCpu;
    private @Nullable ErrorInjector errorInjector;
    private Consumer<SimulatedNode> startListener = _ -> {};

    /** Creates a cluster and starts its nodes. */
    public SimulatedCluster(long seed, Application application, ClusterOptions options) {
        this(seed, new Catalog(application), options);
    }

    public SimulatedCluster(long seed, Catalog catalog, ClusterOptions options) {
        this(seed, catalog, options, ClusterVersions.SUPPORTED.latest());
    }

    SimulatedCluster(long seed, Catalog catalog, ClusterOptions options, int initialClusterVersion) {
        this.initialClusterVersion = initialClusterVersion;
        random = new SplittableRandom(seed);
        this.options = options;
        this.catalog = catalog;
        events = new EventQueue(random.split(), options.shardOptions().clusterCreationTimeMs());
        initialState = createInitialState(options);
        network = new SimulatedNetwork(events, random.split(), nodes, options);
        for (int nodeId = 0; nodeId < options.nodeCount(); nodeId++) {
            nodes.add(new SimulatedNode(this, nodeId, nodeId, random.split()));
        }
        observeState(initialState);
        shards.forEach(shard -> shard.getHosts().forEach(ReplicaHost::formatAsInitialVoter));
        List<SimulatedClient> clients = getClientEndpoints().stream()
                .map(endpoint -> new SimulatedClient(this, endpoint, random.split()))
                .toList();
        requests = new Requests(
                events, clients, random.split(), options.shardOptions().resultRetentionMs());
        nodes.forEach(SimulatedNode::startProcess);
    }

    public Requests getRequests() {
        return requests;
    }

    /** listener receives each node whose process starts later, before that opens a replica. */
    void setStartListener(Consumer<SimulatedNode> listener) {
        startListener = listener;
    }

    void reportStart(SimulatedNode node) {
        startListener.accept(node);
    }

    /** Affects the replicas that open later. */
    void setErrorInjector(ErrorInjector injector) {
        errorInjector = injector;
    }

    @Nullable
    ErrorInjector findErrorInjector() {
        return errorInjector;
    }

    /** Advances simulated time. */
    public void runFor(long durationMs) {
        events.runFor(durationMs);
    }

    /** Cuts the power of all nodes, and starts them again. */
    public void restartAfterPowerLoss() {
        nodes.forEach(node -> node.crashProcess(true));
        nodes.forEach(SimulatedNode::startProcess);
    }

    /** Runs until every shard has a leader, and all its replicas are verified and caught up. */
    public void waitUntilHealthy(long timeoutMs) {
        events.runUntil(this::isHealthy, timeoutMs, () -> "a shard is unhealthy:" + describeShards());
    }

    /** If faults have left a replica closed, runs until it has passed its backoff and met its peers. */
    void waitForReopenings() {
        if (shards.stream().flatMap(shard -> shard.getHosts().stream()).anyMatch(ReplicaHost::isReopening)) {
            runFor(ReplicaLifecycle.MAX_REOPEN_DELAY_MS + Simulation.SETTLE_TIME_MS);
        }
    }

    /** Runs until no call waits, no row is lent, and each shard's replicas have applied the same entries. */
    public void waitUntilIdle(long timeoutMs) {
        events.runUntil(
                () -> shards.stream().allMatch(SimulatedShard::isIdle),
                timeoutMs,
                () -> "a shard is not idle:" + describeShards());
    }

    /** Runs until the cluster is idle and has logged nothing for quietPeriodMs. */
    public void waitUntilQuiet(long quietPeriodMs, long timeoutMs) {
        events.runUntil(
                () -> {
                    long batchCount = countLoggedBatches();
                    events.runFor(quietPeriodMs);
                    return countLoggedBatches() == batchCount && shards.stream().allMatch(SimulatedShard::isIdle);
                },
                timeoutMs,
                () -> "a shard keeps logging:" + describeShards());
    }

    /** Holds every wall clock at timeMs. The monotonic clocks keep running. */
    public void freezeWallTime(long timeMs) {
        events.freezeWallTime(timeMs);
    }

    /** Moves the monotonic clocks of all nodes, without running the events of that time. */
    public void skipMonotonicTime(long durationNs) {
        nodes.forEach(node -> node.skipMonotonicTime(durationNs));
    }

    /** Frees the replicas' memory. */
    @Override
    public void close() {
        Stream.concat(nodes.stream(), replacedMachines.stream()).forEach(SimulatedNode::discardProcess);
    }

    /**
     * Gives the address of nodeId to a new machine, which has an empty disk and has not been started. The previous
     * machine keeps its process, its disk and its clients' connections, and can still send.
     */
    SimulatedNode replaceMachine(int nodeId) {
        SimulatedNode machine = new SimulatedNode(this, nodeId, network.addEndpoint(), random.split());
        events.trace("{} replaces {}", machine, nodes.get(nodeId));
        replacedMachines.add(nodes.set(nodeId, machine));
        network.resetRoutes(nodeId);
        updateShards();
        return machine;
    }

    void setExecutingCpu(SimulatedCpu cpu) {
        executingCpu = cpu;
    }

    /** Charges one execution to the node that is running a function. */
    void chargeCall() {
        Objects.requireNonNull(executingCpu).chargeCall();
    }

    boolean hasReplacedMachine(int nodeId) {
        return replacedMachines.stream().anyMatch(machine -> machine.getNodeId() == nodeId);
    }

    /** From now on, runs 'recover --destroyed-nodes' once a second for each shard that waits for a lost disk. */
    void startDeclaringLostDisks() {
        shards.forEach(SimulatedShard::declareLostDisks);
        events.schedule(1000 * EventQueue.MS, this::startDeclaringLostDisks);
    }

    boolean isHealthy() {
        return shards.stream().allMatch(SimulatedShard::isHealthy);
    }

    /** Records in each shard of node that its replica may have lost synced data. */
    void recordDiskDamage(SimulatedNode node) {
        shards.forEach(shard ->
                shard.getHosts().stream().filter(host -> host.getNode() == node).forEach(shard::recordDiskDamage));
    }

    List<Integer> getClientEndpoints() {
        return IntStream.range(options.nodeCount(), options.nodeCount() + options.clientCount())
                .boxed()
                .toList();
    }

    private long countLoggedBatches() {
        return shards.stream()
                .flatMap(shard -> shard.getHosts().stream())
                .map(ReplicaHost::findStatus)
                .filter(Objects::nonNull)
                .mapToLong(status -> status.engine().batchCount())
                .sum();
    }

    String describeShards() {
        return String.join(
                "", shards.stream().map(SimulatedShard::describeReplicas).toList());
    }

    int getInitialClusterVersion() {
        return initialClusterVersion;
    }

    ClusterOptions getOptions() {
        return options;
    }

    RelayCounts getRelayCounts() {
        return Stream.concat(nodes.stream(), replacedMachines.stream())
                .map(SimulatedNode::getRelayCounts)
                .reduce(RelayCounts.ZERO, RelayCounts::addCounts);
    }

    Catalog getCatalog() {
        return catalog;
    }

    EventQueue getEvents() {
        return events;
    }

    Directory getDirectory() {
        return initialState.getDirectory();
    }

    ClusterState getInitialState() {
        return initialState;
    }

    /** Returns the newest state that any node has had. */
    ClusterState getLatestState() {
        return latestState;
    }

    /** Makes the outside view of the shards follow state, if it is the newest. */
    void observeState(ClusterState state) {
        if (state.getVersion() > latestState.getVersion()) {
            latestState = state;
            updateShards();
        }
    }

    private void updateShards() {
        latestState
                .getShards()
                .forEach(record -> getCopyChecker(record.shardId()).observeRecord(record));
        shards = (options.controlPlane() == null ? latestState.getDataShards() : latestState.getShards())
                .stream()
                        .filter(record -> !record.getDataNodeIds().isEmpty())
                        .map(this::updateShard)
                        .toList();
    }

    /** Returns the shards that can own ranges. */
    List<Integer> getInitializedShardIds() {
        return latestState.getDataShards().stream()
                .filter(shard -> shard.replicas().phase() != ReplicaSet.Phase.INITIAL
                        && !shard.getDataNodeIds().isEmpty())
                .map(ShardRecord::shardId)
                .toList();
    }

    /** A fixed placement is consecutive, so that a scripted scenario can name the nodes of each shard. */
    private static ClusterState createInitialState(ClusterOptions options) {
        ClusterOptions.ControlPlane controlPlane = options.controlPlane();
        int nodeCount = controlPlane == null ? options.nodeCount() : controlPlane.initialNodeCount();
        int zoneCount = controlPlane == null ? nodeCount : controlPlane.zoneCount();
        int generalNodeCount = controlPlane == null ? nodeCount : nodeCount - controlPlane.reservedNodeCount();
        List<NodeRecord> records = IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> createNodeRecord(nodeId, nodeId % zoneCount, nodeId >= generalNodeCount))
                .toList();
        ReplicaLayout layout = controlPlane == null
                ? ReplicaLayout.createConsecutive(generalNodeCount, options.replicaCount())
                : ReplicaLayout.createScattered(records, options.replicaCount());
        return Placement.createInitialState(records, options.shardCount(), layout);
    }

    static NodeRecord createNodeRecord(int nodeId, int zoneIndex, boolean reserved) {
        String host = "node" + nodeId;
        return new NodeRecord(
                nodeId,
                host + ":1",
                "http://" + host + ":2",
                host,
                "zone" + zoneIndex,
                reserved,
                NodeRecord.State.ACTIVE);
    }

    private SimulatedShard updateShard(ShardRecord record) {
        SimulatedShard shard = shardsById.computeIfAbsent(record.shardId(), _ -> new SimulatedShard(record, nodes));
        shard.setRecord(record);
        return shard;
    }

    CopyChecker getCopyChecker(int shardId) {
        return copyCheckersByShardId.computeIfAbsent(shardId, _ -> new CopyChecker());
    }

    boolean hasUsedArbiters() {
        return copyCheckersByShardId.values().stream().anyMatch(CopyChecker::hasUsedArbiter);
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the current machine of each node ID. */
    List<SimulatedNode> getNodes() {
        return nodes;
    }

    SimulatedShard getShard(int shardId) {
        return Objects.requireNonNull(shardsById.get(shardId), () -> "no shard has shardId=" + shardId);
    }

    List<SimulatedShard> getShards() {
        return shards;
    }
}
