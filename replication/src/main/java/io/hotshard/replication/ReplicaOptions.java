package io.hotshard.replication;

/**
 * The settings of one replica.
 *
 * @param electionTimeoutMs the least time without a leader's frame after which a follower stands for election
 * @param maxRetainedLogBytes how many bytes of checkpointed entries a leader retains for a lagging follower, besides
 *     the size of a checkpoint that it is sending to that follower
 * @param learnerBytesPerSecond the rate at which a leader sends to each learner, besides twice the log's own rate
 * @param storeDamaged whether opening the store discarded a damaged checkpoint
 * @param arbiter whether the log and the checkpoints are those of an arbiter, which no data replica may ever open
 */
public record ReplicaOptions(
        int nodeId,
        int shardId,
        long clusterCreationTimeMs,
        int electionTimeoutMs,
        long maxRetainedLogBytes,
        long learnerBytesPerSecond,
        boolean storeDamaged,
        boolean arbiter) {
    public static final int MAX_VOTER_COUNT = Configuration.MAX_VOTER_COUNT;

    public ReplicaOptions {
        if (electionTimeoutMs <= 0 || learnerBytesPerSecond <= 0) {
            throw new IllegalArgumentException("electionTimeoutMs=" + electionTimeoutMs + " and learnerBytesPerSecond="
                    + learnerBytesPerSecond + " must be positive");
        }
    }
}
