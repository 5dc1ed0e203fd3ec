package io.hotshard.cli;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "add-node", description = "Adds a node, and writes its configuration beside the cluster file.")
final class AddNodeCommand extends PlacementCommand {
    @Option(
            names = "--host",
            paramLabel = "HOST[:PORT][/ZONE]",
            description = "The node's address. A local cluster uses its next two ports instead, and starts the node.")
    private @Nullable String host;

    @Option(names = "--reserved", description = "The node hosts only isolated partitions.")
    private boolean reserved;

    @Override
    public Integer call() throws IOException {
        LocalCluster localCluster = findLocalCluster();
        if (localCluster != null && host == null) {
            int nodeId = localCluster.addNode(reserved);
            getOutput()
                    .println("Added and started node " + nodeId + ", which logs to " + localCluster.getLogFile(nodeId));
        } else if (localCluster == null && host != null) {
            int nodeId = new ClusterResizer(getClusterFilePath()).addNode(NodeAddress.parseAddress(host), reserved);
            NodeDirectory directory = NodeDirectory.locateInCluster(getClusterDirectory(), nodeId);
            getOutput()
                    .printf(
                            "Added node %d. Copy %s to its host, and run 'hotshard server --config DIRECTORY%s' there.%n",
                            nodeId, directory.path(), directory.formatServerOptions());
        } else {
            throw new ConfigurationException(
                    host == null ? "--host is required" : "a local cluster selects the address itself; omit --host");
        }
        return SUCCESS;
    }
}
