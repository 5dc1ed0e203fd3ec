package io.hotshard.cli;

import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of every command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ClusterFileOption {
    static final String DEFAULT_PATH = "${env:HOTSHARD_CLUSTER}";
    static final String DESCRIPTION =
            "The cluster.json of 'local start' or 'init'. Default: the variable HOTSHARD_CLUSTER.";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            required = true,
            defaultValue = DEFAULT_PATH,
            description = DESCRIPTION)
    private Path path;

    Path getPath() {
        return path;
    }

    public ClusterFile readFile() throws IOException {
        return ClusterFile.readFile(path);
    }
}
