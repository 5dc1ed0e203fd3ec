package io.hotshard.bench.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Changes the placement of node processes while the bench command sells and refunds seats, and then audits. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class PlacementChangeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    /** A load that two cores can carry. No test asserts on speed, so the generator may be late. */
    private static final String RUN = "churn --fans 2000 --events 20 --seats 4000 --rate 300 --background-rate 300"
            + " --connections 2 --set background.connections=2 --set warmUpSeconds=0 --set maxSendLagMs=60000"
            + " --set client.timeoutMs=60000 --set retrySampleSize=1000000 --duration 10";

    @FunctionalInterface
    private interface Change {
        void applyChange() throws IOException;
    }

    @Test
    void keepsEveryOrderThroughIsolationGrowthRemovalAndRepair(@TempDir Path directory) throws Exception {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withBasePort(LoopbackPorts.findFreeBasePort(5))
                .withSetting(Setting.WARM_UP_MS, 0)
                .withSetting(Setting.CONTROL_POLL_INTERVAL_MS, 400)
                .withSetting(Setting.BALANCE_DELAY_MS, 0)
                .withSetting(Setting.REPAIR_DELAY_MS, 4_000);
        try (LocalCluster cluster = LocalCluster.startCluster(directory, options)) {
            AdminClient admin = cluster.getAdminClient();
            long hotHash = Isolation.hashPartition("event:1");
            runUnderLoad(cluster, 1, () -> {
                cluster.addNode(false);
                admin.runCommand(new Command.Isolate("event:1"), state -> state.isPartitionPlaced(hotHash), TIMEOUT);
            });
            assertTrue(admin.getClusterState().getOwner(hotHash).dedicated());
            admin.waitForStatus(status -> isSettled(status) && status.shards().size() == 5, TIMEOUT);

            runUnderLoad(cluster, 2, () -> {
                cluster.killNode(1);
                admin.waitForStatus(PlacementChangeTest::isSettled, TIMEOUT);
            });
            assertEquals(List.of(), admin.getClusterState().getShardsOnNode(1));

            cluster.addNode(false);
            runUnderLoad(cluster, 3, () -> {
                admin.runCommand(
                        new Command.EndIsolation("event:1"), state -> state.isPartitionPlaced(hotHash), TIMEOUT);
                cluster.removeNode(0, TIMEOUT);
            });
            assertTrue(admin.getClusterState().getOwner(hotHash).isGeneral());
            assertEquals(List.of(), admin.getClusterState().getShardsOnNode(0));
            admin.waitUntilHealthy(TIMEOUT);
        }
    }

    /** Starts change once seats are selling, and requires a valid run with a clean audit. */
    private static void runUnderLoad(LocalCluster cluster, int hotEventId, Change change) throws Exception {
        String arguments = RUN + " --seed " + hotEventId + " --hot-event-id " + hotEventId + " --cluster "
                + cluster.getClusterFilePath();
        AdminClient admin = cluster.getAdminClient();
        long initialPurchaseCount = countPurchases(admin);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Integer> exitCode =
                    executor.submit(() -> new CommandLine(new BenchCommand()).execute(arguments.split(" ")));
            admin.waitForStatus(_ -> exitCode.isDone() || countPurchases(admin) > initialPurchaseCount + 100, TIMEOUT);
            change.applyChange();
            assertEquals(0, exitCode.get(), "exit code");
        }
    }

    private static long countPurchases(AdminClient admin) {
        return admin.surveyCluster().reportsByNodeId().values().stream()
                .flatMap(node -> node.shards().stream())
                .mapToLong(shard -> shard.engine()
                        .replyCounts()
                        .getOrDefault("purchaseSeats", Map.of())
                        .getOrDefault("OK", 0L))
                .sum();
    }

    private static boolean isSettled(ClusterStatus status) {
        return status.healthy() && status.operations().isEmpty();
    }
}
