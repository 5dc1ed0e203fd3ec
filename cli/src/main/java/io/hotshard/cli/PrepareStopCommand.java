package io.hotshard.cli;

import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prepare-stop",
        description = "Rebuilds the lost replicas of a node's shards, so that it can stop during an outage.")
final class PrepareStopCommand extends ClusterCommand {
    @Option(names = "--node", paramLabel = "ID", required = true, description = "The node that is to stop.")
    private int nodeId;

    @Mixin
    private WaitOptions waiting = new WaitOptions();

    @Override
    public Integer call() throws IOException {
        new AdminClient(readClusterFile()).prepareStop(nodeId, waiting.getTimeout());
        getOutput().println("Node " + nodeId + " can stop.");
        return SUCCESS;
    }
}
