package io.hotshard.cli;

import static java.util.Objects.requireNonNullElse;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.server.config.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Writes the configuration and the credentials of a new cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class InitCommand extends BaseCommand {
    @Option(names = "--directory", paramLabel = "DIR", required = true, description = "A new or empty directory.")
    private Path directory;

    @Option(
            names = "--hosts",
            paramLabel = "HOST[:PORT][/ZONE]",
            required = true,
            split = ",",
            description = "The nodes. PORT is 7400 by default, and HTTP uses the next port.")
    private List<String> hosts;

    @Option(
            names = "--reserved-hosts",
            paramLabel = "HOST[:PORT][/ZONE]",
            split = ",",
            description = "Further nodes, which host only isolated partitions.")
    private List<String> reservedHosts = List.of();

    @Option(
            names = "--data-directory",
            paramLabel = "PATH",
            description = "Where each node keeps its replicas. Default: data, in the node's directory.")
    private String dataDirectory = ClusterInitializer.DEFAULT_DATA_DIRECTORY;

    @Option(
            names = "--transport",
            paramLabel = "MODE",
            description = "${COMPLETION-CANDIDATES}. Default: TLS, or LOOPBACK if all hosts are loopback.")
    private @Nullable Transport transport;

    @Option(
            names = "--shared-config",
            description = "Writes one directory for all nodes, as containers need. Each then runs with --node-id.")
    private boolean sharedConfig;

    @Mixin
    private CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException {
        List<NodeAddress> nodes = Zones.interleaveZones(
                hosts.stream().map(NodeAddress::parseAddress).toList());
        List<NodeAddress> reservedNodes =
                reservedHosts.stream().map(NodeAddress::parseAddress).toList();
        ClusterConfig cluster = ClusterConfig.createCluster(
                        nodes,
                        requireNonNullElse(creation.shardCount, nodes.size()),
                        ClusterConfig.selectReplicaCount(creation.replicaCount, nodes.size(), reservedNodes.size()),
                        requireNonNullElse(
                                transport,
                                Transport.selectDefault(Stream.concat(nodes.stream(), reservedNodes.stream())
                                        .toList())))
                .withReservedNodes(reservedNodes);
        creation.checkLibraries();
        new ClusterInitializer(cluster, creation.settings, dataDirectory, creation.applicationJar)
                .writeCluster(directory, sharedConfig);
        printInstructions(cluster);
        return SUCCESS;
    }

    private void printInstructions(ClusterConfig cluster) {
        getOutput()
                .println(
                        sharedConfig
                                ? "Give all hosts this directory, and run 'hotshard server --config DIRECTORY --node-id ID --data-directory VOLUME' on each."
                                        + " Once all have logged 'Ready for the first start', delete its file first-start:"
                                : "Move each directory to its host, and run 'hotshard server --config DIRECTORY' there:");
        for (int nodeId = 0; nodeId < cluster.nodes().size(); nodeId++) {
            NodeDirectory node = NodeDirectory.locateInCluster(directory, nodeId);
            getOutput()
                    .printf(
                            "  %s%s  %s%n",
                            node.path(),
                            node.formatServerOptions(),
                            cluster.nodes().get(nodeId).formatAddress());
        }
        getOutput().println("Operators use cluster.json. Applications use client.json, which has no admin token.");
        if (cluster.replicaCount() == 1) {
            getErrorOutput().println("Warning: each shard has one replica, so the loss of a disk loses its data.");
        }
        List<Integer> exposedShardIds = Zones.findExposedShardIds(cluster);
        if (!exposedShardIds.isEmpty()) {
            getErrorOutput()
                    .println(
                            "Warning: the loss of one zone or host can stop shards " + exposedShardIds
                                    + (exposedShardIds.contains(DirectoryShard.SHARD_ID)
                                            ? ", of which the last is the directory"
                                            : "")
                                    + ". With three zones, the running cluster spreads their replicas, and 'hotshard status' warns until then.");
        }
    }
}
