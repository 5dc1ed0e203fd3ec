package io.hotshard.replication;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its shard.
 *
 * @param leaderNodeId -1 if unknown
 * @param verified whether the replica holds the committed entry that registers its process
 * @param directoryLost whether the replica started with an empty or damaged directory or has lost its files, and so does not vote
 * @param missingPosition the entry through which the checkpoint needs the log, if the log lacks it; the last commit of a
 *     compacted log that has no checkpoint
 * @param followers the other members and the learners; empty unless the replica leads
 * @param outdatedNodeIds the voters whose votes do not count, because the log registers a later directory or process;
 *     empty unless the replica is a candidate
 * @param conflictingNodeIds the nodes that have recently shown another committed history than this replica's
 * @param fullRestartId changes whenever the shard resumes from restarted voters alone, which can all be copies; 0 at first
 */
public record ReplicaStatus(
        Role role,
        long term,
        int leaderNodeId,
        boolean verified,
        boolean directoryLost,
        long lastTerm,
        long lastIndex,
        @Nullable LogPosition missingPosition,
        long commitIndex,
        long appliedIndex,
        List<FollowerStatus> followers,
        MembershipStatus membership,
        List<Integer> outdatedNodeIds,
        List<Integer> conflictingNodeIds,
        long fullRestartId) {
    /** The missingPosition of a replica whose files were removed. No log reaches it, so a forced recovery empties that replica. */
    static final LogPosition UNREACHABLE_POSITION = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

    public enum Role {
        /** Started with an empty or damaged directory, or without its checkpoint, and cannot stand until it has caught up. */
        REJOINING,
        FOLLOWER,
        CANDIDATE,
        LEADER,
        /** See {@link Members}. */
        ARBITER
    }

    /**
     * The leader's view of a follower.
     *
     * @param caughtUp whether it lacks so few entries that the shard could rely on it without a pause
     * @param lagBounded whether it may become a voter, which also holds if its disk or link keeps it seconds behind
     * @param cpuSpeed how fast it would be as a leader, or 0 if unknown
     */
    public record FollowerStatus(
            int nodeId,
            boolean reachable,
            boolean verified,
            boolean caughtUp,
            boolean lagBounded,
            long lagEntries,
            int cpuSpeed,
            MachineLoad machine) {}
}
