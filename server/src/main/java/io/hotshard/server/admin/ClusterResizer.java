package io.hotshard.server.admin;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Adds and removes the nodes of a running cluster, and keeps its cluster files current. Methods block. */
public final class ClusterResizer {
    private final Path clusterFilePath;
    private final ClusterFile clusterFile;
    private final AdminClient admin;

    public ClusterResizer(Path clusterFilePath) throws IOException {
        this.clusterFilePath = clusterFilePath.toAbsolutePath();
        this.clusterFile = ClusterFile.readFile(clusterFilePath);
        this.admin = new AdminClient(clusterFile);
    }

    /** Registers a node, writes its configuration beside the cluster file, and returns its ID. */
    public int addNode(NodeAddress address, boolean reserved) throws IOException {
        NodeIssuer issuer = new NodeIssuer(clusterFilePath.resolveSibling(""));
        List<NodeRecord> nodes = admin.getClusterState().getNodes();
        // An earlier attempt may have registered the node and then failed to write its files.
        int nodeId = nodes.stream()
                .filter(node -> node.isActive() && node.address().equals(address.formatAddress()))
                .map(NodeRecord::nodeId)
                .filter(id -> clusterFile.nodes().stream().noneMatch(listed -> listed.id() == id))
                .findFirst()
                .orElse(nodes.size());
        NodeRecord node = issuer.createRecord(nodeId, address, reserved);
        nodes.stream().filter(other -> !other.isRemoved()).forEach(other -> requireDistinctPorts(node, other));
        admin.submitCommand(new Command.AddNode(node));
        issuer.writeNodeDirectory(nodeId, address);
        ClusterFile.Node listed = new ClusterFile.Node(nodeId, node.address(), node.httpUrl(), null, null);
        NodeIssuer.updateClusterFiles(clusterFilePath, file -> file.withNode(listed));
        return nodeId;
    }

    /** The controller refuses equal addresses. A node whose other port is in use could never start either. */
    private static void requireDistinctPorts(NodeRecord node, NodeRecord other) {
        if (other.httpUrl().endsWith("//" + node.address())) {
            throw new ConfigurationException(
                    node.address() + " is the HTTP address of nodeId=" + other.nodeId() + "; choose another port");
        } else if (node.httpUrl().endsWith("//" + other.address())) {
            throw new ConfigurationException("the new node's HTTP port would be " + other.address()
                    + ", which is the address of nodeId=" + other.nodeId() + "; choose another port");
        }
    }

    /** Returns once no shard has a replica on the node, which may be running or not. */
    public void removeNode(int nodeId, Duration timeout) throws IOException {
        ClusterState finalState = admin.runCommand(
                new Command.RemoveNode(nodeId),
                state -> state.getNode(nodeId).state() != NodeRecord.State.LEAVING,
                timeout);
        if (!finalState.getNode(nodeId).isRemoved()) {
            throw new IOException("the removal of nodeId=" + nodeId + " was cancelled");
        }
        NodeIssuer.updateClusterFiles(clusterFilePath, file -> omitRemovedNodes(file, finalState));
    }

    /** A file can list only some nodes, or have missed the changes that were made with another copy. */
    private ClusterFile omitRemovedNodes(ClusterFile file, ClusterState state) {
        List<ClusterFile.Node> remainingNodes = file.nodes().stream()
                .filter(listed -> listed.id() >= state.getNodes().size()
                        || !state.getNode(listed.id()).isRemoved())
                .toList();
        return file.withNodes(remainingNodes.isEmpty() ? admin.listNodes(state) : remainingNodes);
    }
}
