package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.HotshardClient;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SectionSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResourceLimitTest {
    @Test
    void refusesGrowthWhileFollowerNodeExceedsItsRowMemory(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            List<SectionSpec> sections = IntStream.range(0, 5_000)
                    .mapToObj(index -> new SectionSpec("s" + index, 1, 100, 1))
                    .toList();
            try (HotshardClient client = HotshardClient.connect(cluster.file)) {
                for (long eventId = 0; eventId < 6; eventId++) {
                    client.call(Functions.CREATE_EVENT, new CreateEventRequest(eventId, sections))
                            .getValue();
                }
            }
            restartFirstNode(cluster, 1 << 20);
            cluster.waitForStatus(status -> status.shards().stream()
                    .anyMatch(shard -> Objects.requireNonNullElse(shard.leaderNodeId(), 0) != 0
                            && String.valueOf(shard.problem()).contains("nodeId=0 together exceed rowMemoryBytes")));
            restartFirstNode(cluster, 1 << 30);
            cluster.waitForStatus(status -> status.shards().stream().allMatch(shard -> shard.problem() == null));
            cluster.fundWallets();
        }
    }

    @Test
    void tellsOperatorOfLackOfDiskSpace(@TempDir Path directory) throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("minUsableDiskBytes", Long.MAX_VALUE))) {
            assertTrue(StatusReport.formatStatus(cluster.admin.getClusterStatus())
                    .startsWith("The cluster's state is unknown"));
            cluster.startNode(0);
            String report = StatusReport.formatStatus(cluster.waitForStatus(status -> status.healthy()
                    && String.valueOf(status.shards().getFirst().problem()).contains("out of disk space")));
            assertTrue(report.startsWith("The cluster needs attention: 1 shard with a warning."), report);
        }
    }

    private static void restartFirstNode(TestCluster cluster, long rowMemoryBytes) throws IOException {
        cluster.stopNode(0);
        NodeDirectory node = cluster.getNodeDirectory(0);
        NodeConfig config = node.readConfig().withSettings(Map.of("rowMemoryBytes", rowMemoryBytes));
        Files.delete(node.getConfigFile());
        ConfigFiles.writeJson(node.getConfigFile(), config);
        cluster.startNode(0);
    }
}
