package io.hotshard.cli;

import io.hotshard.server.application.LoadedApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that create a cluster. */
final class CreationOptions {
    @Option(names = "--shards", paramLabel = "N", description = "The number of shards. Default: one per node.")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Replicas per shard. Default: 3, or 1 on a single node.")
    @Nullable
    Integer replicaCount;

    @Option(names = "--application", paramLabel = "JAR", description = "The application. Default: ticketing.")
    @Nullable
    Path applicationJar;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every node, such as warmUpMs=0.")
    Map<String, Long> settings = new TreeMap<>();

    @Option(names = "--allow-missing-classes", description = "Accepts a jar that lacks optional dependencies.")
    private boolean allowMissingClasses;

    /** Throws ConfigurationException if deploy would refuse applicationJar for its missing classes. */
    void checkLibraries() throws IOException {
        if (applicationJar != null && !allowMissingClasses) {
            LoadedApplication.checkLibraries(LoadedApplication.readJar(applicationJar));
        }
    }
}
