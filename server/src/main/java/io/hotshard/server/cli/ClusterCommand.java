package io.hotshard.server.cli;

import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClusterCommand extends BaseCommand {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            required = true,
            defaultValue = "${env:HOTSHARD_CLUSTER}",
            description = "The cluster.json of 'local start' or 'init'. Default: the variable HOTSHARD_CLUSTER.")
    private Path clusterFilePath;

    final Path getClusterFilePath() {
        return clusterFilePath;
    }

    final ClusterFile readClusterFile() throws IOException {
        return ClusterFile.readFile(clusterFilePath);
    }
}
