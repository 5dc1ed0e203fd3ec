package io.hotshard.server.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 0 and 1 have data and vote, node 2 is demoted, and node 3 is its arbiter. */
final class VerifiedQuorumTest {
    @ParameterizedTest(name = "verifiedNodeIds={0}")
    @CsvSource({"02, false", "03, false", "01, true", "023, true"})
    void requiresMajoritiesOfVotersAndOfDataReplicas(String verifiedNodeIds, boolean expectedHasQuorum) {
        List<ReplicaSummary> replicas = IntStream.range(0, 4)
                .mapToObj(nodeId -> new ReplicaSummary(
                        nodeId,
                        ReplicaState.FOLLOWER,
                        nodeId == 3,
                        nodeId == 2,
                        verifiedNodeIds.contains(String.valueOf(nodeId)),
                        false,
                        null,
                        0,
                        0,
                        0))
                .toList();
        ShardSummary shard = new ShardSummary(
                0, Health.UNAVAILABLE, null, 1, 0, 0, replicas, List.of(List.of(0, 1, 3)), List.of(), null);

        assertEquals(expectedHasQuorum, shard.hasVerifiedQuorum());
    }
}
