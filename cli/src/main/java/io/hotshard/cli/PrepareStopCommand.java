package io.hotshard.cli;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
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
        AdminClient admin = new AdminClient(readClusterFile());
        requireRemainingMajorities(admin.getClusterState());
        admin.prepareStop(nodeId, waiting.getTimeout());
        getOutput().println("Node " + nodeId + " can stop.");
        return SUCCESS;
    }

    /** No rebuilt replica helps a shard with one or two. */
    private void requireRemainingMajorities(ClusterState state) throws IOException {
        for (ShardRecord shard : state.getShards()) {
            int replicaCount = shard.getDataNodeIds().size();
            if (shard.getDataNodeIds().contains(nodeId) && replicaCount - 1 <= replicaCount / 2) {
                throw new IOException("shardId=" + shard.shardId() + " has replicaCount=" + replicaCount
                        + ", so it is unavailable whenever nodeId=" + nodeId + " is stopped");
            }
        }
    }
}
