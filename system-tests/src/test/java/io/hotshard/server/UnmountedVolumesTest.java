package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.Result;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes start without their data volumes, and with a read-only configuration that still has its first-start marker. */
final class UnmountedVolumesTest {
    private static final long FAN_ID = 1;

    @TempDir
    private Path directory;

    @Test
    void createsNoShardAgainThatOtherNodesHaveSeen() throws IOException {
        try (TestCluster cluster =
                new TestCluster(directory, 7, 3, Transport.LOOPBACK, Map.of(), null).startAllNodes()) {
            try (HotshardClient client = cluster.connectClient()) {
                client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(FAN_ID, TestCluster.DEPOSIT_CENTS))
                        .getValue();
            }
            List<Integer> nodeIds =
                    cluster.admin.locatePartition("fan:" + FAN_ID).replicaNodeIds();
            for (int nodeId : nodeIds) {
                cluster.stopNode(nodeId);
            }
            for (int nodeId : nodeIds) {
                cluster.deleteData(nodeId);
                Path marker = cluster.getNodeDirectory(nodeId).getFirstStartMarker();
                Files.move(marker.resolveSibling(marker.getFileName() + ".done"), marker);
                cluster.startNode(nodeId);
            }

            try (HotshardClient client = cluster.connectClient()) {
                Result<?> result = client.callAsync(Functions.GET_WALLET, new WalletRequest(FAN_ID))
                        .exceptionally(_ -> null)
                        .join();
                assertNull(result, "the answer of a shard whose replicas are all empty");
            }
        }
    }
}
