package io.hotshard.cli;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cluster.controller.Command.CancelRemoval;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "remove-node", description = "Moves a node's replicas to other nodes, and removes it for good.")
final class RemoveNodeCommand extends PlacementCommand {
    @Option(names = "--node", paramLabel = "ID", required = true, description = "The node, running or not.")
    private int nodeId;

    @Option(names = "--cancel", description = "Keeps a node whose removal has not finished.")
    private boolean cancel;

    @Mixin
    private WaitOptions waiting = new WaitOptions();

    @Override
    public Integer call() throws IOException {
        if (cancel) {
            new AdminClient(readClusterFile()).submitCommand(new CancelRemoval(nodeId));
            getOutput().println("Node " + nodeId + " stays in the cluster.");
            return SUCCESS;
        }
        LocalCluster localCluster = findLocalCluster();
        if (localCluster != null) {
            localCluster.removeNode(nodeId, waiting.getTimeout());
            getOutput().println("Removed and stopped node " + nodeId + ".");
        } else {
            new ClusterResizer(getClusterFilePath()).removeNode(nodeId, waiting.getTimeout());
            getOutput().println("Removed node " + nodeId + ". Its process can be stopped.");
        }
        return SUCCESS;
    }
}
