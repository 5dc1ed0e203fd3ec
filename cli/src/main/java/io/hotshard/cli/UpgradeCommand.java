package io.hotshard.cli;

import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.admin.UpgradeStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Shows the nodes' releases, and completes a rolling upgrade.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.FinalizeUpgrade.class})
final class UpgradeCommand {
    @Command(name = "status", description = "Shows the cluster version, each node's release, and the next step.")
    static final class ShowStatus extends ClusterCommand {
        private static final String ROW = "%-16s %-9s %-7s %s%n";

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            UpgradeStatus status = UpgradeStatus.assessSurvey(new AdminClient(readClusterFile()).surveyCluster());
            if (json) {
                printJson(status);
                return SUCCESS;
            }
            getOutput().printf("The cluster version is %d. %s%n%n", status.clusterVersion(), describeNextStep(status));
            getOutput().printf(ROW, "RELEASE", "SUPPORTS", "ACTIVE", "NODES");
            for (UpgradeStatus.ReleaseGroup group : status.releases()) {
                ClusterVersions versions = group.clusterVersions();
                String range = versions.oldest() + " to " + versions.latest();
                getOutput().printf(ROW, group.release(), range, versions.active(), group.nodeIds());
            }
            if (!status.unreachableNodeIds().isEmpty()) {
                getOutput().printf(ROW, "unreachable", "-", "-", status.unreachableNodeIds());
            }
            return SUCCESS;
        }

        private static String describeNextStep(UpgradeStatus status) {
            if (status.clusterVersion() == status.latestVersion()) {
                return "No upgrade awaits finalization, because no reachable node supports a later version.";
            }
            String obstacle = status.findObstacle();
            return obstacle != null
                    ? "The upgrade cannot be finalized yet: " + obstacle + "."
                    : "All nodes support version " + status.latestVersion()
                            + ". 'hotshard upgrade finalize' activates it, and rules out a rollback.";
        }
    }

    @Command(
            name = "finalize",
            description = "Activates the formats of the release that all nodes run. No rollback is possible afterward.")
    static final class FinalizeUpgrade extends ClusterCommand {
        @Override
        public Integer call() throws IOException {
            AdminClient admin = new AdminClient(readClusterFile());
            UpgradeStatus status = UpgradeStatus.assessSurvey(admin.surveyCluster());
            int version = status.latestVersion();
            if (status.clusterVersion() == version) {
                return reportChange(
                        "The cluster version is already " + version + ", the latest that a reachable node supports.",
                        List.of());
            }
            String obstacle = status.findObstacle();
            if (obstacle != null) {
                throw new IOException("the cluster version stays " + status.clusterVersion() + ": " + obstacle);
            }
            try {
                return reportChange(
                        "The cluster version is now " + version + ".",
                        new SettingUpdater(admin)
                                .updateSetting(
                                        FinalizedVersion.SETTING_NAME, _ -> FinalizedVersion.encodeVersion(version)));
            } catch (IOException e) {
                throw new IOException(
                        "the finalization can still take effect, so do not roll back, and repeat this command: "
                                + e.getMessage(),
                        e);
            }
        }
    }
}
