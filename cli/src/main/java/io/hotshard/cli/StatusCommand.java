package io.hotshard.cli;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.StatusReport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows nodes, shards, leaders, lag and hot partitions.")
final class StatusCommand extends ClusterCommand {
    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    @Option(
            names = "--check",
            description =
                    "Exits with code 1 unless the verdict is HEALTHY and no node is warming up. Ignores a client's claim of a missing commit.")
    private boolean check;

    /** Without --check, a report of an unhealthy cluster is a success, unless no node contributed to it. */
    @Override
    public Integer call() throws IOException {
        ClusterStatus status = new AdminClient(readClusterFile()).getClusterStatus();
        if (json) {
            printJson(status);
        } else {
            getOutput().println(StatusReport.formatStatus(status));
        }
        boolean ready = !status.hasProblemBesidesClientClaims() && !status.hasWarmingNode();
        return status.shards().isEmpty() || (check && !ready) ? FAILURE : SUCCESS;
    }
}
