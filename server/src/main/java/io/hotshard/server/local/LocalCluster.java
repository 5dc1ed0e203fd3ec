package io.hotshard.server.local;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A cluster of one process per node on this machine. The nodes use this JVM's class path and keep running after it
 * exits, unless {@link #close} stops them.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    /** A node that was signalled just now may need this long to exit. */
    private static final Duration EXIT_GRACE_PERIOD = Duration.ofSeconds(3);

    private final Path directory;
    private final ClusterFile clusterFile;
    private final AdminClient adminClient;
    private final List<NodeProcess> nodes;

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory;
        this.clusterFile = ClusterFile.readFile(directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
        this.adminClient = new AdminClient(clusterFile);
        this.nodes = IntStream.range(0, clusterFile.nodes().size())
                .mapToObj(nodeId -> new NodeProcess(NodeDirectory.locateInCluster(directory, nodeId)))
                .toList();
    }

    /** Creates the cluster unless directory holds one, starts its stopped nodes, and returns when it is healthy. */
    public static LocalCluster startCluster(Path directory, LocalClusterOptions options) throws IOException {
        LocalClusterFiles.prepareDirectory(directory, options);
        LocalCluster cluster = openCluster(directory);
        cluster.startAllNodes();
        return cluster;
    }

    /** Attaches to the cluster in directory, and starts nothing. */
    public static LocalCluster openCluster(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME))) {
            throw new ConfigurationException(
                    "directory " + directory + " holds no cluster; create one with 'hotshard local start'");
        }
        return new LocalCluster(directory.toRealPath());
    }

    public Path getClusterFilePath() {
        return directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME);
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    public AdminClient getAdminClient() {
        return adminClient;
    }

    public int getNodeCount() {
        return nodes.size();
    }

    public Path getLogFile(int nodeId) {
        return getNode(nodeId).getLogFile();
    }

    /** Returns the process of a running node. */
    public Optional<ProcessHandle> findProcess(int nodeId) {
        return getNode(nodeId).findProcess();
    }

    /** Starts a stopped node, and returns before it serves. */
    public void startNode(int nodeId) throws IOException {
        NodeProcess node = getNode(nodeId);
        if (!node.waitForExit(EXIT_GRACE_PERIOD)) {
            throw new ConfigurationException("node " + nodeId + " is already running; see " + node.getPidFile());
        }
        LocalClusterFiles.requireFreePorts(node.getDirectory().readConfig().getAddress());
        // Half of the machine is left to clients.
        int sharedCpuCount = Math.max(2, Runtime.getRuntime().availableProcessors() / (2 * nodes.size()));
        node.startProcess(LocalClusterFiles.findCpuList(node.getDirectory()), sharedCpuCount);
    }

    /** Sends SIGKILL to a node, and returns when its process has ended. */
    public void killNode(int nodeId) throws IOException {
        killNodes(List.of(getNode(nodeId)));
    }

    /** Sends SIGTERM to a node, so that it hands over its shards, and returns when its process has ended. */
    public void stopNode(int nodeId) throws IOException {
        stopNodes(List.of(getNode(nodeId)));
    }

    public void killAllNodes() throws IOException {
        killNodes(nodes);
    }

    public void stopAllNodes() throws IOException {
        stopNodes(nodes);
    }

    /** Starts the stopped nodes and returns when the cluster is healthy. If one of them exits, stops them again. */
    public void startAllNodes() throws IOException {
        List<NodeProcess> stoppedNodes =
                nodes.stream().filter(node -> node.findProcess().isEmpty()).toList();
        try {
            for (NodeProcess node : stoppedNodes) {
                startNode(nodes.indexOf(node));
            }
            adminClient.waitForStatus(status -> findExitedNode().isPresent() || status.healthy(), START_TIMEOUT);
            NodeProcess exitedNode = findExitedNode().orElse(null);
            if (exitedNode != null) {
                throw new IOException("node " + nodes.indexOf(exitedNode) + " exited; " + exitedNode.getLogFile()
                        + " ends with:\n" + exitedNode.readLogTail());
            }
        } catch (IOException | RuntimeException e) {
            stopNodes(stoppedNodes);
            throw e;
        }
    }

    public void restartAllNodes() throws IOException {
        stopAllNodes();
        startAllNodes();
    }

    /** Kills all nodes. Their files remain. */
    @Override
    public void close() throws IOException {
        killAllNodes();
    }

    private Optional<NodeProcess> findExitedNode() {
        return nodes.stream().filter(node -> node.findProcess().isEmpty()).findFirst();
    }

    private NodeProcess getNode(int nodeId) {
        if (nodeId < 0 || nodeId >= nodes.size()) {
            throw new ConfigurationException("nodeId=" + nodeId + " must be from 0 to " + (nodes.size() - 1));
        }
        return nodes.get(nodeId);
    }

    private static void stopNodes(List<NodeProcess> targets) throws IOException {
        targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        for (NodeProcess node : targets) {
            if (!node.waitForExit(STOP_TIMEOUT)) {
                break;
            }
        }
        killNodes(targets);
    }

    private static void killNodes(List<NodeProcess> targets) throws IOException {
        targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        for (NodeProcess node : targets) {
            if (!node.waitForExit(STOP_TIMEOUT)) {
                throw new IOException("the process in " + node.getPidFile() + " still runs after SIGKILL");
            }
            Files.deleteIfExists(node.getPidFile());
        }
    }
}
