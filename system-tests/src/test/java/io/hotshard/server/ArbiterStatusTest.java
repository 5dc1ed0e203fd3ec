package io.hotshard.server;

import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shard 0 has its data on nodes 0 to 2, so node 3 gets its arbiter. */
final class ArbiterStatusTest {
    @Test
    void namesStoppedNodesThatCanHaveTheMissingEntries(@TempDir Path directory) throws IOException {
        Map<String, Long> settings = Map.of("arbiterDelayMs", 200L, "repairDelayMs", 600_000L);
        try (TestCluster cluster =
                new TestCluster(directory, 4, 3, Transport.PLAINTEXT, settings, null).startAllNodes()) {
            cluster.stopNode(2);
            cluster.waitForStatus(ArbiterStatusTest::hasVotingArbiter);

            cluster.stopNode(0);
            cluster.stopNode(1);
            for (int nodeId : List.of(0, 1)) {
                cluster.deleteData(nodeId);
                cluster.startNode(nodeId);
            }

            cluster.waitForStatus(status -> String.valueOf(
                            status.shards().getFirst().problem())
                    .startsWith("unavailable: an arbiter knows entries that no running replica has; start node 2,"));
        }
    }

    /** The voters are those in the leader's log, so the arbiter must also have all its entries. */
    private static boolean hasVotingArbiter(ClusterStatus status) {
        List<ReplicaSummary> replicas = status.shards().getFirst().replicas();
        return replicas.stream().anyMatch(replica -> replica.nodeId() == 2 && replica.demoted())
                && replicas.stream()
                        .anyMatch(replica -> replica.nodeId() == 3
                                && replica.verified()
                                && Long.valueOf(0).equals(replica.lagEntries()));
    }
}
