package io.hotshard.server.warmup;

import io.hotshard.api.Catalog;
import io.hotshard.api.legacy.LegacyResults;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.server.ForwardingClients;
import io.hotshard.server.OperatorRoutes;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.backup.BackupRoute;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.PrivateFiles;
import io.hotshard.server.config.ScratchAddresses;
import io.hotshard.server.config.Setting;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.FrontEndSchemas;
import io.hotshard.server.http.FunctionRoutes;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.DataDirectory;
import io.hotshard.server.node.InjectedFaults;
import io.hotshard.server.node.Node;
import io.hotshard.server.node.NodeTls;
import io.hotshard.transport.relay.RelayRouter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A few nodes in this process, with real sockets and files, and credentials of their own. */
final class ScratchCluster implements AutoCloseable {
    private static final long MIB = 1024 * 1024;
    private static final String ISOLATED_PARTITION = "warm_up:0";
    /** For all nodes together. Generated calls can write any number of rows. */
    private static final long MAX_ROW_MEMORY_BYTES = 384 * MIB;
    /** From this count on, the loops have all their roles. */
    private static final long MAX_LOOP_COUNT = 3;

    /** Bursts exceed this rate even on a slow machine, so lending epochs open and close. */
    private static final long HOT_BORROWER_ROWS_PER_SECOND = 1_000;

    /** The properties of a cluster that select code paths. */
    record Layout(int nodeCount, int shardCount, int replicaCount, long relayFramesPerSecond, boolean hasSecondSchema) {
        /** For each shard, two nodes hold no replica and act as its relays. The warm-up's clients exceed the rate. */
        static final Layout RELAYED = new Layout(5, 3, 3, 250, false);

        /** At this rate two nodes count as high fan-in, so the frames between shards are relayed too, as in a large cluster. */
        static final Layout RELAYED_WITH_LINKS = new Layout(5, 3, 3, 200, false);

        /** Returns the layout that relays what a cluster of this size does. */
        static Layout selectSteadyLayout(int nodeCount, int replicaCount) {
            if (nodeCount <= replicaCount) {
                return createReplicated(RELAYED.shardCount);
            }
            return RelayRouter.canRelayLinks(nodeCount) ? RELAYED_WITH_LINKS : RELAYED;
        }

        boolean usesRelays() {
            return nodeCount > replicaCount;
        }

        static Layout createReplicated(int shardCount) {
            return new Layout(3, shardCount, 3, Integer.MAX_VALUE, false);
        }

        /** After a deploy of another schema, each new link starts with a message that announces the lineage. */
        Layout withSecondSchema() {
            return new Layout(nodeCount, shardCount, replicaCount, relayFramesPerSecond, true);
        }
    }

    private record RunningNode(Node node, ForwardingClients forwardingClients) {
        void close() {
            forwardingClients.close();
            node.close();
        }
    }

    private final Path directory;
    private final Catalog catalog;
    private final Layout layout;
    private final long loopCount;
    private final ClusterConfig cluster;
    private final Credentials credentials = Credentials.generateCredentials();
    private final @Nullable NodeTls tls;
    private final List<DataDirectory> dataDirectories = new ArrayList<>();
    private final Queue<RunningNode> nodes = new ArrayDeque<>();
    private final ScratchAddresses scratchAddresses = new ScratchAddresses();
    private int restartCount;

    /** The nodes hand frames between threads just as a node with loopCount loops does. */
    ScratchCluster(Path directory, Catalog catalog, Layout layout, long loopCount, @Nullable NodeTls tls)
            throws IOException {
        this.directory = directory;
        List<Long> schemaDigests = layout.hasSecondSchema() ? List.of(0L, 1L) : List.of(0L);
        SchemaLineage lineage = new SchemaLineage(0, catalog.getVersion(), schemaDigests, List.of());
        this.catalog = catalog.withRelease("warm-up", lineage, List.of(catalog.getSchema()), LegacyResults.NONE);
        this.layout = layout;
        this.loopCount = loopCount;
        this.tls = tls;
        List<NodeAddress> addresses = scratchAddresses.reserveAddresses(layout.nodeCount());
        this.cluster = ClusterConfig.createCluster(
                addresses,
                layout.shardCount(),
                layout.replicaCount(),
                tls == null ? Transport.LOOPBACK : Transport.TLS);
    }

    void startNodes() throws IOException {
        PrivateFiles.createDirectories(directory);
        for (int nodeId = 0; nodeId < layout.nodeCount(); nodeId++) {
            NodeConfig config = createConfig(nodeId);
            Path marker = Files.createFile(directory.resolve("first-start-" + nodeId));
            dataDirectories.add(DataDirectory.openDirectory(directory.resolve(config.dataDirectory()), config, marker));
            startNode(nodeId);
        }
    }

    int getShardCount() {
        return layout.shardCount();
    }

    boolean isRelaying() {
        return layout.usesRelays()
                && nodes.stream()
                        .anyMatch(running -> !running.node()
                                .collectStatus()
                                .join()
                                .relayNodeIds()
                                .isEmpty());
    }

    /** Requests a dedicated shard for an empty partition. */
    CompletableFuture<?> startIsolation() {
        return nodes.element().node().submitCommand(new Command.Isolate(ISOLATED_PARTITION));
    }

    boolean hasIsolatedPartition() {
        return nodes.element()
                .node()
                .getClusterState()
                .getOwner(Isolation.hashPartition(ISOLATED_PARTITION))
                .dedicated();
    }

    /** Makes the calls of the next durationMs a backlog. */
    void stallExecutors(long durationMs) {
        for (RunningNode running : nodes) {
            running.node().collectStatus().join().shards().forEach(shard -> {
                var _ = running.node().submitCommand(shard.shardId(), replica -> replica.stallExecutor(durationMs));
            });
        }
    }

    /** Delays each disk task by delayMs, for the next durationMs. */
    void delayDisks(long delayMs, long durationMs) {
        listInjectedFaults().forEach(faults -> faults.startSlowDisk(delayMs, durationMs));
    }

    /** Returns those of the running nodes. */
    List<InjectedFaults> listInjectedFaults() {
        return nodes.stream().map(running -> running.node().getInjectedFaults()).toList();
    }

    /** Returns whether the running nodes have opened all their replicas, and each counts toward a majority. */
    boolean areAllReplicasVerified() {
        // A node that has just started may not know its replicas yet.
        ClusterState state = nodes.element().node().getClusterState();
        return nodes.stream().allMatch(running -> {
            NodeStatus status = running.node().collectStatus().join();
            return state.getShardsWithMember(status.nodeId()).stream()
                    .allMatch(shard -> status.findShard(shard.shardId())
                            .filter(shardStatus -> shardStatus.replica().verified())
                            .isPresent());
        });
    }

    boolean hasArbiter() {
        return nodes.element().node().getClusterState().getDataShards().stream()
                .anyMatch(shard -> !shard.replicas().arbiterNodeIds().isEmpty());
    }

    /** Stops the node that has run longest, without a handover. {@link #startStoppedNode} must follow. */
    void stopNextNode() {
        nodes.remove().close();
    }

    void startStoppedNode() throws IOException {
        startNode(restartCount++ % layout.nodeCount());
    }

    private void startNode(int nodeId) throws IOException {
        NodeConfig config = createConfig(nodeId);
        Node node =
                Node.startNode(config.dataDirectory(), config, catalog, dataDirectories.get(nodeId), tls, () -> false);
        ForwardingClients forwardingClients = new ForwardingClients(node, getClusterFile());
        nodes.add(new RunningNode(node, forwardingClients));
        HttpRouter router =
                new HttpRouter(config.getIdentity(), credentials.applicationToken(), credentials.adminToken());
        new FunctionRoutes(
                        new UUID(0, 0),
                        () -> new FrontEndSchemas(catalog),
                        forwardingClients::getCurrentLoopClient,
                        node::getLeaderCallsPerSecond,
                        node.getHttpCallMonitor())
                .addTo(router);
        new OperatorRoutes(node, null).addTo(router);
        new BackupRoute(node).addTo(router);
        node.bindHttpPort(router);
    }

    private NodeConfig createConfig(int nodeId) {
        // Small limits make segment rollovers, checkpoints and result spills happen within seconds.
        Map<String, Long> settings = Map.of(
                Setting.EVENT_LOOP_COUNT.getKey(),
                Math.min(loopCount, MAX_LOOP_COUNT),
                Setting.LOG_SEGMENT_BYTES.getKey(),
                MIB,
                Setting.MIN_CHECKPOINT_INTERVAL_BYTES.getKey(),
                2 * MIB,
                Setting.CHANGE_RETENTION_BYTES.getKey(),
                4 * MIB,
                Setting.ROW_MEMORY_BYTES.getKey(),
                MAX_ROW_MEMORY_BYTES / layout.nodeCount(),
                Setting.RESULT_MEMORY_BYTES.getKey(),
                4 * MIB,
                Setting.HOT_BORROWER_ROWS_PER_SECOND.getKey(),
                HOT_BORROWER_ROWS_PER_SECOND,
                Setting.RELAY_FRAMES_PER_SECOND.getKey(),
                layout.relayFramesPerSecond());
        return new NodeConfig(
                NodeConfig.VERSION,
                nodeId,
                "warm-up." + nodeId,
                null,
                null,
                null,
                settings,
                credentials,
                cluster,
                null);
    }

    ClusterFile getClusterFile() {
        return cluster.createClusterFile(credentials, tls == null ? null : tls.getCaCertificate());
    }

    /** Stops the nodes and deletes their files. */
    @Override
    public void close() throws IOException {
        nodes.forEach(RunningNode::close);
        scratchAddresses.close();
        for (DataDirectory data : dataDirectories) {
            data.close();
        }
        deleteRecursively(directory);
    }

    static void deleteRecursively(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
