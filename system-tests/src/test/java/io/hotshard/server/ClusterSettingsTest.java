package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.config.ClusterSettings;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterSettingsTest {
    private static final DepositRequest DEPOSIT = new DepositRequest(1, 1);

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void expiresRequestUnderShorterRetentionAndNeverExecutesItAgain() throws IOException {
        startCluster(3, Map.of());
        try (HotshardClient client = cluster.connectClient()) {
            RequestId requestId = RequestId.generate();
            client.call(Functions.DEPOSIT_FUNDS, DEPOSIT, requestId);

            runCommand(0, "settings", "set", "resultRetentionMs=3000", "electionTimeoutMs=1000");

            waitUntilExpired(client, requestId);
            runCommand(0, "settings", "unset", "resultRetentionMs", "electionTimeoutMs");
            assertTrue(isExpired(client, requestId));
            assertEquals(
                    1,
                    client.call(Functions.GET_WALLET, new WalletRequest(1))
                            .getValue()
                            .balanceCents());
        }
    }

    /** Like one with a computed home, a call of an unknown function needs every shard to confirm its expiry. */
    @Test
    void confirmsExpiryOnAllShardsUnderLongerRetention() throws IOException {
        cluster = new TestCluster(directory, 2, 1, Transport.LOOPBACK, Map.of("resultRetentionMs", 3_000L), null)
                .startAllNodes();
        int homeNodeId = cluster.admin
                .getClusterState()
                .getOwner(Functions.DEPOSIT_FUNDS.hashHomePartition(DEPOSIT))
                .getDataNodeIds()
                .getFirst();
        cluster.stopNode(1 - homeNodeId);
        RequestId requestId = RequestId.generate();
        try (HotshardClient client = cluster.connectClient()) {
            waitUntilExpired(client, requestId);
        }
        cluster.close();
        for (int nodeId = 0; nodeId < 2; nodeId++) {
            NodeDirectory node = cluster.getNodeDirectory(nodeId);
            ConfigFiles.writeJson(
                    node.getConfigFile(), node.readConfig().withSettings(Map.of("resultRetentionMs", 600_000L)));
        }
        cluster.startAllNodes();

        var unknownFunction = TransactionFunction.define("unknown", DepositRequest.class, Empty.class)
                .homeIn(Functions.DEPOSIT_FUNDS.getHomeKind(), DepositRequest::fanId)
                .writes((_, _) -> Result.ok(new Empty()));
        try (HotshardClient client = cluster.connectClient()) {
            HotshardException error =
                    assertThrows(HotshardException.class, () -> client.call(unknownFunction, DEPOSIT, requestId));
            assertEquals(ErrorCode.REQUEST_EXPIRED, error.getErrorCode(), error.getMessage());
        }
    }

    @Test
    void repairsShardOnceRepairDelayIsShortened() throws IOException {
        startCluster(4, Map.of("repairDelayMs", 3_600_000L));
        cluster.stopNode(3);

        assertTrue(runCommand(0, "settings", "set", "repairDelayMs=1000").contains("Nodes [3] are unreachable"));

        cluster.admin.waitForState(state -> state.getShardsWithMember(3).isEmpty(), TestCluster.TIMEOUT);
    }

    @Test
    void showsDifferenceUntilClusterOverridesItAlsoAfterRestart() throws IOException {
        startCluster(3, Map.of());
        NodeDirectory node = cluster.getNodeDirectory(2);
        ConfigFiles.writeJson(
                node.getConfigFile(), node.readConfig().withSettings(Map.of("resultRetentionMs", 600_000L)));
        cluster.stopNode(2);
        cluster.startAllNodes();
        String status = runCommand(0, "status");
        assertTrue(status.contains("resultRetentionMs: 86400000 on nodes [0, 1]; 600000 on nodes [2]"), status);
        assertTrue(status.contains(ReleaseName.CURRENT + "  "), status);

        runCommand(0, "settings", "set", "resultRetentionMs=7200000");
        cluster.close();
        cluster.startAllNodes();

        cluster.waitForStatus(current -> current.settingDifferences().isEmpty());
        String listing = runCommand(0, "settings", "list", "--json");
        assertTrue(
                listing.contains("{\"key\":\"resultRetentionMs\",\"value\":7200000,\"source\":\"cluster\""), listing);
    }

    @Test
    void refusesInvalidSetting() throws IOException {
        startCluster(3, Map.of());

        assertTrue(runCommand(1, "settings", "set", "repairDelayMs=5").contains("is out of range"));
        assertTrue(runCommand(1, "settings", "set", "rowMemoryBytes=2000000").contains("change it in node.json"));
        assertTrue(runCommand(1, "settings", "unset", "repairDelay").contains("is unknown"));
        assertNull(cluster.admin.findSetting(ClusterSettings.SETTING_NAME));
    }

    private void startCluster(int nodeCount, Map<String, Long> settings) throws IOException {
        Map<String, Long> merged = new HashMap<>(settings);
        merged.put("controlPollIntervalMs", 200L);
        cluster = new TestCluster(directory, nodeCount, 3, Transport.LOOPBACK, merged, null).startAllNodes();
    }

    private static void waitUntilExpired(HotshardClient client, RequestId requestId) {
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (!isExpired(client, requestId)) {
            assertTrue(System.nanoTime() < deadlineNs, "the request has not expired");
            LockSupport.parkNanos(50_000_000);
        }
    }

    private static boolean isExpired(HotshardClient client, RequestId requestId) {
        try {
            assertEquals(
                    1,
                    client.call(Functions.DEPOSIT_FUNDS, DEPOSIT, requestId)
                            .getValue()
                            .balanceCents());
            return false;
        } catch (HotshardException e) {
            assertEquals(ErrorCode.REQUEST_EXPIRED, e.getErrorCode());
            return true;
        }
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, directory.resolve("cluster.json"), arguments);
    }
}
