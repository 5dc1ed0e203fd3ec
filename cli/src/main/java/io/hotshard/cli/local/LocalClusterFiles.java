package io.hotshard.cli.local;

import static java.util.Objects.requireNonNullElse;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.ClusterDirectoryLock;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Setting;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates and updates the configuration in a local cluster's directory. */
final class LocalClusterFiles {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final long SHORT_WARM_UP_MS = 10_000;
    private static final long TOTAL_CHANGE_RETENTION_BYTES = 2L << 30;
    private static final String CPU_LIST_NAME = "cpu-list";

    private LocalClusterFiles() {}

    /** Creates the cluster if directory has none, applies options, and lists the nodes' paths in cluster.json. */
    static void prepareDirectory(Path directory, LocalClusterOptions options) throws IOException {
        Path clusterFile = directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME);
        if (options.cpuList() != null) {
            // A malformed list fails before anything is written.
            var _ = CpuLists.divideCpuList(options.cpuList(), 1);
        }
        if (Files.exists(clusterFile)) {
            requireSameLayout(directory, options);
        } else {
            createCluster(directory, options);
        }
        ClusterDirectoryLock.runLocked(directory, () -> applyOptions(directory, clusterFile, options));
    }

    private static void applyOptions(Path directory, Path clusterFile, LocalClusterOptions options) throws IOException {
        ClusterFile cluster = ClusterFile.readFile(clusterFile);
        updateSettings(NodeDirectory.locateTemplate(directory), options);
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (ClusterFile.Node node : cluster.nodes()) {
            nodes.add(updateNode(NodeDirectory.locateInCluster(directory, node.id()), node, options));
        }
        if (options.cpuList() != null) {
            List<String> cpuLists = CpuLists.divideCpuList(options.cpuList(), nodes.size());
            for (ClusterFile.Node node : nodes) {
                Path nodePath =
                        NodeDirectory.locateInCluster(directory, node.id()).path();
                ConfigFiles.writeText(nodePath.resolve(CPU_LIST_NAME), cpuLists.get(nodes.indexOf(node)));
            }
        }
        cluster.withNodes(nodes).writeFile(clusterFile);
    }

    /** Returns the CPUs of a node, or null if it is not pinned. */
    static @Nullable String findCpuList(NodeDirectory directory) throws IOException {
        Path file = directory.path().resolve(CPU_LIST_NAME);
        return Files.exists(file) ? Files.readString(file).strip() : null;
    }

    static void requireFreePorts(NodeAddress address) {
        for (int port : new int[] {address.port(), address.httpPort()}) {
            if (!LoopbackPorts.isPortFree(port)) {
                throw new ConfigurationException("port " + port + " is in use; stop the program that listens on it,"
                        + " or create a cluster with another --base-port");
            }
        }
    }

    private static void createCluster(Path directory, LocalClusterOptions options) throws IOException {
        int nodeCount = requireNonNullElse(options.nodeCount(), DEFAULT_NODE_COUNT);
        if (nodeCount < 1) {
            throw new ConfigurationException("nodeCount=" + nodeCount + " must be at least 1");
        }
        List<NodeAddress> addresses = LoopbackPorts.createAddresses(
                requireNonNullElse(options.basePort(), NodeAddress.DEFAULT_PORT), nodeCount);
        ClusterConfig cluster = ClusterConfig.createCluster(
                options.zoneCount() == null ? addresses : assignZones(addresses, options.zoneCount()),
                requireNonNullElse(options.shardCount(), nodeCount),
                ClusterConfig.selectReplicaCount(options.replicaCount(), nodeCount, 0),
                Transport.LOOPBACK);
        addresses.forEach(LocalClusterFiles::requireFreePorts);
        new ClusterInitializer(
                        cluster,
                        createSettings(options, nodeCount),
                        ClusterInitializer.DEFAULT_DATA_DIRECTORY,
                        options.applicationJar())
                .writeCluster(directory);
    }

    private static List<NodeAddress> assignZones(List<NodeAddress> addresses, int zoneCount) {
        if (zoneCount < 1 || zoneCount > addresses.size()) {
            throw new ConfigurationException(
                    "zoneCount=" + zoneCount + " must be from 1 to the node count, " + addresses.size());
        }
        return IntStream.range(0, addresses.size())
                .mapToObj(nodeId -> addresses.get(nodeId).withZone("zone" + nodeId % zoneCount))
                .toList();
    }

    /** A full warm-up takes two cores for about 15 s, so nodes that share fewer get a short one. */
    private static Map<String, Long> createSettings(LocalClusterOptions options, int nodeCount) {
        Map<String, Long> settings = new TreeMap<>(options.settings());
        // The default is for a node that has the machine's memory to itself.
        settings.putIfAbsent(Setting.ROW_MEMORY_BYTES.getKey(), Setting.ROW_MEMORY_BYTES.getDefaultValue() / nodeCount);
        settings.putIfAbsent(Setting.CHANGE_RETENTION_BYTES.getKey(), TOTAL_CHANGE_RETENTION_BYTES / nodeCount);
        if (options.cpuList() == null && Runtime.getRuntime().availableProcessors() < 2 * nodeCount) {
            settings.putIfAbsent(Setting.WARM_UP_MS.getKey(), SHORT_WARM_UP_MS);
        }
        settings.putIfAbsent(Setting.FAULT_INJECTION.getKey(), 1L);
        return settings;
    }

    private static NodeConfig updateSettings(NodeDirectory directory, LocalClusterOptions options) throws IOException {
        NodeConfig config = directory.readConfig();
        NodeConfig updatedConfig = config.withSettings(options.settings());
        if (!updatedConfig.equals(config)) {
            ConfigFiles.writeJson(directory.getConfigFile(), updatedConfig);
        }
        return updatedConfig;
    }

    private static ClusterFile.Node updateNode(
            NodeDirectory directory, ClusterFile.Node node, LocalClusterOptions options) throws IOException {
        NodeConfig config = updateSettings(directory, options);
        return new ClusterFile.Node(
                node.id(),
                node.address(),
                node.httpUrl(),
                directory.path().resolve(config.dataDirectory()).toString(),
                new NodeProcess(directory).getPidFile().toString());
    }

    private static void requireSameLayout(Path directory, LocalClusterOptions options) throws IOException {
        NodeDirectory firstNode = NodeDirectory.locateTemplate(directory);
        var config = firstNode.readConfig();
        ClusterConfig cluster = config.cluster();
        requireSameValue(
                directory, "--nodes", options.nodeCount(), cluster.nodes().size());
        requireSameValue(directory, "--zones", options.zoneCount(), (int) cluster.nodes().stream()
                .map(NodeAddress::zone)
                .filter(Objects::nonNull)
                .distinct()
                .count());
        requireSameValue(directory, "--shards", options.shardCount(), cluster.shardCount());
        requireSameValue(directory, "--replicas", options.replicaCount(), cluster.replicaCount());
        requireSameValue(
                directory,
                "--base-port",
                options.basePort(),
                config.getAddress().port());
        Path jar = options.applicationJar();
        if (jar != null
                && (config.applicationJar() == null
                        || Files.mismatch(jar, firstNode.path().resolve(config.applicationJar())) >= 0)) {
            throw new ConfigurationException("the cluster in " + directory + " was not created with the application "
                    + jar + "; omit --application, or use a new directory");
        }
    }

    private static void requireSameValue(Path directory, String option, @Nullable Integer value, int existingValue) {
        if (value != null && value != existingValue) {
            throw new ConfigurationException("the cluster in " + directory + " was created with " + option + " "
                    + existingValue + ", not " + value + "; omit the option, or use a new directory");
        }
    }
}
