package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.node.DroppedFrames;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MetricsTest {
    /** The alert for a shard without a leader remembers each series for an hour. */
    @Test
    void omitsAShardWhoseCreationCanBeAbandoned(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            NodeStatus status = cluster.admin.getNodeStatus(0);
            ClusterState state = cluster.admin.getClusterState();
            String directoryLeader = "hotshard_leader{shard=\"1000000\"} 1.0";
            assertEquals(
                    List.of("hotshard_leader{shard=\"0\"} 1.0", directoryLeader, "hotshard_shards 2.0"),
                    listSamples(status, state));

            ShardRecord newShard = state.getShard(0).withReplicas(ReplicaSet.createInitial(List.of(0), List.of(1L)));
            StateDelta change =
                    new StateDelta(state.getVersion(), state.getVersion() + 1, List.of(), List.of(newShard), List.of());
            assertEquals(
                    List.of(directoryLeader, "hotshard_shards 1.0"), listSamples(status, state.applyDelta(change)));
        }
    }

    @Test
    void servesApplicationWithFunctionNamedInvalidCall(@TempDir Path directory, @TempDir Path jarDirectory)
            throws IOException {
        Catalog catalog = CounterJar.BASE.addFunction("invalidCall", "").loadCatalog(jarDirectory);
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            byte[] text = Metrics.createResponse(
                            cluster.admin.getNodeStatus(0),
                            cluster.admin.getClusterState(),
                            catalog,
                            new DroppedFrames(),
                            null)
                    .body();
            String expectedSample = "hotshard_replies_total{function=\"invalidCall\",shard=\"0\",status=\"OK\"} 0.0";
            assertEquals(
                    1,
                    new String(text, StandardCharsets.UTF_8)
                            .lines()
                            .filter(expectedSample::equals)
                            .count());
        }
    }

    private static List<String> listSamples(NodeStatus status, ClusterState state) {
        Catalog catalog = new Catalog(new TicketingApplication());
        byte[] text = Metrics.createResponse(status, state, catalog, new DroppedFrames(), null)
                .body();
        return new String(text, StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.matches("hotshard_(leader\\{|shards ).*"))
                .toList();
    }
}
