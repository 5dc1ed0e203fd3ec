package io.hotshard.server;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.MembershipStatus;
import io.hotshard.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides whether a started node counts in the quorums of all its shards, so that the next node can restart. Once it has,
 * the result stays: a replica that a repair adds later must not take the node out of a load balancer. Thread-safe.
 */
final class RejoinMonitor {
    /** A shard without a leader for this long has stopped, and must not keep its nodes from serving other shards. */
    static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

    private final int nodeId;
    private final LongSupplier clockNs;
    private final Map<Integer, Long> leaderlessSinceNsByShardId = new HashMap<>();
    private final long startNs;
    private boolean hasRejoined;

    RejoinMonitor(int nodeId, LongSupplier clockNs) {
        this.nodeId = nodeId;
        this.clockNs = clockNs;
        this.startNs = clockNs.getAsLong();
    }

    /** replicasByShardId has the node's replicas in the cluster state of stateVersion, including arbiters and the directory's. */
    synchronized boolean isRejoining(long stateVersion, Map<Integer, ReplicaStatus> replicasByShardId) {
        // An emptied node starts with the initial state, which lacks the replicas that the node has got since.
        boolean knowsReplicas = stateVersion > ClusterState.INITIAL_VERSION;
        hasRejoined |= knowsReplicas && replicasByShardId.values().stream().allMatch(this::isVerifiedVoter);
        if (hasRejoined) {
            return false;
        }
        long nowNs = clockNs.getAsLong();
        boolean isRejoining = !knowsReplicas && nowNs - startNs < LEADER_TIMEOUT.toNanos();
        for (Map.Entry<Integer, ReplicaStatus> entry : replicasByShardId.entrySet()) {
            if (entry.getValue().leaderNodeId() == Frames.NO_NODE) {
                leaderlessSinceNsByShardId.putIfAbsent(entry.getKey(), nowNs);
            } else {
                leaderlessSinceNsByShardId.remove(entry.getKey());
            }
            long leaderlessNs = nowNs - leaderlessSinceNsByShardId.getOrDefault(entry.getKey(), nowNs);
            isRejoining |= !isVerifiedVoter(entry.getValue()) && leaderlessNs < LEADER_TIMEOUT.toNanos();
        }
        return isRejoining;
    }

    /** A demoted replica can be verified, but has no vote until its promotion has committed. */
    private boolean isVerifiedVoter(ReplicaStatus replica) {
        MembershipStatus membership = replica.membership();
        return replica.verified()
                && membership.voterNodeIds().contains(nodeId)
                && membership.outgoingVoterNodeIds().isEmpty();
    }
}
