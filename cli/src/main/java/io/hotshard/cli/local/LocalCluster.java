package io.hotshard.cli.local;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.config.ClusterDirectoryLock;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A cluster of one process per node on this machine. The nodes use this JVM's class path and keep running after it
 * exits, unless {@link #close} stops them.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    /** Above twice the largest warmUpMs, which limits both the wait for loading replicas and the warm-up. */
    private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(21);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    /** A node that was signalled just now may need this long to exit. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);

    private final Path directory;

    private final AdminClient adminClient;
    private volatile ClusterFile clusterFile;

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory;
        this.clusterFile = ClusterFile.readFile(directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
        this.adminClient = new AdminClient(clusterFile);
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

    /** The IDs have gaps once a node has been removed. */
    public List<Integer> getNodeIds() {
        return clusterFile.nodes().stream().map(ClusterFile.Node::id).toList();
    }

    public int getNodeCount() {
        return clusterFile.nodes().size();
    }

    /** Adds a node on the next two ports, starts it, and returns its ID before it serves. */
    public int addNode(boolean reserved) throws IOException {
        ClusterResizer resizer = new ClusterResizer(getClusterFilePath());
        int basePort = NodeDirectory.locateTemplate(directory)
                .readConfig()
                .getAddress()
                .port();
        NodeAddress address = LoopbackPorts.createAddresses(
                        basePort, adminClient.getClusterState().getNodes().size() + 1)
                .getLast();
        LocalClusterFiles.requireFreePorts(address);
        int nodeId = resizer.addNode(address, reserved);
        LocalClusterFiles.prepareDirectory(directory, LocalClusterOptions.DEFAULT);
        clusterFile = ClusterFile.readFile(getClusterFilePath());
        startNode(nodeId);
        return nodeId;
    }

    /** Moves a node's replicas to the others, and then stops it. Its files remain. */
    public void removeNode(int nodeId, Duration timeout) throws IOException {
        new ClusterResizer(getClusterFilePath()).removeNode(nodeId, timeout);
        clusterFile = ClusterFile.readFile(getClusterFilePath());
        stopNodes(List.of(new NodeProcess(NodeDirectory.locateInCluster(directory, nodeId))));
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
        ClusterDirectoryLock.runLocked(directory, () -> startProcess(nodeId));
    }

    private void startProcess(int nodeId) throws IOException {
        NodeProcess node = getNode(nodeId);
        if (!node.waitForExit(EXIT_TIMEOUT)) {
            throw new ConfigurationException("node " + nodeId + " is already running; see " + node.getPidFile());
        }
        LocalClusterFiles.requireFreePorts(node.getDirectory().readConfig().getAddress());
        // Half of the machine is left to clients.
        int sharedCpuCount = Math.max(2, Runtime.getRuntime().availableProcessors() / (2 * getNodeCount()));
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
        killNodes(getNodes(getNodeIds()));
    }

    public void stopAllNodes() throws IOException {
        stopNodes(getNodes(getNodeIds()));
    }

    /**
     * Starts the stopped nodes and returns when all are healthy and warm. If one exits, stops them again. A history
     * conflict or an unfinished restore throws too, but leaves them running for the command that resolves it.
     */
    public void startAllNodes() throws IOException {
        List<Integer> stoppedNodeIds = new ArrayList<>();
        ClusterStatus settledStatus;
        try {
            ClusterDirectoryLock.runLocked(directory, () -> {
                stoppedNodeIds.addAll(findStoppedNodeIds());
                for (int nodeId : stoppedNodeIds) {
                    startProcess(nodeId);
                }
            });
            Predicate<ClusterStatus> hasSettled = status -> status.healthy()
                    || !status.historyConflicts().isEmpty()
                    || status.verdict().hasUnfinishedRestore()
                    || !findStoppedNodeIds().isEmpty();
            settledStatus = adminClient.waitForStatus(hasSettled, START_TIMEOUT);
            if (findStoppedNodeIds().isEmpty()) {
                adminClient.waitUntilWarm(WARM_UP_TIMEOUT);
                settledStatus = adminClient.waitForStatus(hasSettled, START_TIMEOUT);
            }
            List<Integer> exitedNodeIds = findStoppedNodeIds();
            if (!exitedNodeIds.isEmpty()) {
                int nodeId = exitedNodeIds.getFirst();
                throw new IOException("node " + nodeId + " exited; " + getLogFile(nodeId) + " ends with:\n"
                        + getNode(nodeId).readLogTail());
            }
        } catch (IOException | RuntimeException e) {
            stopNodes(getNodes(stoppedNodeIds));
            throw e;
        }
        if (!settledStatus.historyConflicts().isEmpty()) {
            throw new IOException(
                    "the nodes are running, but a shard needs recovery\n" + StatusReport.formatStatus(settledStatus));
        }
        if (settledStatus.verdict().hasUnfinishedRestore()) {
            throw new IOException(
                    "the nodes are running, but a restore is unfinished\n" + StatusReport.formatStatus(settledStatus));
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

    private List<Integer> findStoppedNodeIds() {
        return getNodeIds().stream()
                .filter(nodeId -> findProcess(nodeId).isEmpty())
                .toList();
    }

    private List<NodeProcess> getNodes(List<Integer> nodeIds) {
        return nodeIds.stream().map(this::getNode).toList();
    }

    private NodeProcess getNode(int nodeId) {
        if (!getNodeIds().contains(nodeId)) {
            throw new ConfigurationException("nodeId=" + nodeId + " must be one of " + getNodeIds());
        }
        return new NodeProcess(NodeDirectory.locateInCluster(directory, nodeId));
    }

    private void stopNodes(List<NodeProcess> targets) throws IOException {
        targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        for (NodeProcess node : targets) {
            if (!node.waitForExit(STOP_TIMEOUT)) {
                break;
            }
        }
        killNodes(targets);
    }

    private void killNodes(List<NodeProcess> targets) throws IOException {
        targets.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        for (NodeProcess node : targets) {
            if (!node.waitForExit(STOP_TIMEOUT)) {
                throw new IOException("the process in " + node.getPidFile() + " still runs after SIGKILL");
            }
            ClusterDirectoryLock.runLocked(directory, () -> {
                // A concurrent command can have started the node again.
                if (node.findProcess().isEmpty()) {
                    Files.deleteIfExists(node.getPidFile());
                }
            });
        }
    }
}
