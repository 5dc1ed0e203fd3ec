package io.hotshard.cli;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ZoneSummary;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.StatusReport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows nodes, shards, leaders, lag and hot partitions.")
final class StatusCommand extends ClusterCommand {
    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    @Option(
            names = "--check",
            description = "Exits with code 1 unless the verdict is HEALTHY and no node is warming up.")
    private boolean check;

    @Option(
            names = "--ignore-client-claims",
            description = "With --check, ignores that a client claims to have seen a missing commit.")
    private boolean ignoresClientClaims;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "With --check, tests instead whether all nodes of ZONE may stop now.")
    private @Nullable String zoneName;

    /** Without --check, a report of an unhealthy cluster is a success, unless no node contributed to it. */
    @Override
    public Integer call() throws IOException {
        if (zoneName != null && !check) {
            throw new IllegalArgumentException("--zone needs --check");
        }
        if (ignoresClientClaims && !check) {
            throw new IllegalArgumentException("--ignore-client-claims needs --check");
        }
        ClusterStatus status = new AdminClient(readClusterFile()).probeClusterStatus();
        if (json) {
            printJson(status);
        } else {
            getOutput().println(StatusReport.formatStatus(status));
        }
        return status.shards().isEmpty() || (check && !isReady(status)) ? FAILURE : SUCCESS;
    }

    private boolean isReady(ClusterStatus status) {
        if (zoneName == null) {
            boolean hasProblem = ignoresClientClaims
                    ? status.hasProblemBesidesClientClaims()
                    : status.verdict().health() != Health.HEALTHY;
            return !hasProblem && !status.hasWarmingNode();
        }
        ZoneSummary zone = status.zones().stream()
                .filter(candidate -> candidate.name().equals(zoneName))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("--zone=" + zoneName + " is not one of the cluster's zones, "
                                + status.zones().stream().map(ZoneSummary::name).toList()));
        return zone.restartSafe()
                && status.nodes().stream()
                        .noneMatch(node -> node.warmingUp() && !zone.nodeIds().contains(node.nodeId()));
    }
}
