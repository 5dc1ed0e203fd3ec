package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.MembershipStatus;
import io.hotshard.replication.ReplicaStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RejoinMonitorTest {
    private static final long STATE_VERSION = ClusterState.INITIAL_VERSION + 1;
    private static final List<Integer> VOTER_NODE_IDS = List.of(0, 1, 2);
    private static final ReplicaStatus VERIFIED = createStatus(1, true, VOTER_NODE_IDS);
    private static final ReplicaStatus UNVERIFIED = createStatus(1, false, VOTER_NODE_IDS);

    private long nowNs;
    private final RejoinMonitor monitor = new RejoinMonitor(0, () -> nowNs);

    @Test
    void waitsForEveryReplicaOnlyOnce() {
        assertTrue(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, UNVERIFIED)));
        nowNs += 2 * RejoinMonitor.LEADER_TIMEOUT.toNanos();
        assertTrue(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, UNVERIFIED)));
        assertFalse(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, VERIFIED)));
        assertFalse(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, VERIFIED, 2, UNVERIFIED)));
    }

    @Test
    void waitsForReplicasThatInitialStateLacks() {
        assertTrue(monitor.isRejoining(ClusterState.INITIAL_VERSION, Map.of()));
        assertTrue(monitor.isRejoining(ClusterState.INITIAL_VERSION, Map.of(0, VERIFIED)));
        nowNs += RejoinMonitor.LEADER_TIMEOUT.toNanos();
        assertFalse(monitor.isRejoining(ClusterState.INITIAL_VERSION, Map.of(0, VERIFIED)));
        assertTrue(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, UNVERIFIED)));
        assertFalse(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, VERIFIED)));
    }

    @Test
    void waitsForPromotionOfDemotedReplica() {
        assertTrue(monitor.isRejoining(STATE_VERSION, Map.of(0, createStatus(1, true, List.of(1, 2, 3)))));
    }

    @Test
    void ignoresStoppedShardUntilItHasLeader() {
        Map<Integer, ReplicaStatus> replicas =
                Map.of(0, VERIFIED, 1, createStatus(Frames.NO_NODE, false, VOTER_NODE_IDS));
        assertTrue(monitor.isRejoining(STATE_VERSION, replicas));
        nowNs += RejoinMonitor.LEADER_TIMEOUT.toNanos();
        assertFalse(monitor.isRejoining(STATE_VERSION, replicas));
        assertTrue(monitor.isRejoining(STATE_VERSION, Map.of(0, VERIFIED, 1, UNVERIFIED)));
    }

    private static ReplicaStatus createStatus(int leaderNodeId, boolean isVerified, List<Integer> voterNodeIds) {
        MembershipStatus membership =
                new MembershipStatus(voterNodeIds, List.of(), VOTER_NODE_IDS, List.of(), List.of(), 1, true, 0, false);
        return new ReplicaStatus(
                ReplicaStatus.Role.FOLLOWER,
                1,
                leaderNodeId,
                isVerified,
                false,
                1,
                1,
                null,
                1,
                1,
                List.of(),
                membership,
                List.of(),
                List.of(),
                0);
    }
}
