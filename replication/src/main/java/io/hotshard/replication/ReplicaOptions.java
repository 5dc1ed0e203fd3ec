package io.hotshard.replication;

import java.util.List;
import java.util.Set;

/**
 * The settings of one replica.
 *
 * @param voterNodeIds the same list on all replicas, with the preferred leader first
 * @param electionTimeoutMs the least silence from the leader after which a follower stands for election
 * @param maxRetainedLogBytes how many bytes of checkpointed entries a leader retains for a lagging follower
 * @param storeDamaged whether opening the store discarded a damaged checkpoint
 */
public record ReplicaOptions(
        int nodeId,
        int shardId,
        List<Integer> voterNodeIds,
        int electionTimeoutMs,
        long maxRetainedLogBytes,
        boolean storeDamaged) {
    public static final int MAX_VOTER_COUNT = 7;

    public ReplicaOptions {
        voterNodeIds = List.copyOf(voterNodeIds);
        if (!voterNodeIds.contains(nodeId)
                || voterNodeIds.size() > MAX_VOTER_COUNT
                || Set.copyOf(voterNodeIds).size() != voterNodeIds.size()) {
            throw new IllegalArgumentException("voterNodeIds=" + voterNodeIds + " must be at most " + MAX_VOTER_COUNT
                    + " distinct IDs that include nodeId=" + nodeId);
        }
        if (electionTimeoutMs <= 0) {
            throw new IllegalArgumentException("electionTimeoutMs=" + electionTimeoutMs + " must be positive");
        }
    }
}
