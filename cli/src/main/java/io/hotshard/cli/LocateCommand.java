package io.hotshard.cli;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.Location;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "locate", description = "Shows the shard, the leader and the replicas of a partition.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class LocateCommand extends ClusterCommand {
    @Parameters(paramLabel = "PARTITION", description = "A partition such as event:42 or 'email:\"ana@example.com\"'.")
    private String partition;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Location location = new AdminClient(readClusterFile()).locatePartition(partition);
        if (json) {
            printJson(location);
        } else {
            String leader = location.leaderNodeId() == null ? "no leader" : "leader node " + location.leaderNodeId();
            getOutput()
                    .println(partition + ": shard " + location.shardId() + ", " + leader + ", replicas on nodes "
                            + location.replicaNodeIds());
        }
        return SUCCESS;
    }
}
