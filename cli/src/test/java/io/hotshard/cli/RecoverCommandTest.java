package io.hotshard.cli;

import static io.hotshard.server.admin.ClusterStatus.ReplicaState.FOLLOWER;
import static io.hotshard.server.admin.ClusterStatus.ReplicaState.REJOINING;
import static io.hotshard.server.admin.ClusterStatus.ReplicaState.UNREACHABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.admin.Health;
import io.hotshard.server.config.ConfigurationException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RecoverCommandTest {
    private static final List<List<Integer>> VOTERS = List.of(List.of(0, 1, 2));
    private static final List<List<Integer>> JOINT_VOTERS = List.of(List.of(0, 1, 2), List.of(0, 1, 3));

    @Test
    void countsNoLearnerInMajority() {
        assertEquals(List.of(0, 1), selectTrustedNodeIds(VOTERS, FOLLOWER, FOLLOWER, UNREACHABLE, REJOINING));
        assertThrows(
                ConfigurationException.class,
                () -> selectTrustedNodeIds(VOTERS, FOLLOWER, UNREACHABLE, UNREACHABLE, REJOINING, REJOINING));
    }

    @Test
    void trustsOnlyTheRejoiningReplicasThatEachVoterSetNeeds() {
        assertEquals(List.of(0, 1), selectTrustedNodeIds(JOINT_VOTERS, FOLLOWER, REJOINING, REJOINING, REJOINING));
        assertEquals(List.of(0, 2, 3), selectTrustedNodeIds(JOINT_VOTERS, FOLLOWER, UNREACHABLE, FOLLOWER, REJOINING));
    }

    @Test
    void trustsBareMajorityOfVerifiedReplicasAndTheMostRecentLog() {
        List<ReplicaSummary> replicas = List.of(
                new ReplicaSummary(0, FOLLOWER, true, false, null, 0, 1, 5),
                new ReplicaSummary(1, FOLLOWER, false, false, null, 0, 1, 9),
                new ReplicaSummary(2, FOLLOWER, false, false, null, 0, 2, 7));
        ShardSummary shard = new ShardSummary(0, Health.UNAVAILABLE, null, 0, 0, 0, replicas, VOTERS, List.of(), null);
        assertEquals(List.of(2, 0), ForcedElection.selectForcedNodeIds(shard));
    }

    @Test
    void trustsDamagedReplicaWithTheMostRecentLog() {
        List<ReplicaSummary> replicas = List.of(
                new ReplicaSummary(0, FOLLOWER, false, false, null, 0, 1, 5),
                new ReplicaSummary(1, FOLLOWER, false, false, null, 0, 1, 6),
                new ReplicaSummary(2, REJOINING, false, false, null, 0, 1, 9));
        ShardSummary shard = new ShardSummary(0, Health.UNAVAILABLE, null, 0, 0, 0, replicas, VOTERS, List.of(), null);
        assertEquals(List.of(2, 1), ForcedElection.selectForcedNodeIds(shard));
    }

    private static List<Integer> selectTrustedNodeIds(List<List<Integer>> voterSets, ReplicaState... states) {
        List<ReplicaSummary> replicas = IntStream.range(0, states.length)
                .mapToObj(nodeId -> new ReplicaSummary(nodeId, states[nodeId], false, false, null, 0, 0, 0))
                .toList();
        return ForcedElection.selectForcedNodeIds(
                new ShardSummary(0, Health.UNAVAILABLE, null, 0, 0, 0, replicas, voterSets, List.of(), null));
    }
}
