package io.hotshard.server;

import static io.hotshard.server.TestCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.HotshardClient;
import io.hotshard.cluster.controller.Command;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.Health;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TransferFundsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the verdict during faults that leave every node reachable by the surveyor. */
final class ProgressVerdictTest {
    /** Long enough for a loaded machine to see the stall. A node waits for a delayed disk task when it closes. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(20);

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void reportsShardWhoseMajorityHasStalledDisks() throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes();
        cluster.admin.slowDisk(1, STALL_DURATION, STALL_DURATION);
        cluster.admin.slowDisk(2, STALL_DURATION, STALL_DURATION);
        try (HotshardClient client = cluster.connectClient()) {
            for (long fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
                var _ = client.callAsync(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1));
            }

            ClusterStatus status = waitForProblem("commits nothing");

            assertEquals(Health.UNAVAILABLE, status.verdict().health());
            assertTrue(status.nodes().stream().noneMatch(NodeSummary::restartSafe), status.toString());
        }
        cluster.admin.waitUntilHealthy(TIMEOUT);
    }

    /** A shard without stored results writes nothing. */
    @Test
    void reportsIdleClusterWithStalledDisk() throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
        Duration duration = STALL_DURATION.plusSeconds(10);
        cluster.admin.slowDisk(0, duration, duration);

        ClusterStatus status = cluster.waitForStatus(
                candidate -> candidate.shards().stream().allMatch(shard -> shard.health() == Health.UNAVAILABLE));

        assertEquals(Health.UNAVAILABLE, status.verdict().health());
        cluster.admin.waitUntilHealthy(TIMEOUT);
    }

    @Test
    void reportsShardWhoseExecutorIsStalled() throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
        cluster.admin.stallExecutor(0, 0, TIMEOUT);
        try (HotshardClient client = cluster.connectClient()) {
            ClusterStatus status = cluster.waitForStatus(candidate -> {
                var _ = client.callAsync(Functions.DEPOSIT_FUNDS, new DepositRequest(1, 1));
                return candidate.verdict().problems().toString().contains("executes none of its");
            });
            assertEquals(Health.UNAVAILABLE, status.verdict().health());
            cluster.admin.stallExecutor(0, 0, Duration.ZERO);
        }
        cluster.admin.waitUntilHealthy(TIMEOUT);
    }

    @Test
    void reportsShardsThatCannotReachEachOther() throws IOException {
        cluster = new TestCluster(directory, 2, 1, Transport.LOOPBACK, Map.of(), null).startAllNodes();
        cluster.fundWallets();
        cluster.admin.partitionNode(1, TIMEOUT);
        try (HotshardClient client = cluster.connectClient()) {
            for (long fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
                var _ = client.callAsync(
                        Functions.TRANSFER_FUNDS,
                        new TransferFundsRequest(fanId, (fanId + 1) % TestCluster.FAN_COUNT, 1));
            }

            assertEquals(
                    Health.DEGRADED,
                    waitForProblem("gets no answer from shard").verdict().health());
        }
        cluster.admin.partitionNode(1, Duration.ZERO);
        cluster.admin.waitUntilHealthy(TIMEOUT);
    }

    @Test
    void reportsNewShardWithoutLeaderAsBeingCreated() throws IOException {
        // The controller takes stopped nodes for live until they have missed several polls.
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of("controlPollIntervalMs", 2_000L))
                .startAllNodes();
        cluster.admin.submitCommand(new Command.Isolate("event:1"));
        cluster.waitForStatus(status -> status.healthy()
                && status.operations().isEmpty()
                && status.shards().size() == 4);
        int leaderNodeId = cluster.admin.getClusterStatus().directory().leaderNodeId();
        cluster.stopNode((leaderNodeId + 1) % 3);
        cluster.admin.submitCommand(new Command.Isolate("event:2"));

        ClusterStatus status = waitForProblem("being created; it holds no data");

        assertEquals(Health.DEGRADED, status.shards().getLast().health());
    }

    private ClusterStatus waitForProblem(String text) throws IOException {
        return cluster.waitForStatus(
                status -> status.verdict().problems().toString().contains(text));
    }
}
