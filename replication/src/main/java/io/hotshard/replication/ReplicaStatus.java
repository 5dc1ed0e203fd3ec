package io.hotshard.replication;

import java.util.List;

/**
 * A replica's view of its shard.
 *
 * @param leaderNodeId -1 if unknown
 * @param verified whether the replica holds its own committed incarnation entry
 * @param followers the other voters and the learners; empty unless the replica leads
 */
public record ReplicaStatus(
        Role role,
        long term,
        int leaderNodeId,
        boolean verified,
        long lastIndex,
        long commitIndex,
        long appliedIndex,
        List<FollowerStatus> followers,
        MembershipStatus membership) {
    public enum Role {
        /** Started with an empty or damaged directory, or as a learner; does not stand until it is verified. */
        REJOINING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    /** The leader's view of a follower. */
    public record FollowerStatus(int nodeId, boolean reachable, boolean verified, boolean caughtUp, long lagEntries) {}
}
