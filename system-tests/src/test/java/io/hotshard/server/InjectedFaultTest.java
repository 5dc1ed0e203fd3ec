package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Setting;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The faults that an administrator can inject take effect: a node that suffers one loses its leadership. */
final class InjectedFaultTest {
    private static final Duration LONGEST_FAULT = Duration.ofSeconds(60);

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes();
    }

    @Test
    void servesWithoutPartitionedNodeAndTakesItBack() throws IOException {
        double initialDroppedFrameCount = readDroppedFrameCount();
        cluster.admin.partitionNode(0, LONGEST_FAULT);
        cluster.fundWallets();
        cluster.waitForStatus(
                status -> !status.healthy() && status.shards().stream().allMatch(InjectedFaultTest::isLedByOtherNode));

        assertTrue(readDroppedFrameCount() > initialDroppedFrameCount);
        cluster.admin.partitionNode(0, Duration.ZERO);
        cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
    }

    @Test
    void movesLeadershipOffSlowDisk() throws IOException {
        cluster.waitForStatus(status -> !status.shards().stream().allMatch(InjectedFaultTest::isLedByOtherNode));
        cluster.admin.slowDisk(0, Duration.ofSeconds(2), LONGEST_FAULT);
        cluster.fundWallets();
        cluster.waitForStatus(status -> status.shards().stream().allMatch(InjectedFaultTest::isLedByOtherNode));

        cluster.admin.slowDisk(0, Duration.ZERO, Duration.ZERO);
        cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
    }

    @Test
    void delaysTheFramesOfPeersAndClients() throws IOException {
        Duration delay = Duration.ofMillis(20);
        cluster.fundWallets();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.admin.delayNetwork(nodeId, List.of(0, 1, 2), delay, delay, LONGEST_FAULT);
        }
        long startNs = System.nanoTime();
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        // A read crosses the client's connection, and its confirmation a follower's in both directions.
        assertTrue(System.nanoTime() - startNs >= 3 * delay.toNanos());
    }

    @Test
    void refusesEveryFaultByDefault(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("faultInjection", Setting.FAULT_INJECTION.getDefaultValue());
        try (TestCluster production = new TestCluster(directory, 1, Transport.LOOPBACK, settings).startAllNodes()) {
            for (Executable injection : List.<Executable>of(
                    () -> production.admin.stallExecutor(0, 0, LONGEST_FAULT),
                    () -> production.admin.partitionNode(0, LONGEST_FAULT),
                    () -> production.admin.delayNetwork(0, List.of(1), Duration.ZERO, Duration.ZERO, LONGEST_FAULT),
                    () -> production.admin.slowDisk(0, LONGEST_FAULT, LONGEST_FAULT))) {
                String message = assertThrows(Exception.class, injection).getMessage();
                assertTrue(message.contains("faultInjection=1"), message);
            }
            production.fundWallets();
            assertEquals(TestCluster.getFundedBalances(), production.readBalances());
        }
    }

    private double readDroppedFrameCount() throws IOException {
        String series = "hotshard_dropped_frames_total{reason=\"NO_CONNECTION\"}";
        return new NodeHttpClient(cluster.file, "", TestCluster.TIMEOUT)
                .sendGet(cluster.file.getNode(0), "/metrics")
                .getText()
                .lines()
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    private static boolean isLedByOtherNode(ShardSummary shard) {
        return shard.leaderNodeId() != null && shard.leaderNodeId() != 0;
    }
}
