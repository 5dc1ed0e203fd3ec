package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.cluster.Placement;
import io.hotshard.protocol.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Production replicas and clients on simulated time, networks and disks. Everything runs on the calling thread, and
 * depends only on the seed.
 */
public final class SimulatedCluster implements AutoCloseable {
    private final ClusterOptions options;
    private final Catalog catalog;
    private final EventQueue events;
    private final Directory directory;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedShard> shards = new ArrayList<>();
    private final Requests requests;

    /** Creates a cluster and starts its nodes. */
    public SimulatedCluster(long seed, Application application, ClusterOptions options) {
        this(seed, new Catalog(application), options);
    }

    public SimulatedCluster(long seed, Catalog catalog, ClusterOptions options) {
        SplittableRandom random = new SplittableRandom(seed);
        this.options = options;
        this.catalog = catalog;
        events = new EventQueue(random.split());
        List<String> addresses = IntStream.range(0, options.nodeCount())
                .mapToObj(nodeId -> "node" + nodeId + ":1")
                .toList();
        directory = Placement.createDirectory(addresses, options.shardCount(), options.replicaCount());
        network = new SimulatedNetwork(events, random.split(), nodes, options);
        for (int nodeId = 0; nodeId < options.nodeCount(); nodeId++) {
            nodes.add(new SimulatedNode(this, nodeId, random.split()));
        }
        for (int shardId = 0; shardId < options.shardCount(); shardId++) {
            List<ReplicaHost> hosts = new ArrayList<>();
            for (int nodeId : directory.getReplicaNodeIds(shardId)) {
                hosts.add(nodes.get(nodeId).addReplica(shardId));
            }
            shards.add(new SimulatedShard(hosts));
        }
        List<SimulatedClient> clients = IntStream.range(options.nodeCount(), network.getEndpointCount())
                .mapToObj(endpoint -> new SimulatedClient(this, endpoint, random.split()))
                .toList();
        requests = new Requests(events, clients, random.split());
        nodes.forEach(SimulatedNode::startProcess);
    }

    public Requests getRequests() {
        return requests;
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
        events.runUntil(
                () -> shards.stream().allMatch(SimulatedShard::isHealthy),
                timeoutMs,
                () -> "a shard is unhealthy:" + describeShards());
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

    /** Frees the replicas' memory. */
    @Override
    public void close() {
        nodes.forEach(node -> node.getHosts().forEach(ReplicaHost::closeReplica));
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

    ClusterOptions getOptions() {
        return options;
    }

    Catalog getCatalog() {
        return catalog;
    }

    EventQueue getEvents() {
        return events;
    }

    Directory getDirectory() {
        return directory;
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    List<SimulatedNode> getNodes() {
        return nodes;
    }

    List<SimulatedShard> getShards() {
        return shards;
    }
}
