package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;

/** A command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClusterCommand extends BaseCommand {
    @Mixin
    private ClusterFileOption clusterFile;

    final Path getClusterFilePath() {
        return clusterFile.getPath();
    }

    final ClusterFile readClusterFile() throws IOException {
        return clusterFile.readFile();
    }
}
