package io.hotshard.cli;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.server.console.ConsoleRoutes;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "local",
        description = "Runs a cluster of one process per node on this machine.",
        subcommands = {LocalCommand.Start.class, LocalCommand.StartNode.class, LocalCommand.Stop.class})
final class LocalCommand {
    @SuppressWarnings("NullAway.Init") // picocli injects the fields.
    abstract static class DirectoryCommand extends BaseCommand {
        @Option(names = "--directory", paramLabel = "DIR", required = true, description = "The cluster's files.")
        Path directory;
    }

    @Command(name = "start", description = "Creates or restarts a cluster, and returns when it serves.")
    static final class Start extends DirectoryCommand {
        @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes. Default: 3.")
        private @Nullable Integer nodeCount;

        @Option(
                names = "--zones",
                paramLabel = "N",
                description = "Divides the nodes among N zones: zone0, zone1 and so on.")
        private @Nullable Integer zoneCount;

        @Option(names = "--base-port", paramLabel = "P", description = "Uses ports P to P + 2N - 1. Default: 7400.")
        private @Nullable Integer basePort;

        @Option(names = "--cpu-list", paramLabel = "CPUS", description = "CPUs to divide among the nodes, as in 0-15.")
        private @Nullable String cpuList;

        @Mixin
        private CreationOptions creation = new CreationOptions();

        @Override
        public Integer call() throws IOException {
            creation.checkLibraries();
            LocalCluster cluster = LocalCluster.startCluster(
                    directory,
                    new LocalClusterOptions(
                            nodeCount,
                            creation.shardCount,
                            creation.replicaCount,
                            basePort,
                            cpuList,
                            creation.applicationJar,
                            creation.settings,
                            zoneCount));
            getOutput()
                    .printf(
                            "The cluster serves on %d nodes; HTTP is at %s.%nUse --cluster %s%n",
                            cluster.getNodeCount(),
                            cluster.getClusterFile().nodes().getFirst().httpUrl(),
                            cluster.getClusterFilePath());
            getOutput()
                    .printf(
                            "Console: %s (sign in with the token in that file)%n",
                            ConsoleRoutes.formatUrl(
                                    cluster.getClusterFile().nodes().getFirst()));
            return SUCCESS;
        }
    }

    @Command(name = "start-node", description = "Starts one stopped node, and returns once its process runs.")
    static final class StartNode extends DirectoryCommand {
        @Option(names = "--node", paramLabel = "ID", required = true, description = "The node's ID.")
        private int nodeId;

        @Override
        public Integer call() throws IOException {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            cluster.startNode(nodeId);
            getOutput().println("Started node " + nodeId + ", which logs to " + cluster.getLogFile(nodeId));
            return SUCCESS;
        }
    }

    @Command(name = "stop", description = "Stops all nodes. Their data remains.")
    static final class Stop extends DirectoryCommand {
        @Override
        public Integer call() throws IOException {
            LocalCluster.openCluster(directory).stopAllNodes();
            getOutput().println("Stopped all nodes.");
            return SUCCESS;
        }
    }
}
