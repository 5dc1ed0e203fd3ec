package io.hotshard.protocol.feed;

/**
 * The highest {@link SourceCost} that a reader of one shard's log accepts. A costlier replica refuses, and names its cost. After
 * one round of all replicas without progress, the reader accepts the cheapest of those, and after two rounds any.
 */
public final class CostLimit {
    /** The directory lists the preferred leader first. All readers start at one follower, which leaves the other for commits. */
    public static final int PREFERRED_REPLICA_INDEX = 1;

    /** Keeps a reader on its replica while that node's load fluctuates by up to this fraction. */
    private static final double TOLERANCE = 0.25;

    private int maxCost = SourceCost.FOLLOWER;
    private int minRefusedCost = SourceCost.UNLIMITED;
    private boolean isRaised;

    public int getMaxCost() {
        return maxCost;
    }

    public void recordRefusal(int cost) {
        minRefusedCost = Math.min(minRefusedCost, cost);
    }

    /** Ends a round without progress. */
    public void raiseLimit() {
        maxCost = isRaised ? SourceCost.UNLIMITED : Math.max(maxCost, addTolerance(minRefusedCost));
        isRaised = true;
    }

    /** Starts a new search, which at first accepts about cost. */
    public void resetLimit(int cost) {
        maxCost = addTolerance(cost);
        recordProgress();
    }

    /** Keeps the limit, and starts a new search. */
    public void recordProgress() {
        minRefusedCost = SourceCost.UNLIMITED;
        isRaised = false;
    }

    /** The cast saturates. */
    private static int addTolerance(int cost) {
        return (int) (cost * (1 + TOLERANCE));
    }
}
