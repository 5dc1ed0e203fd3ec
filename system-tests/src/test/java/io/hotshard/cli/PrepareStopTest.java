package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.Health;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrepareStopTest {
    @Test
    void rebuildsReplicasWhoseLossTheControllerHasYetToNotice(@TempDir Path directory) throws Exception {
        Map<String, Long> settings = Map.of("repairDelayMs", TimeUnit.HOURS.toMillis(1));
        try (TestCluster cluster = new TestCluster(directory, 4, 3, Transport.LOOPBACK, settings, null)) {
            cluster.startAllNodes().fundWallets();
            cluster.waitForStatus(status -> status.verdict().health() == Health.HEALTHY);
            cluster.stopNode(2);

            CommandProcesses.waitUntil("nodeId=1 can stop", () -> tryPrepareStop(cluster, 1));

            cluster.stopNode(1);
            assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
        }
    }

    /** Returns false for a refusal, which an election can cause. Throws for a timeout. */
    private static boolean tryPrepareStop(TestCluster cluster, int nodeId) throws IOException {
        try {
            cluster.admin.prepareStop(nodeId, TestCluster.TIMEOUT);
            return true;
        } catch (IOException e) {
            if (String.valueOf(e.getMessage()).contains("not in the expected state")) {
                throw e;
            }
            return false;
        }
    }
}
