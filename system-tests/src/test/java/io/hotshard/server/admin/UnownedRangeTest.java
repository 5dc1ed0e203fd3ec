package io.hotshard.server.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No known fault leaves a range without an owner, so these tests remove one from the report of a healthy node. */
final class UnownedRangeTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private ClusterState state;
    private ObjectNode report;

    @BeforeEach
    void recordHealthyReport(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of())) {
            cluster.startAllNodes();
            report = MAPPER.valueToTree(cluster.admin
                    .waitForSurvey(survey -> survey.status().healthy(), TestCluster.TIMEOUT)
                    .reportsByNodeId()
                    .get(0));
            state = cluster.admin.getClusterState();
            report.put("directoryVersion", state.getVersion());
        }
    }

    @Test
    void reportsRangeWithoutOwner() throws IOException {
        Verdict verdict = judgeWithoutRange((_, _) -> {});

        assertEquals(Health.UNAVAILABLE, verdict.health());
        assertTrue(verdict.problems().getFirst().startsWith("shard 0: no shard owns"), verdict::toString);
    }

    @Test
    void acceptsRangeThatHasBeenHandedOff() throws IOException {
        assertEquals(
                Health.HEALTHY,
                judgeWithoutRange((ranges, range) -> ranges.set("outgoing", range))
                        .health());
    }

    @Test
    void reportsKeptReplicaOfAbandonedShard() throws IOException {
        int shardId = state.getDataShards().size();
        ShardRecord shard = ShardRecord.createSpare(
                shardId, ReplicaSet.createStable(List.of(0)).abandonSpareShard(false, 0));
        state = state.applyDelta(
                new StateDelta(state.getVersion(), state.getVersion() + 1, List.of(), List.of(shard), List.of()));
        report.withArray("closedShards").addObject().put("shardId", shardId).put("reason", "loading");

        Verdict verdict = judgeWithoutRange((ranges, range) -> ranges.set("outgoing", range));

        assertEquals(Health.WARNING, verdict.health());
        assertTrue(verdict.problems().getFirst().contains("nodes [0] keep replicas"), verdict::toString);
    }

    @Test
    void reportsShardThatARemovedNodeServes() throws IOException {
        NodeRecord node = state.getNode(0).withState(NodeRecord.State.REMOVED);
        state = state.applyDelta(
                new StateDelta(state.getVersion(), state.getVersion() + 1, List.of(node), List.of(), List.of()));

        Verdict verdict = judgeWithoutRange((ranges, range) -> ranges.set("outgoing", range));

        assertEquals(Health.DEGRADED, verdict.health());
        assertTrue(verdict.problems().getFirst().contains("the removed nodes [0]"), verdict::toString);
        assertTrue(
                verdict.problems().stream().anyMatch(text -> text.contains("--accept-data-loss --shard 0")),
                verdict::toString);
    }

    @Test
    void reportsOpenReplicaThatPrecedesAProvenAbandonment() throws IOException {
        int shardId = state.getDataShards().size();
        ShardRecord shard = ShardRecord.createSpare(
                shardId, ReplicaSet.createStable(List.of(0)).abandonSpareShard(true, 0));
        state = state.applyDelta(
                new StateDelta(state.getVersion(), state.getVersion() + 1, List.of(), List.of(shard), List.of()));
        ObjectNode keptReplica = report.at("/shards/0").deepCopy();
        report.withArray("shards").add(keptReplica.put("shardId", shardId).putNull("ranges"));

        Verdict verdict = judgeWithoutRange((ranges, range) -> ranges.set("outgoing", range));

        assertEquals(Health.WARNING, verdict.health());
        assertTrue(verdict.problems().getFirst().contains("nodes [0] keep replicas"), verdict::toString);
    }

    private Verdict judgeWithoutRange(BiConsumer<ObjectNode, JsonNode> onRemoved) throws IOException {
        ObjectNode ranges = (ObjectNode) report.at("/shards/0/ranges");
        onRemoved.accept(ranges, ((ArrayNode) ranges.get("owned")).remove(0));
        // The surveyor's time precedes the report's, so the node's clock is not late.
        return new ClusterAssessment(state, Map.of(0, MAPPER.treeToValue(report, NodeStatus.class)), Map.of())
                .createStatus(0)
                .verdict();
    }
}
