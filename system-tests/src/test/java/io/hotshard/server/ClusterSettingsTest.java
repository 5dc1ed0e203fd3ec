package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.Frames;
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

            long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
            while (!isExpired(client, requestId)) {
                assertTrue(System.nanoTime() < deadlineNs, "the request has not expired");
                LockSupport.parkNanos(50_000_000);
            }
            runCommand(0, "settings", "unset", "resultRetentionMs", "electionTimeoutMs");
            assertTrue(isExpired(client, requestId));
            assertEquals(
                    1,
                    client.call(Functions.GET_WALLET, new WalletRequest(1))
                            .getValue()
                            .balanceCents());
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
        assertTrue(status.contains("+protocol" + Frames.PROTOCOL_VERSION), status);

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
