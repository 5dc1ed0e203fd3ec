package io.hotshard.cli.local;

import io.hotshard.server.config.Setting;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How to start a local cluster. A null component takes the value of the existing cluster, or else its default.
 *
 * @param nodeCount 3 by default
 * @param shardCount nodeCount by default
 * @param replicaCount 3 by default, or 1 on a single node
 * @param basePort node i uses basePort + 2i and the next port; 7400 by default
 * @param cpuList CPUs such as 0-15, divided among the nodes; by default no node is pinned
 * @param applicationJar the application on the class path by default
 * @param settings values by {@link Setting} key, which are saved in every node's configuration
 * @param zoneCount node i is in the zone named zone(i mod zoneCount); by default no node has a zone
 */
public record LocalClusterOptions(
        @Nullable Integer nodeCount,
        @Nullable Integer shardCount,
        @Nullable Integer replicaCount,
        @Nullable Integer basePort,
        @Nullable String cpuList,
        @Nullable Path applicationJar,
        Map<String, Long> settings,
        @Nullable Integer zoneCount) {
    public static final LocalClusterOptions DEFAULT =
            new LocalClusterOptions(null, null, null, null, null, null, Map.of(), null);

    public LocalClusterOptions withNodeCount(int value) {
        return new LocalClusterOptions(
                value, shardCount, replicaCount, basePort, cpuList, applicationJar, settings, zoneCount);
    }

    public LocalClusterOptions withShardCount(int value) {
        return new LocalClusterOptions(
                nodeCount, value, replicaCount, basePort, cpuList, applicationJar, settings, zoneCount);
    }

    public LocalClusterOptions withBasePort(int value) {
        return new LocalClusterOptions(
                nodeCount, shardCount, replicaCount, value, cpuList, applicationJar, settings, zoneCount);
    }

    public LocalClusterOptions withApplicationJar(Path value) {
        return new LocalClusterOptions(
                nodeCount, shardCount, replicaCount, basePort, cpuList, value, settings, zoneCount);
    }

    public LocalClusterOptions withSetting(Setting setting, long value) {
        Map<String, Long> newSettings = new TreeMap<>(settings);
        newSettings.put(setting.getKey(), value);
        return new LocalClusterOptions(
                nodeCount, shardCount, replicaCount, basePort, cpuList, applicationJar, newSettings, zoneCount);
    }
}
