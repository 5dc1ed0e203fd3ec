package io.hotshard.server.cli;

import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of every command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ClusterFileOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            required = true,
            defaultValue = "${env:HOTSHARD_CLUSTER}",
            description = "The cluster.json of 'local start' or 'init'. Default: the variable HOTSHARD_CLUSTER.")
    private Path path;

    Path getPath() {
        return path;
    }

    public ClusterFile readFile() throws IOException {
        return ClusterFile.readFile(path);
    }
}
