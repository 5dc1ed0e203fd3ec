package io.hotshard.bench.cli;

import io.hotshard.cli.ClusterFileOption;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every process that can send load. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class GeneratorOptions {
    @Mixin
    private ClusterFileOption clusterFile;

    @Option(names = "--threads", paramLabel = "N", description = "Generator threads. Default: from the rate.")
    private int threadCount;

    ClusterFile readClusterFile() throws IOException {
        return clusterFile.readFile();
    }

    int getThreadCount() {
        if (threadCount < 0) {
            throw new IllegalArgumentException("--threads=" + threadCount + " is negative");
        }
        return threadCount;
    }

    /** Returns the cluster's processes if 'local start' wrote the cluster file on this machine. */
    @Nullable
    LocalCluster findLocalCluster() throws IOException {
        String pidFile = readClusterFile().nodes().getFirst().pidFile();
        Path nodeDirectory = pidFile == null ? null : Path.of(pidFile).getParent();
        return nodeDirectory == null || !Files.isDirectory(nodeDirectory)
                ? null
                : LocalCluster.openCluster(nodeDirectory.resolve(".."));
    }
}
