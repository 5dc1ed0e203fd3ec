package io.hotshard.protocol.feed;

/** How much serving a consumer on a replica can delay calls. It is a positive int that grows with the node's load. */
public final class SourceCost {
    /** That of a follower on a quiet node. */
    public static final int FOLLOWER = 1;

    /** That of a leader on a quiet node. */
    public static final int LEADER = 2;

    /** A limit that every replica meets. */
    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** Below this rate of calls, nodes are equally good sources. */
    private static final long MIN_BUSY_CALLS_PER_SECOND = 3_000;

    private SourceCost() {}

    /** nodeCallsPerSecond is the call rate of all leaders on the replica's node. */
    public static int computeCost(long nodeCallsPerSecond, boolean isLeader) {
        long nodeCost = nodeCallsPerSecond < MIN_BUSY_CALLS_PER_SECOND ? 1 : nodeCallsPerSecond;
        return (int) Math.min(nodeCost * (isLeader ? LEADER : FOLLOWER), UNLIMITED);
    }
}
