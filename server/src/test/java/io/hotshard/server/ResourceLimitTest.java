package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResourceLimitTest {
    @Test
    void tellsOperatorOfLackOfDiskSpace(@TempDir Path directory) throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 1, Transport.LOOPBACK, Map.of("minUsableDiskBytes", Long.MAX_VALUE))) {
            assertTrue(StatusReport.formatStatus(cluster.admin.getClusterStatus())
                    .startsWith("The cluster's state is unknown"));
            cluster.startNode(0);
            String report = StatusReport.formatStatus(cluster.waitForStatus(status -> status.healthy()
                    && String.valueOf(status.shards().getFirst().problem()).contains("out of disk space")));
            assertTrue(report.startsWith("All replicas are up to date, but"), report);
        }
    }
}
