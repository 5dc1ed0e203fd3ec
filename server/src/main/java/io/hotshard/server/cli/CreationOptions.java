package io.hotshard.server.cli;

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

    @Option(names = "--application", paramLabel = "JAR", description = "The application. Default: ticketing.")
    @Nullable
    Path applicationJar;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every node, such as warmUpMs=0.")
    Map<String, Long> settings = new TreeMap<>();
}
